package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
)

// A client that may send a statement again, through any node, names it as one request. That has a receipt of its own.

// Requested returns the job that a request has made, for as long as receipts are kept.
func Requested(tx *kv.Tx, request string) (job uint64, found bool) { return receipts.Find(tx, request) }

// OncePerRequest runs a submission that leaves its job's id under the token. It returns false instead if another
// call has made the request's job, since only that call may coordinate it.
func OncePerRequest(tx *kv.Tx, request, token string, submit func() error) (ran bool, _ error) {
	_, made := Requested(tx, request)
	if _, own := receipts.Find(tx, token); made && !own {
		return false, nil
	}
	err := submit()
	if job, found := receipts.Find(tx, token); found && !made {
		receipts.Put(tx, request, job)
	}
	return true, err
}
