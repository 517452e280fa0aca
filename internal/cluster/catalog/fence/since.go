package fence

import (
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// uploadedKey is written with each place of an upload. That may end as a transaction, which leaves no other trace here.
const uploadedKey = "upload-joined"

// MayHaveImportSince is false only if no import of a table, or of any in a database, has been accepted or published since a line.
// It is for a statement that gets its place later than it was sent.
func MayHaveImportSince(tx *kv.Tx, name order.Name, line mvcc.Timestamp) (bool, error) {
	if name.Table != "" && !tables.Exists(tx, name) {
		return false, tables.NoSuchTable(name)
	}
	isLoadedSince := func(id schema.TableID) bool {
		table, found := tables.Get(tx, id)
		return found && table.LastLoad > line
	}
	mayBeLater := func(t *order.Ticket) bool { // a tick may have batches that are later than itself
		return t.Role.IsLoad() && t.Role != order.Remove && (t.Number > line || t.Seatless) && name.Overlaps(t.Names...)
	}
	return slices.ContainsFunc(tables.Resolve(tx, name), isLoadedSince) || tx.WrittenAt(uploadedKey) > line.Revision() ||
		slices.ContainsFunc(peekQueue(tx), mayBeLater), nil
}
