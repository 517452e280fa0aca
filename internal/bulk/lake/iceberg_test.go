package lake

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"bulkhead/internal/base/compat"
)

// icebergFile is what one commit adds.
type icebergFile struct {
	name string
	// deletesFrom makes it a file of position deletes.
	deletesFrom   string
	partition     int
	partitionType string
}

const icebergPlace = "s3://lake/t/"

func avroOf(t testing.TB, fields string, records ...map[string]any) string {
	var out bytes.Buffer
	w, err := ocf.NewWriter(&out, avro.MustParse(`{"type": "record", "name": "r", "fields": [`+fields+`]}`),
		ocf.WithMetadata(map[string][]byte{"partition-spec": []byte(`[{"transform": "day", "source-id": 1}]`)}))
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, w.Encode(record))
	}
	require.NoError(t, w.Close())
	return out.String()
}

// icebergOf makes a table with no sequence numbers, whose first snapshots have expired.
func icebergOf(t testing.TB, expired int, commits ...icebergFile) map[string]string {
	files := map[string]string{}
	var manifests []map[string]any
	var snapshots []string
	for i, file := range commits {
		content, data := contentData, bytes.NewBufferString("x")
		if file.deletesFrom != "" {
			type position struct {
				Path string `parquet:"file_path"`
				At   int64  `parquet:"pos"`
			}
			content, data = contentPositionDelete, new(bytes.Buffer)
			require.NoError(t, parquet.Write(data, []position{{Path: icebergPlace + file.deletesFrom}}))
		}
		files[file.name] = data.String()
		files[file.name+".avro"] = avroOf(t, `{"name": "status", "type": "int"}, {"name": "data_file", "type": {"type": "record", "name": "f", "fields": [
			{"name": "content", "type": "int"}, {"name": "file_path", "type": "string"}, {"name": "file_format", "type": "string"},
			{"name": "partition", "type": {"type": "record", "name": "p", "fields": [{"name": "day", "type": ["null", `+cmp.Or(file.partitionType, `"int"`)+`]}]}},
			{"name": "record_count", "type": "long"}, {"name": "file_size_in_bytes", "type": "long"}]}}`,
			map[string]any{"status": 1, "data_file": map[string]any{
				"content": content, "file_path": icebergPlace + file.name, "file_format": "PARQUET",
				"partition": map[string]any{"day": file.partition}, "record_count": 1, "file_size_in_bytes": data.Len(),
			}})
		manifests = append(manifests, map[string]any{"manifest_path": icebergPlace + file.name + ".avro", "added_snapshot_id": 1000 - i})
		snapshots = append(snapshots, fmt.Sprintf(`{"snapshot-id": %d, "parent-snapshot-id": %d, "manifest-list": "%slist.avro"}`, 1000-i, 1001-i, icebergPlace))
	}
	files["list.avro"] = avroOf(t, `{"name": "manifest_path", "type": "string"}, {"name": "added_snapshot_id", "type": "long"}`, manifests...)
	files["metadata/v1.metadata.json"] = fmt.Sprintf(`{"format-version": 1, "location": %q, "current-snapshot-id": %d, "snapshots": [%s],
		"schema": {"fields": [{"id": 1, "name": "at", "type": "date"}]}}`, icebergPlace, 1001-len(commits), strings.Join(snapshots[expired:], ","))
	return files
}

func TestIcebergFilesWithNoSequenceNumbersGoByTheirSnapshots(t *testing.T) {
	compat.Reach(compat.Newest)
	commits := []icebergFile{{name: "c"}, {name: "d"}, {name: "a"}, {name: "b"}}
	for expired := range 3 {
		table, err := open(t, Iceberg, icebergOf(t, expired, commits...))
		require.NoError(t, err)
		require.Equal(t, []string{".", "c", "d"}[expired], path.Base(table.LastUnordered), "an expired commit may have been a compaction")
		for i, commit := range commits {
			require.Equal(t, commit.name, path.Base(table.Files[i].URL))
		}
	}
	table, err := open(t, Iceberg, icebergOf(t, 3, commits...))
	require.NoError(t, err)
	require.Contains(t, table.Unordered, "expired")
}

func TestIcebergPartitionsMatchByValue(t *testing.T) {
	table, err := open(t, Iceberg, icebergOf(t, 0,
		icebergFile{name: "a", partition: 20823}, icebergFile{name: "b", partition: -1}, icebergFile{name: "c", partition: -2},
		icebergFile{name: "not-a", deletesFrom: "a", partition: 20823, partitionType: `{"type": "int", "logicalType": "date"}`},
		icebergFile{name: "not-b", deletesFrom: "b", partition: -1, partitionType: `"long"`},
		icebergFile{name: "not-c", deletesFrom: "c", partition: -2}))
	require.NoError(t, err)
	require.Len(t, table.Files, 3)
	for _, file := range table.Files {
		entry, err := EntryOf(file)
		require.NoError(t, err)
		require.Len(t, entry.Deletions, 1)
		require.Equal(t, "not-"+path.Base(file.URL), path.Base(entry.Deletions[0].File.URL))
	}
}

func TestIcebergDeletesOfAnEmptyPartitionMayNameNoLiveFile(t *testing.T) {
	_, err := open(t, Iceberg, icebergOf(t, 0, icebergFile{name: "a"}, icebergFile{name: "d", deletesFrom: "compacted", partition: 1}))
	require.NoError(t, err)
	_, err = open(t, Iceberg, icebergOf(t, 0, icebergFile{name: "a"}, icebergFile{name: "d", deletesFrom: "a", partition: 1}))
	require.ErrorContains(t, err, "in another partition")
}

func TestIcebergDeletesAreCountedAsTheyAreCopied(t *testing.T) {
	s := scan{reader: &reader{room: 1 << 20}, files: make([]liveFile, 1000), deletions: map[scope][]agedDeletion{{partition: "p"}: make([]agedDeletion, 100)}}
	for range s.files {
		s.scopes = append(s.scopes, scope{"f", "p"})
	}
	require.ErrorContains(t, s.assignDeletions(), "too many files")
	require.Empty(t, s.files[100].Deletions)
}

func TestAManifestWhoseSchemaMultipliesValuesIsRefused(t *testing.T) {
	extra := `{"type": "record", "name": "t0", "fields": []}`
	for i := range 12 {
		extra = fmt.Sprintf(`{"type": "record", "name": "t%d", "fields": [{"name": "a", "type": %s}, {"name": "b", "type": "t%d"}]}`, i+1, extra, i)
	}
	for kind, want := range map[string]string{extra: "more than 2000 types", `"r"`: "more than 2000 types", `{"type": "array", "items": "null"}`: "take no bytes"} {
		files := icebergOf(t, 0, icebergFile{name: "a"})
		files["list.avro"] = avroOf(t, `{"name": "manifest_path", "type": "string"}, {"name": "extra", "type": ["null", `+kind+`]}`)
		_, err := open(t, Iceberg, files)
		require.ErrorContains(t, err, want)
	}
}

func TestAnIcebergCompactionLeavesTheOrderOpenUpToItsFiles(t *testing.T) {
	const metadata = "metadata/v1.metadata.json"
	compat.Reach(compat.Newest)
	for _, summary := range []string{`"operation": "replace"`, `"operation": "overwrite", "deleted-data-files": "1"`} {
		files := icebergOf(t, 0, icebergFile{name: "c"}, icebergFile{name: "d"}, icebergFile{name: "a"})
		files[metadata] = strings.Replace(files[metadata], `{"snapshot-id": 999,`, `{"snapshot-id": 999, "summary": {`+summary+`},`, 1)
		table, err := open(t, Iceberg, files)
		require.NoError(t, err)
		require.Equal(t, "d", path.Base(table.LastUnordered))
	}
}

func TestTheFirstSequenceNumberMayBeThatOfACompaction(t *testing.T) {
	compat.Reach(compat.Newest)
	files := icebergOf(t, 1, icebergFile{name: "a"}, icebergFile{name: "b"})
	files["list.avro"] = avroOf(t, `{"name": "manifest_path", "type": "string"}, {"name": "added_snapshot_id", "type": "long"}, {"name": "sequence_number", "type": "long"}`,
		map[string]any{"manifest_path": icebergPlace + "a.avro", "added_snapshot_id": 1000, "sequence_number": 1},
		map[string]any{"manifest_path": icebergPlace + "b.avro", "added_snapshot_id": 999, "sequence_number": 2})
	table, err := open(t, Iceberg, files)
	require.NoError(t, err)
	require.Equal(t, "a", path.Base(table.LastUnordered))
}
