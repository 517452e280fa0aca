package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

const (
	// chunkSize keeps a write well below etcd's limit, and brief enough not to hold up timestamps.
	chunkSize = 512 << 10
	// maxBlobSize bounds a plan or a list of bad rows, once compressed.
	maxBlobSize = 128 << 20
)

// SavePlan replaces a job's plan. It is compressed here, and goes when the job ends.
func (c *Catalog) SavePlan(ctx context.Context, hold Hold, plan []byte) error {
	return c.saveBlob(ctx, hold, fence.PlanBlob, plan)
}

// Plan returns a job's plan, or nil if it has none.
func (c *Catalog) Plan(ctx context.Context, job uint64) ([]byte, error) {
	return c.readBlob(ctx, fence.Blob{Job: job, Name: fence.PlanBlob})
}

// SaveBadRows replaces a running job's bad rows. They are kept at least as long as the job is,
// unless later jobs need the room. It fails with NoSpace while the catalog is half full.
func (c *Catalog) SaveBadRows(ctx context.Context, hold Hold, rows []BadRow) error {
	// Each row spells out its file and its cause, so the list is packed a part at a time.
	const beginList, endList = 0x9f, 0xff // in CBOR
	blocks := [][]byte{pack([]byte{beginList})}
	var encoded []byte
	for part := range slices.Chunk(rows, 1000) {
		encoded = encoded[:0]
		for i := range part {
			row, err := wire.Marshal(&part[i])
			if err != nil {
				return err
			}
			encoded = append(encoded, row...)
		}
		blocks = append(blocks, bytes.Clone(pack(encoded)))
	}
	packed, err := s2.ConcatBlocks(nil, append(blocks, pack([]byte{endList}))...)
	if err != nil {
		return err
	}
	return c.savePacked(ctx, hold, fence.BadRowsBlob, packed)
}

func pack(value []byte) []byte { return s2.EncodeBetter(nil, value) }

// BadRows returns a job's bad rows. It fails with NotFound if they were dropped.
func (c *Catalog) BadRows(ctx context.Context, job uint64) (rows []BadRow, err error) {
	value, err := c.readBlob(ctx, fence.Blob{Job: job, Name: fence.BadRowsBlob})
	if value != nil {
		err = wire.Unmarshal(value, &rows)
	}
	return rows, err
}

// Rejects lists the imports that have bad rows: one, or with 0 all.
func (c *Catalog) Rejects(ctx context.Context, job uint64) ([]fence.Rejects, error) {
	return result(ctx, c, func(tx *kv.Tx) ([]fence.Rejects, error) { return fence.ListRejects(tx, job), nil })
}

// ReadRejects fills in their State, and returns what gives their BadRows. That gives none unless they stand.
func (c *Catalog) ReadRejects(ctx context.Context, r *fence.Rejects) (unpack func() ([]BadRow, error), _ error) {
	var packed []byte
	var unread error
	err := c.update(ctx, func(tx *kv.Tx) error {
		if r.State = fence.StateOfRejects(tx, *r); r.State != "" {
			packed, unread = fence.Blob{Job: r.ID, Name: fence.BadRowsBlob}.Read(tx)
		}
		return nil
	})
	return func() (rows []BadRow, _ error) {
		if packed == nil {
			return nil, unread
		}
		value, err := s2.Decode(nil, packed)
		if err != nil {
			return nil, err
		}
		err = wire.Unmarshal(value, &rows)
		return rows, err
	}, err
}

func (c *Catalog) saveBlob(ctx context.Context, hold Hold, name string, value []byte) error {
	return c.savePacked(ctx, hold, name, pack(value))
}

func (c *Catalog) savePacked(ctx context.Context, hold Hold, name string, packed []byte) error {
	finish, err := c.beginBlob(ctx, hold, name, packed)
	if err != nil {
		return err
	}
	return c.update(ctx, finish)
}

// beginBlob writes all chunks but the last, and returns the transition that writes that.
func (c *Catalog) beginBlob(ctx context.Context, hold Hold, name string, packed []byte) (func(*kv.Tx) error, error) {
	if len(packed) > maxBlobSize {
		return nil, fault.New(fault.BadInput, "the %s record of job %d takes %d bytes, and the limit is %d",
			name, hold.Job, len(packed), maxBlobSize)
	}
	blob, chunks := fence.Blob{Job: hold.Job, Name: name}, slices.Collect(slices.Chunk(packed, chunkSize))
	upload := fence.Upload{Token: rand.Text(), Chunks: len(chunks)}
	put := func(i int) func(*kv.Tx) error {
		return func(tx *kv.Tx) error { return blob.PutChunk(tx, hold.Epoch, upload, i, chunks[i]) }
	}
	for i := range len(chunks) - 1 {
		if err := c.update(ctx, put(i)); err != nil {
			return nil, err
		}
	}
	return put(len(chunks) - 1), nil
}

func (c *Catalog) readBlob(ctx context.Context, blob fence.Blob) ([]byte, error) {
	packed, err := result(ctx, c, blob.Read)
	if packed == nil {
		return nil, err
	}
	return s2.Decode(nil, packed)
}
