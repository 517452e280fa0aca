package loader

import (
	"context"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// storedRows has payloads by their keys, which lack the prefix.
type storedRows map[string][]byte

// lookUp reads the stored rows that have the keys of corrections. Nothing guards those yet, so the shards look again.
func (t *tick) lookUp(ctx context.Context) (storedRows, error) {
	if !slices.ContainsFunc(t.members, (*member).corrects) {
		return nil, nil
	}
	var keys [][]byte
	for _, m := range t.members {
		for _, r := range m.sought() {
			keys = append(keys, t.wholeKey(r.key))
		}
	}
	tx, err := t.Txns.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback()
	table, found := tx.View().TableByID(t.table)
	if !found {
		return nil, errStale
	}
	t.read = tx.Snapshot(table)
	items, err := tx.BatchGet(ctx, keys)
	stored := storedRows{}
	for i, item := range items {
		if item.Found {
			stored[string(keys[i][codec.PrefixLen:])] = item.Value
		}
	}
	return stored, err
}

// sought returns the rows whose keys are looked up. A batch that will fail on a stored row costs the others a second
// tick, unless that is found now. It mostly overlaps an earlier one at an end, or is the same throughout.
func (m *member) sought() []row {
	if m.corrects() {
		return m.rows
	}
	return []row{m.rows[0], m.rows[len(m.rows)/2], m.rows[len(m.rows)-1]}
}

func (t *tick) wholeKey(key []byte) []byte {
	room := make([]byte, 0, codec.PrefixLen+len(key))
	return append(codec.AppendPrefix(room, int(t.codec.ShardFor(key)), t.table, schema.PrimaryID), key...)
}
