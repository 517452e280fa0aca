package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	meta "github.com/parquet-go/parquet-go/format"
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

func TestParquetRefusesAFooterThatWouldOutgrowTheNode(t *testing.T) {
	// The schema is a list of empty structs. Each takes 4 bytes here, and hundreds once decoded.
	const count, schemaList = 500_000, "\x29\xfc"
	footer := string(binary.AppendUvarint([]byte(schemaList), count)) + strings.Repeat("\x00", 4*count)
	content := "PAR1" + footer + string(binary.LittleEndian.AppendUint32(nil, uint32(len(footer)))) + "PAR1"
	in := input{name: "in.parquet", content: content, columns: "id", memory: 64 << 20}
	requireEntries(t, []string{"0: fatal its footer is too long for this node's --memory..."}, in.read(t, t.TempDir()))
}

func TestParquetBoundsThePagesOfAllColumnsTogether(t *testing.T) {
	// Each of 60 columns has one page of 1 MiB.
	fields, names, row := parquet.Group{}, []string{}, map[string]any{}
	for i := range 60 {
		name := fmt.Sprint("c", i)
		fields[name], names, row[name] = parquet.Encoded(parquet.String(), &parquet.Plain), append(names, name), strings.Repeat("x", 1<<10)
	}
	content := parquetFile(t, slices.Repeat([]map[string]any{row}, 1<<10), parquet.NewSchema("wide", fields), parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(4<<20))
	read := func(columns []string) (rows counter, err error) {
		in := input{name: "in.parquet", content: content, columns: strings.Join(columns, " "), options: options{"ignore_unknown_columns": "true"}, memory: 32 << 20}
		reader, pieces := in.open(t, t.TempDir())
		_, err = reader.Read(t.Context(), pieces, &rows)
		return rows, err
	}

	rows, err := read(names)
	require.ErrorContains(t, err, "a page of each column takes more than the 32 MiB of memory that this node allows")
	require.Zero(t, rows, "the refusal comes before the first row")
	rows, err = read(names[:20])
	require.NoError(t, err)
	require.EqualValues(t, 1<<10, rows.rows)
}

func TestParquetBoundsTheNestedValuesOfARowTogether(t *testing.T) {
	type lists struct {
		A []string `parquet:"a,dict"`
		B []string `parquet:"b,dict"`
	}
	tenMegabytes := slices.Repeat([]string{strings.Repeat("x", 1000)}, 10_000)
	in := input{name: "in.parquet", content: parquetFile(t, []lists{{tenMegabytes, tenMegabytes}}), columns: "a b"}
	reader, pieces := in.open(t, t.TempDir())
	_, err := reader.Read(t.Context(), pieces, new(counter))
	require.ErrorContains(t, err, "the row takes more than 16 MiB as JSON")
}

func TestParquetChecksTheCountOfSuffixes(t *testing.T) {
	type shared struct {
		Note string `parquet:"note,delta"`
	}
	var rows []shared
	for i := range 300 {
		rows = append(rows, shared{fmt.Sprint("parcel ", i*i)})
	}
	in := input{name: "in.parquet", content: parquetFile(t, rows), columns: "note"}
	require.Len(t, in.read(t, t.TempDir()).entries, len(rows))

	// Both sequences of lengths begin with their block size, miniblocks and count.
	const start = "\x80\x01\x04"
	header := start + "\xac\x02"
	require.Equal(t, 2, strings.Count(in.content, header))
	content := []byte(in.content)
	binary.PutUvarint(content[strings.LastIndex(in.content, header)+len(start):], math.MaxInt32)

	// The page's checksum would give the damage away first, so the header loses it.
	var pageHeader meta.PageHeader
	page := bytes.NewReader(content[len("PAR1"):])
	require.NoError(t, thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(page)).Decode(&pageHeader))
	pageHeader.CRC = 0
	unchecked, err := thrift.Marshal(new(thrift.CompactProtocol), &pageHeader)
	require.NoError(t, err)
	copy(content[len("PAR1"):], append(unchecked, content[len(content)-page.Len():][:pageHeader.CompressedPageSize]...))

	in.content = string(content)
	requireEntries(t, []string{"1: fatal column note: the Parquet file is damaged: a page of 300 values says that it has 2147483647"}, in.read(t, t.TempDir()))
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

func TestPandasRangeIndexCountsAcrossPieces(t *testing.T) {
	var rows []parcel
	var want []string
	for i := range 1000 {
		rows, want = append(rows, parcel{ID: int64(i)}), append(want, fmt.Sprintf("%d: %d|%d", i+1, i, 7+3*i))
	}
	content := parquetFile(t, rows, parquet.MaxRowsPerRowGroup(150),
		parquet.KeyValueMetadata("pandas", `{"index_columns": [{"kind": "range", "name": "k", "start": 7, "stop": 3005, "step": 3}]}`))
	in := input{name: "in.parquet", content: content, columns: "id k", options: options{"ignore_unknown_columns": "true"}, pieceSize: int64(len(content))}
	require.Equal(t, want, in.read(t, t.TempDir()).entries)
}
