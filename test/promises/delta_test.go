//go:build linux

package promises

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// deltaLog writes commits, deletion vectors and checkpoints.
type deltaLog struct {
	added  map[deltaKey]*deltaFile
	needed []string // the log's files from its last checkpoint on
}

// deltaKey changes with each deletion, since a commit then removes the file and adds it again.
type deltaKey struct {
	name      string
	deletions int
}

// deltaAction is a line of a commit, or a row of a checkpoint.
type deltaAction struct {
	Add      *deltaFile     `json:"add,omitempty" parquet:"add"`
	Remove   *deltaFile     `json:"remove,omitempty" parquet:"remove"`
	MetaData *deltaMetadata `json:"metaData,omitempty" parquet:"metaData"`
	Protocol *deltaProtocol `json:"protocol,omitempty" parquet:"protocol"`
}

type deltaFile struct {
	Path      string            `json:"path" parquet:"path"`
	Partition map[string]string `json:"partitionValues" parquet:"partitionValues"`
	Size      int64             `json:"size" parquet:"size"`
	Modified  int64             `json:"modificationTime" parquet:"modificationTime"`
	Vector    *deltaVector      `json:"deletionVector,omitempty" parquet:"deletionVector"`
}

type deltaVector struct {
	Storage     string `json:"storageType" parquet:"storageType"`
	Path        string `json:"pathOrInlineDv" parquet:"pathOrInlineDv"`
	Offset      int32  `json:"offset" parquet:"offset"`
	Size        int32  `json:"sizeInBytes" parquet:"sizeInBytes"`
	Cardinality int64  `json:"cardinality" parquet:"cardinality"`
}

type deltaMetadata struct {
	Format     deltaFormat `json:"format" parquet:"format"`
	Schema     string      `json:"schemaString" parquet:"schemaString"`
	Partitions []string    `json:"partitionColumns" parquet:"partitionColumns,list"`
}

type deltaFormat struct {
	Provider string `json:"provider" parquet:"provider"`
}

type deltaProtocol struct {
	Reader   int32    `json:"minReaderVersion" parquet:"minReaderVersion"`
	Features []string `json:"readerFeatures" parquet:"readerFeatures,list"`
}

func deltaHeading() []deltaAction {
	const schema = `{"type": "struct", "fields": [{"name": "id", "type": "long"}, {"name": "code", "type": "string"},
		{"name": "filler", "type": "string"}, {"name": "tag", "type": "long"}]}`
	return []deltaAction{
		{Protocol: &deltaProtocol{3, []string{"deletionVectors"}}},
		{MetaData: &deltaMetadata{deltaFormat{"parquet"}, schema, []string{"tag"}}},
	}
}

func (*deltaLog) location(l *lake) (url string, fixed bool) { return l.root, false }

func (d *deltaLog) commit(l *lake, random *rand.Rand, files []dataFile) {
	version, added, whole := len(l.versions), map[deltaKey]*deltaFile{}, deltaHeading()
	var changes []deltaAction
	if version == 0 {
		changes = deltaHeading()
	}
	for _, file := range files {
		key := deltaKey{file.name, len(file.deletions)}
		added[key] = d.added[key]
		if added[key] == nil {
			partition := map[string]string{"tag": fmt.Sprint(file.tag)}
			added[key] = &deltaFile{file.name, partition, file.size, file.added, writeVector(l, file)}
			changes = append(changes, deltaAction{Add: added[key]})
		}
		whole = append(whole, deltaAction{Add: added[key]})
	}
	for key, file := range d.added {
		if added[key] == nil {
			changes, whole = append(changes, deltaAction{Remove: file}), append(whole, deltaAction{Remove: file})
		}
	}
	d.added = added
	lines := bytes.NewBufferString(`{"commitInfo": {}}` + "\n")
	for _, change := range changes {
		must(json.NewEncoder(lines).Encode(change))
	}
	name := fmt.Sprintf("_delta_log/%020d", version)
	l.write(name+".json", lines.Bytes())
	if random.IntN(5) == 0 {
		l.write(name+".checkpoint.parquet", parquetOf(whole))
		l.garbage, d.needed = append(l.garbage, d.needed...), []string{name + ".checkpoint.parquet"}
	}
	d.needed = append(d.needed, name+".json")
}

// writeVector returns nil for a file that has all its rows.
func writeVector(l *lake, file dataFile) *deltaVector {
	const fileVersion, magic = 1, 1681511377
	if len(file.deletions) == 0 {
		return nil
	}
	deleted := roaring64.FastOr(file.deletions...)
	portable, err := deleted.ToBytes()
	must(err)
	vector := append(binary.LittleEndian.AppendUint32(nil, magic), portable...)
	content := append(binary.BigEndian.AppendUint32([]byte{fileVersion}, uint32(len(vector))), vector...)
	name := l.newName("deletion_vector_%d.bin")
	l.write(name, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(vector)))
	return &deltaVector{"p", l.root + "/" + name, 1, int32(len(vector)), int64(deleted.GetCardinality())}
}
