package fence

import (
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// A RENAME that gives a copy the name of its source would undo whatever was written to the source since the copy.
// So the statement takes its Turn, finds such Swaps, has Freeze stop the sources' commits, and asks their shards for
// the last one. Only if the copy has seen that does it Rename. The freeze ends with the turn, however that ends.

const frozenPrefix = "frozen/" // + a turn: the tables that it has frozen

// Freeze refuses every commit to the sources of the swaps, from its revision until the turn ends.
func Freeze(tx *kv.Tx, turn Turn, swaps []tables.Swap) error {
	if !tx.Get(ticketPrefix+string(turn), nil) {
		return ErrLostPlace
	}
	if tx.Get(frozenPrefix+string(turn), nil) {
		return nil
	}
	var frozen []schema.TableID
	for _, swap := range swaps {
		if table, found := tables.Get(tx, swap.Source.ID); found {
			table.FrozenBy = string(turn)
			tables.Put(tx, table)
			frozen = append(frozen, table.ID)
		}
	}
	tx.Put(frozenPrefix+string(turn), frozen)
	return nil
}

// thaw undoes the turn's Freeze, if it made one.
func thaw(tx *kv.Tx, turn Turn) {
	var frozen []schema.TableID
	if !tx.Get(frozenPrefix+string(turn), &frozen) {
		return
	}
	tx.Delete(frozenPrefix + string(turn))
	for _, id := range frozen {
		if table, found := tables.Get(tx, id); found && table.FrozenBy == string(turn) {
			table.FrozenBy = ""
			tables.Put(tx, table)
		}
	}
}

// Rename makes all of the moves, in order, or none. A move sees the names that the earlier ones left.
func Rename(moves []tables.Move) Migration {
	return Migration{what: "RENAME TABLE", role: order.Drop, names: tables.NamesOf(moves), apply: func(tx *kv.Tx) error {
		if err := tables.Rename(tx, moves); err != nil {
			return err
		}
		for _, move := range moves {
			noteTaken(tx, move.To)
		}
		return nil
	}}
}

// Swapping returns a Rename that makes the swaps in the place of a turn. If they were checked under Freeze,
// it is refused unless each source has stayed frozen and has published no load since its copy.
func (m Migration) Swapping(turn Turn, swaps []tables.Swap, checked bool) Migration {
	rename := m.apply
	m.apply = func(tx *kv.Tx) error {
		for _, swap := range swaps {
			source, found := tables.Get(tx, swap.Source.ID)
			if checked && found && (source.FrozenBy != string(turn) || source.Lineage.LastChange > swap.Source.Snapshot.LastLoad) {
				return swap.Stale()
			}
			swap.MarkReplaced(tx)
		}
		thaw(tx, turn)
		return rename(tx)
	}
	return m.In(turn)
}

// Provenance is what a load tells its table of where its rows came from.
type Provenance struct {
	// Sealed says that the table's history of loaded files has the job's record. The job then becomes its LastImport.
	Sealed bool
	// Keys, with Sealed, are those of the input's rows.
	Keys schema.KeySpan
	// NoChange says that the load leaves the table as it was, as when skip_loaded finds no new file.
	NoChange bool
	// Sources and KeepsRows describe a copy, as in schema.Lineage.Copying. KeepsRows is as of the job's claim.
	Sources   []schema.Source
	KeepsRows bool
}

func (p Provenance) addTo(table *schema.Table, job *Job) {
	if p.Sealed && !job.hadNoRecord() { // or its tick stands for it
		confirmed := func(i schema.Import) bool { return slices.Contains(job.Confirms, i.Job) }
		table.EarlierImports = slices.DeleteFunc(table.RecentImports(), confirmed)
		table.LastImport, table.LastImportKeys = job.ID, p.Keys
	}
	if !p.NoChange {
		table.Lineage.LastChange = job.Version
	}
	others := slices.DeleteFunc(slices.Clone(p.Sources), func(s schema.Source) bool { return s.ID == table.ID })
	hasLoadSince := table.LastLoad > job.StagedVersion() // which may be another copy
	table.Lineage = table.Lineage.Copying(others, p.KeepsRows || hasLoadSince)
}
