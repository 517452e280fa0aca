package tables

import (
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Move gives a table a new name.
type Move struct{ From, To order.Name }

// NamesOf lists the names that the moves must wait for.
func NamesOf(moves []Move) (names []order.Name) {
	for _, move := range moves {
		names = append(names, move.From, move.To)
	}
	return names
}

// Swap is a copy that takes the name of one of its sources.
type Swap struct {
	Copy   *schema.Table
	Name   order.Name
	Source schema.Source
	// Displaced is set if a table that is no source has had the name since the copy, as after TRUNCATE.
	Displaced bool
	// Dropped is set if the source has been dropped, and can still be brought back.
	Dropped bool
	// Unknown is set if the source can no longer be asked, or nobody knows what the copy has of it.
	Unknown bool
	// UndoneAt, unless 0, is when the copy gave the name back after an earlier swap. If it
	// has been written since, it is in use as a staging table, and this is no swap.
	UndoneAt mvcc.Timestamp
}

// Stale is the refusal of a swap whose source has changed.
func (s Swap) Stale() error {
	if s.Unknown {
		return fault.New(fault.BadInput, "cannot tell whether table %[1]s has changed since it was copied to %[2]s, as after an undo, a restore or a DROP: "+
			"make a new copy, or SET allow_stale_copy = ON to go on with this one", s.Name.Table, s.Copy.Name)
	}
	if s.Dropped && !s.Displaced {
		return fault.New(fault.BadInput, "table %[1]s has changed since it was copied to %[2]s, and was then dropped: "+
			"bring it back with UNDROP TABLE and make a new copy, or SET allow_stale_copy = ON to go on without those changes", s.Name.Table, s.Copy.Name)
	}
	return fault.New(fault.BadInput, "table %[1]s has changed since it was copied to %[2]s, which would take its name without those changes: "+
		"stop the writers of %[1]s and make a new copy, or SET allow_stale_copy = ON if that is what you mean", s.Name.Table, s.Copy.Name)
}

// MissingSources lists the sources of the moved tables that the view lacks.
func (v *View) MissingSources(moves []Move) (ids []schema.TableID) {
	for _, move := range moves {
		if table, found := v.Table(move.From.Database, move.From.Table); found {
			for _, source := range table.Lineage.Sources {
				if v.byID[source.ID] == nil {
					ids = append(ids, source.ID)
				}
			}
		}
	}
	return ids
}

// Swaps returns those that the moves would make, given the MissingSources that are still kept. Only the name that
// a table has after all of them counts. It returns none for moves that Rename will refuse.
// It needs an answer from copied only if MayMoveFormerCopy.
func (v *View) Swaps(moves []Move, dropped []*schema.Table, copied Copied) (swaps []Swap) {
	moved := map[string]*schema.Table{} // nil for a name that has been given up
	holder := func(name order.Name) *schema.Table {
		if table, found := moved[fullName(name)]; found {
			return table
		}
		if _, isView := v.FindView(name); isView { // it takes and frees names as a table does, and is no copy
			return &schema.Table{}
		}
		table, _ := v.Table(name.Database, name.Table)
		return table
	}
	for _, move := range moves {
		table := holder(move.From)
		moved[fullName(move.From)] = nil
		if table == nil || holder(move.To) != nil {
			return nil
		}
		moved[fullName(move.To)] = table
	}
	for _, move := range moves {
		if table := holder(move.To); table != nil && table.ID != 0 && !order.NameOf(table).Overlaps(move.To) {
			swaps = slices.Concat(swaps, v.swapsOf(table, move.To, dropped), formerSwaps(table, move.To, copied))
		}
	}
	return swaps
}

func fullName(n order.Name) string { return schema.FullName(n.Database, n.Table) }

// swapsOf returns a swap for each of the table's sources that has had the name since it was copied.
func (v *View) swapsOf(table *schema.Table, name order.Name, dropped []*schema.Table) (swaps []Swap) {
	sources := table.Lineage.Sources
	for _, source := range sources {
		swap := Swap{Copy: table, Name: name, Source: source}
		others := slices.Collect(maps.Values(v.byID))
		if i := slices.IndexFunc(dropped, func(t *schema.Table) bool { return t.ID == source.ID }); i >= 0 {
			swap.Dropped, others = true, append(others, dropped[i])
		}
		swap.Unknown = source.InDoubt() || v.byID[source.ID] == nil && !swap.Dropped
		since, hadName := source.Snapshot.At, source.Name == fullName(name)
		if source.Replaced { // the copy is a table in its own right, unless the source has had its name back
			swap.UndoneAt = table.Lineage.GaveUp(source.Name)
			if !hadName {
				continue
			}
			since, hadName = swap.UndoneAt, false
		}
		for _, other := range others {
			if other == table || !order.NameOf(other).Overlaps(name) && other.Lineage.GaveUp(fullName(name)) < since {
				continue
			}
			hadName = hadName || other.ID == source.ID || other.Identity() == source.Identity || slices.Contains(other.Lineage.FormerIDs, source.ID)
			swap.Displaced = swap.Displaced || !slices.ContainsFunc(sources, func(s schema.Source) bool { return s.ID == other.ID })
		}
		if hadName {
			swaps = append(swaps, swap)
		}
	}
	return swaps
}

// MarkReplaced notes in the copy's lineage that it has taken its source's name.
func (s Swap) MarkReplaced(tx *kv.Tx) {
	table, _ := Get(tx, s.Copy.ID)
	if i := slices.Index(table.Lineage.Sources, s.Source); i >= 0 {
		table.Lineage.Sources[i].Name, table.Lineage.Sources[i].Replaced = fullName(s.Name), true
		Put(tx, table)
	}
}

// Rename makes the moves in order, and stops at the first that is refused.
func Rename(tx *kv.Tx, moves []Move) error {
	var successions successions
	for _, move := range moves {
		if IsView(tx, move.From) {
			if err := renameView(tx, move); err != nil {
				return err
			}
			continue
		}
		old, err := Named(tx, move.From)
		if err != nil {
			return err
		}
		final := old.Clone()
		final.Rename(move.To.Database, move.To.Table)
		old.Lineage = successions.move(tx, old, move).Leaving(fullName(move.From), tx.Revision())
		FreeName(tx, move.From)
		if err := TakeName(tx, NextGeneration(tx, old, final)); err != nil {
			return err
		}
	}
	return nil
}
