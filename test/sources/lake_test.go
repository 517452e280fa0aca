package sources_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"bulkhead/test/testcluster"
)

// files has contents by their names.
type files map[string]string

const icebergHint = "iceberg/metadata/version-hint.text"

// writersFiles returns those that testdata/lakes/make.py had the formats' own writers make, and an icebergHint.
func writersFiles(t *testing.T) files {
	packed, err := os.ReadFile("testdata/lakes/lakes.tar.gz")
	require.NoError(t, err)
	plain, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	all := files{}
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return with(all, icebergHint, "6")
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, err)
		if header.Typeflag == tar.TypeReg {
			all[header.Name] = string(content)
		}
	}
}

// place writes the files to a folder, and returns its URL.
func (c *client) place(folder string, all files) string {
	for name, content := range all {
		c.write(folder+"/"+name, content)
	}
	return c.url(folder)
}

const lakeShipments = `CREATE TABLE t (id INT PRIMARY KEY, hub VARCHAR(20) DEFAULT 'default', night DATE, price DECIMAL(9,2),
	note VARCHAR(20) DEFAULT 'default', added INT DEFAULT -1, own INT DEFAULT 7)`

var lakeRows = map[string][]string{
	"delta": {
		"1|Oslo/S 100%|2027-01-05|0.25|n1|<null>|7", "3|Oslo/S 100%|2027-01-05|0.75|n3|<null>|7",
		"4|<null>|2027-01-05|1.00|changed|<null>|7", "5|<null>|2027-01-05|1.25|n5|<null>|7", "6|NULL|2027-01-05|1.50|n6|60|7",
	},
	"iceberg": {
		"1|Oslo/S 100%|2027-01-05|0.25|<null>|<null>|7", "3|Oslo/S 100%|2027-01-05|0.75|<null>|<null>|7", "4|<null>|2027-01-05|1.00|n4|40|7",
	},
}

func TestLakeTablesLoadAsTheirWritersLeftThem(t *testing.T) {
	t.Parallel()
	for kind, want := range lakeRows {
		c := connect(t, shared.Get(t), lakeShipments)
		url, options := c.place("own=1", writersFiles(t))+"/"+kind, "format = '"+kind+"'"
		c.load(url, options+", dry_run")
		c.requireCount(0)
		for _, more := range []string{"label = 'n'", "label = 'n'", "on_duplicate = 'replace'", "replace_where = 'id > 0'"} {
			c.load(url+"/", options+", "+more)
			require.Equal(t, want, c.lines("SELECT * FROM t ORDER BY id"), more)
		}
		c.lines("TRUNCATE t")
		c.job("IMPORT INTO t (id) SET note = CONCAT(@hub, '!') FROM '%s' WHERE id = 3 WITH %s", url, options)
		require.Equal(t, []string{"3|default|Oslo/S 100%!"}, c.lines("SELECT id, hub, note FROM t"))
		c.refused(importOf(url, options+", skip_loaded"), "moves its old rows")
		c.refused(importOf(url+"/*", options), "one table's folder")
		c.refused(importOf(url+"/**/*.parquet", ""), options)
		c.refused(importOf(c.url("own=1"), options), "is no ")
	}
}

func TestACatalogsIcebergTableLoadsByItsMetadataFile(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), lakeShipments)
	folder := c.place("in", with(writersFiles(t), icebergHint, "")) + "/iceberg"
	newest := folder + "/metadata/00006-4d7353f6-51c5-4f41-bfc8-659145292868.metadata.json"
	c.refused(importOf(folder, "format = 'iceberg'"), "only its catalog knows", newest)
	c.load(newest, "format = 'iceberg'")
	require.Equal(t, lakeRows["iceberg"], c.lines("SELECT * FROM t ORDER BY id"))
}

func TestLakeTablesLoadFromAStoreThroughTheLossOfTheirCoordinator(t *testing.T) {
	t.Parallel()
	store := testcluster.S3(t)
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true, Env: testcluster.S3Env("http://" + store.Addr)})
	for name, content := range writersFiles(t) {
		store.WriteFile("lake/"+name, []byte(content))
	}
	for kind, want := range lakeRows {
		c := connect(t, cluster, lakeShipments)
		hook := cluster.Hook("after-claim")
		options := "label = 'n', format = '" + kind + "'"
		c.load("s3://lake/"+kind, options+", detached")
		cluster.Restart(hook.Reached())
		hook.Release()
		c.db = cluster.Open(2, c.name)
		c.load("s3://lake/"+kind, options)
		require.Equal(t, want, c.lines("SELECT * FROM t ORDER BY id"))
	}
}

func TestAvroValuesLoadAsTheirWriterMeantThem(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), `CREATE TABLE t (id INT, note TEXT, nothing INT DEFAULT 1, paid BOOL, weight DOUBLE, price DECIMAL(30,2),
		night DATE, due TIME(6), instant DATETIME(3), clock DATETIME(6), token CHAR(36), state ENUM('DONE', 'NEW'), seal BINARY(2), route JSON, counts JSON)`)
	url := c.place("in", writersFiles(t))
	c.db.SetMaxOpenConns(1)
	c.lines("SET time_zone = '+01:00'")
	c.load(url+"/deflate.avro", "")
	require.Equal(t, []string{"-1|å\n|<null>|1|0.1|-1234567890123456789012.05|1969-12-31|01:02:03.000004|2027-01-05 02:02:03.004|" +
		"2027-01-05 01:02:03.000004|00000000-0000-0000-0000-000000000001|DONE|\xff\x00|" +
		`{"at": "a\"", "next": {"at": "b", "next": null}}|{"a": [true, false], "b": []}`}, c.lines("SELECT * FROM t"))
	c.refused(importOf(url+"/bzip2.avro", ""), `"bzip2"`)
}

// No writer at hand makes deletions, so the tables below are written here.

const lakeFileRows = 200_000

type lakeRow struct {
	ID   int64  `parquet:"stored_id,id(1)"`
	Note string `parquet:"stored_note,id(2)"`
}

func parquetOf[T any](t *testing.T, rows []T) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(10_000)))
	return file.String()
}

// lakeFile is large enough to be read in pieces. Each row's id is its position.
func lakeFile(t *testing.T) string {
	rows := make([]lakeRow, lakeFileRows)
	for i := range rows {
		rows[i] = lakeRow{int64(i), fmt.Sprint("n", i)}
	}
	return parquetOf(t, rows)
}

// deletedPositions has whole batches, and single rows in every piece.
func deletedPositions() *roaring64.Bitmap {
	positions := roaring64.New()
	positions.AddRange(0, 1000)
	for i := uint64(0); i < lakeFileRows; i += 7 {
		positions.Add(i)
	}
	return positions
}

func (c *client) requireRowsThatWereNotDeleted() {
	c.t.Helper()
	require.Equal(c.t, []string{fmt.Sprint(lakeFileRows-deletedPositions().GetCardinality(), "|0")},
		c.lines("SELECT COUNT(*), SUM(id < 1000 OR id %% 7 = 0 OR note <> CONCAT('n', id)) FROM t"))
}

func framedVector(t *testing.T) string {
	portable, err := deletedPositions().ToBytes()
	require.NoError(t, err)
	vector := append(binary.LittleEndian.AppendUint32(nil, 1681511377), portable...)
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(vector))), vector...)
	return string(binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(vector)))
}

func with(base files, name, content string) files {
	changed := maps.Clone(base)
	if changed[name] = content; content == "" {
		delete(changed, name)
	}
	return changed
}

func TestDeltasDeletionVectorsAndColumnMapping(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	commit := func(version int) string { return fmt.Sprintf("_delta_log/%020d.json", version) }
	const vectorFile = "ab/deletion_vector_d2c639aa-8816-431a-aaf6-d3fe2512ff61.bin"
	data, vector := lakeFile(t), framedVector(t)
	schema, err := json.Marshal(`{"fields": [
		{"name": "id", "type": "long", "metadata": {"delta.columnMapping.physicalName": "stored_id"}},
		{"name": "note", "type": "string", "metadata": {"delta.columnMapping.physicalName": "stored_note"}}]}`)
	require.NoError(t, err)
	add := func(more string) string {
		return fmt.Sprintf(`{"add": {"path": "a%%20b.parquet", "size": %d%s}}`+"\n", len(data), more)
	}
	table := files{
		"a b.parquet": data, vectorFile: "\x01" + vector,
		commit(0): `{"protocol": {"minReaderVersion": 3, "readerFeatures": ["deletionVectors", "columnMapping"]}}
			{"metaData": {"format": {"provider": "parquet"}, "configuration": {"delta.columnMapping.mode": "name"}, "schemaString": ` +
			string(schema) + "}}\n" + add(""),
		commit(1): add(fmt.Sprintf(`, "deletionVector": {"storageType": "u", "pathOrInlineDv": "ab^-aqEH.-t@S}K{vb[*k^", "offset": 1,
			"sizeInBytes": %d, "cardinality": %d}`, len(vector)-8, deletedPositions().GetCardinality())) + `{"remove": {"path": "a%20b.parquet"}}`,
	}
	for i, k := range []struct{ name, content, refusal string }{
		{commit(0), "", "lacks version 0"},
		{commit(2), `{"remove": {"path": "a`, "damaged"},
		{commit(2), `{"protocol": {"minReaderVersion": 3, "readerFeatures": ["catalogManaged"]}}`, "catalogManaged"},
		{commit(2), `{"add": {"path": "file:///etc/passwd"}}`, "outside --file-root"},
		{commit(2), add(""), "counts twice"},
		{"a b.parquet", "", "does not exist"},
		{"a b.parquet", data[1:], "gives it"},
		{vectorFile, "", "does not exist"},
		{vectorFile, "\x01" + vector[:100] + "?" + vector[101:], "checksum"},
	} {
		c.refused(importOf(c.place(fmt.Sprint(i), with(table, k.name, k.content)), "format = 'delta'"), k.refusal)
	}
	c.load(c.place("sound", table), "format = 'delta'")
	c.requireRowsThatWereNotDeleted()
}

func avroOf(t *testing.T, schema string, records ...map[string]any) string {
	var file bytes.Buffer
	w, err := ocf.NewWriter(&file, avro.MustParse(schema), ocf.WithMetadata(map[string][]byte{"partition-spec": []byte("[]")}))
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, w.Encode(record))
	}
	require.NoError(t, w.Close())
	return file.String()
}

func TestIcebergsDeletions(t *testing.T) {
	t.Parallel()
	const home, metadata = "s3a://moved/t/", "metadata/v1.metadata.json"
	type position struct {
		Path     string `parquet:"file_path"`
		Position int64  `parquet:"pos"`
	}
	positions := []position{{home + "other.parquet", 1000}}
	for _, at := range deletedPositions().ToArray() {
		positions = append(positions, position{home + "data.parquet", int64(at)})
	}
	contents := files{"data.parquet": lakeFile(t), "positions.parquet": parquetOf(t, positions), "vector.puffin": "PFA1" + framedVector(t)}
	entry := func(content int, name string, more map[string]any) map[string]any {
		file := map[string]any{
			"content": content, "file_path": home + name, "file_format": strings.ToUpper(name[strings.Index(name, ".")+1:]), "partition": map[string]any{},
			"record_count": int64(deletedPositions().GetCardinality()), "file_size_in_bytes": len(contents[name]),
		}
		maps.Copy(file, more)
		return map[string]any{"status": 1, "data_file": file}
	}
	tableWith := func(deletion map[string]any) files {
		table := maps.Clone(contents)
		table["metadata/m.avro"] = avroOf(t, `{"type": "record", "name": "e", "fields": [{"name": "status", "type": "int"},
			{"name": "data_file", "type": {"type": "record", "name": "f", "fields": [
				{"name": "content", "type": "int"}, {"name": "file_path", "type": "string"}, {"name": "file_format", "type": "string"},
				{"name": "partition", "type": {"type": "record", "name": "p", "fields": []}},
				{"name": "record_count", "type": "long"}, {"name": "file_size_in_bytes", "type": "long"},
				{"name": "referenced_data_file", "type": ["null", "string"], "default": null},
				{"name": "content_offset", "type": ["null", "long"], "default": null},
				{"name": "content_size_in_bytes", "type": ["null", "long"], "default": null}]}}]}`, entry(0, "data.parquet", nil), deletion)
		table["metadata/list.avro"] = avroOf(t, `{"type": "record", "name": "m", "fields": [{"name": "manifest_path", "type": "string"}]}`,
			map[string]any{"manifest_path": home + "metadata/m.avro"})
		table[metadata] = `{"format-version": 3, "table-uuid": "a", "location": "` + home + `", "current-schema-id": 0, "current-snapshot-id": 5,
			"schemas": [{"fields": [{"id": 1, "name": "id", "type": "long"}, {"id": 2, "name": "note", "type": "string"}]}],
			"snapshots": [{"snapshot-id": 5, "summary": {"total-delete-files": "1"}, "manifest-list": "` + home + `metadata/list.avro"}]}`
		return table
	}
	listed := tableWith(entry(1, "positions.parquet", nil))
	c := connect(t, shared.Get(t), notes)
	for i, k := range []struct {
		table   files
		refusal string
	}{
		{tableWith(entry(2, "positions.parquet", nil)), "equality delete"},
		{tableWith(entry(0, "other.orc", nil)), "ORC"},
		{with(listed, metadata, strings.Replace(listed[metadata], `"1"`, `"2"`, 1)), "damaged"},
		{with(listed, "metadata/00001-b.metadata.json", listed[metadata]), "only its catalog knows"},
		{with(listed, "metadata/00000-b.metadata.json", `{"table-uuid": "b"}`), "only its catalog knows"},
	} {
		c.refused(importOf(c.place(fmt.Sprint(i), k.table), "format = 'iceberg'"), k.refusal)
	}
	vector := map[string]any{
		"referenced_data_file": home + "data.parquet", "content_offset": 4, "content_size_in_bytes": len(contents["vector.puffin"]) - 4,
	}
	for _, url := range []string{c.url("3/" + metadata), c.place("vector", tableWith(entry(1, "vector.puffin", vector)))} {
		c.lines("TRUNCATE t")
		c.load(url, "format = 'iceberg'")
		c.requireRowsThatWereNotDeleted()
	}
}
