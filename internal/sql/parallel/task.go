package parallel

import (
	"cmp"
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

// task is one node's part of a stage. Its input is a Scan of some Shards, some Units of a relation, or the gateway's
// rows.
type task struct {
	Settings *pushdown.Settings
	Frame    *schema.Table

	Scan   *Scan
	Shards []int
	Input  *relation
	Units  []buckets
	// Merge, if set, finishes the groups that Input has parts of.
	Merge *grouping
	rows  *Rows

	Steps  []step
	Output shape
	// Inline is how many bytes of output may come back with the report.
	Inline int64
	// IsResult says that the output waits for a client, and so must not keep memory from other statements.
	IsResult bool `cbor:",omitempty"`
	// emit, if set, takes the place of the output, on the gateway. account may then be the statement's.
	emit    func(frame []*vector, n int) error
	account *memory.Account
}

// step is one of these.
type step struct {
	Filter  []pushdown.Expr `cbor:",omitempty"`
	Compute *computing      `cbor:",omitempty"`
	Probe   *probing        `cbor:",omitempty"`
	Expand  [][]int         `cbor:",omitempty"`
	Group   *grouping       `cbor:",omitempty"`
	Sort    *ordering       `cbor:",omitempty"`
	// Live are the slots that are read after it.
	Live []int
}

// reads lists the slots that must be filled before the step.
func (s *step) reads() []int {
	switch {
	case s.Compute != nil:
		return union(without(s.Live, s.Compute.Slot), pushdown.Columns(s.Compute.Value))
	case s.Probe != nil:
		return union(without(without(union(s.Live, s.matchedSlots()), s.Probe.Build.Slots...), s.Probe.Mark), s.Probe.Keys)
	case s.Group != nil:
		return s.Group.reads()
	case s.Sort != nil:
		return union(s.Sort.kept(s.Live), slotsOf(s.Sort.Keys))
	}
	return union(s.Live, pushdown.Columns(s.Filter...))
}

// report is what a task has done.
type report struct {
	Piece piece
	counts
	Warnings []*sql.Warning
}

type counts struct {
	// Read is the rows of the input and of a partitioned Build, and Rows and Bytes are those of the output.
	Read, Rows, Bytes int64
	Spilled           int64
	// Doubles is about the most terms that a sum of DOUBLEs has had, over all groups.
	Doubles int64
}

func (c *counts) add(other counts) {
	*c = counts{c.Read + other.Read, c.Rows + other.Rows, c.Bytes + other.Bytes, c.Spilled + other.Spilled,
		c.Doubles + other.Doubles}
}

// running is a task under way.
type running struct {
	service *Service
	task    *task
	account *memory.Account
	out     *output
	// tables has, by step, those that all workers probe.
	tables []*joinTable
	// taken is how many units workers have taken.
	taken atomic.Int64

	mu     sync.Mutex
	report report
}

// run does a task, whose output the caller must close. Only a guest's workers take turns with those of other tasks.
func (s *Service) run(ctx context.Context, t *task, guest bool) (report, *output, error) {
	r := &running{
		service: s, task: t, account: cmp.Or(t.account, s.Budget.NewGuest()), tables: make([]*joinTable, len(t.Steps)),
	}
	r.out = &output{service: s, account: r.account, isResult: t.IsResult}
	err := r.withWorker(ctx, func(w *worker) error {
		if err := w.loadBroadcasts(); err != nil {
			return err
		}
		workers, ctx := goroutines.NewGroup(ctx)
		if t.rows != nil || t.emit != nil { // which belong to the statement's goroutine
			return r.work(w.ctx, false)
		}
		for range min(r.units(), s.workers) {
			workers.Go(func() error { return r.work(ctx, guest) })
		}
		return workers.Wait()
	})
	if t.account == nil {
		r.account.Persist() // the output waits for a statement, so no statement may wait for it
	}
	r.report.add(counts{Rows: r.out.rows, Bytes: r.out.bytes, Spilled: r.out.spilled})
	return r.report, r.out, err
}

func (r *running) units() int { return max(len(r.task.Shards)+len(r.task.Units), 1) }

// work does units until none is left. While other tasks wait for a turn, it ends its worker after each, to free that
// memory.
func (r *running) work(ctx context.Context, takesTurns bool) (err error) {
	turns := r.service.turns
	for err == nil && r.taken.Load() < int64(r.units()) {
		if takesTurns {
			if err := turns.Acquire(ctx, 1); err != nil {
				return err
			}
		}
		memory.AwaitCollector()
		hasTurn := takesTurns
		err = r.withWorker(ctx, func(w *worker) error {
			return w.doUnits(func() bool {
				if hasTurn {
					turns.Release(1)
					hasTurn = turns.TryAcquire(1)
				}
				return hasTurn || !takesTurns
			})
		})
		if hasTurn {
			turns.Release(1)
		}
	}
	return err
}

// worker takes batches through a task's steps, on one goroutine.
type worker struct {
	*running
	ctx *sql.Context
	// frame has the vectors of the batch that is under way, by slot.
	frame []*vector
	// afterUnit and atEnd have steps give up the rows that they hold. The last step's comes first.
	afterUnit, atEnd       []func() error
	cleanups               []func()
	read, spilled, doubles int64
	// computedText is that of all its expressions for one batch.
	computedText int
}

func (w *worker) typeOf(slot int) *schema.Type { return &w.task.Frame.Columns[slot].Type }

func (r *running) withWorker(ctx context.Context, use func(*worker) error) (err error) {
	w := &worker{running: r, frame: make([]*vector, len(r.task.Frame.Columns))}
	if w.ctx, err = r.task.Settings.NewContext(ctx); err != nil {
		return err
	}
	defer func() {
		for _, cleanup := range w.cleanups {
			cleanup()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.add(counts{Read: w.read, Spilled: w.spilled, Doubles: w.doubles})
		r.report.Warnings = pushdown.FirstWarnings(r.report.Warnings, w.ctx.Session.(*pushdown.Session).Raised)
	}()
	if r.task.emit != nil || r.task.rows != nil { // a panic there is the statement's own
		return use(w)
	}
	defer func() {
		if cause := recover(); cause != nil { // the engine's operators must not take the node down
			slog.Warn("a query's task panicked", "cause", cause, "stack", string(debug.Stack()))
			err = leftToGateway("a task panicked: %v", cause)
		}
	}()
	return use(w)
}

func (w *worker) loadBroadcasts() error {
	room, held := w.newRoom(w.service.memory/broadcastShare), 0
	for i := range w.task.Steps {
		s := &w.task.Steps[i]
		if s.Probe == nil || s.Probe.Partitioned {
			continue
		}
		build, size := &s.Probe.Build, 0
		w.tables[i] = s.newJoinTable()
		rows, err := w.tables[i].load(w, build.shape, w.service.read(w.ctx, build, buckets{0, build.Buckets}),
			func(bytes int) error {
				size = bytes
				if !room.fits(held+bytes) && bytes > leastRoom {
					return errNoRoom
				}
				return nil
			})
		if err != nil {
			return err
		} else if rows != build.Rows {
			return miscounted(build.Rows, rows)
		}
		held += size
	}
	return nil
}

// doUnits takes units while there are any, and goOn agrees after each.
func (w *worker) doUnits(goOn func() bool) error {
	doUnit, err := w.connect()
	for more := true; more && err == nil; {
		unit := int(w.taken.Add(1)) - 1
		if unit >= w.units() {
			break
		} else if err = doUnit(unit); err == nil {
			err = flush(w.afterUnit)
		}
		more = goOn()
	}
	if err != nil {
		return err
	}
	return flush(w.atEnd)
}

func flush(steps []func() error) error {
	for _, step := range slices.Backward(steps) {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// connect makes the task's steps, and returns what takes one unit through them.
func (w *worker) connect() (doUnit func(int) error, err error) {
	t := w.task
	next := consumer(func(n int) error { return t.emit(w.frame, n) })
	if t.emit == nil {
		out := w.newWriter(w.out, t.Output, 0)
		next, w.atEnd = out.add, append(w.atEnd, out.flush)
	}
	for i := len(t.Steps) - 1; i >= 0; i-- {
		if s := &t.Steps[i]; s.Probe != nil && s.Probe.Partitioned { // which is the first
			return w.connectBuckets(s, next)
		} else if next, err = w.connectStep(s, w.tables[i], next); err != nil {
			return nil, err
		}
	}
	switch {
	case t.rows != nil:
		return func(int) error { return w.feed(t.rows, next) }, nil
	case t.Scan != nil:
		s, err := w.newScanner(t.Scan, next)
		return func(unit int) error { return s.readShard(t.Shards[unit]) }, err
	case t.Merge != nil:
		m := w.newMerger(t.Merge, next)
		return w.counting(func(b buckets) (int64, error) {
			return m.merge(w.service.read(w.ctx, t.Input, b), t.Input.rowsIn(b), 0)
		}), nil
	}
	reader := w.newRowReader(t.Input.Slots)
	return w.counting(func(b buckets) (int64, error) { return reader.readAll(w.service.read(w.ctx, t.Input, b), next) }),
		nil
}

func (w *worker) counting(read func(buckets) (rows int64, _ error)) func(unit int) error {
	return func(unit int) error {
		rows, err := read(w.task.Units[unit])
		w.read += rows
		return err
	}
}

func (w *worker) connectBuckets(s *step, next consumer) (func(int) error, error) {
	p, err := w.newProber(s, s.newJoinTable(), next)
	input := w.task.Input
	j := &bucketJoin{p, w.newRoom(tableBuffers * w.service.buffer()), input.shape, w.newRowReader(input.Slots)}
	return w.counting(func(b buckets) (int64, error) {
		return j.join(w.service.read(w.ctx, &s.Probe.Build, b), w.service.read(w.ctx, input, b), s.Probe.Build.rowsIn(b), 0)
	}), err
}

func (w *worker) connectStep(s *step, table *joinTable, next consumer) (consumer, error) {
	switch {
	case s.Compute != nil:
		return w.compute(s.Compute, next)
	case s.Probe != nil:
		p, err := w.newProber(s, table, next)
		return p.probe, err
	case s.Expand != nil:
		return w.expand(s.Expand, s.Live, next), nil
	case s.Group != nil:
		return w.partialGroups(s.Group, next), nil
	case s.Sort == nil:
		return w.filter(s.Filter, s.Live, next)
	}
	most := tableBuffers * w.service.buffer()
	if w.task.emit != nil {
		most = w.service.memory / resultShare
	}
	sorter, err := w.newSorter(s.Sort, s.Live, most, next)
	if s.Sort.Window != nil {
		w.afterUnit = append(w.afterUnit, sorter.drain)
	} else {
		w.atEnd = append(w.atEnd, sorter.drain)
	}
	return sorter.add, err
}
