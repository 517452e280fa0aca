package job

import (
	"time"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// A batch is a small import that only adds rows. It takes the same steps as any other, but several may come each
// second, so it must cost little beside its rows: on the metas, and on the nodes that get few of them.

// batchBytes of input are about what goes through the shards' logs.
const batchBytes = 16 << 20

func (c *coordinator) mayBeBatch() bool {
	return c.job.Kind == catalog.Import && c.job.Shared && !c.job.Corrects && c.Catalog.Settings().RateLimit <= 0
}

func (c *coordinator) isBatch(p *plan.Plan) bool { return c.mayBeBatch() && p.Bytes <= batchBytes }

// batchReportEvery is longer than a batch usually takes, so most have only their publication for a report.
func (c *coordinator) batchReportEvery() time.Duration {
	const perNode = 20 * time.Millisecond
	return min(time.Second+time.Duration(len(c.participants.active))*perNode, c.stallLimit()/8)
}

// readerOf picks the node for one of a job's few reads, or returns 0 if there are enough for all nodes.
// The scheduler would give those of every job to the same first nodes.
func (c *coordinator) readerOf(read, reads int) placement.NodeID {
	active := c.participants.active
	if !c.mayBeBatch() || reads >= len(active) {
		return 0
	}
	return active[(c.hold.Job+uint64(read))%uint64(len(active))]
}
