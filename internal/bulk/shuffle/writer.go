package shuffle

import (
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
)

type placed struct{ partition, size uint32 }

var placements pool.Slices[placed]

// Writer collects one task's output. It gathers a block's worth in arrival
// order and then scatters it, so its memory doesn't grow with the shard count.
type Writer struct {
	outputs *Outputs
	arrived []byte
	order   []placed
	blocks  []*block
	bytes   int64
}

// NewWriter starts an output. It needs a little over twice blockSize while it runs.
func (o *Outputs) NewWriter(blockSize int) *Writer {
	const smallEntry = 16
	return &Writer{outputs: o, arrived: pool.Get(blockSize)[:0], order: placements.Get(blockSize / smallEntry)[:0]}
}

// Add files an entry under the shard that its key names.
func (w *Writer) Add(stream int, key, value []byte) error {
	suffix := key[codec.PrefixLen:]
	buffer, err := w.Buffer(Frame{Shard: codec.ShardOf(key), Stream: stream, Size: runs.Size(suffix, value)})
	if err == nil {
		runs.Append(buffer[:0], suffix, value)
	}
	return err
}

// Buffer returns the memory of a frame, which the caller fills before the next call.
func (w *Writer) Buffer(frame Frame) ([]byte, error) {
	size := frame.Size
	if len(w.arrived)+size > cap(w.arrived) || len(w.order) == cap(w.order) {
		if err := w.seal(); err != nil {
			return nil, err
		}
		w.arrived = slices.Grow(w.arrived, size)
	}
	w.arrived = w.arrived[:len(w.arrived)+size]
	w.order = append(w.order, placed{uint32(frame.Shard*w.outputs.Streams + frame.Stream), uint32(size)})
	return w.arrived[len(w.arrived)-size:], nil
}

func (w *Writer) seal() error {
	if len(w.order) == 0 {
		return nil
	}
	// next[p+1] starts as the offset of partition p, and ends as that of p+1.
	next := make([]uint32, w.outputs.Shards*w.outputs.Streams+2)
	for _, e := range w.order {
		next[e.partition+2] += e.size
	}
	for p := 2; p < len(next); p++ {
		next[p] += next[p-1]
	}
	data, from := pool.Get(len(w.arrived)), w.arrived
	for _, e := range w.order {
		copy(data[next[e.partition+1]:], from[:e.size])
		next[e.partition+1] += e.size
		from = from[e.size:]
	}
	b := &block{offsets: next[:len(next)-1]}
	w.blocks = append(w.blocks, b)
	w.bytes += int64(len(data))
	w.arrived, w.order = w.arrived[:0], w.order[:0]
	return w.outputs.keep(b, data)
}

// Finish makes the output available, and returns its id and size.
func (w *Writer) Finish() (id int, bytes int64, err error) {
	if err := w.seal(); err != nil {
		return 0, 0, err
	}
	w.outputs.mu.Lock()
	defer w.outputs.mu.Unlock()
	w.outputs.outputs, w.blocks = append(w.outputs.outputs, w.blocks), nil
	return len(w.outputs.outputs) - 1, w.bytes, nil
}

// Close frees the writer's buffers, and the output unless it was finished.
func (w *Writer) Close() {
	w.outputs.free(w.blocks)
	pool.Put(w.arrived)
	placements.Put(w.order)
	*w = Writer{}
}
