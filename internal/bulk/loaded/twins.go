package loaded

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// enoughCompared rows end the search for twins, once their shard is done. Rows are placed by hash, so it stands for all.
const enoughCompared = 10_000_000

// CheckTwins refuses to undo a removal if a query has since stored one of its rows again, under a generated key.
// A query's rows leave no mark, so it compares the newer rows with a Sample of the removed ones, which have some keys and columns.
func (h History) CheckTwins(ctx context.Context, removal fence.PastLoad, keys schema.KeySpan, columns int, sample verify.Sample) error {
	if len(sample) == 0 {
		return nil
	}
	return h.view(ctx, func(r *reader) error {
		if may, err := r.mayHaveTwins(ctx, removal); !may || err != nil {
			return err
		}
		if err := r.readRecords(ctx, []mark{{Job: removal.Job}}); err != nil {
			return err
		}
		search := twinSearch{job: removal.Job, sample: sample, hasher: verify.NewValueHasher(codec.New(r.table), columns)}
		newer := txn.Span{Lo: keys.Hi}
		if removal.Table == r.id {
			search.before = h.Txns.InPast(removal.Before(), r.tx.View())
			older, err := (&reader{keyspace: r.keyspace, tx: search.before}).spanOfRows(ctx)
			if err != nil {
				return err
			}
			newer.Lo = older.Hi
		}
		if r.table.NumberInKey() > 0 {
			newer.Lo = nil
		}
		for shard, compared := 0, 0; shard < r.shards && compared < enoughCompared; shard++ {
			in := txn.Range{Table: r.id, Index: schema.PrimaryID, Shards: []int{shard}, Spans: []txn.Span{newer}}
			rows, err := h.checkTwinsIn(ctx, r, in, search)
			if err != nil {
				return err
			}
			compared += rows
		}
		return nil
	})
}

// mayHaveTwins is also true if the removed rows may themselves be a query's, and an input has come again since.
func (r *reader) mayHaveTwins(ctx context.Context, removal fence.PastLoad) (bool, error) {
	queried, err := r.lastNote(ctx, Copied)
	if err != nil || queried == 0 || queried >= removal.Version {
		return queried != 0, err
	}
	return r.hasKey(ctx, r.rangeOf(0, kindRepeat, binary.BigEndian.AppendUint64(nil, removal.Job+1)))
}

type twinSearch struct {
	job    uint64
	sample verify.Sample
	hasher *verify.ValueHasher
	// before reads the table as it was before the job. It is nil after a backfill.
	before *txn.Txn
}

func (s twinSearch) isTwin(ctx context.Context, key, payload []byte) (bool, error) {
	hash, err := s.hasher.Hash(key, payload)
	if err != nil || !s.sample[hash] || s.before == nil {
		return s.sample[hash], err
	}
	_, isOlder, err := s.before.Get(ctx, key)
	return !isOlder, err
}

// checkTwinsIn passes over the rows that the job itself added, since the undo takes those.
func (h History) checkTwinsIn(ctx context.Context, r *reader, in txn.Range, s twinSearch) (count int, _ error) {
	own := r.records[s.job].Keys
	for rows := r.tx.Scan(in); ; count++ {
		key, payload, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return count, nil
		} else if err != nil {
			return 0, err
		}
		if count%digestsAtOnce == 0 {
			h.progressed()
		}
		if own != nil && (schema.KeySpan{Lo: own.Lo, Hi: own.Hi}).Has(key[codec.PrefixLen:]) {
			continue
		}
		if isTwin, err := s.isTwin(ctx, key, payload); err != nil {
			return 0, err
		} else if isTwin {
			return 0, fault.New(fault.BadInput, "job %d cannot be undone, since rows that it removed have been stored again under other keys: "+
				"delete those first, or copy the missing rows back with AS OF TIMESTAMP", s.job)
		}
	}
}
