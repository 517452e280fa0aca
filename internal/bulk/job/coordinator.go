package job

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// coordinator runs one job under one epoch. All that it knows can be had again
// from the job's record, its plan, the workers and the shards.
type coordinator struct {
	*Service
	// job changes with the claim. Other goroutines use only hold and name.
	job          catalog.Job
	hold         catalog.Hold
	name         catalog.Name
	spec         plan.Spec
	progress     *progress
	log          *slog.Logger
	fleet        *schedule.Fleet
	participants participants
	meter        *taskMeter
	ahead        *readAhead
	// savedPlanHash is that of the plan in the catalog, if savePlan has put it there.
	savedPlanHash xxh3.Uint128
	// abandoned counts the versions that the job has given up, so that no task's output outlasts one.
	abandoned uint64
	// removal is what a DELETE was removing when an import that shares the table last looked.
	removal *schema.Removal
	// generation is the one that the catalog had then. Workers verify against it, and so not on the word of the plan.
	generation uint64
	// guard is an import's, from its claim on.
	guard *reloadGuard
	// drafting is the results of the draft's tasks, if this coordinator has run them.
	drafting *plan.Results
	// keepers has, by shard, the node with the draft of a dry run.
	keepers map[int]placement.NodeID
	// withFiles are the shards on which its latest load has staged any.
	withFiles placement.ShardSet
	// stagedOnDisk is set if those files have rows, and did not travel inside the log.
	stagedOnDisk bool
	// rounds counts those of all its builds, since workers keep a manifest under that number.
	rounds int
	// slowRounds has those in which a slow node's outputs were given up.
	slowRounds map[int]bool
	// mayStage, for a slice of an index build, is closed once the slice before it is committed.
	mayStage chan struct{}
	// nearsEnd, likewise only a slice's, is nudged once the next one may begin.
	nearsEnd chan struct{}
	// isReader is set for a batch that its own node reads.
	isReader bool
	// resumed is set if workers may hold finished tasks of an earlier try.
	resumed bool
}

// newCoordinator is apart from coordinate, so that its copies of the record are not on the stack of each job that waits.
func (s *Service) newCoordinator(record *catalog.Job) *coordinator {
	job := *record
	log := slog.With("job", job.ID, "kind", job.Kind, "table", job.Database+"."+job.TableName)
	log.Info("coordinating", "epoch", job.Epoch)

	c := &coordinator{Service: s, job: job, hold: job.Hold(), name: job.Name(), progress: newProgress(job, s.probation(job)), log: log, resumed: job.Epoch > 1, slowRounds: map[int]bool{}}
	c.fleet, c.meter = s.newFleet(), &taskMeter{progress: c.progress}
	c.participants = s.participantsOf(c.fleet)
	if job.Progress.HandOvers > 0 && len(job.Former) > 0 { // what cut that node off would hold up each unit that it got
		c.fleet.Suspend(job.Former[len(job.Former)-1].Node, time.Now())
	}
	if c.mayBeBatch() && job.Epoch == 1 {
		c.progress.quiet = c.batchReportEvery()
	}
	return c
}

// coordinate runs the job until it ends or another node has it.
func (c *coordinator) coordinate(life context.Context) {
	ctx, cancel := context.WithCancelCause(life)
	defer cancel(nil)
	hold := c.hold
	reporting, stopReports := context.WithCancel(ctx)
	defer stopReports()
	go func() {
		if err := c.progress.report(reporting, c.Catalog, hold); reporting.Err() == nil {
			cancel(err)
		}
	}()
	go func() {
		c.Catalog.WhileRunning(ctx, hold.Job)
		_, err := c.Catalog.Await(ctx, hold.Job)
		for fault.Is(err, fault.Unavailable) && ctx.Err() == nil {
			_, err = c.Catalog.Await(ctx, hold.Job)
		}
		if err == nil {
			cancel(fault.New(fault.Fenced, "job %d has ended", hold.Job))
		}
	}()

	switch err := c.runWatched(ctx); {
	case err == nil:
		c.log.Info("published")
	case ctx.Err() != nil || fault.Is(err, fault.Fenced):
		// The message of err may quote the user's data.
		c.log.Info("no longer coordinating", "cause", context.Cause(ctx), "error", fault.From(err).Kind)
	case errors.Is(err, errCutOff):
		stopReports() // each would make the handover's write begin again
		c.handOver(ctx)
	default:
		layout, _ := c.Catalog.Map()
		c.abort(ctx, explainOutage(layout, c.blameDisks(ctx, err)))
	}
}

// runWatched gives errCutOff once this node is cut off, since every step would wait for it.
func (c *coordinator) runWatched(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stepAside := func() {
		if c.progress.now().HandOvers < maxHandOvers {
			cancel(errCutOff)
		}
	}
	defer c.lookout.cover(c.progress, c.resumed, stepAside)()
	go c.watchPulse(ctx)
	go c.watchDelays(ctx)
	err := c.run(yield.WithProgress(ctx, c.progress.beat))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *coordinator) run(ctx context.Context) (err error) {
	// Planning compiles the user's expressions. A panic that ended this node would end each that took the job over.
	defer goroutines.Recover("the job", &err)
	if c.job.Kind == fence.Group {
		return c.runGroup(ctx)
	}
	testhook.Wait(ctx, "before-plan")
	if err := wire.UnmarshalStrict(c.job.Spec, &c.spec); err != nil {
		return err
	}
	if c.spec.Restore != nil { // or its dry run
		return c.runRestore(ctx)
	} else if c.spec.RestoreTable != nil {
		return c.runRestorePart(ctx)
	} else if c.spec.Creates != nil {
		return c.runCreate(ctx)
	} else if c.spec.Changes != nil {
		return c.runOrBeginAgain(ctx, c.runChanges)
	}
	switch c.job.Kind {
	case catalog.IndexBuild:
		return c.runIndexBuild(ctx)
	case fence.Rewrite:
		return c.runRewrite(ctx)
	case fence.RewritePass:
		return c.runRewritePass(ctx)
	case catalog.DryRun:
		return c.runDryRun(ctx)
	case catalog.Delete:
		return c.runOrBeginAgain(ctx, c.runDelete)
	case fence.Undo:
		return c.runOrBeginAgain(ctx, c.runUndo)
	case fence.Update, fence.Insert:
		return c.runOrBeginAgain(ctx, c.runSelection)
	case fence.Backup:
		return c.runBackup(ctx)
	case fence.Export:
		return c.runExport(ctx)
	default:
		return c.runOrBeginAgain(ctx, c.runImport)
	}
}

// handOver names another coordinator, for when this one reaches the catalog but not the nodes or the source.
func (c *coordinator) handOver(ctx context.Context) {
	layout, _ := c.Catalog.Map()
	if successors := successorsOf(c.job, layout); len(successors) > 0 {
		last := c.progress.now()
		last.HandOvers++
		err := c.Catalog.HandOver(ctx, c.hold, last, successors[0])
		c.log.Warn("cut off from most nodes or from the source; handing over", "to", layout.Nodes[successors[0]].Name, "error", err)
	}
}

// orderFor returns what goes with each of the job's calls. The version is 0 before the claim.
func (c *coordinator) orderFor(recipe *plan.Recipe, version mvcc.Timestamp) worker.Order {
	return worker.Order{Hold: c.hold, Version: version, Recipe: recipe, Encoding: recipe.Encoding() + c.abandoned}
}

// table reads the table that has the job's name now. Under the claim, that is the one claimed.
func (c *coordinator) table(ctx context.Context) (*schema.Table, error) {
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return view.Find(c.name)
}

func tableIn(view *catalog.View, id schema.TableID) (*schema.Table, error) {
	table, ok := view.TableByID(id)
	if !ok {
		return nil, fault.New(fault.NotFound, "the table was dropped or truncated meanwhile").WithCode(1146)
	}
	return table, nil
}
