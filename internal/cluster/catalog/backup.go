package catalog

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// SubmitUnclaimed is Submit for a backup, a restore or an export.
func (c *Catalog) SubmitUnclaimed(ctx context.Context, job Job) (stored Job, attached bool, err error) {
	return c.submit(ctx, func(tx *kv.Tx, token string) (Job, bool, error) {
		return fence.SubmitUnclaimed(tx, token, job, time.Now())
	})
}

// SubmitPart is fence.SubmitPart.
func (c *Catalog) SubmitPart(ctx context.Context, hold Hold, part Job) (stored Job, attached bool, err error) {
	return c.submit(ctx, func(tx *kv.Tx, token string) (Job, bool, error) {
		return fence.SubmitPart(tx, hold, token, part, time.Now())
	})
}

func (c *Catalog) submit(ctx context.Context, record func(tx *kv.Tx, token string) (Job, bool, error)) (stored Job, attached bool, err error) {
	token := rand.Text()
	err = c.decide(ctx, func(ctx context.Context) error {
		return c.updateInLine(ctx, c.jobIDs, func(tx *kv.Tx) (err error) {
			return oncePerRequest(ctx, tx, token, func() error {
				stored, attached, err = record(tx, token)
				return err
			})
		})
	})
	return stored, attached, err
}

// Succeed ends a backup, a restore or an export. The same write makes the change, unless that is nil.
func (c *Catalog) Succeed(ctx context.Context, hold Hold, last Progress, change func(*kv.Tx) error) error {
	return c.succeedBy(ctx, c.update, hold, last, change)
}

func (c *Catalog) succeedBy(
	ctx context.Context, update updater, hold Hold, last Progress, change func(*kv.Tx) error,
) error {
	err := update(ctx, func(tx *kv.Tx) error { return fence.Succeed(tx, hold, last, time.Now(), change) })
	if err == nil {
		_ = c.keepAllSeen(ctx) // it has succeeded either way, and Await tries again
	}
	return err
}

// StageTable is fence.StageTable.
func (c *Catalog) StageTable(ctx context.Context, hold Hold, definition *schema.Table, nextID uint64) (staged *schema.Table, err error) {
	err = c.updateInLine(ctx, c.tableIDs, func(tx *kv.Tx) (err error) {
		staged, err = fence.StageTable(tx, hold, definition, nextID)
		return err
	})
	return staged, err
}

// StageLabels is fence.StageLabels.
func (c *Catalog) StageLabels(ctx context.Context, hold Hold, table schema.TableID, target Name, jobs []Job) error {
	return c.updateInLine(ctx, c.jobIDs, func(tx *kv.Tx) error { return fence.StageLabels(tx, hold, table, target, jobs) })
}

// LabelledJobsAt visits fence.LabelledJobs at a pinned timestamp, for the jobs that an earlier one, or 0, does not see.
func (c *Catalog) LabelledJobsAt(ctx context.Context, at, since mvcc.Timestamp, table schema.TableID, visit func(Job) error) error {
	return kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) {
		for job := range fence.LabelledJobs(tx, table, since.Revision()) {
			tx.Fail(visit(job))
		}
	})
}

// HistoryChanged is fence.HistoryChanged.
func (c *Catalog) HistoryChanged(ctx context.Context, table schema.TableID, since mvcc.Timestamp) (bool, error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.HistoryChanged(tx, table, since.Revision()), nil })
}

// UsersAt returns the record of accounts at a pinned timestamp.
func (c *Catalog) UsersAt(ctx context.Context, at mvcc.Timestamp) (data []byte, err error) {
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { data = access.ReadUsers(tx).Data })
	return data, err
}

// NextIDAfter returns an AUTO_INCREMENT value above all that a table had given out at a pinned timestamp, or 0 if it has no such column.
func (c *Catalog) NextIDAfter(ctx context.Context, at mvcc.Timestamp, t *schema.Table) (next uint64, err error) {
	if _, ok := t.AutoIncrementColumn(); !ok {
		return 0, nil
	}
	if next, err = c.ReserveAutoIncrement(ctx, t, 0, 0); err == nil && next != 0 {
		return next, nil
	}
	// The table has been dropped since, or has no values left. The end of its last block will do.
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { next = min(tables.HighestID(tx, t.ID), math.MaxUint64-1) + 1 })
	return next, err
}

// Base is past.FindBase.
func (c *Catalog) Base(ctx context.Context, place string, scope Name) (past.Base, error) {
	return result(ctx, c, func(tx *kv.Tx) (past.Base, error) { return past.FindBase(tx, place, scope), nil })
}

// BeginCommit is fence.BeginCommit.
func (c *Catalog) BeginCommit(ctx context.Context, hold Hold) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.BeginCommit(tx, hold) })
}

// NoteLeftover is fence.NoteLeftover.
func (c *Catalog) NoteLeftover(ctx context.Context, hold Hold, place, token string, id uint64) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.NoteLeftover(tx, hold, place, token, id) })
}

// EndedLeftovers is fence.EndedLeftovers.
func (c *Catalog) EndedLeftovers(ctx context.Context, place string) ([]fence.Leftover, error) {
	return result(ctx, c, func(tx *kv.Tx) ([]fence.Leftover, error) { return fence.EndedLeftovers(tx, place), nil })
}

// ForgetLeftover is fence.ForgetLeftover.
func (c *Catalog) ForgetLeftover(ctx context.Context, place, token string) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		fence.ForgetLeftover(tx, place, token)
		return nil
	})
}
