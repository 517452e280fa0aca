package backup_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// The first backups are large enough for several parts, and the chain is long enough for two passes.
func TestTheSlicesOfAChainGiveTheNewestOfEachRow(t *testing.T) {
	place, _ := localPlace(t)
	random := rand.New(rand.NewPCG(3, 9))
	fields := []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}},
		{Name: "noise", Type: schema.Type{Kind: schema.Binary, Length: 1000}},
	}
	definition, err := schema.New("db", "t", fields, []string{"id"})
	require.NoError(t, err)
	definition = definition.WithShards(1)
	table := codec.New(definition)
	spool, err := source.NewSpool(t.TempDir(), func(uint64) {})
	require.NoError(t, err)
	defer spool.Close()

	const ids = 30_000
	want := map[string]string{}
	var last backup.Table
	var lastFile backup.File
	for link := range 75 {
		from, to, step := random.IntN(ids), ids, 1+random.IntN(3000)
		if link < 2 {
			from, to, step = link*ids/3, ids-link*ids/3, 1
		}
		changes := func(visit func(key, payload []byte, live bool) error) (err error) {
			for id := from; id < to && err == nil; id += step {
				noise := make([]byte, 500)
				for i := range noise {
					noise[i] = byte(random.Uint32())
				}
				key, payload := table.AppendRow(nil, nil, []codec.Value{{Int: int64(id)}, {Bytes: noise}})
				key = key[codec.PrefixLen:]
				live := link == 0 || random.IntN(3) > 0
				want[string(key)] = string(payload)
				if !live {
					delete(want, string(key))
				}
				err = visit(key, payload, live)
			}
			return err
		}
		writer, next := writerAt(t, place, backup.NewToken()), backup.Table{Definition: definition}
		next.Parts, err = writer.WriteChanges(t.Context(), table, 0, changes, spool, unpaced)
		require.NoError(t, err)
		require.True(t, link == 0 || next.Follow(last, lastFile))
		entry, err := writer.WriteTable(t.Context(), next)
		require.NoError(t, err)
		last, lastFile = next, entry.Table
	}

	all, entries, err := last.Slices(t.Context(), place, func() {})
	require.NoError(t, err)
	require.Greater(t, len(all), 2)
	reader := backup.SliceReader{Place: place, Table: table, Scratch: t.TempDir(), Read: func(int, int) error { return nil }}
	var keys []string
	for _, slice := range all {
		met, err := reader.Rows(t.Context(), slice, func(rows *columns.Batch) error {
			for i := range rows.Len {
				key := string(columns.AppendEntry(nil, rows.Key(), i))
				keys = append(keys, key)
				require.Equal(t, want[key], string(columns.AppendEntry(nil, rows.Payload(), i)))
			}
			return nil
		})
		require.NoError(t, err)
		entries -= met
	}
	require.Zero(t, entries)
	require.Equal(t, slices.Sorted(maps.Keys(want)), keys)
}
