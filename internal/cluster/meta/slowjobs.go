package meta

import (
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// A job leaves only a few slow coordinators, since it may be what slows each down. Those that prove to have had
// faults of their own are taken off that count.

// verdictsSettle is how long a node's polls take to show that it has become slow with a job, or prompt without it.
const verdictsSettle = 15 * time.Second

// tenure is a time in which a job has one coordinator, with one verdict.
type tenure struct {
	hold fence.Hold
	slow bool
}

type slownessWatch struct {
	*term
	began map[tenure]time.Duration
}

func (w *slownessWatch) clearJobs(state *fence.State) error {
	now, began := w.clock.now(), map[tenure]time.Duration{}
	var cleared []*fence.Job
	for _, job := range state.Jobs {
		if job.SlowCoordinators == 0 || job.Ended() || job.Paused || job.Lease().Lapsed(state.Map) {
			continue
		}
		current := tenure{job.Hold(), state.Map.Nodes[job.Coordinator].Slow}
		since, seen := w.began[current]
		if !seen {
			since = now
		}
		if began[current] = since; now-since >= verdictsSettle && job.MayHaveSlowed(state.Map) < job.SlowCoordinators {
			cleared = append(cleared, job)
		}
	}
	w.began = began
	return inBatches(w.term, cleared, func(tx *kv.Tx, job *fence.Job) error {
		fence.LowerSlowCoordinators(tx, job.Hold(), job.MayHaveSlowed(state.Map))
		return nil
	})
}
