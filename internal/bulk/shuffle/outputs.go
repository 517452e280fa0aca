// Package shuffle keeps what a job's tasks made on the worker that made it,
// partitioned by shard and stream, until builders pull it. A stream is one
// index's entries.
package shuffle

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/pages"
)

// Budget is the memory that all jobs' outputs on a node may take. The rest goes to disk.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

// indexShare is the part of a budget that is left to the indexes of spilled blocks.
const indexShare = 16

func (b *Budget) take(n int, limit int64) bool {
	if b.used.Add(int64(n)) <= limit {
		return true
	}
	b.used.Add(-int64(n))
	return false
}

// Config shapes one job's outputs.
type Config struct {
	Shards int
	// Streams has the layout of each one's entries.
	Streams []pages.Layout
	Budget  *Budget
	// Path is the file that takes what the budget doesn't.
	Path string
}

// Outputs holds one job's task outputs. It is safe for concurrent use, until Close.
type Outputs struct {
	Config
	spill   func() (*os.File, error)
	spilled atomic.Int64
	packers []sync.Pool // of *pages.Builder, by stream

	mu      sync.Mutex
	outputs [][]*block
}

// New returns an empty set of outputs.
func New(config Config) *Outputs {
	o := &Outputs{Config: config, packers: make([]sync.Pool, len(config.Streams)), spill: sync.OnceValues(func() (*os.File, error) {
		return os.OpenFile(config.Path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	})}
	for stream, layout := range config.Streams {
		o.packers[stream].New = func() any { return pages.NewBuilder(layout) }
	}
	return o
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
		o.Budget.used.Add(-int64(b.memory()))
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
