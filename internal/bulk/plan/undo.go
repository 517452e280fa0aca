package plan

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// UndoLoad deletes the rows that an earlier load added to one shard, and adds those that it removed.
type UndoLoad struct {
	wholeRows
	perShard
	Load fence.PastLoad
	// Old and New, for a backfill, are its two tables as they were at the swap.
	Old, New *schema.Table `cbor:",omitempty"`
	// Columns is only in the plans of 0.7.0.
	Columns int `cbor:",omitempty" since:"6"`
	// PutBack is nil unless an INSERT could have put removed rows back under other keys.
	PutBack *PutBack `cbor:",omitempty" since:"7"`
}

// PutBack picks the rows that may be among those which a load removed.
type PutBack struct {
	Where schema.Condition
	// Table is as it is now, but with the names that its columns had for the condition.
	Table *schema.Table
	// Before is the load's table as readers had it just before that load.
	Before mvcc.Snapshot `cbor:",omitzero" since:"8"`
	// OldRows, for a load from before rows had origins, is the one that all which were inserted until then have.
	OldRows schema.Origin `cbor:",omitempty" since:"8"`
}

// putBackSince takes every row for such a one if the load's condition is not known, or can no longer be judged.
func putBackSince(load fence.PastLoad, now, then *schema.Table) *PutBack {
	_, conditionsAreKept := then.Provenance()
	if !now.MayGenerateKey() || load.Removed == 0 || load.IsUpdate() || load.Removes == nil && conditionsAreKept {
		return nil
	}
	every := &PutBack{Where: schema.EveryRow(0), Table: now, Before: then.Snapshot(load.Before())}
	if !conditionsAreKept {
		every.OldRows = now.OldOrigin()
	}
	if load.Removes == nil || load.Removes.PicksNoRow() {
		return every
	}
	named := now.Clone()
	named.Visible = slices.DeleteFunc(slices.Clone(then.Visible), func(position int) bool { return now.Columns[position].Dropped })
	for _, position := range named.Visible {
		named.Columns[position].Name = then.Columns[position].Name
	}
	where := *load.Removes
	where.Line = 0
	if _, err := sqltype.NewMatcher(named, where); err != nil {
		return every
	}
	return &PutBack{where, named, every.Before, every.OldRows}
}

// Undo plans the taking back of a load, given its table as it is now and as it was before that load.
func Undo(now, then *schema.Table, undo UndoLoad, reload bool, origin mvcc.Timestamp) (*Plan, error) {
	load := undo.Load
	if !now.Continues(load.Table) && slices.Contains(now.Lineage.FormerIDs, load.Table) {
		return nil, fault.New(fault.BadInput, "job %d cannot be undone, since ALTER TABLE has rewritten its table", load.Job)
	} else if !now.Continues(load.Table) {
		return nil, fault.New(fault.BadInput, "the table of job %d no longer has the name %s", load.Job, order.NameOf(now))
	}
	if added := newConstraint(now, then); added != "" && load.Removed > 0 {
		return nil, fault.New(fault.BadInput, "the rows that job %d removed may not meet %s, which is newer: "+
			"drop that, undo the job, and add it again", load.Job, added)
	}
	if !reload {
		undo.PutBack = putBackSince(load, now, then)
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
	then = schema.Abandon(then) // the rows had not been proved to meet what was still being added
	isOther := func(position int) bool {
		is, was := now.Columns[position], then.Columns[position]
		return !strings.EqualFold(is.Name, was.Name) || !is.Type.ComputesLike(was.Type)
	}
	for _, check := range now.Checks {
		if !slices.ContainsFunc(then.Checks, func(old schema.Check) bool {
			return old.Expression == check.Expression && slices.Equal(old.Columns, check.Columns) && !slices.ContainsFunc(old.Columns, isOther)
		}) {
			return "the CHECK " + check.Name
		}
	}
	for position, column := range now.Columns {
		isNew := position >= len(then.Columns) || then.Columns[position].Dropped
		if isNew && column.Generated != nil && !column.Dropped {
			return "the expression of " + column.Name
		}
		couldBeNull := column.Backfill == nil
		if !isNew {
			couldBeNull = then.Columns[position].Nullable
		}
		if couldBeNull && !column.Nullable && !column.Dropped {
			return "NOT NULL on " + column.Name
		}
	}
	return ""
}
