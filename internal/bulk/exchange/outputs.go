// Package exchange takes segments from the workers that sealed them to the nodes that build their shards. A worker keeps
// its Outputs until the job ends. A shard's owner collects its parts into an Inbox while the tasks still run, and
// whoever builds the shard pulls what it then lacks. So a lost node costs only its own tasks. A stream is one index's entries.
package exchange

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/segments"
)

// Budget is the memory that all jobs' outputs and inboxes on a node may take.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

// indexShare is the part of a budget that is left to the indexes of spilled blocks.
const indexShare = 16

// InboxRoom is how much of it inboxes may take. They leave a quarter to the outputs, which would have to go to disk.
func (b *Budget) InboxRoom() int64 { return b.Limit * 3 / 4 }

// Used is how much of it is taken.
func (b *Budget) Used() int64 { return b.used.Load() }

func (b *Budget) take(n int, limit int64) bool {
	if b.used.Add(int64(n)) <= limit {
		return true
	}
	b.used.Add(-int64(n))
	return false
}

// Entries are a shard's part of one segment.
type Entries struct {
	Shard, Stream int
	segments.Part
	// Borrowed says that Data is valid only during the call that gets it.
	Borrowed bool
}

// Receiver takes entries.
type Receiver func(Entries) error

// Outputs holds what one job's tasks made on this node. It is safe for concurrent use, until Close.
type Outputs struct {
	budget  *Budget
	path    string
	spill   func() (*os.File, error)
	spilled atomic.Int64

	mu     sync.Mutex
	blocks map[plan.OutputID][]*block
	sealed []plan.OutputID
	bytes  int64
}

// NewOutputs returns an empty set of outputs. The file at path takes what the budget doesn't.
func NewOutputs(budget *Budget, path string) *Outputs {
	return &Outputs{budget: budget, path: path, blocks: map[plan.OutputID][]*block{}, spill: sync.OnceValues(func() (*os.File, error) {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	})}
}

// Draft is the output of a task that is under way.
type Draft struct {
	outputs *Outputs
	blocks  []*block
	bytes   int64
	shards  placement.ShardSet
}

// smallOutput is the size up to which an output may well miss some of thousands of shards.
const smallOutput = 1 << 20

// Shards is as in plan.Result.
func (d *Draft) Shards() placement.ShardSet {
	if d.bytes > smallOutput {
		return nil
	}
	return d.shards
}

// NewDraft starts an output. Close must follow.
func (o *Outputs) NewDraft() *Draft { return &Draft{outputs: o} }

// Add takes over a segment.
func (d *Draft) Add(stream int, segment *segments.Segment) error {
	d.bytes += int64(len(segment.Data))
	if d.bytes <= smallOutput {
		var start uint32
		for shard, end := range segment.Ends {
			if end > start {
				d.shards.Add(shard)
			}
			start = end
		}
	}
	b, err := d.outputs.keep(stream, segment)
	d.blocks = append(d.blocks, b)
	return err
}

// Seal makes the output available, and returns its size. Outputs with one id are alike, so the first stays.
func (d *Draft) Seal(id plan.OutputID) int64 {
	o := d.outputs
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, has := o.blocks[id]; !has {
		o.blocks[id], o.sealed, o.bytes, d.blocks = d.blocks, append(o.sealed, id), o.bytes+d.bytes, nil
	}
	return d.bytes
}

// Close frees the output, unless it was sealed.
func (d *Draft) Close() {
	d.outputs.free(d.blocks)
	d.blocks = nil
}

// Bytes is the size of all sealed outputs.
func (o *Outputs) Bytes() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bytes
}

// Since lists the outputs that were sealed after the first n.
func (o *Outputs) Since(n int) []plan.OutputID {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sealed[min(n, len(o.sealed)):]
}

func (o *Outputs) output(id plan.OutputID) ([]*block, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	blocks, ok := o.blocks[id]
	if !ok {
		return nil, fault.New(fault.NotFound, "this worker has no output of task %d", id.Task())
	}
	return blocks, nil
}

// Deliver hands over some shards' entries in some outputs.
func (o *Outputs) Deliver(ids []plan.OutputID, shards []int, receive Receiver) error {
	var buffer []byte
	for _, id := range ids {
		blocks, err := o.output(id)
		if err != nil {
			return err
		}
		for _, b := range blocks {
			for _, shard := range shards {
				data, err := o.part(b, shard, &buffer)
				if err == nil && len(data) > 0 {
					err = receive(Entries{shard, b.stream, segments.Part{Codebook: b.codebook, Frame: b.frame, Data: data}, b.data == nil})
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (o *Outputs) free(blocks []*block) {
	for _, b := range blocks {
		o.budget.used.Add(-int64(b.memory()))
		pool.Put(b.data)
	}
}

// Close frees the memory and the disk. Nothing else may be running on o.
func (o *Outputs) Close() error {
	for _, blocks := range o.blocks {
		o.free(blocks)
	}
	if clear(o.blocks); o.spilled.Load() == 0 {
		return nil
	}
	file, err := o.spill()
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), os.Remove(o.path))
}
