package fence

import (
	"math/rand/v2"
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// NewIdentity is above all ids, and exact as a JSON number. The simulation replaces it, since its seeds must repeat.
var NewIdentity = func(schema.TableID) int64 { return 1<<52 + rand.Int64N(1<<52) }

// restoreLineage lets a restored table stay the one that others have copied, and a copy of its own sources.
func restoreLineage(tx *kv.Tx, hold Hold, staged, backedUp *schema.Table) {
	if job, _ := activeJob(tx, hold.Job); job.Kind == Restore {
		staged.Lineage = backedUp.Lineage.Restored()
		staged.Lineage.Identity = backedUp.Identity()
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

// MayMoveFormerCopy reports whether one of the moved tables may have been filled by a release that kept no lineage.
func (v *View) MayMoveFormerCopy(moves []Move) bool {
	return slices.ContainsFunc(moves, func(move Move) bool {
		table, found := v.Table(move.From.Database, move.From.Table)
		return found && table.LastLoad != 0 && table.Lineage.Identity == 0
	})
}

// formerSwaps is swapsOf for a copy of which only its job tells.
func formerSwaps(table *schema.Table, name order.Name, jobs []Job) []Swap {
	copied := slices.ContainsFunc(jobs, func(job Job) bool {
		return job.State == Succeeded && job.Kind == Import && job.Table == table.FirstID() && strings.EqualFold(job.Source, CopySource+name.String())
	})
	recorded := slices.ContainsFunc(table.Lineage.Sources, func(s schema.Source) bool { return s.Name == fullName(name) })
	if !copied || recorded || table.Lineage.GaveUp(fullName(name)) != 0 {
		return nil
	}
	return []Swap{{Copy: table, Name: name, Unknown: true}}
}
