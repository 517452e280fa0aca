package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/stretchr/testify/require"
)

const arrowColumns = "small u32 u64 flag half single double price wide day clock local instant text uid list struct map"

func fixture(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestParquetValues(t *testing.T) {
	want := []string{
		"1: -128|4294967295|18446744073709551615|1|1.5|1.1|1250000|-0.050|-98765432109876543210.0001|0001-01-01|23:59:59.00012|" +
			"1969-12-31 23:59:59.999999999|1969-12-31 23:59:59.5+00:00|Zürich|00000000-0000-0000-0000-000000000abc|" +
			`[[1,null],[],null]|{"a":"x\"","b":[{"ok":true}]}|{"1":"one","2":null}`,
		"2: <null>" + strings.Repeat("|<null>", 17),
		"3: 127|0|1|0|-0.25|3e+30|-1e-09|1.250|0.0128|9999-12-31|00:00:00|1970-01-02 00:00:00|2027-01-15 08:00:00+00:00||" +
			`00000000-0000-0000-0000-000000000000|[]|{"a":null,"b":null}|{}`,
	}
	for _, codec := range []string{"none", "snappy", "gzip", "brotli", "zstd", "lz4"} {
		in := input{name: "in.parquet", content: fixture(t, "testdata/arrow-"+codec+".parquet"), columns: arrowColumns}
		require.Equal(t, want, in.read(t, t.TempDir()).entries, codec)
	}

	in := input{name: "in.parquet", content: fixture(t, "testdata/int96.parquet"), columns: "id at"}
	require.Equal(t, []string{"1: <default>|1901-02-03 04:05:06.000007"}, in.read(t, t.TempDir()).entries)

	in = input{name: "in.parquet", content: fixture(t, "testdata/duckdb-delta.parquet"), columns: "k n"}
	got := in.read(t, t.TempDir()).entries
	require.Len(t, got, 200)
	for i, entry := range got {
		require.Equal(t, fmt.Sprintf("%d: k%d|%d", i+1, i, (2_000_000_000-i)*(1-i%2*2)), entry)
	}
}

type parcel struct {
	ID   int64  `parquet:"id"`
	Note string `parquet:"note"`
}

func parquetFile[T any](t testing.TB, rows []T, options ...parquet.WriterOption) string {
	var out bytes.Buffer
	require.NoError(t, parquet.Write(&out, rows, options...))
	return out.String()
}

func TestParquetPiecesGiveEachRowOnce(t *testing.T) {
	var rows []parcel
	var want []string
	for i := range 50_000 {
		rows = append(rows, parcel{int64(i), strings.Repeat(fmt.Sprint(i), 12)})
		want = append(want, fmt.Sprintf("%d: %s|%d", i+1, rows[i].Note, i))
	}
	// Small row groups come in blocks, and large ones are streamed.
	for _, groupRows := range []int64{700, 20_000} {
		in := input{name: "in.parquet", content: parquetFile(t, rows, parquet.MaxRowsPerRowGroup(groupRows)), columns: "note id"}
		for _, in.pieceSize = range []int64{0, 300_000} {
			require.Equal(t, want, in.read(t, t.TempDir()).entries)
		}
	}
}

// withRows rewrites the number of rows that a file's first row group claims.
func withRows(t *testing.T, content string, rows int64) string {
	file, err := parquet.OpenFile(strings.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	file.Metadata().RowGroups[0].NumRows = rows
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), file.Metadata())
	require.NoError(t, err)
	return content + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

func TestParquetRefusals(t *testing.T) {
	type shared struct {
		Note string `parquet:"note,delta"`
	}
	sound := parquetFile(t, []parcel{{1, "a marker"}})
	for name, c := range map[string]struct {
		input
		want string
	}{
		"cut short":      {input{content: sound[:len(sound)-3], columns: "id note"}, "0: fatal the file doesn't end as Parquet does..."},
		"empty":          {input{columns: "id note"}, "0: fatal the file doesn't end as Parquet does..."},
		"altered":        {input{content: strings.ReplaceAll(sound, "marker", "MARKER"), columns: "id note"}, "1: fatal column note: the Parquet file is damaged: a page fails its checksum"},
		"unknown column": {input{content: sound, columns: "id"}, `0: fatal the table has no column "note"...`},
		"missing key":    {input{content: sound, columns: "id note code!"}, "0: fatal column code: the file lacks..."},
		"endless prefixes": {input{content: parquetFile(t, slices.Repeat([]shared{{strings.Repeat("x", 1<<10)}}, 20<<10), parquet.PageBufferSize(64<<20)),
			columns: "note", memory: 64 << 20}, "1: fatal column note: a page needs 20 MiB of memory..."},
		"endless rows": {input{content: withRows(t, sound, 1<<40), columns: "id note"}, "0: fatal its ..."},
		"huge page": {input{content: parquetFile(t, slices.Repeat([]parcel{{1, strings.Repeat("x", 1<<10)}}, 30<<10), parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(64<<20)),
			columns: "id note", memory: 200 << 20}, "1: fatal column note: a page needs 61 MiB of memory, and this node allows 50 MiB..."},
	} {
		t.Run(name, func(t *testing.T) {
			c.name = "in.parquet"
			requireEntries(t, []string{c.want}, c.read(t, t.TempDir()))
		})
	}
}

// readDamaged reads a file that may be anything. It must neither panic nor allocate much.
func readDamaged(t *testing.T, dir, content string) {
	in := input{name: "in.parquet", content: content, columns: arrowColumns + " n k", options: options{"ignore_unknown_columns": "true"}, memory: 64 << 20}
	reader, pieces := in.open(t, dir)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := reader.Read(t.Context(), pieces, &counter{}); err != nil {
		require.ErrorAs(t, err, new(*Error))
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(in.memory))
}

func TestParquetSurvivesAnyDamagedByte(t *testing.T) {
	dir := t.TempDir()
	for _, path := range []string{"testdata/arrow-lz4.parquet", "testdata/duckdb-delta.parquet"} {
		sound := fixture(t, path)
		for i := range len(sound) {
			readDamaged(t, dir, sound[:i]+string([]byte{sound[i] ^ 0xf3})+sound[i+1:])
		}
	}
}

func FuzzParquet(f *testing.F) {
	paths, err := filepath.Glob("testdata/*.parquet")
	require.NoError(f, err)
	for _, path := range paths {
		f.Add(fixture(f, path))
	}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, content string) { readDamaged(t, dir, content) })
}
