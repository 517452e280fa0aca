package stage

import (
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
)

// Pipeline runs the loads of one coordinator, one after another, and has what outlasts each.
type Pipeline struct {
	*job.Coordinator
	// Resumed is set if workers may hold finished tasks of an earlier try.
	Resumed bool
	// Early, if set, returns the results of those of a plan's tasks that have run before its load began.
	Early func(*plan.Plan) ([]plan.Result, error)
	// Input, if set, has rivals of its own.
	Input Input
	// Relay is empty unless the load takes turns with those of other pipelines.
	Relay Relay
	// Removals are the earlier ones that were unfinished when the load last looked.
	Removals []order.Removal
	// WithFiles are the shards on which the latest load has staged any.
	WithFiles placement.ShardSet

	meter *taskMeter
	// abandoned counts the versions that the job has given up, so that no task's output outlasts one.
	abandoned uint64
	// generation is the one that the catalog had then. Workers verify against it, and so not on the word of the plan.
	generation uint64
	// mayHaveRivals is set if the catalog may know of some that this coordinator has not met.
	mayHaveRivals bool
	// drafting is the results of the draft's tasks, if this coordinator has run them.
	drafting *plan.Results
	// drafted is what the last pass needs of them, in either case.
	drafted plan.DraftInput
	// hasSmallDraft is set if that had little for each shard.
	hasSmallDraft bool
	// quickest then has, by shard, the replica that was the first to finish its latest step.
	quickest map[int]placement.NodeID
	// keepers has, by shard, the node with the draft of a dry run.
	keepers map[int]placement.NodeID
	// checkedBy has, by shard, the replica that checked the latest load's keys.
	checkedBy map[int]placement.NodeID
	// stagedOnDisk is set if the latest load's files have rows, and did not travel inside the log.
	stagedOnDisk bool
	// rounds counts those of all builds, since workers keep a manifest under that number.
	rounds int
	// slowRounds has those in which a slow node's outputs were given up.
	slowRounds map[int]bool
	// isReader is set for a batch that its own node reads.
	isReader bool
}

// New returns the pipeline for a coordinator, which needs only one.
func New(runner *job.Coordinator) *Pipeline {
	c := &Pipeline{Coordinator: runner, Resumed: runner.Hold.Epoch > 1, meter: &taskMeter{progress: runner.Progress}, slowRounds: map[int]bool{}}
	c.mayHaveRivals, c.checkedBy = c.Resumed, map[int]placement.NodeID{}
	if c.MayBeBatch() && c.Hold.Epoch == 1 {
		c.Progress.ReportRarely(c.batchReportEvery())
	}
	return c
}
