package job

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// This file has what the jobs of UPDATE, INSERT and DELETE share, whoever works out their rows.
//
// Such a job shares its table with imports, unless it must leave a loaded.Note. An import could otherwise judge the
// table's history before the note, and check its keys after they have moved.

func (s *Service) submitWrite(ctx context.Context, job catalog.Job, t *schema.Table, spec plan.Spec) (catalog.Job, error) {
	if t.ID == 0 {
		spec.Creates, spec.URL = t, job.Source
		return s.submitUnclaimed(ctx, fence.Create, fence.NameOf(t), job.Access, spec)
	}
	return s.submit(ctx, job, t, spec)
}

// TriedWait is the LockWait of a job that is only tried, and ends it if its table proves busy. No session's is so short.
const TriedWait = 500 * time.Millisecond

// Patience is how long the job of a write waits: for its table, and for anything once it has claimed that.
type Patience struct {
	ForTable, OnceClaimed time.Duration
	// Statement has the place in which the write may have waited already.
	Statement fence.Statement
}

func (p Patience) addTo(spec plan.Spec) plan.Spec {
	if spec.LockWait = p.ForTable; p.ForTable == TriedWait {
		spec.ClaimedWait = p.OnceClaimed
	}
	return spec
}

// lockWait is 0 for no limit. Once a tried job that changes stored rows has claimed its table, others count on its
// coming first, so it must not leave its place to a later transaction.
func (c *coordinator) lockWait() time.Duration {
	hasClaimed, changesRows := c.job.Claimed || c.job.Abandoned != nil, c.spec.Removes != nil || c.job.Corrects
	if c.spec.LockWait == TriedWait && hasClaimed && changesRows {
		return c.spec.ClaimedWait
	}
	return c.spec.LockWait
}

// beyondWorkers is the error for a statement that the workers cannot plan. The engine may run it all the same, and otherwise has the right error.
func beyondWorkers(cause error) error { return fault.NotSupported("such a job (%v)", cause) }

// HasRoom reports whether the disks take the files of even a small job.
func (s *Service) HasRoom(ctx context.Context) bool {
	const leastOnNode = 256 << 10
	layout, _ := s.Catalog.Map()
	return s.checkRoom(ctx, "job", len(layout.Shards), leastOnNode*uint64(len(layout.Nodes))) == nil
}

// stageWrite is stageAndVerify beside a job that may be removing rows like the new ones.
func (c *coordinator) stageWrite(ctx context.Context, p *plan.Plan) (*load, error) {
	if c.job.Epoch > 1 {
		if err := c.Catalog.SetClosing(ctx, c.hold, false); err != nil {
			return nil, err
		}
	}
	if c.job.Shared {
		if err := c.noteRemoval(ctx); err != nil {
			return nil, err
		}
	}
	return c.stageAndVerify(ctx, p)
}

func (c *coordinator) leaveNote(ctx context.Context, note loaded.Note) error {
	if note == loaded.Unchanged {
		return nil
	} else if c.job.Shared {
		return c.keysHaveChanged()
	}
	table, err := c.table(ctx)
	if err != nil || table.LastLoad == 0 && c.job.Kind != fence.Update {
		return err
	}
	return c.historyOf(table.ID).Note(ctx, note)
}

// publishWrite is publishAmongRivals for a job that has no files in the table's history.
func (l *load) publishWrite(ctx context.Context, p catalog.Publication) error {
	for {
		if err := l.outwaitRivals(ctx); err != nil {
			return err
		}
		if l.order.Spares != nil {
			p.Spares = l.order.Spares.Job
		}
		if err := l.checkLockers(ctx); err != nil {
			return err
		}
		if err := l.publish(ctx, p); !fault.Is(err, fault.Conflict) {
			return err
		}
		if err := l.Catalog.SetClosing(ctx, l.hold, false); err != nil {
			return err
		}
		if err := l.checkKeysAgain(ctx); err != nil {
			return err
		}
	}
}

// checkLockers has the job lose to others' locking reads where its transaction would have. A job with a condition
// needs no such check, since it holds all that it has read, and nor does one whose table nobody can see.
func (c *coordinator) checkLockers(ctx context.Context) error {
	if c.job.Parent != 0 || c.spec.Changes == nil && c.job.Kind != fence.Insert {
		return nil
	}
	since, reads, err := c.statementReads(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "before-closing")
	if err := c.Catalog.SetClosing(ctx, c.hold, true); err != nil {
		return err
	}
	return c.txns.CheckLockers(ctx, c.job.Table, since, reads, c.mayWrite)
}

func (c *coordinator) statementReads(ctx context.Context) (mvcc.Timestamp, *txn.Watched, error) {
	if changes := c.spec.Changes; changes != nil {
		return changes.Snapshot.At, changes.Reads, nil
	}
	view, err := c.Catalog.ViewAt(ctx, c.job.Version)
	if err != nil {
		return 0, nil, err
	}
	source, err := view.Find(*c.spec.From)
	if err != nil {
		return 0, nil, err
	}
	return c.job.Version, txn.WatchedTable(source.ID, source.Snapshot(c.job.Version)), nil
}

// runCreate stages a table under a hidden name, has an INSERT fill it, and names it in the write that ends the job.
func (c *coordinator) runCreate(ctx context.Context) error {
	c.progress.enter(phaseEncode)
	staged, err := c.Catalog.StageTable(ctx, c.hold, c.spec.Creates, 0)
	if err != nil {
		return err
	}
	filling := c.spec
	filling.Creates = nil
	if filling.Changes != nil {
		filling.Changes.Table, filling.Changes.Generation = staged.ID, staged.Generation
	}
	part := catalog.Job{Kind: fence.Insert, Database: staged.Database, TableName: staged.Name, Source: c.job.Source}
	part, err = c.start(part, filling, func(part catalog.Job) (catalog.Job, bool, error) {
		return c.Catalog.SubmitPart(ctx, c.hold, part)
	})
	for err == nil && !part.Ended() {
		c.progress.finish(int(100 * part.Progress.Fraction))
		c.progress.reach(part.Progress.Fraction)
		part, err = c.followPart(ctx, part)
	}
	if err != nil {
		return err
	} else if part.State != catalog.Succeeded {
		return part.Error
	}
	rows := part.Progress.Rows
	if part.ID == 0 { // it was filled under an earlier coordinator
		if rows, err = c.countRows(ctx, staged.ID); err != nil {
			return err
		}
	}
	c.progress.update(func(p *catalog.Progress) { p.Rows = rows })
	c.progress.enter(phasePublish)
	testhook.Wait(ctx, "before-naming")
	created := fence.Restored{Tables: []catalog.Name{c.name}, Permit: fence.Granted(c.permit)}
	return c.succeed(ctx, func(tx *kv.Tx) error { return fence.NameRestored(tx, c.hold.Job, created) })
}
