package meta

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/precedence"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
)

// electedKey is written to begin a term. The revision of that write names the term.
const electedKey = "elected"

// renewedKey is written for the sake of a new counter. An election would give one too, but forget who has locked what.
const renewedKey = "renewed"

var errNotElected = fault.New(fault.Unavailable, "this meta is no longer elected")

// lockSlots keeps it rare that two rows share one, which costs a transaction a needless validation.
const lockSlots = 1 << 18

// oracle hands out timestamps, one batch at a time.
//
// Each batch reads the catalog's revision and the election in one step that is up to date. A
// successor's first act is to write the election, so every revision at which the old
// oracle found itself elected is lower than every one that the new one will use.
type oracle struct {
	store   etcdStore
	deposed func()
	// confirm is that of a leadCheck, and applied says how far etcd has applied its log. Without them, each
	// batch makes a linearizable read. With them, it reuses known until the catalog changes.
	confirm func(context.Context) (marked uint64, ok bool)
	applied func() uint64
	known   reading
	elected atomic.Int64
	last    mvcc.Timestamp
	// lockedAt has the last commit timestamp of a lock, by its hash.
	lockedAt [lockSlots]mvcc.Timestamp
	followed followed
	locks    locklog.Log
	reserved precedence.Book
	commits  metarpc.LastCommits
	moments  moments
	spares   spares
	// lastLead and noted are as in metarpc.Stamps.
	lastLead mvcc.Timestamp
	noted    int64
}

// elect also raises the revision, which gives the counter a fresh start.
func (o *oracle) elect(ctx context.Context) error {
	revision, err := o.store.touch(ctx, electedKey)
	if err != nil {
		o.deposed()
	}
	o.locks.AddUnknown(mvcc.At(revision, 0))
	o.elected.Store(revision)
	o.moments.note(mvcc.At(revision, 0), false)
	return err
}

// reading is what the oracle needs of the catalog.
type reading struct {
	revision, elected, schema int64
	// applied is a place in the log up to which it has every write.
	applied uint64
}

// current returns a reading that has every write which any node had heard of before the call.
func (o *oracle) current(ctx context.Context) (reading, error) {
	if o.confirm == nil {
		return o.read(ctx)
	}
	marked, leads := o.confirm(ctx)
	applied := o.applied()
	switch {
	case !leads || marked > applied:
		return o.read(ctx)
	case o.known.applied == applied && o.known.revision >= o.last.Revision() && o.known.elected == o.elected.Load():
		return o.known, nil
	}
	got, err := o.read(ctx, clientv3.WithSerializable())
	if err == nil {
		got.applied = applied
		o.known = got
	}
	return got, err
}

func (o *oracle) read(ctx context.Context, options ...clientv3.OpOption) (reading, error) {
	keys := []clientv3.Op{clientv3.OpGet(electedKey, options...), clientv3.OpGet(tables.SchemaStamp, options...)}
	got, err := o.store.Txn(ctx).Then(keys...).Commit()
	if err != nil {
		return reading{}, classify(err)
	}
	var writtenAt [2]int64
	for i, response := range got.Responses {
		found := response.GetResponseRange().Kvs
		if err := o.store.verifier.verifyRead(ctx, found, got.Header.Revision); err != nil {
			return reading{}, err
		}
		if len(found) > 0 {
			writtenAt[i] = found[0].ModRevision
		}
	}
	return reading{revision: got.Header.Revision, elected: writtenAt[0], schema: writtenAt[1]}, nil
}

func (o *oracle) serve(ctx context.Context, requests []metarpc.StampRequest) ([]metarpc.Stamps, error) {
	now, err := o.current(ctx)
	if err != nil {
		return nil, err
	}
	if now.elected != o.elected.Load() {
		o.deposed()
		return nil, errNotElected
	}

	last := o.spares.skip(max(o.last, mvcc.At(now.revision, 0)), time.Now())
	stamps := make([]metarpc.Stamps, len(requests))
	for i, request := range requests {
		stamps[i] = metarpc.Stamps{First: last + 1, Schema: now.schema}
		last += mvcc.Timestamp(request.Count)
		stamps[i].Changed = o.commits.Exchange(request, last)
		stamps[i].LastLead, stamps[i].Noted = o.exchangeLeads(request, last), o.exchangeNotes(request, now)
	}
	o.last = min(last, mvcc.At(now.revision, mvcc.MaxCounter)) // so that no spare is skipped twice
	if last.Revision() != now.revision || order.NumberAt(stamps[0].First) == 0 || order.NumberAt(stamps[0].First+mostSpares) == 0 {
		// The counter has run out, or has no numbers left for imports or the next spares. The callers ask again, at the next revision.
		_, err := o.store.touch(ctx, renewedKey)
		return nil, cmp.Or[error](err, fault.New(fault.Unavailable, "the timestamps of revision %d are used up", now.revision))
	}
	if slices.ContainsFunc(requests, func(r metarpc.StampRequest) bool { return r.Commits }) {
		o.moments.note(last, true)
	} else {
		o.moments.note(mvcc.At(now.schema, 0), true) // in case serveMarkings has not come to that
	}
	for i, request := range requests {
		for n, locks := range request.Locks {
			stamps[i].LastLocked = append(stamps[i].LastLocked, o.exchange(locks, stamps[i].First+mvcc.Timestamp(n)))
		}
	}
	return stamps, nil
}

// exchangeLeads takes a request whose timestamps end at last. All leaders count as new at the first request of a term,
// and at the first after an upgrade from 0.7.0, whose leaders announce nothing.
func (o *oracle) exchangeLeads(request metarpc.StampRequest, last mvcc.Timestamp) mvcc.Timestamp {
	if compat.Active() >= 7 && (request.Leads || o.lastLead == 0) {
		o.lastLead = last
	}
	return o.lastLead
}

// exchangeNotes passes over the revisions of other terms, which may be those of a catalog that was set back.
func (o *oracle) exchangeNotes(request metarpc.StampRequest, now reading) int64 {
	if request.Noted >= now.elected && request.Noted <= now.revision {
		o.noted = max(o.noted, request.Noted)
	}
	return o.noted
}

// exchange records a commit's locks, and returns when its writes were last locked by another.
// Earlier oracles' locks are forgotten, so everything counts as locked at the election.
func (o *oracle) exchange(locks metarpc.RowLocks, at mvcc.Timestamp) mvcc.Timestamp {
	last := mvcc.At(o.elected.Load(), 0)
	if o.reserved.Refuses(locks.Owner, locks.Written, time.Now()) {
		last = metarpc.Reserved
	}
	for _, hash := range locks.Written {
		last = max(last, o.lockedAt[hash%lockSlots])
	}
	for _, hash := range locks.Locked {
		o.lockedAt[hash%lockSlots] = at
	}
	o.followed.note(locks.Followers)
	if len(locks.Spans) > 0 {
		o.locks.Add(locks.Spans, at)
	} else if len(locks.Locked) > 0 {
		o.locks.AddUnknown(at)
	}
	return last
}
