// Package shuffle keeps what a job's tasks made on the worker that made it,
// partitioned by shard and stream, until builders pull it. A stream is one
// index's entries.
package shuffle

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/pool"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Budget is the memory that all jobs' outputs on a node may take. The rest goes to disk.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

func (b *Budget) take(n int) bool {
	if b.used.Add(int64(n)) <= b.Limit {
		return true
	}
	b.used.Add(-int64(n))
	return false
}

// block is a few megabytes of entries, ordered by partition.
type block struct {
	offsets []uint32 // of each partition, and of the end
	data    []byte   // nil once spilled
	at      int64
	sums    []uint32 // of each spilled partition
}

// Config shapes one job's outputs.
type Config struct {
	Shards, Streams int
	Budget          *Budget
	// Path is the file that takes what the budget doesn't.
	Path string
}

// Outputs holds one job's task outputs. It is safe for concurrent use, until Close.
type Outputs struct {
	Config
	spill   func() (*os.File, error)
	spilled atomic.Int64

	mu      sync.Mutex
	outputs [][]*block
}

// New returns an empty set of outputs.
func New(config Config) *Outputs {
	return &Outputs{Config: config, spill: sync.OnceValues(func() (*os.File, error) {
		return os.OpenFile(config.Path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	})}
}

// keep takes over data, in memory if the budget allows.
func (o *Outputs) keep(b *block, data []byte) error {
	if o.Budget.take(cap(data)) {
		b.data = data
		return nil
	}
	defer pool.Put(data)
	if err := headroom.ForFiles().Check(filepath.Dir(o.Path)); err != nil {
		return err
	}
	b.sums = make([]uint32, len(b.offsets)-1)
	for p := range b.sums {
		b.sums[p] = crc32.Checksum(data[b.offsets[p]:b.offsets[p+1]], castagnoli)
	}
	b.at = o.spilled.Add(int64(len(data))) - int64(len(data))
	file, err := o.spill()
	if err == nil {
		_, err = file.WriteAt(data, b.at)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return fault.New(fault.NoSpace, "keeping a task's output: %w", err)
	}
	return err
}

func (b *block) size(partition int) int { return int(b.offsets[partition+1] - b.offsets[partition]) }

// read fills dst, which has the partition's size.
func (o *Outputs) read(dst []byte, b *block, partition int) error {
	if b.data != nil {
		copy(dst, b.data[b.offsets[partition]:])
		return nil
	}
	file, err := o.spill()
	if err == nil {
		_, err = file.ReadAt(dst, b.at+int64(b.offsets[partition]))
	}
	if err != nil {
		return fault.New(fault.Corrupt, "reading a task's output: %v", err)
	}
	if crc32.Checksum(dst, castagnoli) != b.sums[partition] {
		return fault.New(fault.Corrupt, "a task's output in %s fails its checksum", o.Path)
	}
	return nil
}

func (o *Outputs) blocks(ids []int) ([]*block, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var blocks []*block
	for _, id := range ids {
		if id >= len(o.outputs) {
			return nil, fault.New(fault.NotFound, "this worker has no output %d", id)
		}
		blocks = append(blocks, o.outputs[id]...)
	}
	return blocks, nil
}

func (o *Outputs) free(blocks []*block) {
	for _, b := range blocks {
		o.Budget.used.Add(-int64(cap(b.data)))
		pool.Put(b.data)
	}
}

// Close frees the memory and the disk. Nothing else may be running on o.
func (o *Outputs) Close() error {
	for _, blocks := range o.outputs {
		o.free(blocks)
	}
	o.outputs = nil
	if o.spilled.Load() == 0 {
		return nil
	}
	file, err := o.spill()
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Remove(o.Path))
}
