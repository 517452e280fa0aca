package imports

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

const (
	// readAheadFrom is the number of files from which listing and claiming take long enough to matter.
	readAheadFrom = 500
	// readAheadDepth is how many tasks are kept ready for each that can run at once. They must last until the next page.
	readAheadDepth = 4
	// pagesInFeed keeps the listing from waiting for the scheduler, which gives out all that has come meanwhile together.
	pagesInFeed = 128
	// tableWatch is how soon a migration during the listing is noticed, and so bounds the work that it wastes.
	tableWatch = 100 * time.Millisecond
)

// readAhead encodes tasks while their job still lists its files and waits for the table. That needs no claim,
// so a migration can get in meanwhile. Outputs are kept under the recipe's Encoding, and a migration that changes
// it starts the reading again. The results count only if the job then claims a table with that very encoding.
//
// Its methods add, goesWellWhile and finish do nothing on a nil readAhead.
type readAhead struct {
	*importing
	ctx     context.Context
	unwatch context.CancelFunc
	// spare is the fleet for the job's other work meanwhile, since the reading's goroutine has the job's own.
	spare *schedule.Fleet

	mu      sync.Mutex
	tasks   []plan.Task
	listed  bool
	reading *reading
}

// reading is one pass over the tasks.
type reading struct {
	encoding uint64
	feed     chan []plan.Assignment
	gulps    gulps
	stop     context.CancelFunc
	ended    chan struct{}
	results  []plan.Result
	done     atomic.Int64 // as many as those, for use before it has ended
	err      error
	// discarded is set before it is stopped.
	discarded atomic.Bool
}

// startReadAhead returns nil for an import that will wait for another, which would have to share the nodes with it.
func (c *importing) startReadAhead(ctx context.Context, recipe plan.Recipe) *readAhead {
	jobs, _ := c.Catalog.Unsettled()
	options := c.Spec.Options
	if options.SkipLoaded || options.MarkLoaded || options.OnDuplicate != "" || slices.ContainsFunc(jobs, func(j *catalog.Job) bool {
		return j.ID < c.Job.ID && j.Kind == catalog.Import && !j.Ended() && j.Name() == c.Job.Name() && c.Job.Replaces
	}) {
		return nil
	}
	r := &readAhead{importing: c, ctx: ctx, spare: c.Fleet.Fork()}
	ctx, r.unwatch = context.WithCancel(ctx)
	draft := &plan.Plan{Recipe: recipe}
	replan := func(table *schema.Table) (err error) {
		defer goroutines.Recover("planning", &err)
		return draft.Replan(c.Spec, table)
	}
	follow := func() {
		// If the table is gone or no longer suits the input, the claim will say so.
		if table, err := c.Table(ctx); err == nil && replan(table) == nil {
			r.follow(ctx, draft.Recipe)
		}
	}
	go func() {
		for follow(); wait.Sleep(ctx, tableWatch); {
			follow()
		}
	}()
	return r
}

// follow starts a reading for the recipe, unless the present one has its encoding or the watch has ended.
func (r *readAhead) follow(watch context.Context, recipe plan.Recipe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if watch.Err() != nil || r.reading != nil && r.reading.encoding == recipe.Encoding() {
		return
	}
	r.discard()
	ctx, stop := context.WithCancel(r.ctx)
	pass := &reading{encoding: recipe.Encoding(), feed: make(chan []plan.Assignment, pagesInFeed), stop: stop, ended: make(chan struct{})}
	pass.gulps.enough, pass.gulps.pass = r.Participants.Workers, pass.send
	go func() {
		defer close(pass.ended)
		defer goroutines.Recover("reading ahead", &pass.err)
		maybeBad := badInputWatch(recipe.Options)
		pass.err = r.RunTasks(ctx, r.OrderFor(&recipe, 0), pass.feed, func(result plan.Result) error {
			pass.results = append(pass.results, result)
			pass.done.Add(1)
			if maybeBad(result) {
				return schedule.Drain // only the whole plan can tell which faults to believe
			}
			return nil
		})
	}()
	r.reading = pass
	pass.add(r.tasks, r.listed)
}

// badInputWatch returns a function that takes each result, and reports whether those so far would fail the job.
func badInputWatch(options plan.Options) func(plan.Result) bool {
	bad := 0
	return func(result plan.Result) bool {
		bad += len(result.BadRows)
		return result.Failure != nil || bad > options.Tolerance()
	}
}

func (r *readAhead) discard() {
	if r.reading != nil {
		r.reading.discarded.Store(true)
		r.reading.stop()
		<-r.reading.ended
		r.reading = nil
		r.ResetMeter()
	}
}

func (r *reading) add(tasks []plan.Task, last bool) {
	if r.gulps.add(plan.Assign(tasks), last); last {
		close(r.feed)
	}
}

func (r *reading) send(tasks []plan.Assignment) {
	select {
	case r.feed <- tasks:
	case <-r.ended:
	}
}

// wanted is how many more tasks would keep the nodes busy.
func (r *readAhead) wanted() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := len(r.tasks)
	if r.reading != nil {
		waiting -= int(r.reading.done.Load())
	}
	return readAheadDepth*r.Participants.Workers - waiting
}

// add brings more tasks, which are the last once the listing has ended.
func (r *readAhead) add(tasks []plan.Task, listed bool) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tasks, r.listed = append(r.tasks, tasks...), listed; r.reading != nil {
		r.reading.add(tasks, listed)
	}
}

// goesWellWhile waits for as long as a condition holds and the reading goes on. It is false if that has stopped short.
func (r *readAhead) goesWellWhile(holds func() bool) bool {
	for r != nil {
		r.mu.Lock()
		pass, tasks := r.reading, len(r.tasks)
		r.mu.Unlock()
		if pass == nil {
			break
		}
		select {
		case <-pass.ended:
			if !pass.discarded.Load() {
				return pass.err == nil && len(pass.results) == tasks
			}
		case <-time.After(tableWatch):
		}
		if !holds() {
			return true
		}
	}
	return false
}

// finish waits for the results, if they suit the plan that the job goes on with.
func (r *readAhead) finish(p *plan.Plan) ([]plan.Result, error) {
	if r == nil {
		return nil, nil
	}
	r.unwatch()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading == nil || r.reading.encoding != p.Encoding() {
		r.discard()
		return nil, nil
	}
	<-r.reading.ended
	return r.reading.results, r.reading.err
}
