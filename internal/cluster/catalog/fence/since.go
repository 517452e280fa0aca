package fence

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// ErrLatePlace ends a statement that can neither spare the rows of later imports, nor tell that there are none.
var ErrLatePlace = fault.New(fault.Unavailable,
	"the statement got its place late, and an import of its table may have been sent after it: it has changed nothing, so try again")

// uploadedToken names the receipt that has the highest number of an upload into a table, or into any of a database.
// An upload may end as a transaction, which leaves no other trace here.
func uploadedToken(name order.Name) string { return begunToken(name, "upload") }

// correctedToken is the same for those into a table that may replace rows.
func correctedToken(name order.Name) string { return begunToken(name, "correcting upload") }

func noteUpload(tx *kv.Tx, ticket *order.Ticket, now time.Time) {
	receipts.Put(tx, lastUploadToken, uint64(now.UnixMicro()))
	for _, name := range ticket.Names {
		tokens := []string{uploadedToken(name), uploadedToken(order.Name{Database: name.Database})}
		if ticket.Role != order.Append {
			tokens = append(tokens, correctedToken(name))
		}
		for _, token := range tokens {
			highest, _ := receipts.Find(tx, token)
			receipts.Put(tx, token, max(highest, uint64(ticket.Number)))
		}
	}
}

// MayHaveImportSince is false only if no import of a table, or of any in a database, has a number above a line.
// It is for a statement that gets its place later than it was sent.
func MayHaveImportSince(tx *kv.Tx, name order.Name, line mvcc.Timestamp) (bool, error) {
	if name.Table != "" && !tables.Exists(tx, name) {
		return false, tables.NoSuchTable(name)
	}
	return hasImportSince(tx, name, line, order.Last) || len(ticksOf(tx, name)) > 0, nil
}

// hasImportSince leaves out the batches that have no record yet, and the jobs above a number that have not begun.
func hasImportSince(tx *kv.Tx, name order.Name, line, number mvcc.Timestamp) bool {
	isLoadedSince := func(id schema.TableID) bool {
		table, found := tables.Get(tx, id)
		return found && (max(table.LastTicket, table.LastOfName) > line || compat.Active() < 8 && table.LastLoad > line)
	}
	isLater := func(t *order.Ticket) bool {
		canWait := t.Number > number && !t.HasBegun()
		return t.What == string(Import) && t.Number > line && !canWait && name.Overlaps(t.Names...)
	}
	uploaded, _ := receipts.Find(tx, uploadedToken(name))
	return slices.ContainsFunc(tables.Resolve(tx, name), isLoadedSince) || mvcc.Timestamp(uploaded) > line ||
		line.Revision() < receipts.Horizon(tx) || slices.ContainsFunc(peekQueue(tx), isLater)
}

// ticksOf returns a table's, which may have batches that are later than themselves.
func ticksOf(tx *kv.Tx, name order.Name) (jobs []uint64) {
	for _, t := range peekQueue(tx) {
		if t.Seatless && name.Overlaps(t.Names...) {
			jobs = append(jobs, t.Job)
		}
	}
	return jobs
}

// shutOutImports is part of the write that accepts a late TRUNCATE, DROP or RENAME, which enters the queue's past. No
// later import may have begun. A tick may be idle, so it is ended instead: its later batches then wait for the ticket.
func shutOutImports(tx *kv.Tx, ticket *order.Ticket, a order.Arrival) error {
	names, number := ticket.Names, cmp.Or(a.Number, ticket.Number)
	if slices.ContainsFunc(names, func(name order.Name) bool { return hasImportSince(tx, name, a.Line, number) }) {
		if time.Now().Before(a.PassableUntil) {
			return nil
		}
		return ErrLatePlace
	}
	ticket.Number = number
	tx.Get(grantedKey, nil)
	tx.Put(grantedKey, true) // which fails the claims that are under way
	for _, name := range names {
		for _, table := range tables.Resolve(tx, name) {
			Sharers(tx, table) // so that this write fails if a claim comes first
		}
		for _, id := range ticksOf(tx, name) {
			if tick, found := activeJob(tx, id); found && !tick.Ended() {
				fail(tx, tick, fault.New(fault.Unavailable, "an earlier statement takes the tick's table"), time.Now())
			}
		}
	}
	return nil
}
