package ledger

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// The blobs of a job. The plan goes when the job ends, the bad rows when it is forgotten.
const (
	PlanBlob    = "plan"
	BadRowsBlob = "bad-rows"
)

// Blob is a value that may be too large for one write. Its chunks are written
// one by one, and a last write makes them the value, so no reader sees half of it.
type Blob struct {
	Job  uint64
	Name string
}

// Draft is one attempt to write a blob.
type Draft struct {
	Token  string
	Chunks int
}

func (b Blob) prefix() string                 { return "blob/" + number(b.Job) + "/" + b.Name + "/" }
func (b Blob) headKey() string                { return b.prefix() + "head" }
func (b Blob) chunksOf(d Draft) string        { return b.prefix() + d.Token + "/" }
func (b Blob) chunkKey(d Draft, i int) string { return b.chunksOf(d) + number(i) }

// PutChunk writes a draft's chunks, which must come in order. The last replaces the blob's value.
func (b Blob) PutChunk(tx *kv.Tx, epoch uint64, d Draft, i int, chunk []byte) error {
	if _, err := held(tx, Hold{Job: b.Job, Epoch: epoch}); err != nil {
		return err
	}
	if i == d.Chunks-1 {
		var old Draft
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
	var d Draft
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
