package parallel

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

const (
	// mostTries is how often a query starts before the loss of a node is its caller's affair.
	mostTries = 4
	// retryPause lets the others notice that a node is gone.
	retryPause = 200 * time.Millisecond
)

// Run puts each row of a query in the frame, and calls emit. It returns a line about each stage that it ran.
// It fails with fault.Unsupported only before the first row, and never ends well unless it has given all.
func (s *Service) Run(ctx context.Context, q Query, frame sql.Row, emit func() error) (stages []string, err error) {
	frugal := s.Spill
	for try := 1; ; try++ {
		x := &execution{Service: s, Query: q, frugal: frugal}
		x.Frame = &schema.Table{Columns: slices.Clone(q.Frame.Columns)}
		err = x.run(ctx, frame, emit)
		stages = append(stages, x.stages...)
		switch {
		case err == nil || x.failedAbove || ctx.Err() != nil:
			return stages, err
		case fault.From(err).Code == codeNoRoom && !frugal:
			frugal = true
		case !isLost(err):
			return stages, err
		case x.emitted || try >= mostTries || !wait.Sleep(ctx, time.Duration(try)*retryPause):
			return stages, fault.New(fault.Unavailable, "a node was lost while it ran a part of this statement: %v", err)
		}
		stages = append(stages, fmt.Sprint("Start again, since ", err))
	}
}

// execution is one try at a query.
type execution struct {
	*Service
	Query
	// ctx ends with it, and all outputs with that.
	ctx context.Context
	// frugal is set once a node had no room for a broadcast table.
	frugal bool
	// nodes are those that have scanned for it. They also do its other stages.
	nodes    []string
	warnings []*sql.Warning
	stages   []string
	// emitted is set once a row has been given, and failedAbove if its taker returned an error.
	emitted, failedAbove bool
}

// stream is a stage that may still get more steps.
type stream struct {
	scan  *Scan
	rows  *Rows
	input *written
	merge *grouping
	// parts, if set, take the place of the input. Each is a stage of its own, which goes on with the steps.
	parts []stream
	steps []step
	// broadcast is about the memory of its broadcast tables.
	broadcast int64
	// builds are what its steps probe.
	builds   []*written
	isResult bool
}

func (s stream) then(next step) stream {
	s.steps = append(slices.Clip(s.steps), next)
	return s
}

// written is a relation as the gateway knows it.
type written struct {
	relation
	counts counts
	// drop frees its pieces.
	drop context.CancelFunc
}

// tidyRows are few enough to sort for a caller that did not ask.
const tidyRows = 1 << 18

// mostFirst is the most rows that each worker picks, in the hope of sending fewer than it has.
const mostFirst = 1 << 20

func (x *execution) run(ctx context.Context, frame sql.Row, emit func() error) error {
	var end context.CancelFunc
	x.ctx, end = context.WithCancel(ctx)
	defer end()
	slots := union(x.Slots, slotsOf(x.Order))
	s, err := x.plan(x.Root, slots)
	if err != nil {
		return err
	}
	order := step{Sort: &ordering{Keys: x.Order, First: x.First}}
	if x.First > 0 && x.First <= mostFirst {
		s = s.then(order)
	}
	s.isResult = true
	result, err := x.write(s, slots, nil)
	if err != nil {
		return err
	}
	last := stream{input: result}
	if len(x.Order) > 0 && (!x.Tidy || x.First > 0 || result.Rows <= tidyRows) {
		last = last.then(order)
	}
	t := x.task(last, x.Slots)
	t.Units, t.account = []buckets{{0, 1}}, x.Account
	t.emit = func(vectors []*vector, n int) error {
		x.raiseWarnings()
		for row := range n {
			for _, slot := range x.Slots {
				frame[slot] = pushdown.Decode(x.Frame.Columns[slot].Type, vectors[slot].Value(row))
			}
			x.emitted = true
			if err := emit(); err != nil {
				x.failedAbove = true
				return err
			}
		}
		testhook.Wait(ctx, "after-query-rows")
		return ctx.Err()
	}
	done, err := x.runAndHold(x.ctx, t, false)
	if err == nil && done.Read != result.Rows {
		return miscounted(result.Rows, done.Read)
	} else if err == nil {
		x.raiseWarnings()
	}
	return err
}

func (x *execution) raiseWarnings() {
	for _, w := range x.warnings {
		if x.Warn != nil {
			x.Warn(w)
		}
	}
	x.warnings = nil
}

// task returns one that gives some slots of a stream, and reads no more than it needs for those.
func (x *execution) task(s stream, slots []int) *task {
	t := &task{Settings: x.Settings, Frame: x.Frame, Merge: s.merge, IsResult: s.isResult}
	for _, step := range slices.Backward(s.steps) {
		if step.Compute == nil || slices.Contains(slots, step.Compute.Slot) {
			step.Live = slots
			slots, t.Steps = step.reads(), append(t.Steps, step)
		}
	}
	slices.Reverse(t.Steps)
	switch {
	case s.scan != nil:
		scan := *s.scan
		scan.Slots = slices.Clone(scan.Slots)
		for position, slot := range scan.Slots {
			if !slices.Contains(slots, slot) {
				scan.Slots[position] = -1
			}
		}
		if !slices.Contains(slots, scan.RowKey) {
			scan.RowKey = -1
		}
		t.Scan = &scan
	case s.rows != nil:
		t.rows = &Rows{Slots: slots, Each: s.rows.Each}
	default:
		t.Input = &s.input.relation
	}
	return t
}

const (
	// bucketCount bounds the nodes that take part in a later stage. More buckets would each get too little of a run.
	bucketCount = 256
	// inlineBytes is how much of a stage's output may travel with its reports. The gateway does the next stage of so
	// little alone.
	inlineBytes = 256 << 10
	// leastInline is how much one task may send so, however many there are.
	leastInline = 4 << 10
	// unitBytes is about how much of a relation makes a table that stays in a core's cache.
	unitBytes = 256 << 10
)

// write runs a stream as a stage. Rows with the same keys end in the same bucket.
func (x *execution) write(s stream, slots, keys []int) (*written, error) {
	defer func() {
		for _, build := range s.builds {
			build.drop()
		}
	}()
	slots = union(slots, keys)
	if s.parts != nil {
		return x.writeParts(s, slots, keys)
	}
	t := x.task(s, slots)
	t.Output = shape{Slots: slots, Keys: keys, Buckets: 1}
	if len(keys) > 0 {
		t.Output.Buckets = bucketCount
	}
	st := &stage{execution: x, began: time.Now(), result: &written{relation: relation{shape: t.Output}}}
	st.held, st.result.drop = context.WithCancel(x.ctx)
	var err error
	switch {
	case t.Scan != nil:
		err = st.scan(t)
	case t.rows != nil:
		err = st.here(t)
	default:
		err = st.reduce(t)
		s.input.drop()
	}
	if err != nil {
		return nil, err
	} else if x.Strict && len(x.warnings) > 0 { // the gateway reads the rows itself, and meets the warning
		return nil, leftToGateway("a row divides by zero, or has text that is no number")
	}
	st.result.joinInline()
	x.stages = append(x.stages, st.describe(t))
	return st.result, nil
}

func (x *execution) writeParts(s stream, slots, keys []int) (*written, error) {
	all := &written{drop: func() {}}
	for _, part := range s.parts {
		part.steps, part.isResult = slices.Concat(part.steps, s.steps), s.isResult
		own, err := x.write(part, slots, keys)
		if err != nil {
			return nil, err
		}
		all.counts.add(own.counts)
		all.relation = relation{own.shape, append(all.Pieces, own.Pieces...), all.counts.Rows, all.counts.Bytes}
		dropEarlier := all.drop
		all.drop = func() {
			dropEarlier()
			own.drop()
		}
	}
	return all, nil
}

// joinInline makes one piece of those that are inline, since each task of the next stage gets them all.
func (r *relation) joinInline() {
	var runs []run
	r.Pieces = slices.DeleteFunc(r.Pieces, func(p piece) bool {
		if p.Inline != nil {
			runs = append(runs, *p.Inline)
		}
		return p.Inline != nil
	})
	if runs != nil {
		r.Pieces = append(r.Pieces, piece{Inline: joinRuns(runs)})
	}
}

// stage collects the reports of its tasks.
type stage struct {
	*execution
	began time.Time
	// held ends when the output is no longer wanted.
	held context.Context

	mu     sync.Mutex
	result *written
	tasks  int
}

func (s *stage) scan(t *task) error {
	all := t.Scan.Filter.Table.ShardIDs()
	return s.Txns.OnShards(s.ctx, all, func(ctx context.Context, addr string, shards []int) error {
		part := *t
		part.Shards, part.Inline = shards, int64(max(inlineBytes*len(shards)/len(all), leastInline))
		return s.there(ctx, addr, &part)
	})
}

// reduce shares the buckets of a task's input between the nodes.
func (s *stage) reduce(t *task) error {
	if t.Merge != nil {
		testhook.Wait(s.ctx, "before-query-merge")
	}
	rows, bytes := t.Input.Rows, t.Input.Bytes
	if len(t.Steps) > 0 && t.Steps[0].Probe != nil && t.Steps[0].Probe.Partitioned {
		rows, bytes = rows+t.Steps[0].Probe.Build.Rows, bytes+t.Steps[0].Probe.Build.Bytes
	}
	units := 1
	for units < t.Input.Buckets && (bytes > int64(units)*unitBytes || s.Spill && units < 4) {
		units *= 2
	}
	parts := make([]task, max(min(units, len(s.nodes)), 1))
	for unit, width := 0, t.Input.Buckets/units; unit < units; unit++ {
		part := &parts[unit%len(parts)]
		own := append(part.Units, buckets{unit * width, (unit + 1) * width})
		*part = *t
		part.Units, part.Inline = own, int64(max(inlineBytes/len(parts), leastInline))
	}
	nodes, ctx := goroutines.NewGroup(s.ctx)
	for i := range parts {
		nodes.Go(func() error {
			if units == 1 || len(s.nodes) == 0 {
				return s.here(&parts[i])
			}
			err := s.there(ctx, s.nodes[i], &parts[i])
			if fault.Is(err, fault.Unavailable) {
				return lost("%v", err)
			}
			return err
		})
	}
	if err := nodes.Wait(); err != nil {
		return err
	} else if s.result.counts.Read != rows {
		return miscounted(rows, s.result.counts.Read)
	}
	return nil
}

// here runs a task on the gateway's own node.
func (s *stage) here(t *task) error {
	t.Inline = inlineBytes
	done, err := s.runAndHold(s.held, t, false)
	if err == nil {
		s.collect(s.Addr(), t, done)
	}
	return err
}

// there runs a task on a node. It gives that up if ctx ends first. A task that fails leaves nothing behind.
func (s *stage) there(ctx context.Context, addr string, t *task) (err error) {
	call, hangUp := context.WithCancel(s.held)
	disarm := context.AfterFunc(ctx, hangUp)
	var done report
	defer func() {
		if err != nil || done.Piece.ID == 0 {
			hangUp()
		}
	}()
	answer, err := runTask.Open(call, s.Client, addr, t)
	if err != nil {
		return err
	}
	encoded, err := readBlock(answer)
	if err != nil {
		return err
	} else if err := wire.Unmarshal(encoded, &done); err != nil {
		return err
	} else if !disarm() {
		return ctx.Err()
	}
	s.collect(addr, t, done)
	return nil
}

func (s *stage) collect(addr string, t *task, done report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.result
	r.counts.add(done.counts)
	r.Rows, r.Bytes, s.tasks = r.counts.Rows, r.counts.Bytes, s.tasks+1
	if done.Piece.Addr = addr; done.Rows > 0 {
		r.Pieces = append(r.Pieces, done.Piece)
	}
	if t.Scan != nil && !slices.Contains(s.nodes, addr) {
		s.nodes = append(s.nodes, addr)
	}
	s.warnings = pushdown.FirstWarnings(s.warnings, done.Warnings)
}

func (s *stage) describe(t *task) string {
	did := []string{"read"}
	switch {
	case t.Scan != nil:
		did[0] = "scan " + t.Scan.Filter.Table.Name
	case t.rows != nil:
		did[0] = "take the gateway's rows"
	case t.Merge != nil:
		did[0] = "merge groups"
	}
	for _, step := range t.Steps {
		switch {
		case step.Filter != nil:
			did = append(did, "filter")
		case step.Probe != nil && step.Probe.Partitioned:
			did = append(did, fmt.Sprintf("join %d rows by bucket", step.Probe.Build.Rows))
		case step.Probe != nil:
			did = append(did, fmt.Sprintf("join %d broadcast rows", step.Probe.Build.Rows))
		case step.Group != nil:
			did = append(did, "group")
		case step.Sort != nil && step.Sort.Window != nil:
			did = append(did, step.Sort.Window.Name+" over sorted rows")
		case step.Sort != nil:
			did = append(did, fmt.Sprint("keep the first ", step.Sort.First))
		}
	}
	c := s.result.counts
	return fmt.Sprintf("Stage: %s (tasks=%d, read=%d, rows=%d, size=%s, spilled=%s, time=%s)",
		strings.Join(slices.Compact(did), ", "), s.tasks, c.Read, c.Rows,
		humanize.IBytes(uint64(c.Bytes)), humanize.IBytes(uint64(c.Spilled)), time.Since(s.began).Round(time.Microsecond))
}
