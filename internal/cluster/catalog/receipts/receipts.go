// Package receipts makes a transition of the catalog safe to repeat after a lost reply. It does no I/O of its own.
package receipts

import "bulkhead/internal/cluster/catalog/kv"

const prefix = "receipt/"

// Once runs a transition that is not safe to repeat. A repeat with the same token returns the first result,
// for as long as the receipt is kept: see Old. A transition that fails leaves none, and may run again.
func Once(tx *kv.Tx, token string, transition func() (uint64, error)) (uint64, error) {
	if result, found := Find(tx, token); found {
		return result, nil
	}
	result, err := transition()
	Put(tx, token, result)
	return result, err
}

// Put leaves a receipt.
func Put(tx *kv.Tx, token string, result uint64) { tx.Put(prefix+token, result) }

// Find returns the result that a token's receipt has.
func Find(tx *kv.Tx, token string) (result uint64, found bool) {
	found = tx.Get(prefix+token, &result)
	return result, found
}

// Old lists the keys of the receipts from before a revision. They can be
// deleted once that revision is older than any call that could still be retried.
func Old(tx *kv.Tx, before int64) (keys []string) {
	for _, entry := range tx.Scan(prefix) {
		if entry.Revision < before {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}
