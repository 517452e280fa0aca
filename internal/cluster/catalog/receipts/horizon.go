package receipts

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

const horizonKey = "receipts-from"

// Horizon is the revision from which every receipt is kept. That one is missing says nothing of what was tried before.
func Horizon(tx *kv.Tx) (revision int64) {
	tx.Get(horizonKey, &revision)
	return revision
}

// ErrForgotten is for a process that was paused between a write and its reply.
var ErrForgotten = fault.New(fault.Unavailable, "this node stood still for so long that the catalog has forgotten what became of its write")

// Recall is Find for a token that outlives one write, given a revision from before it was made.
// It is ErrForgotten if a receipt may have come and gone.
func Recall(tx *kv.Tx, token string, since int64) (result uint64, found bool, _ error) {
	if result, found = Find(tx, token); !found && since < Horizon(tx) {
		return 0, false, ErrForgotten
	}
	return result, found, nil
}

// Drop deletes one of the Old receipts from before a revision, unless it has been put again since.
func Drop(tx *kv.Tx, key string, before int64) {
	if tx.WrittenAt(key) >= before {
		return
	}
	tx.Delete(key)
	if Horizon(tx) < before {
		tx.Put(horizonKey, before)
	}
}
