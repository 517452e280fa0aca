package txn

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// mostNamed is how many keys of one table a commit names to the meta. Past it the table stands for them.
const mostNamed = 128

// Watching returns the same transaction, except that what is read through it must be unchanged at Commit
// if a rival has meanwhile committed with a locking read of a key that this one writes. In MySQL that
// row would have kept the two apart. The rival leaves no version in it, so the meta remembers its lock.
func (t *Txn) Watching() *Txn {
	watching := *t
	watching.recording = t.watched
	return &watching
}

// CoverAlone is a Locking transaction's Cover, for one of a single statement. Past many keys it doesn't hold the whole table still, which
// on a busy one could never commit. It tells rivals that the table is locked, and watches the key. The statement then
// comes before whoever changes the key, unless that one has locked a row that the statement writes.
func (t *Txn) CoverAlone(key []byte) {
	if t.locked.overflows(codec.TableOf(key)) {
		t.Watching().Cover(key)
	} else {
		t.Locking().Cover(key)
	}
}

// overflows reports whether a table's reads are nearing their limit, and if so has its hashes stand for all its keys.
func (r *reads) overflows(table schema.TableID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	of := r.tables[table]
	if of != nil && of.size > mostRemembered/2 {
		of.partial = true
	}
	return of != nil && of.partial
}

// allKeys is the hash of a lock that may cover any key of a table, and someKey that of every lock in it.
func allKeys(table schema.TableID) uint32 { return hashOf(codec.AppendPrefix(nil, 0, table, 0)) }
func someKey(table schema.TableID) uint32 { return hashOf(codec.AppendPrefix(nil, 1, table, 0)) }

func hashOf(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// rowLocks describes a commit, so that its Written shares a hash with the Locked of any rival that locked one of its keys.
func (t *Txn) rowLocks(p *Protocol) (locks catalog.RowLocks) {
	overwritten := t.locked.among(p)
	locks.Locked, locks.Spans = t.locked.hashes(overwritten), t.locked.spans(overwritten)
	if t.blind && t.watched.none() {
		return locks
	}
	written := map[schema.TableID][]uint32{}
	for _, mutations := range p.mutations {
		for _, m := range mutations {
			if table := codec.TableOf(m.Key); len(written[table]) <= mostNamed {
				written[table] = append(written[table], hashOf(m.Key))
			}
		}
	}
	for table, keys := range written {
		if len(keys) > mostNamed {
			locks.Written = append(locks.Written, someKey(table))
		} else {
			locks.Written = append(append(locks.Written, keys...), allKeys(table))
		}
	}
	return locks
}

// missesLocks is true only if it is sure that no rival has locked a key of the commit, between its start and its timestamp.
func (c *Client) missesLocks(ctx context.Context, p *Protocol, at mvcc.Timestamp) bool {
	locked := map[schema.TableID]locklog.Set{}
	for _, mutations := range p.mutations {
		for _, m := range mutations {
			var err error
			table := codec.TableOf(m.Key)
			if _, known := locked[table]; !known {
				locked[table], err = c.catalog.FindLocks(ctx, locklog.Query{Table: table, Since: p.txn.Start, Before: at})
			}
			if err != nil || locked[table].Has(locklog.PlaceOf(codec.IndexOf(m.Key), m.Key[codec.PrefixLen:])) {
				return false
			}
		}
	}
	return true
}

// among returns the keys that were looked up, and that a commit writes.
func (r *reads) among(p *Protocol) map[string]bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.tables) == 0 {
		return nil
	}
	written := map[string]bool{}
	for _, mutations := range p.mutations {
		for _, m := range mutations {
			if of := r.tables[codec.TableOf(m.Key)]; of != nil && of.keys[string(m.Key)].At != 0 {
				written[string(m.Key)] = true
			}
		}
	}
	return written
}

// hashes leaves out the written keys. Their rivals meet the new versions, and a large write of other rows need not lose to them.
func (r *reads) hashes(written map[string]bool) (hashes []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for table, of := range r.tables {
		if of.partial || of.size > mostRemembered || len(of.ranges) > 0 || len(of.keys) > mostNamed {
			hashes = append(hashes, someKey(table), allKeys(table))
			continue
		}
		before := len(hashes)
		for key := range of.keys {
			if !written[key] {
				hashes = append(hashes, hashOf([]byte(key)))
			}
		}
		if len(hashes) > before {
			hashes = append(hashes, someKey(table))
		}
	}
	return hashes
}

// spans is hashes for a locklog.Log. It returns some if that does.
func (r *reads) spans(written map[string]bool) (spans []locklog.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for table, of := range r.tables {
		if of.partial || of.size > mostHandedOver {
			spans = append(spans, locklog.Span{Table: table})
			continue
		}
		for key := range of.keys {
			if !written[key] || len(of.keys) > mostNamed {
				spans = appendSpans(spans, keyRange([]byte(key)))
			}
		}
		for _, read := range of.ranges {
			switch {
			case read.elsewhere && read.Index != schema.PrimaryID:
				spans = append(spans, locklog.Span{Table: table})
			case read.reached == nil:
				spans = appendSpans(spans, read.Range)
			default:
				spans = appendSpans(spans, read.covered())
			}
		}
	}
	return spans
}

func appendSpans(spans []locklog.Span, r Range) []locklog.Span {
	if len(r.Spans) == 0 {
		r.Spans = []Span{{}}
	}
	for _, s := range r.Spans {
		hi := locklog.PlaceOf(r.Index, s.Hi)
		if s.Hi == nil {
			hi = locklog.PlaceOf(r.Index+1, nil)
		}
		spans = append(spans, locklog.Span{Table: r.Table, Lo: locklog.PlaceOf(r.Index, s.Lo), Hi: hi})
	}
	return spans
}

// LostToRival tells a conflict with another's work from any other failure, such as that of a commit which stalled or gave way.
func LostToRival(err error) bool {
	return fault.Is(err, fault.Conflict) && !fault.Has(err, fault.Abandoned) && !errors.Is(err, errReserved) && !skips.IsRefusal(err)
}
