package pages_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
)

// column makes the values of one column.
type column struct {
	schema.Type
	value func(r *rand.Rand, row int) codec.Value
}

func number(value func(r *rand.Rand, row int) int64) column {
	return column{schema.Type{Kind: schema.Int, Bits: 64}, func(r *rand.Rand, row int) codec.Value { return codec.Value{Int: value(r, row)} }}
}

func below(n int64) column { return number(func(r *rand.Rand, _ int) int64 { return r.Int64N(n) }) }

// instant is a time of one day, in units of some microseconds.
func instant(unit int64) column {
	c := number(func(r *rand.Rand, _ int) int64 { return 1_767_225_600e6 + r.Int64N(86400e6/unit)*unit })
	c.Type = schema.Type{Kind: schema.DateTime, Scale: 6}
	return c
}

func text(value func(r *rand.Rand) string) column {
	return column{schema.Type{Kind: schema.Text, Length: 300}, func(r *rand.Rand, _ int) codec.Value { return codec.Value{Bytes: []byte(value(r))} }}
}

func (c column) collate(name string) column {
	c.Collation = name
	return c
}

func (c column) oneIn(n int) column {
	return column{c.Type, func(r *rand.Rand, row int) codec.Value {
		if r.IntN(n) > 0 {
			return codec.Value{Null: true}
		}
		return c.value(r, row)
	}}
}

func pick(r *rand.Rand, from ...string) string { return from[r.IntN(len(from))] }

var vocabulary = func() (words []string) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 1 << 12 {
		var word string
		for range 1 + r.IntN(4) {
			word += pick(r, "t", "n", "s", "r", "l", "d", "ch", "m", "p", "st", "g", "w") + pick(r, "e", "a", "o", "i", "u", "en", "er")
		}
		words = append(words, word)
	}
	return words
}()

func word(r *rand.Rand) string { return vocabulary[r.IntN(2<<r.IntN(12))] }

func prose(words int) column {
	return text(func(r *rand.Rand) (s string) {
		for range words/2 + r.IntN(words) {
			s += word(r) + " "
		}
		return s
	})
}

func coded(prefix string) column {
	return text(func(r *rand.Rand) string {
		return fmt.Sprintf("%s%s%016d", prefix, pick(r, "PARCUS", "PARCEU", "1AB23C", "EXPR02", "JET014", "SEAU77"), r.Uint64N(1<<52))
	})
}

var (
	// id is as sparse as on one of 48 shards.
	id       = number(func(r *rand.Rand, row int) int64 { return 1e10 + int64(48*row+r.IntN(48)) })
	customer = number(func(r *rand.Rand, _ int) int64 { return 1e6 + r.Int64N(2<<r.IntN(20))*48271%(1<<20) })
	invoice  = text(func(r *rand.Rand) string { return fmt.Sprintf("BIL-%015d", r.Uint64N(1<<48)) })
	port     = text(func(r *rand.Rand) string {
		return pick(r, "US", "CN", "DE") + pick(r, "LAX", "SHA", "HAM", "SSZ", "NYC", "NGB", "SEA", "RTM")
	})
	status = text(func(r *rand.Rand) string { return pick(r, "DELIVERED", "IN_TRANSIT", "WITH_THE_COURIER", "ANNOUNCED") })
	note   = text(func(r *rand.Rand) string {
		return fmt.Sprintf("%s; see case %d", pick(r, "The crate is wet on one side and was photographed", "Nobody answered at the gate"), r.IntN(1e6))
	}).oneIn(7)
	uuid = text(func(r *rand.Rand) string {
		return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), 0x8000+r.IntN(1<<14), r.Int64N(1<<48))
	})
	email = text(func(r *rand.Rand) string {
		return fmt.Sprintf("%s.%s%d@%s", word(r), word(r), r.IntN(1000), pick(r, "example.com", "example.org", "mail.example.net"))
	})
	document = text(func(r *rand.Rand) string {
		return fmt.Sprintf(`{"name": "%s", "count": %d, "tags": ["%s", "%s"], "active": %t}`, word(r), r.IntN(1e5), word(r), word(r), r.IntN(2) == 0)
	})
	float = column{schema.Type{Kind: schema.Float, Bits: 64}, func(r *rand.Rand, _ int) codec.Value { return codec.FloatValue(r.NormFloat64()) }}
)

// A shape's first column is its primary key, the second is unique, and the next two have an index.
func shipment(key, unique column, more ...column) []column {
	return append([]column{key, unique, customer, instant(1e6), invoice, port, port, status, below(1e6), below(1e5), note}, more...)
}

const ci = "utf8mb4_0900_ai_ci"

var shapes = []struct {
	name    string
	columns []column
	// bytes is the most that a row may take in its three indexes.
	bytes float64
}{
	{"shipments", shipment(id, coded("")), 42},
	{"long-prefix", shipment(id, coded("urn:freight:north-atlantic:consolidated:consignment:house-bill:")), 43},
	{"collated", shipment(id, coded("").collate(ci)), 42},
	{"text-key", shipment(coded(""), id), 47},
	{"uuid-key", shipment(uuid, id), 73},
	{"collated-uuid-key", shipment(uuid.collate(ci), id), 88},
	{"wide", shipment(id, coded(""), slices.Repeat([]column{below(1e7), coded(""), below(1e7).oneIn(2), instant(1e6)}, 15)...), 277},
	{"measurements", []column{id, uuid, below(100), instant(1), float, float, float}, 72},
	{"people", []column{id, email, prose(2), prose(2), document}, 91},
	{"prose", []column{id, email, customer, instant(1e6), prose(8), prose(150)}, 580},
}

type entry struct{ key, payload []byte }

// index is the sorted entries of one index.
type index struct {
	layout  columns.Layout
	entries []entry
}

func makeTable(t testing.TB, columns []column) *codec.Table {
	var definitions []schema.Column
	for i, c := range columns {
		definitions = append(definitions, schema.Column{Name: fmt.Sprint("c", i), Type: c.Type, Nullable: true})
	}
	table, err := schema.New("db", "t", definitions, []string{"c0"})
	require.NoError(t, err)
	table, err = schema.Change{Clauses: []schema.Clause{
		{Op: schema.AddIndex, Columns: []string{"c1"}, Unique: true},
		{Op: schema.AddIndex, Columns: []string{"c2", "c3"}},
	}}.Apply(table)
	require.NoError(t, err)
	return codec.New(table.WithShards(1))
}

func makeIndexes(t testing.TB, columns []column, rows int) (indexes [3]index) {
	c, r, row := makeTable(t, columns), rand.New(rand.NewPCG(1, 2)), make([]codec.Value, len(columns))
	for n := range rows {
		for i := range row {
			row[i] = columns[i].value(r, n)
		}
		rowKey, payload := c.AppendRow(nil, nil, row)
		for i, key := 0, rowKey; i < len(indexes); i++ {
			if i > 0 {
				key, payload = c.AppendEntry(nil, nil, i, row, rowKey)
			}
			indexes[i].entries = append(indexes[i].entries, entry{key[codec.PrefixLen:], payload})
		}
	}
	for i := range indexes {
		indexes[i].layout = c.Layout(i)
		entries := indexes[i].entries
		slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
		for j, e := range entries { // in order in memory too, as a sorter hands them over
			both := slices.Concat(e.key, e.payload)
			entries[j] = entry{both[:len(e.key)], both[len(e.key):]}
		}
	}
	return indexes
}

func pack(b *pages.Builder, entries []entry, visit func(page []byte)) {
	var page []byte
	for i, e := range entries {
		if b.Add(e.key, e.payload); b.Full() || i == len(entries)-1 {
			page = b.Finish(page[:0])
			visit(page)
		}
	}
}

func packAll(indexes []index) (packed [][]byte, size int) {
	for _, index := range indexes {
		pack(pages.NewBuilder(index.layout), index.entries, func(page []byte) {
			packed, size = append(packed, bytes.Clone(page)), size+len(page)
		})
	}
	return packed, size
}

// snappySize is what the entries take, with nothing between them, in blocks of Snappy.
func snappySize(indexes []index) (size int) {
	for _, index := range indexes {
		var all []byte
		for _, e := range index.entries {
			all = append(append(all, e.key...), e.payload...)
		}
		for block := range slices.Chunk(all, 32<<10) {
			size += len(s2.EncodeSnappy(nil, block))
		}
	}
	return size
}

func TestShapesComeBackAndAreSmall(t *testing.T) {
	const rows = 3000
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			indexes := makeIndexes(t, shape.columns, rows)
			for _, index := range indexes {
				requireRoundTrip(t, index.layout, index.entries)
			}
			_, size := packAll(indexes[:])
			require.Less(t, float64(size)/rows, shape.bytes)
			require.Less(t, size, snappySize(indexes[:]))
		})
	}
}

func BenchmarkShapes(b *testing.B) {
	const rows = 100_000
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			indexes := makeIndexes(b, shape.columns, rows)
			packed, size := packAll(indexes[:])
			ofRows, _ := packAll(indexes[:1])
			var p pages.Page
			read := func(encoded []byte, first, step int) {
				err := p.Open(encoded)
				for i := first; i < p.Len() && err == nil; i += step {
					p.Key(i)
					_, err = p.Payload(i)
				}
				require.NoError(b, err)
			}
			var packing, unpacking, probing time.Duration
			for b.Loop() {
				packing += timed(indexes[:], func(index index) { pack(pages.NewBuilder(index.layout), index.entries, func([]byte) {}) })
				unpacking += timed(packed, func(page []byte) { read(page, 0, 1) })
				probing += timed(ofRows, func(page []byte) { read(page, 20, rows) })
			}
			b.ReportMetric(float64(size)/rows, "B/row")
			b.ReportMetric(float64(snappySize(indexes[:]))/rows, "snappy-B/row")
			b.ReportMetric(float64(packing)/float64(b.N*rows), "pack-ns/row")
			b.ReportMetric(float64(unpacking)/float64(b.N*rows), "unpack-ns/row")
			b.ReportMetric(float64(probing)/float64(b.N*len(ofRows)), "ns/point-read")
		})
	}
}

func timed[T any](all []T, do func(T)) time.Duration {
	start := time.Now()
	for _, one := range all {
		do(one)
	}
	return time.Since(start)
}
