package change

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// This file has what the jobs of UPDATE, INSERT and DELETE share, whoever works out their rows.

func (s *Service) submitWrite(ctx context.Context, job catalog.Job, t *schema.Table, spec plan.Spec) (catalog.Job, error) {
	if t.ID == 0 {
		spec.Creates, spec.URL = t, job.Source
		return s.SubmitUnclaimed(ctx, fence.Create, order.NameOf(t), job.Access, spec)
	}
	return s.Submit(ctx, job, t, spec)
}

// Patience is how long the job of a write waits: for its table, and for anything once it has claimed that.
type Patience struct {
	ForTable, OnceClaimed time.Duration
	// Lender is as in a job's record.
	Lender fence.Request
}

func (p Patience) addTo(spec plan.Spec) plan.Spec {
	if spec.LockWait = p.ForTable; p.ForTable == job.TriedWait {
		spec.ClaimedWait = p.OnceClaimed
	}
	return spec
}

// beyondWorkers is the error for a statement that the workers cannot plan. The engine may run it all the same, and otherwise has the right error.
func beyondWorkers(cause error) error { return fault.NotSupported("such a job (%v)", cause) }

// stageWrite is StageAndVerify for a job that may have closed its table under an earlier coordinator.
func (c *changing) stageWrite(ctx context.Context, p *plan.Plan) (*stage.Load, error) {
	if c.Job.Epoch > 1 {
		if err := c.Catalog.SetClosing(ctx, c.Hold, false); err != nil {
			return nil, err
		}
	}
	if err := c.NoteTable(ctx); err != nil {
		return nil, err
	}
	return c.StageAndVerify(ctx, p)
}

// publishWrite is publishAmongRivals for a job that has no files in the table's history.
func (c *changing) publishWrite(ctx context.Context, l *stage.Load, p catalog.Publication) (err error) {
	var missed missedRows
	for {
		if err := l.OutwaitRivals(ctx); err != nil {
			return err
		}
		if p.OnlyAfter, err = missed.check(ctx, c); err != nil {
			return err
		}
		if err := c.checkLockers(ctx); err != nil {
			return err
		}
		if err := c.Publish(ctx, p); !fault.Is(err, fault.Conflict) {
			return err
		}
		if err := c.Catalog.SetClosing(ctx, c.Hold, false); err != nil {
			return err
		}
	}
}

// checkLockers has the job lose to others' locking reads where its transaction would have. A job with a condition
// needs no such check, since it holds all that it has read, and nor does one whose table nobody can see.
func (c *changing) checkLockers(ctx context.Context) error {
	if c.Job.Parent != 0 || c.Spec.Changes == nil && c.Job.Kind != fence.Insert {
		return nil
	}
	since, reads, err := c.statementReads(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-closing")
	if err := c.Catalog.SetClosing(ctx, c.Hold, true); err != nil {
		return err
	}
	return c.Txns.CheckLockers(ctx, c.Job.Table, since, reads, c.mayWrite)
}

func (c *changing) statementReads(ctx context.Context) (mvcc.Timestamp, *txn.Watched, error) {
	if changes := c.Spec.Changes; changes != nil {
		return changes.Snapshot.At, changes.Reads, nil
	}
	view, err := c.Catalog.ViewAt(ctx, c.Job.Version)
	if err != nil {
		return 0, nil, err
	}
	source, err := view.Find(*c.Spec.From)
	if err != nil {
		return 0, nil, err
	}
	return c.Job.Version, txn.WatchedTable(source.ID, source.Snapshot(c.Job.Version)), nil
}

// runCreate stages a table under a hidden name, has an INSERT fill it, and names it in the write that ends the job.
func (c *changing) runCreate(ctx context.Context) error {
	c.Progress.Enter(job.PhaseEncode)
	staged, err := c.Catalog.StageTable(ctx, c.Hold, c.Spec.Creates, 0)
	if err != nil {
		return err
	}
	filling := c.Spec
	filling.Creates = nil
	if filling.Changes != nil {
		filling.Changes.Table, filling.Changes.Generation = staged.ID, staged.Generation
	}
	part := catalog.Job{Kind: fence.Insert, Database: staged.Database, TableName: staged.Name, Source: c.Job.Source}
	part, err = c.Start(part, filling, func(part catalog.Job) (catalog.Job, bool, error) {
		return c.Catalog.SubmitPart(ctx, c.Hold, part)
	})
	for err == nil && !part.Ended() {
		c.Progress.Finish(int(100 * part.Progress.Fraction))
		c.Progress.Reach(part.Progress.Fraction)
		part, err = c.FollowPart(ctx, part)
	}
	if err != nil {
		return err
	} else if part.State != catalog.Succeeded {
		return part.Error
	}
	rows := part.Progress.Rows
	if part.ID == 0 { // it was filled under an earlier coordinator
		if rows, err = c.CountRows(ctx, staged.ID); err != nil {
			return err
		}
	}
	c.Progress.Update(func(p *catalog.Progress) { p.Rows = rows })
	c.Progress.Enter(job.PhasePublish)
	testhook.Wait(ctx, "before-naming")
	created := fence.Restored{Tables: []catalog.Name{c.Name}, Permit: access.Granted(c.Permit)}
	return c.Succeed(ctx, func(tx *kv.Tx) error { return fence.NameRestored(tx, c.Hold.Job, created) })
}

// KeysHaveChanged is the error of a statement that would now give loaded rows other keys, and was not queued for that.
func KeysHaveChanged(table catalog.Name) error {
	return fault.New(fault.SchemaChanged, "the keys of table %s changed while the job waited", table)
}
