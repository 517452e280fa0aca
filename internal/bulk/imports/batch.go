package imports

import (
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
)

// readsItself reports whether the coordinator's own node reads an input. Its calls then bring the builders their rows,
// where each would otherwise pull a few from each reader.
func (c *importing) readsItself(weight int64) bool {
	const perNode = 512 << 10
	return c.MayBeBatch() && c.ahead == nil && weight <= min(job.BatchBytes, perNode*int64(len(c.Participants.Active)))
}

// cutForBatch has a small input cut into no more tasks than the coordinator's node runs at once.
func (c *importing) cutForBatch(cutter *plan.Cutter, objects []source.Object) {
	weight := cutter.Weigh(objects)
	if !c.readsItself(weight) {
		return
	}
	layout, _ := c.Catalog.Map()
	cutter.Least = weight/int64(max(layout.OwnCores(c.Node), 1)) + 1
	c.ReadHere()
}
