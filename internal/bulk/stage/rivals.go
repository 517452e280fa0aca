package stage

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/schema"
)

// OutwaitRivals returns once no other job can be published with one of a draft's keys before this one.
func (l *Load) OutwaitRivals(ctx context.Context) error {
	for {
		if again, err := l.Contend(ctx, l.Built.Rivals); !again || err != nil {
			return err
		}
		if err := l.CheckKeysAgain(ctx); err != nil {
			return err
		}
	}
}

// Contend reports whether the job must check again. It also ends a wait that an earlier coordinator began.
func (c *Pipeline) Contend(ctx context.Context, rivals []uint64) (again bool, err error) {
	if len(rivals)+len(c.Job.Rivals) == 0 {
		return false, nil
	}
	c.Progress.Enter(job.PhaseClaim)
	c.Job.Rivals = nil
	return c.Catalog.Contend(ctx, c.Hold, slices.Compact(slices.Sorted(slices.Values(rivals))), c.LockWait())
}

// NoteRemoval has the next check of keys also hold the rows against the condition of a job that is removing some.
func (c *Pipeline) NoteRemoval(ctx context.Context) error {
	table, err := c.Table(ctx)
	if err == nil {
		c.NoteTable(table)
	}
	return err
}

// CheckKeysAgain repeats the end of step 5 on the shards that have files. It proves that it has seen every staged row.
func (l *Load) CheckKeysAgain(ctx context.Context) error {
	if err := l.NoteRemoval(ctx); err != nil {
		return err
	}
	l.Order.Spares, l.Built.Rivals, l.rechecking, l.rechecked = l.Removal, nil, true, verify.Digest{}
	clear(l.staged)
	for !l.IsStaged() {
		if err := l.Build(ctx); err != nil {
			return err
		}
	}
	if l.rechecked != l.Built.Report.Have[schema.PrimaryID] {
		return NotVerified(errors.New("the second check of keys has not seen all the rows that are staged"))
	}
	return nil
}

// NoteTable is NoteRemoval for a caller that has just read the table.
func (c *Pipeline) NoteTable(table *schema.Table) {
	c.Removal, c.generation = table.Removing, table.Generation
}
