package segments_test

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

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
)

// field makes the stored bytes of one column.
type field struct {
	kind columns.Field
	draw func(r *rand.Rand) []byte
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func drawField(r *rand.Rand, inKey bool) field {
	width, base := r.IntN(65), pick(r, 0, -3, math.MinInt64, math.MaxInt64-9, r.Int64())
	number := func(r *rand.Rand) int64 { return base + int64(r.Uint64()>>(64-width)) }
	heads := pick(r, []string{""}, []string{"AB", "CD", "EF"}, []string{"", "A", "AB", "A1"}, []string{strings.Repeat("h", 70)})
	pattern := pick(r, "%d", "%03d", "%016x", "%020d", "%08X-%04[1]x", "%0120d", "%06d/tail")
	texts := []func(r *rand.Rand) string{
		func(r *rand.Rand) string { return pick(r, heads...) + fmt.Sprintf(pattern, uint64(number(r))) },
		func(r *rand.Rand) string {
			return fmt.Sprint(r.IntN(1<<(width/3)), "-", fmt.Sprintf(pattern, r.IntN(1000)))
		},
		func(r *rand.Rand) string {
			return pick(r, "", " ", "a", "\x00\x01", "on the way", "delivered at the door today")
		},
		func(r *rand.Rand) string { return strings.Repeat(pick(r, "la", "\x02"), r.IntN(150)) },
		func(r *rand.Rand) string { // from templates, some of which differ only after a stem's key
			return pick(r, "left at the dock; ref ", "left at the dock, wet; ref ", strings.Repeat("long ", 60), fmt.Sprint(r.IntN(400), " cartons were dented: ")) +
				fmt.Sprint(number(r), pick(r, "", "!", "?"))
		},
	}
	usual, other, rarely := pick(r, texts...), pick(r, texts...), pick(r, 3, 200, 1e9, 1e9)
	text := func(r *rand.Rand) []byte {
		if r.IntN(int(rarely)) == 0 {
			return []byte(other(r))
		}
		return []byte(usual(r))
	}
	f := pick(r,
		field{columns.Number, func(r *rand.Rand) []byte {
			return codec.Encode(schema.Type{Kind: schema.Int}, codec.Value{Int: number(r)})
		}},
		field{columns.Number, func(r *rand.Rand) []byte {
			return codec.Encode(schema.Type{Kind: schema.Decimal}, codec.BigDecimal(new(big.Int).Lsh(big.NewInt(number(r)), uint(r.IntN(2)*r.IntN(99)))))
		}},
		field{columns.Instant, func(r *rand.Rand) []byte {
			return codec.Encode(schema.Type{Kind: schema.DateTime}, codec.Value{Int: number(r) % 1e11 * pick[int64](r, 1, 1e6, 5e5)})
		}},
		field{columns.Counted, nil}, field{columns.Counted, nil}, field{columns.Counted, nil})
	if f.draw == nil && inKey {
		f = field{columns.Terminated, func(r *rand.Rand) []byte { return codec.Collator("")(nil, text(r)) }}
	} else if f.draw == nil {
		f.draw = func(r *rand.Rand) []byte {
			return codec.Encode(schema.Type{Kind: schema.Text}, codec.Value{Bytes: text(r)})
		}
	}
	nulls := pick(r, 0, 0, 0, 1, 50, 99, 100)
	return field{f.kind, func(r *rand.Rand) []byte {
		if r.IntN(100) < nulls {
			return []byte{0}
		}
		return f.draw(r)
	}}
}

type entry struct{ key, payload string }

func TestAnyEntriesComeBackSorted(t *testing.T) {
	for seed := range uint64(120) {
		r := rand.New(rand.NewPCG(seed, 0))
		var layout columns.Layout
		var key, payload []field
		for range 1 + r.IntN(3) {
			key = append(key, drawField(r, true))
			layout.Key = append(layout.Key, key[len(key)-1].kind)
		}
		for range r.IntN(4) {
			payload = append(payload, drawField(r, false))
			layout.Payload = append(layout.Payload, payload[len(payload)-1].kind)
		}
		join := func(fields []field) (b []byte) {
			for _, f := range fields {
				b = append(b, f.draw(r)...)
			}
			return b
		}
		const partitions = 2
		var want [partitions][]entry
		var parts [partitions][]segments.Part
		for range 1 + r.IntN(3) {
			w, fields := segments.NewWriter(layout, partitions), len(payload)-r.IntN(4)/3*min(len(payload), 1)
			for batches := 1 + r.IntN(5); batches > 0; batches-- {
				var cutter columns.Cutter
				to := make([]uint16, pick(r, 1, 30, 511, 512, 512, 512))
				for i := range to {
					k, p := join(key), join(payload[:fields])
					cutter.Add(k, p)
					to[i] = uint16(r.IntN(partitions))
					want[to[i]] = append(want[to[i]], entry{string(k), string(p)})
				}
				if w.Add(cutter.Cut(layout), to); batches > 1 && r.IntN(2) == 0 {
					continue
				}
				for s, p := w.Seal(), 0; p < partitions; p++ {
					if part := s.Part(p); len(part.Data) > 0 {
						parts[p] = append(parts[p], part)
					}
				}
			}
		}
		for p := range partitions {
			var got []entry
			sorted := false
			collect := func(b *columns.Batch, repeats []int) error {
				requireSamePageWithoutParts(t, layout, b)
				for i := range b.Len {
					e := entry{string(columns.AppendEntry(nil, b.Key(), i)), string(columns.AppendEntry(nil, b.Payload(), i))}
					if n := len(got); sorted && n > 0 && (got[n-1].key > e.key || slices.Contains(repeats, i) != (got[n-1].key == e.key)) {
						return fmt.Errorf("%x follows %x, and the repeats are %v at %d", e.key, got[n-1].key, repeats, i)
					}
					got = append(got, e)
				}
				return nil
			}
			require.NoError(t, segments.Read(t.Context(), layout, parts[p], collect), seed)
			require.True(t, slices.Equal(want[p], got), seed)
			got, sorted = nil, true
			require.NoError(t, segments.Sort(t.Context(), layout, parts[p], func() {}, collect), seed)
			compare := func(a, b entry) int { return bytes.Compare([]byte(a.key+a.payload), []byte(b.key+b.payload)) }
			require.True(t, slices.Equal(slices.SortedFunc(slices.Values(want[p]), compare), slices.SortedFunc(slices.Values(got), compare)), seed)
		}
	}
}

func requireSamePageWithoutParts(t *testing.T, layout columns.Layout, b *columns.Batch) {
	var part columns.Batch
	b.Slice(&part, b.Len/8, b.Len)
	builder := pages.NewBuilder(layout)
	with := builder.Pack(nil, &part, 0)
	for i := range part.Columns {
		part.Columns[i].Parts = columns.Parts{}
	}
	require.Equal(t, builder.Pack(nil, &part, 0), with)
}

// A sort cuts many entries into buckets, and a bucket that is still large by one more digit.
func TestManySkewedKeysComeBackSorted(t *testing.T) {
	layout := columns.Layout{Key: []columns.Field{columns.Number, columns.Number, columns.Number}}
	for seed := range uint64(12) {
		r, w := rand.New(rand.NewPCG(seed, 0)), segments.NewWriter(layout, 1)
		widths := [3]int{r.IntN(64), r.IntN(64), r.IntN(64)}
		var want, got [][3]int64
		var batch columns.Batch
		for range 100 {
			batch.Reset(layout, columns.BatchLen)
			for range batch.Len {
				var key [3]int64
				for k, width := range widths {
					key[k] = r.Int64() >> width >> (r.IntN(2) * r.IntN(64))
					batch.Columns[k].Numbers = append(batch.Columns[k].Numbers, key[k])
				}
				want = append(want, key)
			}
			w.Add(&batch, make([]uint16, batch.Len))
		}
		require.NoError(t, segments.Sort(t.Context(), layout, []segments.Part{w.Seal().Part(0)}, func() {}, func(b *columns.Batch, _ []int) error {
			for i := range b.Len {
				got = append(got, [3]int64{b.Columns[0].Numbers[i], b.Columns[1].Numbers[i], b.Columns[2].Numbers[i]})
			}
			return nil
		}))
		slices.SortFunc(want, func(a, b [3]int64) int { return slices.Compare(a[:], b[:]) })
		require.True(t, slices.Equal(want, got), seed)
	}
}
