package stage

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Input finds the jobs that may bring a load's rows too, under other keys.
type Input interface {
	// Enter is called whenever the tasks have read all of it. It works in the background.
	Enter(context.Context, *Load)
	// EnterAgain does the same once some rivals have left.
	EnterAgain(context.Context)
	// Rivals waits for either.
	Rivals() ([]uint64, error)
}

// OutwaitRivals returns once no other job can be published with one of the load's keys or rows before this one.
func (l *Load) OutwaitRivals(ctx context.Context) (err error) {
	for {
		var rivals []uint64
		if l.Input != nil {
			if rivals, err = l.Input.Rivals(); err != nil {
				return err
			}
		}
		if again, err := l.Contend(ctx, slices.Concat(l.Built.Rivals, rivals), l.Built.Takers...); !again || err != nil {
			return err
		}
		if err := l.CheckKeysAgain(ctx); err != nil {
			return err
		}
		if l.Input != nil {
			l.Input.EnterAgain(ctx)
		}
	}
}

// Contend waits for the earlier of the jobs and removals that the job has met, and reports whether it must check its
// keys and files again. It also ends a wait that an earlier coordinator began, or that a rival has imposed.
// It is fault.Fenced if the job begins again instead.
func (c *Pipeline) Contend(ctx context.Context, rivals []uint64, removals ...mvcc.Timestamp) (again bool, err error) {
	if len(rivals)+len(removals) > 0 {
		c.Progress.Enter(job.PhaseClaim)
	} else if !c.mayHaveRivals {
		return false, nil
	}
	c.mayHaveRivals = false
	met := fence.Met{Jobs: slices.Compact(slices.Sorted(slices.Values(rivals))), Removals: slices.Compact(slices.Sorted(slices.Values(removals)))}
	return c.Catalog.Contend(ctx, c.Hold, met, c.LockWait())
}

// outwaitAfter is for a job that has failed on the stored rows as it read them. An earlier rival may have gone ahead and
// changed those, which it says in the catalog first. The job then begins again, and this is fault.Fenced.
func (c *Pipeline) outwaitAfter(ctx context.Context, failure error) error {
	if !fault.Is(failure, fault.Duplicate, fault.Corrupt) || !c.Job.HasReadRows() {
		return nil
	}
	c.mayHaveRivals = true
	_, err := c.Contend(ctx, nil)
	return err
}

// NoteTable has the workers verify against the table as the catalog has it now, and notes the Removals.
func (c *Pipeline) NoteTable(ctx context.Context) error {
	table, err := c.Table(ctx)
	if err != nil {
		return err
	}
	c.NoteGeneration(table)
	c.Removals, err = c.Catalog.RemovalsAhead(ctx, c.Job)
	return err
}

// NoteGeneration is the first half of NoteTable, for a caller that has just read the table.
func (c *Pipeline) NoteGeneration(table *schema.Table) { c.generation = table.Generation }

// RemovalTickets lists those of all the Removals.
func (c *Pipeline) RemovalTickets() (tickets []mvcc.Timestamp) {
	for _, removal := range c.Removals {
		tickets = append(tickets, removal.Ticket)
	}
	return tickets
}

// CheckKeysAgain repeats the end of step 5 on the shards that have files. It proves that it has seen every staged row.
func (l *Load) CheckKeysAgain(ctx context.Context) error {
	if err := l.NoteTable(ctx); err != nil {
		return err
	}
	l.orderRemovals()
	l.Built.Rivals, l.Built.Takers, l.rechecking, l.rechecked = nil, nil, true, verify.Digest{}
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
