package bulk

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/catalog"
	"bulkhead/internal/fault"
	"bulkhead/internal/schema"
	"bulkhead/internal/testhook"
	"bulkhead/internal/wire"
)

// coordinator runs one job under one epoch. All that it knows can be had again
// from the job's record, its plan, the workers and the shards.
type coordinator struct {
	*Service
	job      catalog.Job
	spec     plan.Spec
	progress *progress
	log      *slog.Logger
}

// coordinate runs the job until it ends or another node has it.
func (s *Service) coordinate(life context.Context, job catalog.Job, adopt bool) {
	log := slog.With("job", job.ID, "kind", job.Kind, "table", job.Database+"."+job.TableName)
	if adopt {
		var err error
		if job, err = s.Catalog.Adopt(life, job.ID, job.Epoch, s.Node); err != nil {
			log.Debug("not adopted", "error", err)
			return
		}
	}
	log.Info("coordinating", "epoch", job.Epoch)

	ctx, cancel := context.WithCancelCause(life)
	defer cancel(nil)
	c := &coordinator{Service: s, job: job, progress: newProgress(job.Progress), log: log}
	go func() { cancel(c.progress.report(ctx, s.Catalog, job.Hold())) }()
	go func() {
		if _, err := s.Catalog.Await(ctx, job.ID); err == nil {
			cancel(fault.New(fault.Fenced, "job %d has ended", job.ID))
		}
	}()

	switch err := c.run(ctx); {
	case err == nil:
		log.Info("published")
	case ctx.Err() != nil || fault.Is(err, fault.Fenced):
		log.Info("no longer coordinating", "cause", errors.Join(context.Cause(ctx), err))
	case errors.Is(err, errCutOff):
		c.handOver(ctx)
	default:
		c.abort(ctx, err)
	}
}

func (c *coordinator) run(ctx context.Context) error {
	if err := wire.Unmarshal(c.job.Spec, &c.spec); err != nil {
		return err
	}
	switch c.job.Kind {
	case catalog.IndexBuild:
		return c.runIndexBuild(ctx)
	case catalog.DryRun:
		return c.runDryRun(ctx)
	default:
		return c.runImport(ctx)
	}
}

// abort needs only the catalog. If even that is out of reach, the job is adopted later.
func (c *coordinator) abort(ctx context.Context, cause error) {
	c.log.Warn("aborting", "cause", fault.From(cause).Kind)   // the message may quote the user's data
	_ = c.Catalog.Report(ctx, c.job.Hold(), c.progress.now()) // only for the record
	if err := c.Catalog.Abort(ctx, c.job.Hold(), cause); err != nil && ctx.Err() == nil {
		c.log.Warn("cannot abort", "error", err)
	}
}

// handOver names another coordinator, for when this one reaches the catalog but not the nodes.
func (c *coordinator) handOver(ctx context.Context) {
	layout, _ := c.Catalog.Map()
	if heirs := heirsOf(c.job, layout); len(heirs) > 0 {
		_, err := c.Catalog.Adopt(ctx, c.job.ID, c.job.Epoch, heirs[0])
		c.log.Warn("cut off from most nodes; handing over", "to", layout.Nodes[heirs[0]].Name, "error", err)
	}
}

// table reads the job's table as it is now.
func (c *coordinator) table(ctx context.Context) (*schema.Table, error) {
	_, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return tableIn(view, c.job.Table)
}

func tableIn(view *catalog.View, id schema.TableID) (*schema.Table, error) {
	table, ok := view.TableByID(id)
	if !ok {
		return nil, fault.New(fault.NotFound, "the table was dropped or truncated meanwhile").WithCode(1146)
	}
	return table, nil
}

// savedPlan returns the plan of an earlier coordinator, or nil.
func (c *coordinator) savedPlan(ctx context.Context) (*plan.Plan, error) {
	if c.job.Epoch == 1 {
		return nil, nil
	}
	stored, err := c.Catalog.Plan(ctx, c.job.ID)
	if err != nil || stored == nil {
		return nil, err
	}
	return plan.Decode(stored)
}

// claim passes the fence. Each time the table turns out to have changed, replan
// fits the plan to it, while the job keeps its place in the queue.
func (c *coordinator) claim(ctx context.Context, p *plan.Plan, replan func(*schema.Table) error) error {
	testhook.Wait(ctx, "before-claim")
	c.progress.enter(phaseClaim)
	deadline := time.Now().Add(c.spec.LockWait)
	for !c.job.Claimed {
		// The plan is saved first, so that a claimed job always has the one that it claimed with.
		encoded, err := wire.Marshal(p)
		if err != nil {
			return err
		}
		if err := c.Catalog.SavePlan(ctx, c.job.Hold(), encoded); err != nil {
			return err
		}
		claim := catalog.Claim{Generation: p.Generation, Deadline: deadline}
		if p.IndexBuild {
			claim.During = p.Table
		}
		job, table, err := c.Catalog.Claim(ctx, c.job.Hold(), claim)
		if fault.Is(err, fault.SchemaChanged) {
			c.log.Info("re-planning", "generation", table.Generation)
			err = replan(table)
		} else if err == nil {
			c.job = job
		}
		if err != nil {
			return err
		}
	}
	testhook.Wait(ctx, "after-claim")
	return nil
}

// publish is the commit point.
func (c *coordinator) publish(ctx context.Context, p catalog.Publication) error {
	c.progress.enter(phasePublish)
	testhook.Wait(ctx, "before-publish")
	p.Progress = c.progress.now()
	p.Progress.Phase, p.Progress.Fraction = phaseDone, 1
	return c.Catalog.Publish(ctx, c.job.Hold(), p)
}
