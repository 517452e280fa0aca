package stage

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/schema"
)

// A load that runs beside an index build writes the unfinished index's entries too. That index may never be published,
// so it must not decide the load's fate. A load that it stands in the way of frees the table, waits for the build to
// end, and runs again. The same goes for a constraint that is being added.

var errUnfinishedIndex = errors.New("two rows have the same value in an index that is being built")

// mustGiveWay reports whether an unfinished index may be the cause of a load's failure.
func (c *Pipeline) mustGiveWay(ctx context.Context, failure error) bool {
	if !c.Job.Claimed {
		return false
	}
	if errors.Is(failure, errUnfinishedIndex) || encode.IsRefusedByUnfinished(failure) || worker.BreaksUnprovenConstraint(failure) {
		return true
	}
	// Stored rows may share a value of an unfinished unique index. Their deletions then fail verification.
	if !fault.Is(failure, fault.Corrupt) || c.Spec.Removes == nil && c.Spec.Undoes == nil && !c.Spec.Options.OnDuplicate.Overwrites() {
		return false
	}
	table, err := c.Table(ctx)
	return err == nil && slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.WriteOnly && index.Unique })
}

func (c *Pipeline) giveWay(ctx context.Context) error {
	if err := c.Catalog.GiveWay(ctx, c.Hold); err != nil {
		return err
	}
	return fault.New(fault.Fenced, "job %d collides with an index that is being built, and waits for that build to end", c.Job.ID)
}
