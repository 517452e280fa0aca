package loaded

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// The kinds of key. Those of earlier releases are lower case: see former.go.
const (
	kindMarks     = 'M' // + a digest
	kindLoad      = 'L' // + its last origin + its job + a hash that tells it from the job's others
	kindAttempt   = 'A' // + a job
	kindPublished = 'P' // + a job
	kindEvent     = 'E' // + a job
)

const (
	// A ledger lies on up to 64 shards, so that a night commits to no more however large the cluster is. Stored keys depend on it.
	shardBits = 6
	// digestsAtOnce go into one transaction, and batchesAtOnce of those run together.
	digestsAtOnce, batchesAtOnce = 4096, 4
	// leastScanned keys are worth asking their shards one after another.
	leastScanned = 1024

	// A conflict is mostly with another job's entry, which is over in a moment.
	retryPause, firstRetryPause = 250 * time.Millisecond, 4 * time.Millisecond
)

// Ledger is what one table remembers of its inputs.
type Ledger struct {
	Catalog *catalog.Catalog
	Txns    *txn.Client
	Table   schema.TableID
	// Helpers may be set only for EnterFiles.
	Helpers Helpers
	// Progress, unless nil, is called whenever a long operation has done a part of its work.
	Progress func()
	// Stuck, unless nil, is called whenever the shards have kept an operation waiting for a second.
	Stuck func()
	// Basis, unless nil, is told of the marks that skip_loaded finds.
	Basis *Basis
	// Shapes, unless nil, are those under which a file must have been loaded to count as such.
	Shapes []uint64
	// guest is set for a member of a tick.
	guest *guest
}

func (l Ledger) of(table schema.TableID) Ledger {
	l.Table = table
	return l
}

func (l Ledger) progressed() {
	if l.Progress != nil {
		l.Progress()
	}
}

// keyspace is where a table's ledger lies.
type keyspace struct {
	id     schema.TableID
	shards int
}

func (k keyspace) shard(offset int) int { return (int(k.id) + offset) % k.shards }

// Shards lists those that a table's ledger lies on.
func Shards(t *schema.Table) (shards []int) {
	for offset := range min(t.Shards, 1<<shardBits) {
		shards = append(shards, keyspace{t.ID, t.Shards}.shard(offset))
	}
	return shards
}

func (k keyspace) prefixed(offset int, kind byte, rest []byte) []byte {
	room := make([]byte, 0, codec.PrefixLen+1+len(rest))
	return append(append(codec.AppendPrefix(room, k.shard(offset), k.id, schema.LoadedFilesID), kind), rest...)
}

// key spreads marks by their digests, and Loads by the hashes that end their keys.
func (k keyspace) key(kind byte, rest []byte) []byte {
	var spread byte
	switch kind {
	case kindMarks:
		spread = rest[0]
	case kindLoad:
		spread = rest[len(rest)-1]
	}
	return k.prefixed(int(spread>>(8-shardBits)), kind, rest)
}

func (k keyspace) jobKey(kind byte, job uint64) []byte { return k.key(kind, bigEndian(job)) }

func bigEndian(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// ErrTableIsGone is what any call may give, unless a job holds the table.
var ErrTableIsGone = fault.New(fault.NotFound, "the table was dropped or truncated meanwhile").WithCode(1146)

// reader is a table's ledger as one transaction sees it.
type reader struct {
	keyspace
	tx    *txn.Txn
	table *schema.Table
	// blind is set if the transaction takes every key for vacant.
	blind bool
	// jobs has what readJobs has found.
	jobs map[uint64]jobState
	// state is set by readState, and hasState from then on.
	state    State
	hasState bool
}

func newReader(tx *txn.Txn, id schema.TableID) (*reader, error) {
	table, found := tx.View().TableByID(id)
	if !found {
		return nil, ErrTableIsGone
	}
	return &reader{keyspace: keyspace{id, table.Shards}, tx: tx, table: table, jobs: map[uint64]jobState{}}, nil
}

func (l Ledger) within(ctx context.Context, begin func(context.Context) (*txn.Txn, error), use func(*reader) error) error {
	tx, err := begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	r, err := newReader(tx, l.Table)
	if err != nil {
		return err
	}
	return use(r)
}

// view runs use on the latest snapshot, and again after an outage.
func (l Ledger) view(ctx context.Context, use func(*reader) error) error {
	return l.persist(ctx, func() error { return l.within(ctx, l.Txns.Begin, use) })
}

// viewAt runs use once, at a timestamp that the safe point has not passed.
func (l Ledger) viewAt(ctx context.Context, at mvcc.Timestamp, use func(*reader) error) error {
	return l.within(ctx, func(ctx context.Context) (*txn.Txn, error) { return l.Txns.BeginAt(ctx, at) }, use)
}

func committing(ctx context.Context, change func(*reader) error) func(*reader) error {
	return func(r *reader) error {
		if err := change(r); err != nil {
			return err
		}
		return r.tx.CommitInBackground(ctx)
	}
}

// update is view for a change, which must be safe to make twice.
func (l Ledger) update(ctx context.Context, change func(*reader) error) error {
	return l.view(ctx, committing(ctx, change))
}

// insert is update for keys that are nearly always new. Its first try reads nothing, and fails if one was not.
func (l Ledger) insert(ctx context.Context, change func(*reader) error) error {
	stop := l.watch(ctx)
	err := l.within(ctx, l.Txns.BeginBlind, committing(ctx, func(r *reader) error {
		r.blind = true
		return change(r)
	}))
	stop()
	if err == nil {
		return nil
	}
	return l.update(ctx, change)
}

// watch calls Stuck each second, until it is stopped.
func (l Ledger) watch(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for l.Stuck != nil && wait.Sleep(ctx, time.Second) {
			l.Stuck()
		}
	}()
	return stop
}

// persist keeps an outage that the job outlasts from failing it here. One that it doesn't ends ctx.
func (l Ledger) persist(ctx context.Context, attempt func() error) error {
	defer l.watch(ctx)()
	for pauses := (wait.Backoff{First: firstRetryPause, Longest: retryPause}); ; {
		err := attempt()
		if !errors.Is(err, txn.ErrUnknown) && !fault.Is(err, fault.Conflict, fault.TooOld, fault.Unavailable, fault.NotLeader) {
			return err
		}
		if !pauses.Sleep(ctx) {
			return ctx.Err()
		}
	}
}

// PersistMoving repeats an attempt that takes a step for each Load, through a Ledger that reports no progress.
// Only the steps beyond those of all earlier attempts count, so that a job whose attempts keep failing ends as stalled.
func (l Ledger) PersistMoving(ctx context.Context, attempt func(quiet Ledger, step func()) error) error {
	quiet, furthest := l, 0
	quiet.Progress = nil
	return l.persist(ctx, func() error {
		steps := 0
		return attempt(quiet, func() {
			steps++
			if steps > furthest {
				furthest = steps
				l.progressed()
			}
		})
	})
}

func (r *reader) put(key []byte, value any) error {
	encoded, err := wire.Marshal(value)
	if err != nil {
		return err
	}
	return r.tx.Put(key, encoded)
}

// get decodes the values of some keys. A key that has none gives the zero value.
func get[T any](ctx context.Context, r *reader, keys [][]byte) ([]T, error) {
	if len(keys) >= leastScanned && !r.blind {
		return getByScans[T](ctx, r, keys)
	}
	items, err := r.tx.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	values := make([]T, len(keys))
	for i := 0; i < len(items) && err == nil; i++ {
		if items[i].Found {
			err = wire.Unmarshal(items[i].Value, &values[i])
		}
	}
	return values, err
}

// getByScans is get for many keys of one kind. A shard opens its files once for a scan, but anew for each key of a get.
func getByScans[T any](ctx context.Context, r *reader, keys [][]byte) ([]T, error) {
	spans := map[int][]txn.Span{} // by shard
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		shard, lo := codec.ShardOf(key), key[codec.PrefixLen:]
		spans[shard] = append(spans[shard], txn.Span{Lo: lo, Hi: codec.After(lo)})
	}
	stored := map[string]T{}
	for shard, spans := range spans {
		in := txn.Range{Table: r.id, Index: schema.LoadedFilesID, Shards: []int{shard}, Spans: spans}
		err := scan(ctx, r, in, func(rest []byte, value T) error {
			stored[string(rest)] = value
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	values := make([]T, len(keys))
	for i, key := range keys {
		values[i] = stored[string(key[codec.PrefixLen+1:])]
	}
	return values, nil
}

// rangeOf returns the keys of one kind that are not spread, from those that go on with from.
func (k keyspace) rangeOf(kind byte, from []byte) txn.Range {
	span := txn.Span{Lo: append([]byte{kind}, from...), Hi: []byte{kind + 1}}
	return txn.Range{Table: k.id, Index: schema.LoadedFilesID, Shards: []int{k.shard(0)}, Spans: []txn.Span{span}}
}

// spreadRangeOf is rangeOf on all of the ledger's shards.
func (r *reader) spreadRangeOf(kind byte, from []byte) txn.Range {
	in := r.rangeOf(kind, from)
	in.Shards = Shards(r.table)
	return in
}

// scan visits the decoded values of a range, each with what follows the kind in its key.
func scan[T any](ctx context.Context, r *reader, in txn.Range, visit func(rest []byte, value T) error) error {
	for entries := r.tx.Scan(in); ; {
		key, encoded, err := entries.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var value T
		if err := wire.Unmarshal(encoded, &value); err != nil {
			return err
		}
		if err := visit(key[codec.PrefixLen+1:], value); err != nil {
			return err
		}
	}
}

// firstKey returns that of a range, or nil.
func (r *reader) firstKey(ctx context.Context, in txn.Range) ([]byte, error) {
	key, _, err := r.tx.Scan(in).Next(ctx)
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return key, err
}

// HasRows reports whether the table has any. The answer is mostly yes, so it first asks one shard, from the end at which no rows expire.
func (l Ledger) HasRows(ctx context.Context) (found bool, _ error) {
	err := l.view(ctx, func(r *reader) error {
		key, err := r.firstKey(ctx, txn.Range{Table: r.id, Index: schema.PrimaryID, Shards: []int{r.shard(0)}, Reverse: true})
		if key == nil && err == nil {
			key, err = r.firstKey(ctx, txn.Range{Table: r.id, Index: schema.PrimaryID})
		}
		found = key != nil
		return err
	})
	if fault.Is(err, fault.Corrupt) { // a damaged row is a row
		return true, nil
	}
	return found, err
}
