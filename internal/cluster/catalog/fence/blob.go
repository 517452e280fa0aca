package fence

import (
	"maps"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// The blobs of a job. The plan and the checkpoint go when the job ends, the bad rows when it is forgotten or they are dropped.
// Those of an import stay longer: see rejects.go.
const (
	PlanBlob       = "plan"
	CheckpointBlob = "checkpoint"
	BadRowsBlob    = "bad-rows"
)

// Blobs is the prefix of every key of a blob.
const Blobs = "blob/"

// Blob is a value that may be too large for one write. Its chunks are written
// one by one, and a last write makes them the value, so no reader sees half of it.
type Blob struct {
	Job  uint64
	Name string
}

// Upload is one attempt to write a blob.
type Upload struct {
	Token  string
	Chunks int
}

func (b Blob) prefix() string                  { return Blobs + kv.Number(b.Job) + "/" + b.Name + "/" }
func (b Blob) droppedKey() string              { return b.prefix() + "dropped" }
func (b Blob) headKey() string                 { return b.prefix() + "head" }
func (b Blob) chunksOf(d Upload) string        { return b.prefix() + d.Token + "/" }
func (b Blob) chunkKey(d Upload, i int) string { return b.chunksOf(d) + kv.Number(i) }

// PutChunk writes an upload's chunks, which must come in order. The last replaces the blob's value.
func (b Blob) PutChunk(tx *kv.Tx, epoch uint64, d Upload, i int, chunk []byte) error {
	job, err := held(tx, Hold{Job: b.Job, Epoch: epoch})
	if err != nil {
		return err
	}
	if i == d.Chunks-1 {
		if b.Name == BadRowsBlob {
			noteRejects(tx, job)
		}
		var old Upload
		if tx.Get(b.headKey(), &old) {
			if old == d {
				return nil
			}
			tx.DeletePrefix(b.chunksOf(old))
		}
		tx.Put(b.headKey(), d)
	}
	tx.Put(b.chunkKey(d, i), chunk)
	return nil
}

// Read returns the blob's value, or nil if it has none.
func (b Blob) Read(tx *kv.Tx) (value []byte, err error) {
	if tx.Get(b.droppedKey(), nil) {
		return nil, fault.New(fault.NotFound, "the bad rows of job %d were dropped to make room for those of later jobs", b.Job)
	}
	var d Upload
	tx.Get(b.headKey(), &d)
	for i := range d.Chunks {
		var chunk []byte
		if !tx.Get(b.chunkKey(d, i), &chunk) {
			return nil, fault.New(fault.Corrupt, "the %s of job %d lacks chunk %d", b.Name, b.Job, i)
		}
		value = append(value, chunk...)
	}
	return value, nil
}

// copyTo is for a blob that fits in one write.
func (b Blob) copyTo(tx *kv.Tx, other Blob) {
	if value, err := b.Read(tx); err == nil && value != nil {
		upload := Upload{Token: "copy", Chunks: 1}
		tx.Put(other.headKey(), upload)
		tx.Put(other.chunkKey(upload, 0), value)
	}
}

// BlobOf names the blob that a key belongs to, if it belongs to one.
func BlobOf(key string) (b Blob, ok bool) {
	parts := strings.Split(key, "/")
	if len(parts) < 4 || !strings.HasPrefix(key, Blobs) {
		return b, false
	}
	job, err := kv.ParseNumber(parts[1])
	return Blob{job, parts[2]}, err == nil
}

// SurplusBadRows lists the jobs whose bad rows must go for the rest to fit in a budget of bytes.
// The latest job's always stay. It is given the size of every key under Blobs.
func SurplusBadRows(sizes map[string]int, budget int) []uint64 {
	byJob := map[uint64]int{}
	for key, size := range sizes {
		if b, ok := BlobOf(key); ok && b.Name == BadRowsBlob && key != b.droppedKey() {
			byJob[b.Job] += size
		}
	}
	jobs := slices.Sorted(maps.Keys(byJob))
	for i, job := range slices.Backward(jobs) {
		if budget -= byJob[job]; budget < 0 {
			return jobs[:min(i+1, len(jobs)-1)]
		}
	}
	return nil
}

// DropBadRows deletes a settled job's bad rows, and leaves a note so that nobody takes it to have had none.
func DropBadRows(tx *kv.Tx, job uint64) {
	b := Blob{job, BadRowsBlob}
	var kept Rejects
	tx.Get(rejectsKey(job), &kept)
	if kept.State == "" && !tx.Get(historyKey(job), nil) || tx.Get(b.droppedKey(), nil) {
		return
	}
	for _, entry := range tx.Scan(b.prefix()) {
		tx.Delete(entry.Key)
	}
	tx.Put(b.droppedKey(), true)
}
