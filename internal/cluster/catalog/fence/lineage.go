package fence

import (
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// restoreLineage lets a restored table stay the one that others have copied, and a copy of its own sources.
// One that a query creates keeps that query's donors.
func restoreLineage(tx *kv.Tx, hold Hold, staged, backedUp *schema.Table) {
	if job, _ := activeJob(tx, hold.Job); job.Kind == Restore {
		staged.Lineage = backedUp.RestoredLineage()
	} else {
		staged.Lineage.Donors = backedUp.Lineage.Donors
	}
}

// undoLineage keeps a table from passing for a fresh copy, unless the undone load is known to have been no copy.
func undoLineage(tx *kv.Tx, table *schema.Table, undone *PastLoad) {
	if undone == nil {
		return
	}
	if job, err := FindJob(tx, undone.Job); err != nil || strings.HasPrefix(job.Source, CopySource) {
		table.Lineage = table.Lineage.Doubting()
	}
}

// CopiedBy answers from the history of jobs.
func CopiedBy(jobs ...Job) tables.Copied {
	return func(table *schema.Table, name order.Name) bool {
		return slices.ContainsFunc(jobs, func(job Job) bool {
			return job.State == Succeeded && job.Kind == Import && job.Table == table.FirstID() && strings.EqualFold(job.Source, CopySource+name.String())
		})
	}
}
