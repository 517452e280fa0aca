package job

import (
	"slices"
	"time"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
)

// A batch is a small import that only adds rows. It takes the same steps as any other, but several may come each
// second, so it must cost little beside its rows: on the metas, and on the nodes that get few of them.

// batchBytes of input are about what goes through the shards' logs.
const batchBytes = 16 << 20

func (c *coordinator) mayBeBatch() bool {
	addsRows := c.job.Kind == catalog.Import || c.job.Kind == fence.Group
	return addsRows && c.job.Shared && !c.job.Corrects && c.Catalog.Settings().RateLimit <= 0
}

func (c *coordinator) isBatch(p *plan.Plan) bool { return c.mayBeBatch() && p.Bytes <= batchBytes }

// batchReportEvery is longer than a batch usually takes, so most have only their publication for a report.
func (c *coordinator) batchReportEvery() time.Duration {
	const perNode = 20 * time.Millisecond
	return min(time.Second+time.Duration(len(c.participants.active))*perNode, c.stallLimit()/8)
}

// readsItself reports whether the coordinator's own node reads an input. Its calls then bring the builders their rows,
// where each would otherwise pull a few from each reader.
func (c *coordinator) readsItself(weight int64) bool {
	const perNode = 512 << 10
	return c.mayBeBatch() && c.ahead == nil && weight <= min(batchBytes, perNode*int64(len(c.participants.active)))
}

// cutForBatch has a small input cut into no more tasks than the coordinator's node runs at once.
func (c *coordinator) cutForBatch(cutter *plan.Cutter, objects []source.Object) {
	weight := cutter.Weigh(objects)
	if !c.readsItself(weight) {
		return
	}
	layout, _ := c.Catalog.Map()
	cutter.Least = weight/int64(max(layout.OwnCores(c.Node), 1)) + 1
	c.readHere()
}

// readHere gives all of the job's reads to the coordinator's own node.
func (c *coordinator) readHere() {
	c.isReader = true
	c.enlist()
}

// enlist lets the coordinator's own node work.
func (c *coordinator) enlist() {
	layout, _ := c.Catalog.Map()
	if c.fleet.Enlist(layout, time.Now()) {
		c.participants = c.participantsOf(c.fleet)
	}
}

// readerOf picks the node for one of a job's few reads, or returns 0 if there are enough for all nodes.
// The scheduler would give those of every job to the same first nodes.
func (c *coordinator) readerOf(read, reads int) placement.NodeID {
	active := c.participants.active
	switch {
	case c.isReader && slices.Contains(active, c.Node):
		return c.Node
	case !c.mayBeBatch() || reads >= len(active):
		return 0
	}
	return active[(c.hold.Job+uint64(read))%uint64(len(active))]
}
