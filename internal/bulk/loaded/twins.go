package loaded

import (
	"context"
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
// A query's rows leave no mark, so it compares the newer rows with a Sample of the removed ones, which have some keys.
func (h History) CheckTwins(ctx context.Context, removal fence.PastLoad, keys schema.KeySpan, sample verify.Sample) error {
	if len(sample) == 0 {
		return nil
	}
	return h.view(ctx, func(r *reader) error {
		if queried, err := r.hasNote(ctx, Copied, removal.Version); !queried || err != nil {
			return err
		}
		if err := r.readRecords(ctx, []mark{{Job: removal.Job}}); err != nil {
			return err
		}
		newer := txn.Span{Lo: keys.Hi}
		if removal.Table == r.id {
			then := reader{keyspace: r.keyspace, tx: h.Txns.InPast(removal.Before(), r.tx.View())}
			older, err := then.spanOfRows(ctx)
			if err != nil {
				return err
			}
			newer.Lo = older.Hi
		}
		for shard, compared := 0, 0; shard < r.shards && compared < enoughCompared; shard++ {
			in := txn.Range{Table: r.id, Index: schema.PrimaryID, Shards: []int{shard}, Spans: []txn.Span{newer}}
			rows, err := h.checkTwinsIn(ctx, r, in, removal.Job, sample)
			if err != nil {
				return err
			}
			compared += rows
		}
		return nil
	})
}

// checkTwinsIn passes over the rows that the job itself added, since the undo takes those.
func (h History) checkTwinsIn(ctx context.Context, r *reader, in txn.Range, job uint64, sample verify.Sample) (count int, _ error) {
	hasher, own := verify.NewValueHasher(codec.New(r.table)), r.records[job].Keys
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
		if hash, err := hasher.Hash(key, payload); err != nil {
			return 0, err
		} else if sample[hash] {
			return 0, fault.New(fault.BadInput, "job %d cannot be undone, since rows that it removed have been stored again under other keys: "+
				"delete those first, or copy the missing rows back with AS OF TIMESTAMP", job)
		}
	}
}
