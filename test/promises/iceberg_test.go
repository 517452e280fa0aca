//go:build linux

package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"
)

// icebergLog writes format version 2, with position deletes.
type icebergLog struct {
	// A table with a catalog commits by telling it of a metadata file. Any other commits by writing that file.
	hasCatalog bool
	current    string
	lists      map[*roaring64.Bitmap]record // the manifest's entry for each deletion
}

type record = map[string]any

const (
	icebergMetadata = `{"format-version": 2, "table-uuid": "4e1c0f0e-5d0b-4b0e-9b1a-6d3f0c9a7e21", "location": %q,
		"current-schema-id": 0, "schemas": [{"type": "struct", "schema-id": 0, "fields": [
			{"id": 1, "name": "id", "type": "long"}, {"id": 2, "name": "code", "type": "string"},
			{"id": 3, "name": "filler", "type": "string"}, {"id": 4, "name": "tag", "type": "long"}]}],
		"current-snapshot-id": %d, "snapshots": [{"snapshot-id": %[2]d, "manifest-list": %q}]}`
	icebergSpec         = `[{"name": "tag", "transform": "identity", "source-id": 4, "field-id": 1000}]`
	icebergManifestList = `{"type": "record", "name": "manifest_file", "fields": [
		{"name": "manifest_path", "type": "string"}, {"name": "manifest_length", "type": "long"},
		{"name": "content", "type": "int"}, {"name": "sequence_number", "type": "long"}]}`
	icebergManifest = `{"type": "record", "name": "manifest_entry", "fields": [
		{"name": "status", "type": "int"}, {"name": "sequence_number", "type": ["null", "long"]},
		{"name": "data_file", "type": {"type": "record", "name": "r2", "fields": [
			{"name": "content", "type": "int"}, {"name": "file_path", "type": "string"},
			{"name": "file_format", "type": "string"},
			{"name": "partition", "type": {"type": "record", "name": "r102", "fields": [
				{"name": "tag", "type": ["null", "long"]}]}},
			{"name": "record_count", "type": "long"}, {"name": "file_size_in_bytes", "type": "long"}]}}]}`
)

// The values of an entry's status, and of a file's content.
const (
	entryExists, entryDeleted     = 0, 2
	contentRows, contentPositions = 0, 1
)

func newIcebergLog(random *rand.Rand) *icebergLog {
	return &icebergLog{hasCatalog: random.IntN(2) == 0, lists: map[*roaring64.Bitmap]record{}}
}

func (g *icebergLog) location(l *lake) (url string, fixed bool) {
	if g.hasCatalog {
		return l.root + "/" + g.current, true
	}
	return l.root, false
}

func (g *icebergLog) commit(l *lake, random *rand.Rand, files []dataFile) {
	version := len(l.versions) + 1
	g.current = fmt.Sprintf("metadata/v%d.metadata.json", version)
	if g.hasCatalog {
		g.current = fmt.Sprintf("metadata/%05d-a.metadata.json", version)
	}
	g.writeSnapshot(l, g.current, files)
	if g.hasCatalog && random.IntN(3) == 0 { // a writer dies just before it tells the catalog
		g.writeSnapshot(l, fmt.Sprintf("metadata/%05d-b.metadata.json", version+1), []dataFile{l.newRows(random, 1)})
	}
}

func (g *icebergLog) writeSnapshot(l *lake, name string, files []dataFile) {
	var entries [2][]record // by content
	for _, file := range files {
		entries[contentRows] = append(entries[contentRows], icebergEntry(l, entryExists, contentRows, file, len(file.rows)))
		for _, deletion := range file.deletions {
			if g.lists[deletion] == nil {
				g.lists[deletion] = writePositions(l, file, deletion)
			}
			entries[contentPositions] = append(entries[contentPositions], g.lists[deletion])
		}
	}
	for _, old := range l.files {
		if !slices.ContainsFunc(files, func(file dataFile) bool { return file.name == old.name }) {
			entries[contentRows] = append(entries[contentRows], icebergEntry(l, entryDeleted, contentRows, old, len(old.rows)))
		}
	}
	var manifests []record
	for content, listed := range entries {
		manifest := l.newName("metadata/%d.avro")
		manifests = append(manifests, record{
			"manifest_path": l.root + "/" + manifest, "manifest_length": l.write(manifest, avroOf(icebergManifest, listed)),
			"content": content, "sequence_number": len(l.versions),
		})
	}
	list := l.newName("metadata/snap-%d.avro")
	l.write(list, avroOf(icebergManifestList, manifests))
	l.write(name, fmt.Appendf(nil, icebergMetadata, l.root, l.names, l.root+"/"+list))
}

func icebergEntry(l *lake, status, content int, file dataFile, records int) record {
	return record{"status": status, "sequence_number": file.added, "data_file": record{
		"content": content, "file_path": l.root + "/" + file.name, "file_format": "PARQUET",
		"partition": record{"tag": file.tag}, "record_count": records, "file_size_in_bytes": file.size,
	}}
}

// writePositions writes a list of a file's deleted rows, and returns the manifest's entry for it.
func writePositions(l *lake, file dataFile, deleted *roaring64.Bitmap) record {
	type position struct {
		Path     string `parquet:"file_path,id(2147483546)"`
		Position int64  `parquet:"pos,id(2147483545)"`
	}
	var positions []position
	for _, at := range deleted.ToArray() {
		positions = append(positions, position{l.root + "/" + file.name, int64(at)})
	}
	list := dataFile{name: l.newName("data/%d-deletes.parquet"), tag: file.tag, added: int64(len(l.versions))}
	list.size = l.write(list.name, parquetOf(positions))
	return icebergEntry(l, entryExists, contentPositions, list, len(positions))
}

func avroOf(schema string, records []record) []byte {
	parsed, err := avro.Parse(schema)
	must(err)
	var out bytes.Buffer
	spec := map[string][]byte{"partition-spec": []byte(icebergSpec), "partition-spec-id": []byte("0")}
	writer, err := ocf.NewWriter(&out, parsed, ocf.WithMetadata(spec))
	must(err)
	for _, r := range records {
		must(writer.Encode(r))
	}
	must(writer.Close())
	return out.Bytes()
}
