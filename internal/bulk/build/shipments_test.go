package build

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/framing"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
	"bulkhead/internal/data/sorting"
)

// The positions of the test table's indexes.
const (
	rows = iota
	byTracking
	byCustomer
)

var version = mvcc.At(42, 0)

// shipments is a table like the benchmark's, in a cluster of one shard.
func shipments(t testing.TB) *codec.Table {
	integer, text := schema.Type{Kind: schema.Int, Bits: 64}, schema.Type{Kind: schema.Text, Length: 200}
	decimal := schema.Type{Kind: schema.Decimal, Precision: 12, Scale: 2}
	table, err := schema.New("test", "shipments", []schema.Column{
		{Name: "id", Type: integer}, {Name: "tracking", Type: text}, {Name: "invoice", Type: text}, {Name: "customer", Type: integer},
		{Name: "origin", Type: text}, {Name: "destination", Type: text}, {Name: "status", Type: text},
		{Name: "weight", Type: decimal}, {Name: "charge", Type: decimal},
		{Name: "shipped", Type: schema.Type{Kind: schema.DateTime}}, {Name: "note", Type: text, Nullable: true},
	}, []string{"id"})
	require.NoError(t, err)
	table, err = schema.Change{Clauses: []schema.Clause{
		{Op: schema.AddIndex, Name: "by_tracking", Columns: []string{"tracking"}, Unique: true},
		{Op: schema.AddIndex, Name: "by_customer", Columns: []string{"customer", "shipped"}},
	}}.Apply(table)
	require.NoError(t, err)
	table.ID = 7
	return codec.New(table.WithShards(1))
}

// input is what the shuffle brings to a shard: frames of entries, by index position.
type input struct {
	frames [2][][]byte
	rows   verify.Digest
}

// makeInput makes one night's rows in random order, with ids as sparse as on one of 48 shards.
func makeInput(c *codec.Table, night, n int) (in input) {
	r := rand.New(rand.NewPCG(uint64(night), 1))
	words := func(format string, args ...any) codec.Value {
		return codec.Value{Bytes: fmt.Appendf(nil, format, args...)}
	}
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	port := func() codec.Value {
		return words("%s%s", pick("US", "CN", "DE", "BR"), pick("LAX", "SHA", "HAM", "SSZ", "NYC", "NGB", "SEA", "RTM"))
	}
	for i, id := range r.Perm(n) {
		octave := int64(1) << r.IntN(20)
		row := []codec.Value{
			{Int: int64(night)*1e10 + int64(48*id+r.IntN(48))},
			words("%s%016d", pick("PARCUS", "PARCEU", "1AB23C", "EXPR02", "JET014", "SEAU77"), r.Uint64N(1<<52)),
			words("BIL-%015d", r.Uint64N(1<<48)),
			{Int: 1e6 + (octave+r.Int64N(octave))*48271%(1<<20)},
			port(), port(), words("%s", pick("DELIVERED", "DELIVERED", "IN_TRANSIT", "IN_TRANSIT", "WITH_THE_COURIER", "ANNOUNCED")),
			{Int: 50 + r.Int64N(500<<r.IntN(12))}, {Int: 499 + r.Int64N(20_000)},
			{Int: (1_767_225_600 + int64(night)*86400 + r.Int64N(86400)) * 1e6}, {Null: true},
		}
		if r.IntN(7) == 0 {
			row[10] = words("%s; see case %d", pick("The crate is wet on one side and was photographed", "Nobody answered at the gate, will try tomorrow"), r.IntN(1e6))
		}
		key, value := c.AppendRow(nil, nil, row)
		entryKey, entryValue := c.AppendEntry(nil, nil, byTracking, row, key)
		if i%500 == 0 {
			in.frames[rows], in.frames[byTracking] = append(in.frames[rows], nil), append(in.frames[byTracking], nil)
		}
		in.frames[rows][i/500] = framing.Append(in.frames[rows][i/500], key[codec.PrefixLen:], value)
		in.frames[byTracking][i/500] = framing.Append(in.frames[byTracking][i/500], entryKey[codec.PrefixLen:], entryValue)
	}
	for _, frame := range in.frames[rows] {
		in.rows.Merge(new(verify.Hasher).Rows(batchOf(c, rows, frame)))
	}
	return in
}

func batchOf(c *codec.Table, index int, frame []byte) *columns.Batch {
	var cutter columns.Cutter
	for key, value, rest := framing.Next(frame); key != nil; key, value, rest = framing.Next(rest) {
		cutter.Add(key, value)
	}
	return cutter.Cut(c.Layout(index))
}

// parts packs the frames as a worker would, by index position.
func (in input) parts(c *codec.Table) (parts [2][]segments.Part) {
	for index, frames := range in.frames {
		w := segments.NewWriter(c.Layout(index), 1)
		for _, frame := range frames {
			w.Add(batchOf(c, index, frame), make([]uint16, columns.BatchLen))
			parts[index] = append(parts[index], w.Seal().Part(0))
		}
	}
	return parts
}

// build is one run of a Shard.
type build struct {
	Config
	files []verify.File
	bytes int64
}

func newBuild(t testing.TB, c *codec.Table, memory int64, maxOpen int) *build {
	dir := t.TempDir()
	b := &build{Config: Config{
		Codec: c, Version: version, Indexes: []int{rows, byTracking, byCustomer}, FileSize: 64 << 20, MaxDuplicates: 10,
		Sort: sorting.Config{Dir: filepath.Join(dir, "runs"), Memory: func() int64 { return memory }, MaxOpen: func() int { return maxOpen }},
	}}
	b.Create = func(schema.IndexID) (io.WriteCloser, error) {
		file, err := os.CreateTemp(dir, "sst")
		return &hashingFile{file, xxh3.New(), b}, err
	}
	return b
}

func (b *build) run(t testing.TB, in input) (duplicates [][]byte) {
	return b.runParts(t, in.parts(b.Codec))
}

func (b *build) runParts(t testing.TB, parts [2][]segments.Part) (duplicates [][]byte) {
	shard := NewShard(b.Config)
	defer func() { require.NoError(t, shard.Close()) }()
	for index := range parts {
		for _, part := range parts[index] {
			if err := shard.Add(t.Context(), index, part, false); err != nil {
				t.Fatal(err)
			}
		}
	}
	duplicates, err := shard.Build(t.Context())
	require.NoError(t, err)
	return duplicates
}

// verify does what a coordinator does before it publishes.
func (b *build) verify(t testing.TB, in input) error {
	report, err := verify.Files(t.Context(), b.Codec, 0, version, b.files)
	if err != nil {
		return err
	}
	if report.Have[schema.PrimaryID] != in.rows {
		return fmt.Errorf("%d rows are stored, and they are not the %d of the input", report.Have[schema.PrimaryID].Count, in.rows.Count)
	}
	return report.Compare(b.Codec.Schema, nil)
}

type hashingFile struct {
	*os.File
	hash  *xxh3.Hasher
	build *build
}

func (f *hashingFile) Write(p []byte) (int, error) {
	f.build.bytes += int64(len(p))
	return io.MultiWriter(f.File, f.hash).Write(p)
}

func (f *hashingFile) Close() error {
	f.build.files = append(f.build.files, verify.File{Path: f.Name(), Hash: f.hash.Sum128().Bytes()})
	return f.File.Close()
}
