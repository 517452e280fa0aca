package format

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
	"pgregory.net/rapid"
)

func avroFile(t require.TestingT, fields string, records []map[string]any, options ...ocf.WriterOpt) string {
	var file bytes.Buffer
	w, err := ocf.NewWriter(&file, avro.MustParse(`{"type": "record", "name": "r", "fields": [`+fields+`]}`), options...)
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, w.Encode(record))
	}
	require.NoError(t, w.Close())
	return file.String()
}

const idAndText = `{"name": "id", "type": "long"}, {"name": "a", "type": ["null", "string"]}`

func TestAvroGivesTheSameRowsHoweverItIsCut(t *testing.T) {
	dir, marker := t.TempDir(), [16]byte([]byte("0123456789abcdef"))
	rapid.Check(t, func(rt *rapid.T) {
		var records []map[string]any
		var want []string
		// A value that looks like the marker makes a piece guess wrong.
		for i, text := range rapid.SliceOf(rapid.SampledFrom([]any{nil, "", "text", string(marker[:])})).Draw(rt, "values") {
			records = append(records, map[string]any{"id": i, "a": text})
			want = append(want, strings.Replace(fmt.Sprintf("%d: %d|%v", i+1, i, text), "<nil>", "<null>", 1))
		}
		codec := rapid.SampledFrom([]ocf.Codec{nil, nil, ocf.SnappyCodec(), ocf.DeflateCodec(1), ocf.MustZstdCodec(nil, nil)}).Draw(rt, "codec")
		content := avroFile(rt, idAndText, records, ocf.WithCodec(codec), ocf.WithSyncMarker(marker), ocf.WithBlockCount(rapid.IntRange(1, 9).Draw(rt, "block")))
		in := input{name: "f.avro", content: content, columns: "id a", pieceSize: rapid.Int64Range(30, 900).Draw(rt, "piece")}
		require.Equal(rt, want, in.read(t, dir).entries)
	})
}

func TestAvroThatIsCutInsideABlockIsRefused(t *testing.T) {
	dir, header := t.TempDir(), len(avroFile(t, idAndText, nil))
	content := avroFile(t, idAndText, []map[string]any{{"id": 1, "a": "text"}, {"id": 2, "a": nil}})
	for length := range len(content) {
		for _, pieceSize := range []int64{0, 40} {
			if length != header {
				entries := input{name: "f.avro", content: content[:length], columns: "id a", pieceSize: pieceSize}.read(t, dir).entries
				require.Len(t, entries, 1)
				require.Contains(t, entries[0], "cut short")
			}
		}
	}
}

func TestAvroLimits(t *testing.T) {
	// block makes a file of one, whatever it holds.
	block := func(field string, records int64, data []byte, options ...ocf.WriterOpt) string {
		header := avroFile(t, `{"name": "a", "type": `+field+`}`, nil, options...)
		counts := binary.AppendVarint(binary.AppendVarint(nil, records), int64(len(data)))
		return header + string(counts) + string(data) + header[len(header)-16:]
	}
	long := func(length int) string {
		return avroFile(t, idAndText, []map[string]any{{"id": 1, "a": strings.Repeat("x", length)}}, ocf.WithCodec(ocf.MustZstdCodec(nil, nil)))
	}
	oldSpark := ocf.WithMetadata(map[string][]byte{"org.apache.spark.version": []byte("2.4.8")})
	const date = `{"type": "int", "logicalType": "date"}`
	for content, want := range map[string]string{
		block(`{"type": "array", "items": "null"}`, 1, binary.AppendVarint(nil, 1<<60)): "too long as JSON",
		block(`["null", "r"]`, 1, bytes.Repeat([]byte{2}, 1000)):                        "nested more than 100 deep",
		block(`["null", "int"]`, 1, []byte{4}):                                          "a choice that its schema lacks",
		block(`"string"`, 1, []byte{1}):                                                 "negative",
		block(`"int"`, 1, []byte{2, 2}):                                                 "bytes after its last record",
		block(`"int"`, 2, []byte{2}):                                                    "cut short",
		block(`{"type": "array", "items": "bytes"}`, 1, []byte{2, 2, 0xff, 0}):          "not UTF-8",
		block(date, 1, binary.AppendVarint(nil, -200_000), oldSpark):                    "Julian",
		block(date, 1, []byte{2}, oldSpark):                                             "1970-01-02",
		long(2 << 20):                                                                   "1|xxx",
		long(MaxRecordSize + 1):                                                         "can't be read",
		"id,a\n1,b\n":                                                                   "doesn't begin as an Avro",
	} {
		entries := input{name: "f.avro", content: content, columns: "id a"}.read(t, t.TempDir()).entries
		require.True(t, strings.Contains(entries[len(entries)-1], want), want)
	}
}

// rawAvro makes a file of one block, under a schema that the library might not take.
func rawAvro(schema string, records int64, data []byte) string {
	text := func(s string) string { return string(binary.AppendVarint(nil, int64(len(s)))) + s }
	const marker = "0123456789abcdef"
	return "Obj\x01\x02" + text("avro.schema") + text(schema) + "\x00" + marker + string(binary.AppendVarint(nil, records)) + text(string(data)) + marker
}

func TestAvroTypesMayBeNamedLikeKinds(t *testing.T) {
	for _, name := range []string{"array", "map", "record", "error", "enum", "fixed", "union", "item"} {
		for _, namespace := range []string{"", "firm"} {
			schema := fmt.Sprintf(`{"type": "record", "name": "row", "namespace": %q, "fields": [
				{"name": "id", "type": {"type": "record", "name": %q, "fields": [{"name": "zip", "type": "int"}]}},
				{"name": "a", "type": %[2]q}]}`, namespace, name)
			in := input{name: "f.avro", content: rawAvro(schema, 1, []byte{2, 4}), columns: "id a"}
			require.Equal(t, []string{`1: {"zip":1}|{"zip":2}`}, in.read(t, t.TempDir()).entries, name)
		}
	}
}

func TestAvroNeedsNoNameAndNoDefaults(t *testing.T) {
	nested := `{"type": "record", "name": "t0", "fields": []}`
	for i := range 40 {
		nested = fmt.Sprintf(`{"type": "record", "name": "t%d", "fields": [
			{"name": "a", "type": %s, "default": {}}, {"name": "b", "type": "t%d", "default": {}}]}`, i+1, nested, i)
	}
	schema := `{"type": "record", "name": "", "fields": [{"name": "id", "type": "long", "default": "null"},
		{"name": "a", "type": ["null", ` + nested + `]}]}`
	in := input{name: "f.avro", content: rawAvro(schema, 1, []byte{2, 0}), columns: "id a"}
	require.Equal(t, []string{"1: 1|<null>"}, in.read(t, t.TempDir()).entries)
}

func TestAnAvroDecimalOfNoBytesIsZero(t *testing.T) {
	const schema = `{"type": "record", "name": "r", "fields": [
		{"name": "a", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}}]}`
	in := input{name: "f.avro", content: rawAvro(schema, 1, []byte{0}), columns: "a"}
	require.Equal(t, []string{"1: 0.00"}, in.read(t, t.TempDir()).entries)
}

func TestAvroFieldsThatAreLeftOutCountAtOnce(t *testing.T) {
	const schema = `{"type": "record", "name": "r", "fields": [{"name": "id", "type": "int"},
		{"name": "other", "type": {"type": "array", "items": {"type": "record", "name": "e", "fields": [{"name": "%s", "type": "null"}]}}}]}`
	row := append(binary.AppendVarint([]byte{2}, 10_000), 0) // 10 MB as JSON
	content := rawAvro(fmt.Sprintf(schema, strings.Repeat("n", 1000)), 100, bytes.Repeat(row, 100))
	entries := input{name: "f.avro", content: content, columns: "id", options: options{"ignore_unknown_columns": "true"}}.read(t, t.TempDir()).entries
	require.Regexp(t, `\b14\b.*expands too far`, entries[len(entries)-1])
}

// FuzzAvro looks for panics, and for a file that gives other rows in pieces.
func FuzzAvro(f *testing.F) {
	for _, kind := range []string{
		`["null", "string", "r"]`, `{"type": "map", "values": {"type": "array", "items": "boolean"}}`, `"float"`,
		`{"type": "fixed", "name": "f", "size": 2, "logicalType": "decimal", "precision": 4, "scale": 1}`,
		`{"type": "enum", "name": "p.e", "symbols": ["A", "B"]}`, `{"type": "long", "logicalType": "timestamp-nanos"}`,
		`{"type": "long", "logicalType": "time-micros"}`, `{"type": "fixed", "name": "u", "size": 16, "logicalType": "uuid"}`,
		`["null", {"type": "record", "name": "n", "fields": [{"name": "m", "type": ["null", "n"]}]}, "bytes"], "logicalType": "decimal", "precision": 3`,
	} {
		f.Add(kind, uint8(1), []byte{2, 2, 0})
	}
	for _, codec := range []ocf.Codec{nil, ocf.SnappyCodec(), ocf.DeflateCodec(1), ocf.MustZstdCodec(nil, nil)} {
		f.Add("", uint8(0), []byte(avroFile(f, idAndText, []map[string]any{{"id": 1, "a": "text"}, {"id": 2, "a": nil}}, ocf.WithCodec(codec), ocf.WithBlockCount(1))))
	}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, kind string, records uint8, data []byte) {
		in := input{name: "f.avro", content: string(data), columns: "id a"}
		if kind != "" {
			in.content = rawAvro(`{"type": "record", "name": "r", "fields": [{"name": "id", "type": "long"}, {"name": "a", "type": `+kind+`}]}`, int64(records), data)
		}
		whole := in.read(t, dir).entries
		in.pieceSize = int64(len(in.content)) + 1
		if !strings.Contains(strings.Join(whole, ""), "Avro") {
			require.Equal(t, whole, in.read(t, dir).entries)
		}
	})
}

func TestAvroSchemaThatWouldOutgrowTheNodeIsRefused(t *testing.T) {
	for property, refusal := range map[string]string{
		`"notes": [` + strings.Repeat("{},", 100_000) + `{}]`: "--memory",
		`"doc": "` + strings.Repeat("x", 5<<20) + `"`:         "longer than 4 MiB",
		`"namespace": "` + strings.Repeat("x", 1000) + `"`:    "a name of over",
	} {
		schema := `{"type": "record", "name": "r", "fields": [` + idAndText + `], ` + property + `}`
		header := binary.AppendVarint([]byte("Obj\x01\x02\x16avro.schema"), int64(len(schema)))
		in := input{name: "f.avro", content: string(header) + schema + "\x000123456789abcdef", columns: "id a", memory: 64 << 20}
		entries := in.read(t, t.TempDir()).entries
		require.Len(t, entries, 1)
		require.Contains(t, entries[0], refusal)
	}
}
