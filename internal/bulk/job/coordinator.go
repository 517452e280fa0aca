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
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// Resumer is a kind of job, or a family of kinds, as its coordinator sees it.
type Resumer interface {
	// Resume takes a job on from wherever an earlier coordinator may have left it, and returns nil once it has succeeded.
	// After fault.Fenced the job goes on under another epoch. Any other error aborts it.
	Resume(ctx context.Context, c *Coordinator) error
}

// Coordinator runs one job under one epoch. All that it knows can be had again
// from the job's record, its plan, the workers and the shards.
type Coordinator struct {
	*Service
	// Job changes with the claim. Other goroutines use only Hold and Name.
	Job  catalog.Job
	Hold catalog.Hold
	Name catalog.Name
	// Spec is empty until ReadSpec.
	Spec         plan.Spec
	Progress     *Progress
	Log          *slog.Logger
	Fleet        *schedule.Fleet
	Participants Participants
	// savedPlanHash is that of the plan in the catalog, if SavePlan has put it there.
	savedPlanHash xxh3.Uint128
	// room is nil in a Fork.
	room *roomWait
}

// newCoordinator is apart from coordinate, so that its copies of the record are not on the stack of each job that waits.
func (s *Service) newCoordinator(record *catalog.Job) *Coordinator {
	job := *record
	log := slog.With("job", job.ID, "kind", job.Kind, "table", job.Database+"."+job.TableName)
	c := &Coordinator{Service: s, Job: job, Hold: job.Hold(), Name: job.Name(), Progress: newProgress(job, s.probation(job)), Log: log}
	c.Fleet, c.room = s.NewFleet(), new(roomWait)
	c.Participants = s.participantsOf(c.Fleet)
	if job.Progress.HandOvers > 0 && len(job.Former) > 0 { // what cut that node off would hold up each unit that it got
		c.Fleet.Suspend(job.Former[len(job.Former)-1].Node, time.Now())
	}
	return c
}

// coordinate runs the job until it ends or another node has it.
func (c *Coordinator) coordinate(life context.Context) {
	c.Log.Info("coordinating", "epoch", c.Hold.Epoch)
	ctx, cancel := context.WithCancelCause(life)
	defer cancel(nil)
	steps := new(timeline.Timeline)
	defer steps.Close(c.Log, "coordinator")
	ctx = steps.Attach(ctx)
	hold := c.Hold
	reporting, stopReports := context.WithCancel(ctx)
	defer stopReports()
	go func() {
		if err := c.Progress.report(reporting, c.Catalog, hold); reporting.Err() == nil {
			cancel(err)
		}
	}()
	go func() {
		_ = c.Catalog.WhileRunning(ctx, hold.Job) // cancelAtEnd outlasts a loss of the metas
		c.cancelAtEnd(ctx, cancel)
	}()

	switch err := c.runWatched(ctx); {
	case err == nil:
		c.Log.Info("published")
	case ctx.Err() != nil || fault.Is(err, fault.Fenced):
		// The message of err may quote the user's data.
		c.Log.Info("no longer coordinating", "cause", context.Cause(ctx), "error", fault.From(err).Kind)
	case errors.Is(err, errCutOff):
		stopReports() // each would make the handover's write begin again
		c.handOver(ctx)
	default:
		layout, _ := c.Catalog.Map()
		c.Abort(ctx, ExplainOutage(layout, c.blameDisks(ctx, err)))
	}
}

// ErrPublished is why a coordinator's context ends when its node learns of its own publication, which may be before the reply to that.
var ErrPublished = fault.New(fault.Fenced, "the job has been published")

// cancelAtEnd stops the coordinator once its job has ended, whoever ended it.
func (c *Coordinator) cancelAtEnd(ctx context.Context, cancel context.CancelCauseFunc) {
	ended, err := c.Catalog.Await(ctx, c.Hold.Job)
	for fault.Is(err, fault.Unavailable) && ctx.Err() == nil {
		ended, err = c.Catalog.Await(ctx, c.Hold.Job)
	}
	switch {
	case err != nil:
	case ended.State == fence.Succeeded && ended.Epoch == c.Hold.Epoch:
		cancel(ErrPublished)
	default:
		cancel(fault.New(fault.Fenced, "job %d has ended", c.Hold.Job))
	}
}

// runWatched gives errCutOff once this node is cut off, since every step would wait for it.
func (c *Coordinator) runWatched(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stepAside := func() {
		if c.Progress.Now().HandOvers < maxHandOvers {
			cancel(errCutOff)
		}
	}
	defer c.lookout.cover(c.Progress, c.Hold.Epoch > 1, stepAside)()
	c.watchPulse(ctx)
	c.watchDelays(ctx)
	err := c.run(yield.WithProgress(ctx, c.Progress.Beat))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (c *Coordinator) run(ctx context.Context) (err error) {
	// Planning compiles the user's expressions. A panic that ended this node would end each that took the job over.
	defer goroutines.Recover("the job", &err)
	if err := c.Catalog.CheckUpgraded(ctx); errors.Is(err, fence.ErrUpgrading) {
		return c.Job.AbortedByUpgrade()
	} else if err != nil {
		return err
	}
	return c.kinds.Resume(ctx, c)
}

// ReadSpec decodes what the job was asked to do.
func (c *Coordinator) ReadSpec(ctx context.Context) error {
	testhook.Wait(ctx, "before-plan")
	return wire.UnmarshalStrict(c.Job.Spec, &c.Spec)
}

// Files is the node's access to them, under the job's profile.
func (c *Coordinator) Files() *source.Sources { return c.Sources.Under(c.Spec.Options.Profile) }

// handOver names another coordinator, for when this one reaches the catalog but not the nodes or the source.
func (c *Coordinator) handOver(ctx context.Context) {
	layout, _ := c.Catalog.Map()
	if successors := successorsOf(c.Job, layout); len(successors) > 0 {
		last := c.Progress.Now()
		last.HandOvers++
		err := c.Catalog.HandOver(ctx, c.Hold, last, successors[0])
		c.Log.Warn("cut off from most nodes or from the source; handing over", "to", layout.Nodes[successors[0]].Name, "error", err)
	}
}

// Table reads the table that has the job's name now. Under the claim, that is the one claimed.
func (c *Coordinator) Table(ctx context.Context) (*schema.Table, error) {
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return view.Find(c.Name)
}

// TableIn finds a table that a job or a check is using, and that may have gone meanwhile.
func TableIn(view *catalog.View, id schema.TableID) (*schema.Table, error) {
	table, ok := view.TableByID(id)
	if !ok {
		return nil, fault.New(fault.NotFound, "the table was dropped or truncated meanwhile").WithCode(1146)
	}
	return table, nil
}
