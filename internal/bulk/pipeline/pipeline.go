package pipeline

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/schema"
)

// Definition is a pipeline's statement, read for the table that has the name now.
type Definition struct {
	// Import has the patterns for its URLs.
	Import imports.Import
	Every  time.Duration
}

// Definer reads it in its creator's name.
type Definer func(context.Context, *standing.Run) (Definition, error)

// Service is one node's part in pipelines, and their standing.Kind.
type Service struct {
	imports *imports.Service
	define  Definer
	// histories has that of each pipeline which this node runs, by its id.
	histories sync.Map
}

// New has yet to be registered.
func New(imports *imports.Service, define Definer) *Service {
	s := &Service{imports: imports, define: define}
	imports.Vouch = s.vouch
	return s
}

// Clean drops the history.
func (s *Service) Clean(ctx context.Context, t tasks.Task) error {
	return s.imports.Catalog.UpdateAsOwner(ctx, t, func(tx *kv.Tx) error {
		if name := findHistory(tx, t); name.Table != "" {
			tables.DropAll(tx, tables.Resolve(tx, name))
		}
		return nil
	})
}

// owner is one epoch's work on a pipeline.
type owner struct {
	*Service
	run     *standing.Run
	history history
	token   string
	// sources are under the statement's profile.
	sources *source.Sources
	// ordered is set if it matters which of two files is the later. They then take turns: see line.go and turns.go.
	ordered     bool
	onDuplicate plan.OnDuplicate
	// found is nudged when files have begun to wait, or their round may have ended.
	found chan struct{}

	pollers []*poller
	survey  survey

	// writing is held for each change and each look at the lanes, so that no file takes a slot which has been passed.
	writing wait.Mutex
	clock   int64

	mu       sync.Mutex
	troubles map[string]error
}

// Run goes on until its history or an import's outcome is out of reach.
func (s *Service) Run(ctx context.Context, run *standing.Run) error {
	defined, err := s.define(ctx, run)
	if err != nil {
		return err
	}
	o := &owner{
		sources: s.imports.Sources.Under(defined.Import.Options["profile"]),
		Service: s, run: run, found: make(chan struct{}, 1), troubles: map[string]error{},
		token: fmt.Sprint(s.imports.Catalog.Origins(), " ", run.Task.ID, " ", run.Task.Epoch),
	}
	o.onDuplicate = defined.Import.ParsedOptions().OnDuplicate
	o.ordered = o.onDuplicate != ""
	o.pollers = make([]*poller, len(defined.Import.URLs))
	for i, pattern := range defined.Import.URLs {
		if o.pollers[i], err = o.newPoller(pattern, defined.Every); err != nil {
			return err
		}
	}
	if err = o.begin(ctx, defined.Import.Table.ID); err == nil {
		s.histories.Store(run.Task.ID, o.history)
		defer s.histories.Delete(run.Task.ID)
		all, ctx := goroutines.NewGroup(ctx)
		for _, p := range o.pollers {
			all.Go(func() error { return p.poll(ctx) })
		}
		all.Go(func() error { return o.newSender(defined).send(ctx) })
		err = all.Wait()
	}
	return standing.Anew(err)
}

// begin takes the history from all earlier owners, and completes it. From then on no file that waits has been published.
func (o *owner) begin(ctx context.Context, table schema.TableID) error {
	var pending receipts
	fresh := rand.Text()
	err := o.run.Update(ctx, func(tx *kv.Tx) (err error) {
		o.history.name, err = makeHistory(tx, o.run.Task, fresh)
		pending = readReceipts(tx, o.run.Task)
		return err
	})
	if err != nil {
		return err
	}
	o.history.txns = o.imports.Txns
	err = o.history.view(ctx, func(s *sheet) error {
		if s.Owner == o.token { // so its imports may still be on their way
			return fault.New(fault.Unavailable, "it is starting again")
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = o.history.update(ctx, func(s *sheet) error {
		// The snapshot is older than this check, so a later owner's write conflicts with this one or follows it.
		if err := o.run.Check(ctx); err != nil {
			return err
		}
		if s.Owner, s.Ordered, s.slotFor = o.token, o.ordered, o.slotter(false); o.onDuplicate == plan.Update {
			s.Era++ // an updated row keeps its ticket
		}
		return pending.enter(ctx, s)
	})
	if err == nil {
		err = o.mend(ctx, table)
	}
	if err == nil {
		err = o.lineUp(ctx)
	}
	if err != nil {
		return err
	}
	return o.forget(ctx, pending)
}

func (o *owner) forget(ctx context.Context, entered receipts) error {
	if len(entered) == 0 {
		return nil
	}
	return o.run.Update(ctx, func(tx *kv.Tx) error {
		entered.forget(tx, o.run.Task)
		return nil
	})
}

// update is history.update for the owner.
func (o *owner) update(ctx context.Context, change func(*sheet) error) error {
	o.writing.Lock()
	defer o.writing.Unlock()
	return o.history.update(ctx, func(s *sheet) error {
		if err := o.check(s); err != nil {
			return err
		}
		s.slotFor = o.slotter(false)
		return change(s)
	})
}

func (o *owner) check(s *sheet) error {
	if s.Owner != o.token {
		return fault.New(fault.Fenced, "another node has taken over %s", o.run.Task)
	}
	return nil
}

// tick returns the time in Unix nanoseconds, and never the same twice. It needs writing.
func (o *owner) tick() int64 {
	o.clock = max(o.clock+1, time.Now().UnixNano())
	return o.clock
}

// slotter lets new files pass a backlog. A file that has had setbacks waits longer after each.
func (o *owner) slotter(backlog bool) func(File) []byte {
	return func(f File) []byte { return slot(laneOf(f, backlog), o.tick()+int64(pauseAfter(f.Setbacks))) }
}

func pauseAfter(setbacks int) time.Duration {
	const first, longest = 250 * time.Millisecond, 10 * time.Second
	if setbacks == 0 {
		return 0
	}
	return min(first<<min(setbacks-1, 10), longest)
}

// The parts that can be in trouble. The first by name is shown.
const theStatement, aListing, aFile, aFlight = "1", "2", "3", "4"

// trouble notes what keeps one part of the work from going on, or with nil that nothing does.
func (o *owner) trouble(part string, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.troubles[part] = err; err == nil {
		delete(o.troubles, part)
	}
	var first string
	for part := range o.troubles {
		if first == "" || part < first {
			first = part
		}
	}
	o.run.Report(o.troubles[first])
}
