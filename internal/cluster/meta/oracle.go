package meta

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/mvcc"
)

// electedKey is written to begin a term. The revision of that write names the term.
const electedKey = "elected"

var errNotElected = fault.New(fault.Unavailable, "this meta is no longer elected")

// lockSlots keeps it rare that two rows share one, which costs a transaction a needless validation.
const lockSlots = 1 << 18

// oracle hands out timestamps, one batch at a time.
//
// Each batch reads the catalog's revision and the election in one linearizable step. A
// successor's first act is to write the election, so every revision at which the old
// oracle found itself elected is lower than every one that the new one will use.
type oracle struct {
	store   etcdStore
	deposed func()
	elected atomic.Int64
	last    mvcc.Timestamp
	// lockedAt has the last commit timestamp of a lock, by its hash.
	lockedAt [lockSlots]mvcc.Timestamp
	commits  metarpc.LastCommits
	moments  moments
}

// elect also raises the revision, which gives the counter a fresh start.
func (o *oracle) elect(ctx context.Context) error {
	revision, err := o.store.touch(ctx, electedKey)
	if err != nil {
		o.deposed()
	}
	o.elected.Store(revision)
	o.moments.note(mvcc.At(revision, 0), false)
	return err
}

func (o *oracle) serve(ctx context.Context, requests []metarpc.StampRequest) ([]metarpc.Stamps, error) {
	got, err := o.store.Txn(ctx).Then(clientv3.OpGet(electedKey), clientv3.OpGet(fence.SchemaStamp)).Commit()
	if err != nil {
		return nil, classify(err)
	}
	for _, response := range got.Responses {
		if err := o.store.verifier.verifyRead(ctx, response.GetResponseRange().Kvs, got.Header.Revision); err != nil {
			return nil, err
		}
	}
	writtenAt := func(i int) int64 {
		if found := got.Responses[i].GetResponseRange().Kvs; len(found) > 0 {
			return found[0].ModRevision
		}
		return 0
	}
	if writtenAt(0) != o.elected.Load() {
		o.deposed()
		return nil, errNotElected
	}

	last := max(o.last, mvcc.At(got.Header.Revision, 0))
	stamps := make([]metarpc.Stamps, len(requests))
	for i, request := range requests {
		stamps[i] = metarpc.Stamps{First: last + 1, Schema: writtenAt(1)}
		last += mvcc.Timestamp(request.Count)
		stamps[i].Changed = o.commits.Exchange(request, last)
	}
	if last.Revision() != got.Header.Revision {
		// The counter has run out. The callers ask again, at the next revision.
		return nil, cmp.Or[error](o.elect(ctx), fault.New(fault.Unavailable, "the timestamps of revision %d are used up", got.Header.Revision))
	}
	o.last = last
	if slices.ContainsFunc(requests, func(r metarpc.StampRequest) bool { return r.Commits }) {
		o.moments.note(last, true)
	} else {
		o.moments.note(mvcc.At(writtenAt(1), 0), true) // in case the write's own call has not come to that
	}
	for i, request := range requests {
		for n, locks := range request.Locks {
			stamps[i].LastLocked = append(stamps[i].LastLocked, o.exchange(locks, stamps[i].First+mvcc.Timestamp(n)))
		}
	}
	return stamps, nil
}

// exchange records a commit's locks, and returns when its writes were last locked by another.
// Earlier oracles' locks are forgotten, so everything counts as locked at the election.
func (o *oracle) exchange(locks metarpc.RowLocks, at mvcc.Timestamp) mvcc.Timestamp {
	last := mvcc.At(o.elected.Load(), 0)
	for _, hash := range locks.Written {
		last = max(last, o.lockedAt[hash%lockSlots])
	}
	for _, hash := range locks.Locked {
		o.lockedAt[hash%lockSlots] = at
	}
	return last
}
