package fence

import (
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A table that takes a name may hold the rows of that name's imports without their tickets, since a query or a restore
// may have filled it. So it notes the highest ticket that the name has had: see schema.Table.LastOfName.

const vacatedKey, vacatedKept = "vacated", 32

// vacated has the names that tables with imports have left last.
type vacated struct {
	Names []vacatedName
	// Forgotten is the highest ticket of all others.
	Forgotten mvcc.Timestamp
}

type vacatedName struct {
	Name   order.Name
	Ticket mvcc.Timestamp
}

func readVacated(tx *kv.Tx) (v vacated) {
	tx.Get(vacatedKey, &v)
	return v
}

// noteVacated comes before a statement with some number takes tables from their names.
func noteVacated(tx *kv.Tx, names []order.Name, number mvcc.Timestamp) {
	if compat.Active() < 8 {
		return
	}
	v, hasChanged := readVacated(tx), false
	for _, name := range names {
		uploaded, _ := receipts.Find(tx, uploadedToken(name))
		last := min(mvcc.Timestamp(uploaded), number) // later uploads are still waiting for the statement
		for _, id := range tables.Resolve(tx, name) {
			if table, found := tables.Get(tx, id); found {
				last = max(last, table.LastTicket, table.LastOfName)
			}
		}
		if last == 0 {
			continue
		} else if i := slices.IndexFunc(v.Names, func(n vacatedName) bool { return n.Name == name }); i >= 0 {
			last, v.Names = max(last, v.Names[i].Ticket), slices.Delete(v.Names, i, i+1)
		} else if len(v.Names) == vacatedKept {
			v.Forgotten, v.Names = max(v.Forgotten, v.Names[0].Ticket), v.Names[1:]
		}
		v.Names, hasChanged = append(v.Names, vacatedName{name, last}), true
	}
	if hasChanged {
		tx.Put(vacatedKey, v)
	}
}

// noteNamed is for a table that gets a name. The caller stores it if that has changed it.
func (v vacated) noteNamed(table *schema.Table, name order.Name) (hasChanged bool) {
	last := v.Forgotten
	for _, n := range v.Names {
		if name.Overlaps(n.Name) {
			last = max(last, n.Ticket)
		}
	}
	// A copy's ticket is on rows that the name had before, which an earlier write would pass over as a later import's.
	if slices.ContainsFunc(table.Lineage.Sources, func(s schema.Source) bool { return s.Replaced }) {
		last = max(last, table.LastTicket)
	}
	hasChanged, table.LastOfName = table.LastOfName != last, last
	return hasChanged
}

// noteTaken is noteNamed for the table that has just taken a name, if it still has it.
func noteTaken(tx *kv.Tx, name order.Name) {
	for _, id := range tables.Resolve(tx, name) {
		if table, found := tables.Get(tx, id); found && readVacated(tx).noteNamed(table, name) {
			tables.Put(tx, table)
		}
	}
}

// CreateTable is tables.Create for a table that a query may fill with the rows of its name's last one.
func CreateTable(tx *kv.Tx, t *schema.Table) (schema.TableID, error) {
	id, err := tables.Create(tx, t)
	if err == nil && !schema.IsTemporary(t.Database) { // which only its own connection writes
		noteTaken(tx, order.NameOf(t))
	}
	return id, err
}

// checkTellsLaterRows refuses a job that takes or overwrites stored rows, if it cannot tell which a later import has brought.
// A pipeline's file has been checked against its table's id.
func (j Job) checkTellsLaterRows(table *schema.Table, removes *schema.Condition) error {
	switch {
	case j.Kind == Import && (j.Overwrites || j.Replaces) && !j.isPiped() && schema.IsLater(table.LastOfName, j.Ticket):
		return ErrTableTaken
	case j.Kind != Import && removes != nil && schema.IsLater(table.LastOfName, removes.Line):
		return order.ErrLaterRow
	}
	return nil
}
