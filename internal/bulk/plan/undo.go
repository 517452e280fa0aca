package plan

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// UndoLoad deletes the rows that an earlier load added to one shard, and adds those that it removed.
type UndoLoad struct {
	wholeRows
	perShard
	Load fence.PastLoad
	// Old and New, for a backfill, are its two tables as they were at the swap.
	Old, New *schema.Table `cbor:",omitempty"`
}

// Undo plans the taking back of a load, given its table as it is now and as it was before that load.
func Undo(now, then *schema.Table, undo UndoLoad, origin mvcc.Timestamp) (*Plan, error) {
	load := undo.Load
	if !now.Continues(load.Table) {
		return nil, fault.New(fault.BadInput, "the table of job %d no longer has the name %s", load.Job, fence.NameOf(now))
	}
	if added := newConstraint(now, then); added != "" && load.Removed > 0 {
		return nil, fault.New(fault.BadInput, "the rows that job %d removed may not meet %s, which is newer: "+
			"drop that, undo the job, and add it again", load.Job, added)
	}
	recipe := Recipe{Table: now, Origin: origin, Correction: AnyKind{undo}, MaxFiles: unknownSizeFiles}
	p := &Plan{Format: formatVersion, Recipe: recipe, Generation: now.Generation}
	for shard := range now.Shards {
		p.Tasks = append(p.Tasks, Task{ID: firstCorrection + shard})
	}
	return p, nil
}

// newConstraint names one that the table has gained, or gives "". New unique indexes are checked as in any load.
func newConstraint(now, then *schema.Table) string {
	for _, check := range now.Checks {
		if !slices.ContainsFunc(then.Checks, func(old schema.Check) bool { return old.Expression == check.Expression }) {
			return "the CHECK " + check.Name
		}
	}
	for position, column := range now.Columns {
		if position >= len(then.Columns) && column.Generated != nil && !column.Dropped {
			return "the expression of " + column.Name
		}
		couldBeNull := column.Backfill == nil
		if position < len(then.Columns) {
			couldBeNull = then.Columns[position].Nullable
		}
		if couldBeNull && !column.Nullable && !column.Dropped {
			return "NOT NULL on " + column.Name
		}
	}
	return ""
}
