package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// MayHaveSlowed returns how many of its SlowCoordinators a job may itself have slowed down, once it has been at work
// on its present one for a while. If that bears it, the others had faults of their own. So has any that is still unwell.
func (j Job) MayHaveSlowed(layout *placement.Map) int {
	if layout.Nodes[j.Coordinator].Prompt() {
		return 0
	}
	recovered := 0
	for _, former := range j.Former {
		if !former.Lapsed(layout) && !layout.Nodes[former.Node].Slow {
			recovered++
		}
	}
	return min(j.SlowCoordinators, recovered)
}

// LowerSlowCoordinators lets a job leave more of them.
func LowerSlowCoordinators(tx *kv.Tx, hold Hold, to int) {
	if job, err := held(tx, hold); err == nil && job.SlowCoordinators > to {
		job.SlowCoordinators = to
		tx.Put(activeKey(job.ID), job)
	}
}
