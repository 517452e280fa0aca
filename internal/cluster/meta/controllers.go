package meta

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// tickEvery is how often each controller looks at the state in memory. Most looks end there.
const tickEvery = 250 * time.Millisecond

// startControllers gives each controller a goroutine, so that a slow one holds up no other.
func (t *term) startControllers(running *sync.WaitGroup) {
	last := time.Now()
	for name, reconcile := range map[string]func(*fence.State) error{
		"clock": func(*fence.State) error {
			runtime.Gosched() // behind the calls that wait, so that a backlog slows the clock
			t.clock.advance(time.Since(last))
			last = time.Now()
			return nil
		},
		"leases":        t.judgeNodes,
		"queue":         t.dropLapsedWaiters,
		"placement":     (&placer{term: t}).place,
		"room":          (&roomKeeper{t, map[placement.NodeID]diskReadings{}}).shareOut,
		"growth":        (&grower{term: t}).grow,
		"stalled jobs":  (&stallWatch{term: t}).abortStalled,
		"slow jobs":     (&slownessWatch{term: t}).clearJobs,
		"crowded nodes": (&crowdingWatch{term: t}).clearMarks,
		"quota":         (&quotaWatch{term: t}).look,
		"housekeeping":  (&housekeeper{term: t}).collectGarbage,
	} {
		running.Go(func() {
			for ; t.ctx.Err() == nil; wait.Sleep(t.ctx, tickEvery) {
				state, err := t.feed.state()
				if err == nil {
					err = reconcile(state)
				}
				if err != nil && t.ctx.Err() == nil {
					slog.Warn("a controller of the elected meta failed, and will be tried again", "controller", name, "error", err)
				}
			}
		})
	}
}

// judgeNodes stores the verdicts that have changed.
func (t *term) judgeNodes(state *fence.State) error {
	nodes := state.Map.Nodes
	verdicts := t.chart.examine(examination{
		nodes: nodes, size: max(t.ExpectNodes, len(nodes)),
		now: t.clock.now(), jobRuns: state.JobRuns(), ignoresLags: testhook.On("no-slow-verdict"),
		rebuildAfter: cmp.Or(state.Settings.RebuildAfter, access.DefaultRebuildAfter),
	})
	judge := func(node *placement.Node) {
		unaware := !node.Live && t.chart.lastPollOf(*node).After != 0 && !t.knowsAllShards(*node)
		if verdict := verdicts[node.ID]; leaseOf(*node) == leaseOf(nodes[node.ID]) && !unaware {
			node.Live, node.Away, node.Slow = verdict.live && !node.GivenUp, verdict.away, verdict.slow
			node.Overtaxed = verdict.overtaxed
		}
	}
	due := false
	for _, old := range state.Map.Nodes {
		node := old
		judge(&node)
		due = due || node != old
	}
	if !due {
		return nil
	}
	changed, err := result(t, func(tx *kv.Tx) []placement.Node { return topology.ChangeNodes(tx, judge) })
	if err != nil {
		return err
	}
	for _, node := range changed {
		slog.Info("a node's lease has changed", "node", node.Name, "live", node.Live, "away", node.Away, "slow", node.Slow, "overtaxed", node.Overtaxed)
	}
	return nil
}

func (t *term) dropLapsedWaiters(state *fence.State) error {
	return t.update(func(tx *kv.Tx) error {
		for _, ticket := range state.Queue {
			if ticket.Lease.Lapsed(state.Map) {
				fence.DropTicket(tx, ticket.ID)
			}
		}
		fence.DropFormerTickets(tx, state.Map)
		return nil
	})
}

// stallWatch aborts the jobs that make no progress, whatever their nodes are doing.
type stallWatch struct {
	*term
	looked time.Duration
	clocks map[uint64]fence.Stall
}

func (w *stallWatch) abortStalled(state *fence.State) error {
	now, limit := w.clock.now(), cmp.Or(state.Settings.StallLimit, access.DefaultStallLimit)
	if len(state.Jobs) == 0 || now < w.looked+min(deadline.Look, limit/30) {
		return nil
	}
	jobs, err := result(w.term, fence.ActiveJobs)
	if err != nil {
		return err
	}
	clocks := map[uint64]fence.Stall{}
	var queued []fence.Stall
	for _, job := range slices.DeleteFunc(jobs, fence.Job.Ended) {
		stored := job.Stall
		if last, seen := w.clocks[job.ID]; seen {
			job.Stall = state.Advanced(last, job, now-w.looked)
		} else {
			job.Stall = state.Advanced(stored, job, 0)
		}
		clocks[job.ID] = job.Stall
		if cause := job.Stall.Expired(job.Progress, limit); cause != nil {
			slog.Warn("aborting a stalled job", "job", job.ID, "phase", job.Progress.Phase)
			err = cmp.Or(err, w.update(func(tx *kv.Tx) error { return fence.AbortStalled(tx, job, cause, time.Now()) }))
		} else if job.Stall.For != stored.For || job.Stall.Outage != stored.Outage {
			if state.IsQueued(job) { // there may be thousands, and their records stand still
				queued = append(queued, job.Stall)
			} else {
				err = cmp.Or(err, w.update(func(tx *kv.Tx) error { return fence.NoteStall(tx, job.Stall) }))
			}
		}
	}
	w.looked, w.clocks = now, clocks
	return cmp.Or(err, inBatches(w.term, queued, fence.NoteStall))
}

// result is update for a transition that cannot fail and returns something.
func result[T any](t *term, transition func(*kv.Tx) T) (value T, err error) {
	err = t.update(func(tx *kv.Tx) error {
		value = transition(tx)
		return nil
	})
	return value, err
}

// inBatches applies a change to each item, in commits that are small enough not to hold up others.
func inBatches[T any](t *term, items []T, change func(*kv.Tx, T) error) error {
	for step := range slices.Chunk(items, 128) {
		err := t.update(func(tx *kv.Tx) (err error) {
			for _, item := range step {
				err = cmp.Or(err, change(tx, item))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
