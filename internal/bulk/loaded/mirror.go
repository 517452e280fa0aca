package loaded

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// The hidden table of a rewrite will be the same table to its users. So it gets its source's records as they are.

// Mirror copies all the records that a table has now, for a job that holds the hidden one. It may be repeated.
func (l Ledger) Mirror(ctx context.Context, job catalog.Job, from schema.TableID) error {
	if _, err := l.of(from).Open(ctx); err != nil {
		return err
	}
	var after []byte
	for {
		records, more, err := l.of(from).recordsFrom(ctx, after)
		if err == nil {
			err = l.MirrorRecords(ctx, job, records)
		}
		if err != nil || !more {
			return err
		}
		after = append(records[len(records)-1].Key, 0)
	}
}

// bytesAtOnce bounds the records of one transaction, since a Load may be long.
const bytesAtOnce = 1 << 20

// recordsFrom returns a batch of them, in the order of their keys.
func (l Ledger) recordsFrom(ctx context.Context, first []byte) (records []Record, more bool, _ error) {
	err := l.view(ctx, func(r *reader) error {
		in := txn.Range{Table: r.id, Index: schema.LoadedFilesID, Shards: Shards(r.table), Spans: []txn.Span{{Lo: first}}}
		records, more = nil, true
		for entries, size := r.tx.Scan(in), 0; len(records) < digestsAtOnce && size < bytesAtOnce; {
			key, value, err := entries.Next(ctx)
			if errors.Is(err, io.EOF) {
				more = false
				break
			} else if err != nil {
				return err
			}
			records, size = append(records, Record{Key: bytes.Clone(key[codec.PrefixLen:]), Value: bytes.Clone(value)}), size+len(value)
		}
		return nil
	})
	return records, more, err
}

// MirrorRecords is Mirror for some records. It is fault.Fenced once the job's epoch is over.
func (l Ledger) MirrorRecords(ctx context.Context, job catalog.Job, records []Record) error {
	// An earlier release's digests have been converted. Its records of jobs are still read.
	records = slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return r.Key[0] == kindFormerMarks || r.Key[0] == kindFormerPart })
	for len(records) > 0 {
		count := 0
		for size := 0; count < min(len(records), digestsAtOnce) && size < bytesAtOnce; count++ {
			size += len(records[count].Value)
		}
		err := l.update(ctx, func(r *reader) error {
			err := l.checkEpoch(ctx, job)
			for i := 0; i < count && err == nil; i++ {
				err = r.tx.Put(r.key(records[i].Key[0], records[i].Key[1:]), records[i].Value)
			}
			return err
		})
		if err != nil {
			return err
		}
		records = records[count:]
		l.progressed()
	}
	return nil
}

// checkEpoch is part of a change. Its snapshot is older than this check, so what a later coordinator writes conflicts
// with the change or replaces it.
func (l Ledger) checkEpoch(ctx context.Context, job catalog.Job) error {
	current, err := l.Catalog.Job(ctx, job.ID)
	if err == nil && (current.Ended() || current.Epoch != job.Epoch) {
		return fault.New(fault.Fenced, "epoch %d of job %d is over", job.Epoch, job.ID)
	}
	return err
}
