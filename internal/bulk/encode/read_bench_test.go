package encode

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// sample is a kind of column, and how to draw its values. Tag is its type in Parquet.
type sample struct {
	schema.Type
	tag  string
	draw func(*rand.Rand) any
}

func varchar(draw func(*rand.Rand) any) sample {
	return sample{schema.Type{Kind: schema.Text, Length: 400}, "", draw}
}

func oneOf[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// cents is a DECIMAL of scale 2.
type cents int64

func (c cents) String() string               { return fmt.Sprintf("%d.%02d", c/100, c%100) }
func (c cents) MarshalJSON() ([]byte, error) { return []byte(c.String()), nil }

var (
	int64Type = schema.Type{Kind: schema.Int, Bits: 64}
	serial    = sample{int64Type, "", func(r *rand.Rand) any { return 1e10 + r.Int64N(1e9) }}
	count     = sample{int64Type, "", func(r *rand.Rand) any { return r.Int64N(1 << r.IntN(24)) }}
	price     = sample{schema.Type{Kind: schema.Decimal, Precision: 12, Scale: 2}, ",decimal(2:12)", func(r *rand.Rand) any { return cents(r.Int64N(8 << r.IntN(16))) }}
	measure   = sample{schema.Type{Kind: schema.Float, Bits: 64}, "", func(r *rand.Rand) any { return float64(r.Int64N(36e7)-18e7) / 1e6 }}
	ratio     = sample{measure.Type, "", func(r *rand.Rand) any { return r.Float64() }}
	moment    = sample{schema.Type{Kind: schema.DateTime}, ",timestamp(millisecond:local)", func(r *rand.Rand) any { return time.Unix(17e8+r.Int64N(1e5), 0).UTC() }}
	precise   = sample{schema.Type{Kind: schema.DateTime, Scale: 6}, ",timestamp(microsecond:local)", func(r *rand.Rand) any { return time.UnixMicro(r.Int64N(17e14)).UTC() }}
	reference = varchar(func(r *rand.Rand) any { return fmt.Sprint("REF-", 1e15+r.Int64N(1e15)) })
	port      = sample{schema.Type{Kind: schema.Text, Length: 5, Fixed: true}, ",dict", func(r *rand.Rand) any { return oneOf(r, "GBFXT", "AEJEA", "USATL") }}
	state     = sample{reference.Type, ",dict", func(r *rand.Rand) any { return oneOf(r, "DELIVERED", "IN_TRANSIT", "HELD") }}
	label     = sample{schema.Type{Kind: schema.Enum, Labels: []string{"DELIVERED", "IN_TRANSIT", "HELD"}}, ",dict", state.draw}
	uuid      = varchar(func(r *rand.Rand) any {
		return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<16), r.IntN(1<<16), r.Int64N(1<<48))
	})
	email = sample{schema.Type{Kind: schema.Text, Length: 80, Collation: "utf8mb4_0900_ai_ci"}, "", func(r *rand.Rand) any {
		return fmt.Sprint(oneOf(r, "Ann.", "bo_", "Christopher"), r.Int64N(1e10), "@example.com")
	}}
	prose = varchar(func(r *rand.Rand) any {
		var text string
		for range 2 + r.IntN(20) {
			text += oneOf(r, "leave ", "at ", "the ", "door, ", "please ", "parcel ", "and ", "ring ", "twice. ", "Zürich ", `"fragile" `, "to ")
		}
		return text
	})
)

// orNull makes a column NULL in so many rows of a hundred.
func (s sample) orNull(percent int) sample {
	return sample{s.Type, s.tag + ",optional", func(r *rand.Rand) any {
		if v := s.draw(r); r.IntN(100) >= percent {
			return v
		}
		return nil
	}}
}

func repeated(n int, samples ...sample) []sample {
	all := []sample{serial}
	for i := range n {
		all = append(all, samples[i%len(samples)])
	}
	return all
}

var shipments = []sample{serial, reference, reference, count, port, port, state, price, price, moment, prose.orNull(86)}

// writeSamples writes rows in the format that the name's ending gives.
func writeSamples(t testing.TB, path string, samples []sample, rows int, random *rand.Rand) {
	var file bytes.Buffer
	var out io.Writer = &file
	switch filepath.Ext(path) {
	case ".gz":
		out = gzip.NewWriter(out)
	case ".zst":
		out, _ = zstd.NewWriter(out)
	}
	var fields []reflect.StructField
	var names []string
	for i, s := range samples {
		var v any
		for v == nil {
			v = s.draw(random)
		}
		names = append(names, fmt.Sprint("c", i))
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("C", i), Type: reflect.TypeOf(v), Tag: reflect.StructTag(fmt.Sprintf(`json:"c%d" parquet:"c%d%s"`, i, i, s.tag))})
	}
	row := reflect.New(reflect.StructOf(fields))
	lines, pages := csv.NewWriter(out), parquet.NewWriter(out, parquet.SchemaOf(row.Interface()), parquet.Compression(&parquet.Snappy))
	if strings.Contains(path, ".csv") {
		require.NoError(t, lines.Write(names))
	}
	for range rows {
		texts := make([]string, len(samples))
		row.Elem().SetZero()
		for i, s := range samples {
			if v := s.draw(random); v != nil {
				row.Elem().Field(i).Set(reflect.ValueOf(v))
				texts[i] = strings.TrimSuffix(fmt.Sprint(v), " +0000 UTC")
			}
		}
		switch {
		case strings.HasSuffix(path, ".parquet"):
			require.NoError(t, pages.Write(row.Interface()))
		case strings.HasSuffix(path, ".jsonl"):
			require.NoError(t, json.NewEncoder(out).Encode(row.Interface()))
		case strings.HasSuffix(path, "quoted.csv"):
			lines.Flush()
			for i := range texts {
				texts[i] = strings.ReplaceAll(texts[i], `"`, `""`)
			}
			file.WriteString(`"` + strings.Join(texts, `","`) + "\"\r\n")
		default:
			require.NoError(t, lines.Write(texts))
		}
	}
	if lines.Flush(); strings.HasSuffix(path, ".parquet") {
		require.NoError(t, pages.Close())
	} else if packer, ok := out.(io.Closer); ok {
		require.NoError(t, packer.Close())
	}
	require.NoError(t, os.WriteFile(path, file.Bytes(), 0o600))
}

// taskOf makes one task of all the files in a folder.
func taskOf(t testing.TB, dir string) (*source.Sources, plan.Assignment) {
	sources := source.New(source.Config{FileRoot: dir})
	objects, err := sources.List(t.Context(), "file://"+dir+"/*", nil)
	require.NoError(t, err)
	a := plan.Assignment{FirstID: 1, MoreListed: plan.MaxBadRows}
	for _, o := range objects {
		a.Pieces = append(a.Pieces, format.Piece{Object: o, End: o.Size, Exact: true})
	}
	return sources, a
}

// BenchmarkRead gives the least processor time for a row in any run, from the file to the digested batch.
func BenchmarkRead(b *testing.B) {
	for _, shape := range []struct {
		name    string
		samples []sample
	}{
		{"shipments.csv", shipments},
		{"shipments.quoted.csv", shipments},
		{"shipments.csv.gz", shipments},
		{"shipments.csv.zst", shipments},
		{"shipments.jsonl", shipments},
		{"shipments.parquet", shipments},
		{"narrow.csv", []sample{serial, count}},
		{"wide.csv", repeated(100, count, price, state, moment, reference, label)},
		{"uuid.csv", []sample{uuid, uuid, count, moment}},
		{"collated.csv", []sample{email, state, moment}},
		{"prose.csv", []sample{serial, prose, prose, moment}},
		{"nulls.csv", repeated(30, count.orNull(70), price.orNull(70), state.orNull(70), moment.orNull(70))},
		{"micros.csv", repeated(4, precise)},
		{"floats.csv", repeated(8, measure, measure, measure, ratio)},
		{"floats.parquet", repeated(8, measure, measure, measure, ratio)},
	} {
		b.Run(shape.name, func(b *testing.B) {
			const files, cells = 8, 400_000
			dir, random, rows := b.TempDir(), rand.New(rand.NewPCG(1, 1)), cells/len(shape.samples)/2
			for i := range files {
				writeSamples(b, filepath.Join(dir, fmt.Sprint(i, shape.name)), shape.samples, rows, random)
			}
			var columns []schema.Column
			for i, s := range shape.samples {
				columns = append(columns, schema.Column{Name: fmt.Sprint("c", i), Type: s.Type, Nullable: strings.HasSuffix(s.tag, "optional")})
			}
			table, err := schema.New("db", "t", columns, []string{"c0"})
			require.NoError(b, err)
			timeRead(b, dir, table)
		})
	}
}

func timeRead(b *testing.B, dir string, table *schema.Table) {
	recipe, err := plan.NewRecipe(plan.Spec{TimeZone: "UTC"}, table, time.Now())
	require.NoError(b, err)
	sources, task := taskOf(b, dir)
	used := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	least := math.Inf(1)
	for b.Loop() {
		start := used()
		result, err := Read(b.Context(), sources, &recipe, codec.New(table.WithShards(8)), task, func(Rows) error { return nil })
		require.NoError(b, err)
		require.Nil(b, result.Failure)
		least = min(least, float64(used()-start)/float64(result.Rows.Count))
	}
	b.ReportMetric(least, "cpu-ns/row")
}
