package receipts

import "bulkhead/internal/cluster/catalog/kv"

const horizonKey = "receipts-from"

// Horizon is the revision from which every receipt is kept. That one is missing says nothing of what was tried before.
func Horizon(tx *kv.Tx) (revision int64) {
	tx.Get(horizonKey, &revision)
	return revision
}

// Drop deletes one of the Old receipts from before a revision.
func Drop(tx *kv.Tx, key string, before int64) {
	tx.Delete(key)
	if Horizon(tx) < before {
		tx.Put(horizonKey, before)
	}
}
