package fence

import "bulkhead/internal/cluster/catalog/kv"

// LastJobID is the highest that has been given out, to a job or as one of a tick's places.
func LastJobID(tx *kv.Tx) (last uint64) {
	tx.Get(lastJobKey, &last)
	return last
}
