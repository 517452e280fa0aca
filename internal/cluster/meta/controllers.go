package meta

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// tickEvery is how often each controller looks at the state in memory. Most looks end there.
const tickEvery = 250 * time.Millisecond

// startControllers gives each controller a goroutine, so that a slow one holds up no other.
func (t *term) startControllers(running *sync.WaitGroup) {
	running.Go(t.saveMoments)
	last := time.Now()
	for name, reconcile := range map[string]func(*fence.State) error{
		"clock": func(*fence.State) error {
			runtime.Gosched() // behind the calls that wait, so that a backlog slows the clock
			t.clock.advance(time.Since(last))
			last = time.Now()
			return nil
		},
		"leases":       t.judgeNodes,
		"queue":        t.dropLapsedWaiters,
		"placement":    (&placer{term: t}).place,
		"room":         t.shareOutRoom,
		"growth":       (&grower{term: t}).grow,
		"stalled jobs": (&stallWatch{term: t}).abortStalled,
		"housekeeping": (&housekeeper{term: t}).collectGarbage,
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

// judgeNodes finds out which are live and which are slow. Only a job is reason enough to call one slow.
func (t *term) judgeNodes(state *fence.State) error {
	t.leases.nodes.Store(int64(max(t.ExpectNodes, len(state.Map.Nodes))))
	slow, needed := t.lags.slow(state.Map.Nodes), slices.ContainsFunc(state.Jobs, func(job fence.Job) bool { return !job.Ended() })
	judge := func(node *placement.Node) {
		node.Slow = slow[node.ID] && (needed || node.Slow) && !testhook.On("no-slow-verdict")
		if !node.Live && t.polls.of(*node).After != 0 && !t.knowsAllShards(*node) {
			return
		}
		t.leases.judge(node, t.clock.now(), cmp.Or(state.Settings.RebuildAfter, fence.DefaultRebuildAfter))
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
	// The clock goes on, so the transition may find more than the look did.
	changed, err := result(t, func(tx *kv.Tx) []placement.Node { return fence.ChangeNodes(tx, judge) })
	if err != nil {
		return err
	}
	for _, node := range changed {
		slog.Info("a node's lease has changed", "node", node.Name, "live", node.Live, "away", node.Away, "slow", node.Slow)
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
		return nil
	})
}

// stallWatch aborts the jobs that make no progress, whatever their nodes are doing.
type stallWatch struct {
	*term
	looked time.Duration
	seen   map[uint64]lastProgress
}

type lastProgress struct {
	mark    uint64
	claimed bool
	since   time.Duration
}

func (w *stallWatch) abortStalled(state *fence.State) error {
	now, limit := w.clock.now(), cmp.Or(state.Settings.StallLimit, fence.DefaultStallLimit)
	if len(state.Jobs) == 0 || now < w.looked+limit/30 {
		return nil
	}
	jobs, err := result(w.term, fence.ActiveJobs)
	if err != nil {
		return err
	}
	seen := map[uint64]lastProgress{}
	for _, job := range jobs {
		last, known := w.seen[job.ID]
		if !known {
			last = lastProgress{job.Progress.Mark, job.Claimed, now - job.Stalled()}
		}
		waits := job.Paused || state.Blocker(job.ID) != nil
		if last.mark != job.Progress.Mark || last.claimed != job.Claimed || waits {
			last = lastProgress{job.Progress.Mark, job.Claimed, now}
		}
		seen[job.ID] = last
		switch stalled := now - last.since; {
		case job.Ended():
		case stalled >= limit:
			cause := fault.New(fault.Unavailable, "job %d was aborted: it made no progress for %s in phase %q", job.ID, limit, job.Progress.Phase)
			slog.Warn("aborting a stalled job", "job", job.ID, "phase", job.Progress.Phase)
			err = cmp.Or(err, w.update(func(tx *kv.Tx) error { return fence.AbortStalled(tx, job, cause, time.Now()) }))
		case stalled != job.Stalled():
			err = cmp.Or(err, w.update(func(tx *kv.Tx) error { return fence.NoteStall(tx, job, stalled) }))
		}
	}
	w.looked, w.seen = now, seen
	return err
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
