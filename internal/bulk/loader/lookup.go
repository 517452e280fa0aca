package loader

import (
	"context"
	"math/rand/v2"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// keysOf returns the whole primary keys of some rows.
func (r *router) keysOf(rows []row) (keys [][]byte) {
	for _, sought := range rows {
		key := make([]byte, 0, codec.PrefixLen+len(sought.key))
		keys = append(keys, append(codec.AppendPrefix(key, int(r.codec.ShardFor(sought.key)), r.in.Table, schema.PrimaryID), sought.key...))
	}
	return keys
}

// lookUp reads the stored rows that have some keys. Nothing guards those yet, so the shards look again.
// Their length is known only once they have come. So it reads them in growing pieces, each a sample of those that are left.
func (r *router) lookUp(ctx context.Context, keys [][]byte) ([]txn.Item, error) {
	const growth = 16
	pieceBytes := int(r.room(r.in.Shards) / 2)
	items, left := make([]txn.Item, len(keys)), rand.Perm(len(keys))
	for count, longest := pieceBytes/presumedLength(r.codec.Schema), 1; len(left) > 0; count = min(growth*count, pieceBytes/longest) {
		count = min(max(count, 1), len(left))
		piece, asked := left[:count], make([][]byte, count)
		left = left[count:]
		slices.Sort(piece)
		for i, position := range piece {
			asked[i] = keys[position]
		}
		stored, err := r.tx.BatchGet(ctx, asked)
		if err != nil {
			return nil, err
		}
		bytes := 0
		for i, item := range stored {
			items[piece[i]], bytes, longest = item, bytes+len(item.Value), max(longest, len(item.Value))
		}
		if err := r.spend(bytes, 0); err != nil {
			return nil, err
		}
	}
	return items, nil
}

// presumedLength is about the most that a table's rows can have, or a guess if that has no useful limit.
func presumedLength(table *schema.Table) (bytes int) {
	const hidden, fixed, large = 64, 16, 256 << 10
	bytes = hidden
	for _, position := range table.Visible {
		if column := table.Columns[position]; column.Type.Large || column.Type.Kind == schema.JSON {
			bytes += large
		} else {
			bytes += fixed + int(column.Type.Length)
		}
	}
	return bytes
}
