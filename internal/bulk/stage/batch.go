package stage

import (
	"slices"
	"time"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

// A batch is a small import that only adds rows. It takes the same steps as any other, but several may come each
// second, so it must cost little beside its rows: on the metas, and on the nodes that get few of them.

// MayBeBatch reports whether the job is one if its input proves small.
func (c *Pipeline) MayBeBatch() bool {
	return c.Job.Kind == catalog.Import && c.Job.OnlyAddsFiles() && c.Catalog.Settings().RateLimit <= 0
}

func (c *Pipeline) isBatch(p *plan.Plan) bool { return c.MayBeBatch() && p.Bytes <= job.BatchBytes }

// batchReportEvery is longer than a batch usually takes, so most have only their publication for a report.
func (c *Pipeline) batchReportEvery() time.Duration {
	const perNode = 20 * time.Millisecond
	return min(time.Second+time.Duration(len(c.Participants.Active))*perNode, c.StallLimit()/8)
}

// ReadHere gives all of the job's reads to the coordinator's own node.
func (c *Pipeline) ReadHere() {
	c.isReader = true
	c.Enlist()
}

// ReaderOf picks the node for one of a job's few reads, or returns 0 if there are enough for all nodes.
// The scheduler would give those of every job to the same first nodes.
func (c *Pipeline) ReaderOf(read, reads int) placement.NodeID {
	active := c.Participants.Active
	switch {
	case c.isReader && slices.Contains(active, c.Node):
		return c.Node
	case !c.MayBeBatch() || reads >= len(active):
		return 0
	}
	return active[(c.Hold.Job+uint64(read))%uint64(len(active))]
}
