package job

import (
	"context"
	"errors"
	"fmt"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

// verify is step 6. It asks the catalog which indexes there are, not the plan.
func (l *load) verify(ctx context.Context) error {
	l.progress.enter(phaseVerify)
	table, err := l.table(ctx)
	if err != nil {
		return err
	}
	report := &l.built.Report
	// An index build writes no rows. Its tasks have said what those in the store call for.
	report.Merge(l.totals.Scanned)
	if stored := report.Have[schema.PrimaryID]; l.plan.WritesRows() && stored != l.totals.Rows {
		err = errors.New(rowsDiffer(stored.Count, l.totals.Rows.Count))
	} else if err = report.Compare(table, l.plan.Fills(table)); err == nil {
		err = l.verifyCorrections(table)
	}
	if err != nil {
		return notVerified(err)
	}
	if l.built.Files > l.plan.FileBound() {
		return fault.New(fault.Internal, "the load staged %d files, but its plan allows %d", l.built.Files, l.plan.FileBound())
	}
	return nil
}

func notVerified(cause error) error {
	return fault.New(fault.Corrupt, "verification failed, so nothing was published: %v", cause)
}

func rowsDiffer(stored, read uint64) string {
	if stored == read {
		return fmt.Sprintf("the %d stored rows differ from those that the tasks read", stored)
	}
	return fmt.Sprintf("%d rows are stored, but the tasks read %d", stored, read)
}
