package tables

import (
	"math"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// idsAhead is how many AUTO_INCREMENT values a block holds beyond the request that reserved it.
const idsAhead = 10_000

// ids is a table's AUTO_INCREMENT record.
type ids struct {
	// Reserved is the end of the last block. Loaded is the highest value that an import has published.
	Reserved, Loaded uint64
}

// IDRequest asks for Count consecutive AUTO_INCREMENT values, all greater than Above.
type IDRequest struct {
	Table schema.TableID
	// LastLoad is the table's, as the caller sees it. A newer one voids the block.
	LastLoad     mvcc.Timestamp
	Count, Above uint64
	// View, unless 0, is the Stamp that the present view must have.
	View int64 `cbor:",omitempty"`
}

// IDBlock is the values in (Used, End], which only their holder gives out.
type IDBlock struct {
	Used, End uint64
	LastLoad  mvcc.Timestamp
}

// Take serves a request from the block, if it can.
func (b *IDBlock) Take(r IDRequest) (first uint64, ok bool) {
	used := max(b.Used, r.Above)
	if b.End == 0 || r.LastLoad > b.LastLoad || used > b.End || r.Count > b.End-used {
		return 0, false
	}
	b.Used = used + r.Count
	return used + 1, true
}

// ExtendIDs returns a block that can serve the request. It carries on from the
// old block without a gap, unless another meta has reserved one since.
func ExtendIDs(tx *kv.Tx, old IDBlock, r IDRequest) (IDBlock, error) {
	table, found := Get(tx, r.Table)
	if !found {
		return IDBlock{}, fault.New(fault.Conflict, "the table was dropped or truncated after this transaction began")
	}
	var record ids
	tx.Get(idsKey(r.Table), &record)
	if record.Reserved != old.End {
		old.Used = record.Reserved
	}
	used := max(old.Used, record.Loaded, r.Above)
	if r.Count > math.MaxUint64-used {
		return IDBlock{}, fault.New(fault.BadInput, "table %s has used up its AUTO_INCREMENT values", table.Name).WithCode(codeIDsUsedUp)
	}
	record.Reserved = max(record.Reserved, used+r.Count+min(idsAhead, math.MaxUint64-used-r.Count))
	tx.Put(idsKey(r.Table), record)
	return IDBlock{Used: used, End: record.Reserved, LastLoad: max(table.LastLoad, r.LastLoad)}, nil
}

const codeIDsUsedUp = 1467

// StartIDs makes first the lowest AUTO_INCREMENT value of a table that the same transition creates.
// The greatest number also stands for a counter that is used up, and so starts one.
func StartIDs(tx *kv.Tx, table schema.TableID, first uint64) {
	if first == math.MaxUint64 {
		RaiseIDs(tx, table, first)
	} else {
		RaiseIDs(tx, table, max(first, 1)-1)
	}
}

// RaiseIDs keeps later AUTO_INCREMENT values above one that has been loaded.
func RaiseIDs(tx *kv.Tx, table schema.TableID, loaded uint64) {
	var record ids
	if loaded > 0 && (!tx.Get(idsKey(table), &record) || loaded > record.Loaded) {
		record.Loaded = loaded
		tx.Put(idsKey(table), record)
	}
}

// ForgetIDs deletes the counter of a table that is gone for good.
func ForgetIDs(tx *kv.Tx, table schema.TableID) { tx.Delete(idsKey(table)) }

// HighestID is no less than any AUTO_INCREMENT value that a table has given out.
func HighestID(tx *kv.Tx, table schema.TableID) uint64 {
	var record ids
	tx.Get(idsKey(table), &record)
	return max(record.Reserved, record.Loaded)
}
