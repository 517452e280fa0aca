package stage

import (
	"context"
	"errors"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/data/schema"
)

// Verify is step 6. It asks the catalog which indexes there are, not the plan.
func (l *Load) Verify(ctx context.Context) error {
	l.Progress.Enter(job.PhaseVerify)
	table, err := l.Table(ctx)
	if err != nil {
		return err
	}
	report := l.withUnchanged(table)
	// An index build writes no rows. Its tasks have said what those in the store call for.
	report.Merge(l.Totals.Scanned)
	if stored := report.Have[schema.PrimaryID]; l.Plan.WritesRows() && stored != l.Totals.Rows {
		err = errors.New(rowsDiffer(stored.Count, l.Totals.Rows.Count))
	} else if err = report.Compare(table, l.Plan.Fills(table)); err == nil {
		err = l.verifyCorrections(table, &report)
	}
	if err != nil {
		return NotVerified(err)
	}
	if l.Built.Files > l.Plan.FileBound() {
		return fault.New(fault.Internal, "the load staged %d files, but its plan allows %d", l.Built.Files, l.Plan.FileBound())
	}
	return nil
}

// NotVerified is the error of a job whose files or counts are not what they must be.
func NotVerified(cause error) error {
	return fault.New(fault.Corrupt, "verification failed, so nothing was published: %v", cause)
}

func rowsDiffer(stored, read uint64) string {
	if stored == read {
		return fmt.Sprintf("the %d stored rows differ from those that the tasks read", stored)
	}
	return fmt.Sprintf("%d rows are stored, but the tasks read %d", stored, read)
}
