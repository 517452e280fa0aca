package loaded

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Between two snapshots, what Export gives usually only grows, by the marks and labels of the jobs that were
// published. It also changes with LastNote and EmptiedSince, and with what fence.HistoryChanged reports.

// LastNote returns a number that changes whenever a kind of note covers more loads, as of a timestamp that the Floor
// has not passed. It adds up the last version that each covers, so that no kind hides another.
func (h History) LastNote(ctx context.Context, at mvcc.Timestamp) (sum mvcc.Timestamp, _ error) {
	err := persist(ctx, func() error {
		return h.viewAt(ctx, at, func(r *reader) error {
			sum = 0
			for _, note := range []Note{Moved, Rekeyed, Copied, recopied} {
				last, err := r.lastNote(ctx, note)
				if err != nil {
					return err
				}
				sum += last
			}
			return nil
		})
	})
	return sum, err
}

func (r *reader) lastNote(ctx context.Context, note Note) (mvcc.Timestamp, error) {
	notes := r.rangeOf(0, byte(note), nil)
	notes.Reverse = true
	key, _, err := r.tx.Scan(notes).Next(ctx)
	if errors.Is(err, io.EOF) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return mvcc.Timestamp(binary.BigEndian.Uint64(key[codec.PrefixLen+1:])), nil
}

// EmptiedSince reports whether the table was emptied between two timestamps, of which the Floor has not passed the later.
func (h History) EmptiedSince(ctx context.Context, since, at mvcc.Timestamp) (emptied bool, _ error) {
	err := persist(ctx, func() error {
		return h.viewAt(ctx, at, func(r *reader) error {
			last, err := h.lastEmptying(ctx, r)
			emptied = last.Of.At > since
			return err
		})
	})
	return emptied, err
}

// Summarize is Export without the entries. Statements change the Summary too.
func (h History) Summarize(ctx context.Context, at mvcc.Timestamp) (summary Summary, _ error) {
	err := persist(ctx, func() (err error) {
		summary, err = h.ExportGrowth(ctx, at, Growth{}, nil)
		return err
	})
	return summary, err
}

func (h History) viewAt(ctx context.Context, at mvcc.Timestamp, use func(*reader) error) error {
	tx, err := h.Txns.BeginAt(ctx, at)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	r, err := h.reader(tx)
	if err != nil {
		return err
	}
	return use(r)
}

// Shards lists those that a table's history lies on.
func Shards(t *schema.Table) (shards []int) {
	for offset := range min(t.Shards, 1<<shardBits) {
		shards = append(shards, keyspace{t.ID, t.Shards}.shard(offset))
	}
	return shards
}

// Record is a key of a table's history, without its prefix, and its value.
type Record struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// Growth is what a history has gained since an earlier snapshot.
type Growth struct {
	// Records include all that were written since the first claim of a job that had not been published by then.
	Records []Record
	// Labels has the jobs that were published since.
	Labels map[string]uint64
}

// ExportGrowth is Export for that alone. It may repeat some entries that the earlier snapshot had.
func (h History) ExportGrowth(ctx context.Context, at mvcc.Timestamp, g Growth, visit func(Entry) error) (summary Summary, _ error) {
	err := h.viewAt(ctx, at, func(r *reader) (err error) {
		if err := visitLabels(g.Labels, visit); err != nil {
			return err
		}
		visitMarks := r.entriesOf(ctx, emptying{}, visit)
		for _, record := range g.Records {
			if record.Key[0] != kindDigest {
				continue
			}
			var marks []mark
			if err := wire.Unmarshal(record.Value, &marks); err != nil {
				return err
			}
			if err := visitMarks(record.Key[1:], marks); err != nil {
				return err
			}
		}
		summary, _, err = h.summarize(ctx, r)
		return err
	})
	return summary, err
}
