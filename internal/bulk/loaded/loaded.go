// Package loaded decides whether an input is already in a table. Where it cannot tell, it refuses and names the
// option reload. The rule is in judge.go.
//
// A table's history lies in the table's own key range, so it is replicated like the rows and goes with them.
// Each input has a few digests, and each digest has a key that lists the jobs which have read such an input.
// So a check reads only the keys of its own input, however long the history is.
//
// A job uses the history in three steps, beside its other work and beside other jobs:
//
//  1. Save marks the input's digests with the job.
//  2. Find and Judge refuse an input whose rows could be stored twice. Find also names the running jobs that have
//     marked the same input. Of two that Save before they Find, at least one so learns of the other.
//  3. Seal writes the job's own record.
//
// A job's marks count from the write that publishes it, which puts it among the table's RecentImports. A later job's
// Seal copies that fact into the history, so the catalog keeps nothing for each import.
package loaded

import (
	"context"
	"encoding/binary"
	"errors"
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

// The kinds of key. Those of earlier releases are in former.go.
const (
	kindDigest    = 'd' // + digest: its marks
	kindJob       = 'j' // + job: its record
	kindMoved     = 'n' // + the version of the last load that it covers + its writer's snapshot: see notes.go
	kindRekeyed   = 'u' // likewise
	kindCopied    = 'q' // likewise
	kindRecopied  = 'y' // likewise
	kindBack      = 'b' // likewise, but with the version of an undo
	kindEdited    = 'e' // + a column's position + a job or a transaction's snapshot: see edits.go
	kindEmptied   = 'z' // + a timestamp: see emptied.go
	kindSpan      = 's' // + its id: see spans.go
	kindConverted = 'v' // the history has digests that a release before 0.6 made
	kindDeclared  = 'w' // + a job under mark_loaded: see touched.go
	kindRepeat    = 'r' // + a job that has loaded an input again: see repeat.go
	kindUndo      = 'x' // + a job that another set out to undo
)

const (
	// The first bits of a digest pick its shard, so that a night commits to 64 shards however large the cluster is.
	// Stored keys depend on it.
	shardBits = 6
	// digestsAtOnce go into one transaction, and batchesAtOnce of those run together.
	digestsAtOnce, batchesAtOnce = 4096, 4
	// leastScanned digests are worth asking their shards one after another.
	leastScanned = 1024

	// A conflict is mostly with another job's Seal, which is over in a moment.
	retryPause, firstRetryPause = 250 * time.Millisecond, 4 * time.Millisecond
)

// History is what one table remembers of its inputs.
type History struct {
	Catalog *catalog.Catalog
	Txns    *txn.Client
	Table   schema.TableID
	// Progress, unless nil, is called whenever a long operation has done a part of its work.
	Progress func()
	// Stuck, unless nil, is called whenever the shards have kept an operation waiting for a second.
	Stuck func()
	// Equals has Readings and Filters as 0.6 recorded them, each with the one that stands for the same now.
	Equals map[uint64]uint64

	// rivals is set during Find.
	rivals *rivals
	// writer, if set, is the job whose epoch a change of marks must be in.
	writer *catalog.Job
	// vacant is set by Save.
	vacant *vacancies
}

// record is what the history knows of a job.
type record struct {
	Version   mvcc.Timestamp
	Published bool `cbor:",omitempty"`
	// UndoneBy is the last job that set out to take this one back. It has done so if it has been published.
	UndoneBy uint64 `cbor:",omitempty"`
	// Repeaters are the first maxMarks copies that left out a mark because this job's said the same.
	Repeaters []uint64 `cbor:",omitempty"`
	// Keys, if known, spans the primary keys of the job's rows. NoRows is set if its input had none.
	Keys   *txn.Span `cbor:",omitempty"`
	NoRows bool      `cbor:",omitempty"`
	// StageReading is the Reading of a load into a table with no key. Only copies need it, so its marks are spared it.
	StageReading uint64 `cbor:",omitempty"`
	// DeclaredEmpty is set if mark_loaded found the table empty, so that none of its rows can have been deleted.
	DeclaredEmpty bool `cbor:",omitempty"`
	// Generated is as in schema.KeySpan.
	Generated bool `cbor:",omitempty"`
	// ChangedKeys is set for a copy that may have given rows other keys than its source had.
	ChangedKeys bool `cbor:",omitempty"`
	// From is the source of a copy.
	From schema.TableID `cbor:",omitempty"`
	// Source is set for a copy after which the table's rows agree with that state of its source.
	Source *sourceState `cbor:",omitempty"`
	Gap
	// LossSeen is the time of the table's last accepted loss before the job. The Gap allows for it.
	LossSeen int64 `cbor:",omitempty"`
}

// complete adds what a job has learnt only after its Seal. The next job's Seal stores that.
func (r *record) complete(keys schema.KeySpan) {
	r.NoRows, r.Generated = keys.NoRows, keys.Generated
	if len(keys.Lo) > 0 {
		r.Keys = &txn.Span{Lo: keys.Lo, Hi: keys.Hi}
	}
}

// spans reports whether Keys and NoRows speak for all the rows that one of the job's marks stands for.
func (r *record) spans(m mark) bool {
	return m.Origin == 0 || m.Origin != m.Job && !m.Folded && len(r.Repeaters) == 0
}

// keyspace is where a table's history lies.
type keyspace struct {
	id     schema.TableID
	shards int
}

func (k keyspace) shard(offset int) int { return (int(k.id) + offset) % k.shards }

func (k keyspace) key(offset int, kind byte) []byte {
	room := make([]byte, 0, codec.PrefixLen+1+len(Digest{}))
	return append(codec.AppendPrefix(room, k.shard(offset), k.id, schema.LoadedFilesID), kind)
}

func (k keyspace) digestKey(d Digest) []byte {
	return append(k.key(int(d[0]>>(8-shardBits)), kindDigest), d[:]...)
}

func (k keyspace) jobKey(job uint64) []byte { return k.listKey(kindJob, job) }

func (k keyspace) listKey(kind byte, job uint64) []byte {
	return binary.BigEndian.AppendUint64(k.key(0, kind), job)
}

func (h History) progressed() {
	if h.Progress != nil {
		h.Progress()
	}
}

// watch calls Stuck each second, until it is stopped.
func (h History) watch(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for h.Stuck != nil && wait.Sleep(ctx, time.Second) {
			h.Stuck()
		}
	}()
	return stop
}

// view runs use on the latest snapshot, and again after an outage.
func (h History) view(ctx context.Context, use func(*reader) error) error {
	defer h.watch(ctx)()
	return persist(ctx, func() error {
		tx, err := h.Txns.Begin(ctx)
		if err != nil {
			return err
		}
		defer tx.Rollback()
		r, err := h.reader(tx)
		if err != nil {
			return err
		}
		return use(r)
	})
}

// persist keeps an outage that the job outlasts from failing it here. One that it doesn't ends ctx.
func persist(ctx context.Context, attempt func() error) error {
	for pause := firstRetryPause; ; pause = min(2*pause, retryPause) {
		err := attempt()
		if !errors.Is(err, txn.ErrUnknown) && !fault.Is(err, fault.Conflict, fault.TooOld, fault.Unavailable, fault.NotLeader) {
			return err
		}
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// update is view for a change, which must be safe to make twice.
func (h History) update(ctx context.Context, change func(*reader) error) error {
	return h.view(ctx, func(r *reader) error {
		if err := change(r); err != nil {
			return err
		}
		return r.tx.CommitInBackground(ctx)
	})
}

// updateUnread tries a change once, and takes each key that it reads for vacant. The commit fails if one was not.
// Nearly all of a night's digests are new, and to read them first would cost almost as much as to write them.
func (h History) updateUnread(ctx context.Context, change func(*reader) error) error {
	tx, err := h.Txns.BeginBlind(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := tx.ConfirmView(ctx); err != nil {
		return err
	}
	r, err := h.reader(tx)
	if err != nil {
		return err
	}
	r.blind = true
	if err := change(r); err != nil {
		return err
	}
	return tx.CommitInBackground(ctx)
}

func (r *reader) put(key []byte, value any) error {
	encoded, err := wire.Marshal(value)
	if err != nil {
		return err
	}
	return r.tx.Put(key, encoded)
}
