package pages_test

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
)

// requireRoundTrip also checks that what a Page returned stays as it was, and that a page does not depend on those before it.
func requireRoundTrip(t testing.TB, layout columns.Layout, entries []entry) {
	var p pages.Page
	pack(pages.NewBuilder(layout), entries, func(encoded []byte) {
		require.NoError(t, p.Open(slices.Clip(encoded)))
		got := make([]entry, p.Len())
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(p.Len()) {
			payload, err := p.Payload(i)
			require.NoError(t, err)
			got[i] = entry{p.Key(i), payload}
		}
		again := pages.NewBuilder(p.Layout())
		for i, e := range got {
			if !bytes.Equal(e.key, entries[i].key) || !bytes.Equal(e.payload, entries[i].payload) {
				t.Fatalf("entry %d of a page is %.200x, not %.200x", i, e, entries[i])
			}
			again.Add(e.key, e.payload)
		}
		for i := len(got) - 1; i >= 0; i -= 7 { // each by itself
			require.NoError(t, p.Open(encoded))
			p.Keep([]uint32{uint32(i)})
			payload, err := p.Payload(0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(entries[i].payload, payload), "entry %d alone is %.200x", i, payload)
		}
		require.True(t, bytes.Equal(encoded, again.Finish(nil)), "the same entries made another page")
		entries = entries[len(got):]
	})
	require.Empty(t, entries)
}

// oddColumn makes values at the edges of the encodings.
func oddColumn(r *rand.Rand) column {
	bits, step, outliers := r.IntN(65), r.Int64()>>r.IntN(64), 2+r.IntN(200)
	base := []int64{0, -3, 180, math.MinInt64, math.MaxInt64 - 9, -r.Int64() >> r.IntN(64)}[r.IntN(6)]
	spread := func(r *rand.Rand, _ int) int64 {
		if r.IntN(outliers) == 0 {
			return int64(r.Uint64()) >> r.IntN(64)
		}
		return base + int64(r.Uint64()>>(64-bits))
	}
	unsigned := number(spread)
	unsigned.Unsigned = true
	numeral := pick(r, "", "é-", "\x01") + pick(r, "%d", "%03d", "%016x", "%09X", "%070d", "%x-%[1]d.%[1]o") + pick(r, "", "z", strings.Repeat("/", 20))
	numerals := text(func(r *rand.Rand) string { return fmt.Sprintf(numeral, spread(r, 0)) })
	columns := []column{
		number(spread), unsigned, float, instant(1), instant(5e5), uuid, email, note, prose(60), numerals,
		numerals.collate(pick(r, codec.Collations()...)),
		number(func(_ *rand.Rand, row int) int64 { return base + step*int64(row%outliers) }),
		number(func(r *rand.Rand, _ int) int64 { return step * r.Int64N(5) }),
		{schema.Type{Kind: schema.DateTime}, func(r *rand.Rand, _ int) codec.Value { return codec.Value{Int: -r.Int64N(1e4) * 25e4} }},
		{schema.Type{Kind: schema.Decimal, Precision: 65}, func(r *rand.Rand, _ int) codec.Value {
			return codec.BigDecimal(new(big.Int).Lsh(big.NewInt(spread(r, 0)), uint(r.IntN(2)*r.IntN(150))))
		}},
	}
	return columns[r.IntN(len(columns))].oneIn(max(1, r.IntN(8)-4))
}

func oddColumns(r *rand.Rand) []column {
	columns := []column{id}
	for range 3 + r.IntN(4) {
		columns = append(columns, oddColumn(r))
	}
	return columns
}

func TestAnyEntriesComeBack(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		indexes := makeIndexes(t, oddColumns(r), 1+r.IntN(1<<r.IntN(11)))
		for _, index := range indexes {
			requireRoundTrip(t, index.layout, index.entries)
			requireRoundTrip(t, indexes[r.IntN(3)].layout, index.entries)
			requireRoundTrip(t, columns.Layout{}, index.entries)
			for i := range index.entries {
				switch e := &index.entries[i]; r.IntN(20) {
				case 0:
					e.payload = e.payload[:r.IntN(len(e.payload)+1)]
				case 1:
					e.key[r.IntN(len(e.key))] = byte(r.Uint32())
				case 2:
					e.key = nil
				}
			}
			requireRoundTrip(t, index.layout, index.entries)
		}
	}
}

// Bytes that read as a number, but are not how it is written, must not come back as that number.
func TestEveryTagComesBack(t *testing.T) {
	for _, fill := range []byte{0, 1, 0x7F, 0x80, 0xBF, 0xFE, 0xFF} {
		for _, last := range []byte{0, 0xFF} {
			var entries []entry
			for tag := range 256 {
				b := append([]byte{byte(tag), fill}, bytes.Repeat([]byte{last}, 40)...)
				entries = append(entries, entry{b, b})
			}
			requireRoundTrip(t, columns.Layout{Key: []columns.Field{columns.Instant}, Payload: []columns.Field{columns.Counted, columns.Number}}, entries)
		}
	}
}

func TestTheLargestRowComesBack(t *testing.T) {
	huge := make([]byte, codec.MaxRowSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(huge)
	requireRoundTrip(t, columns.Layout{Payload: []columns.Field{columns.Counted}}, []entry{{[]byte("a"), nil}, {[]byte("b"), huge}, {[]byte("c"), huge[:9]}})
}

func TestOnlySomeFields(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		all := oddColumns(r)
		c, rows := makeTable(t, all), makeIndexes(t, all, 1+r.IntN(100))[0]
		for i := range c.Schema.Columns { // so that a row that ends early does not read as NULLs
			c.Schema.Columns[i].Backfill = codec.Encode(all[i].Type, all[i].value(r, 0))
		}
		c = codec.New(c.Schema.WithShards(1))
		if r.IntN(3) == 0 {
			rows.entries[0].payload = codec.Encode(all[1].Type, all[1].value(r, 0))
		}
		want := make([]bool, len(all))
		for i := range want {
			want[i] = r.IntN(3) == 0
		}
		decode := func(key, payload []byte) []codec.Value {
			row := make([]codec.Value, len(all))
			require.NoError(t, c.DecodeRow(row, append(make([]byte, codec.PrefixLen), key...), payload, want))
			return row
		}
		var p, alone pages.Page
		pack(pages.NewBuilder([]columns.Layout{rows.layout, rows.layout, {}}[r.IntN(3)]), rows.entries, func(encoded []byte) {
			require.NoError(t, p.Open(encoded))
			p.Only(c.Fields(0, want))
			for i, whole := range rows.entries[:p.Len()] {
				part, err := p.Payload(i)
				require.NoError(t, err)
				require.Equal(t, decode(whole.key, whole.payload), decode(whole.key, part), "seed %d", seed)
				require.NoError(t, alone.Open(encoded))
				alone.Only(c.Fields(0, want))
				picked, err := alone.Payload(i)
				require.NoError(t, err)
				require.True(t, bytes.Equal(part, picked), "seed %d", seed)
			}
			rows.entries = rows.entries[p.Len():]
		})
	}
}

func TestOnlyLeavesOutTheOthersUntilTheNextOpen(t *testing.T) {
	b := pages.NewBuilder(columns.Layout{Payload: []columns.Field{columns.Counted, columns.Number, columns.Number}})
	b.Add(nil, []byte("\x22no\x21\x22"))
	encoded := b.Finish(nil)
	var p pages.Page
	for _, want := range []string{"\x00\x21", "\x22no\x21\x22"} {
		require.NoError(t, p.Open(encoded))
		if len(want) == 2 {
			p.Only(pages.Fields{false, true, false})
		}
		payload, err := p.Payload(0)
		require.NoError(t, err)
		require.Equal(t, want, string(payload))
		require.Equal(t, 5, p.Size())
	}
}

func TestSearch(t *testing.T) {
	b := pages.NewBuilder(columns.Layout{})
	var p pages.Page
	require.NoError(t, p.Open(b.Finish(nil)))
	require.Zero(t, p.Search([]byte("a")))
	b.Add([]byte("b"), nil)
	b.Add([]byte("d"), nil)
	require.NoError(t, p.Open(b.Finish(nil)))
	for key, want := range map[string]int{"": 0, "a": 0, "b": 0, "b\x00": 1, "d": 1, "e": 2} {
		require.Equal(t, want, p.Search([]byte(key)), key)
	}
}

func TestWarmPagesDoNotAllocate(t *testing.T) {
	rows := makeIndexes(t, shapes[0].columns, 300)[0]
	b := pages.NewBuilder(rows.layout)
	var p pages.Page
	var encoded []byte
	require.Zero(t, testing.AllocsPerRun(20, func() {
		for _, e := range rows.entries {
			b.Add(e.key, e.payload)
		}
		encoded = b.Finish(encoded[:0])
		readOrRefuse(t, &p, encoded)
	}))
}

var someThenAll = []pages.Fields{{false, true, false, true}, nil}

// readOrRefuse reads all of a page, and reports whether it could. Telling wrong values from right ones is for the file's checksums.
func readOrRefuse(t testing.TB, p *pages.Page, encoded []byte) bool {
	var err error
	for _, fields := range someThenAll {
		err = p.Open(encoded)
		p.Only(fields)
		if err == nil && p.Len() > 0 { // this one is picked out
			_, err = p.Payload(p.Len() / 2)
		}
		for i := 0; i < p.Len() && err == nil; i++ {
			p.Key(i)
			_, err = p.Payload(i)
		}
		if err != nil && !fault.Is(err, fault.Corrupt) {
			t.Fatal(err)
		}
	}
	return err == nil
}

func oddPages(t testing.TB, seeds uint64) (all [][]byte) {
	for seed := range seeds {
		indexes := makeIndexes(t, oddColumns(rand.New(rand.NewPCG(seed, 0))), 40)
		packed, _ := packAll(indexes[:])
		all = append(all, packed...)
	}
	return all
}

func TestDamagedPagesAreRefusedOrRead(t *testing.T) {
	var p pages.Page
	r := rand.New(rand.NewPCG(1, 1))
	for _, encoded := range oddPages(t, 30) {
		require.False(t, readOrRefuse(t, &p, encoded[:r.IntN(len(encoded))]), "a page that is cut short")
		for range 1000 {
			damaged := bytes.Clone(encoded)
			damaged[r.IntN(len(damaged))] ^= byte(r.Uint32() >> r.IntN(32))
			readOrRefuse(t, &p, damaged)
		}
		require.True(t, readOrRefuse(t, &p, encoded))
	}
}

func FuzzOpen(f *testing.F) {
	for _, encoded := range oddPages(f, 10) {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { readOrRefuse(t, new(pages.Page), encoded) })
}
