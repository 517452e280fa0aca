package loaded

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// One job restores all of a table's loads, so its record cannot say where each lies. Their marks name spans instead.

// spansAtOnce fit one transaction, even with the longest keys.
const spansAtOnce = 256

// restoreKeepsKeys is false for a table with no key, whose rows a restore numbers anew, and for a key that it may work out again.
func restoreKeepsKeys(t *schema.Table) bool {
	return !slices.ContainsFunc(t.Indexes[0].Columns, func(position int) bool {
		c := t.Columns[position]
		return c.Type.Kind == schema.RowID || c.Generated != nil
	})
}

func idOfSpan(s txn.Span) uint64 { return xxh3.HashSeed(s.Hi, xxh3.Hash(s.Lo)) }

// loadedKeys returns the span in which a mark's rows were stored, or nil. It gives the same pointer for the same load.
func (r *reader) loadedKeys(ctx context.Context, m mark) (*txn.Span, error) {
	if load := r.records[m.Job]; m.Span == 0 && load.spans(m) {
		return load.Keys, nil
	}
	if _, known := r.spans[m.Span]; m.Span != 0 && !known {
		found, err := get[*txn.Span](ctx, r, [][]byte{r.listKey(kindSpan, m.Span)})
		if err != nil {
			return nil, err
		}
		r.spans[m.Span] = found[0]
	}
	return r.spans[m.Span], nil
}

func (h History) saveSpans(ctx context.Context, spans []txn.Span) error {
	if len(spans) == 0 {
		return nil
	}
	return h.update(ctx, func(r *reader) (err error) {
		for i := 0; i < len(spans) && err == nil; i++ {
			err = r.put(r.listKey(kindSpan, idOfSpan(spans[i])), spans[i])
		}
		return err
	})
}
