package shuffle

import (
	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
)

type placed struct{ partition, size uint32 }

var placements pool.Slices[placed]

// Writer collects one task's output. It gathers a block's worth in arrival
// order and then scatters it, so that it needs no buffer for each shard.
type Writer struct {
	outputs *Outputs
	arrived []byte
	order   []placed
	sizes   []uint32 // of each partition in arrived
	blocks  []*block
	bytes   int64
}

// NewWriter starts an output. It needs a little over twice blockSize while it runs.
func (o *Outputs) NewWriter(blockSize int) *Writer {
	const smallEntry = 16
	return &Writer{
		outputs: o, sizes: make([]uint32, o.Shards*len(o.Streams)),
		arrived: pool.Get(blockSize)[:0], order: placements.Get(blockSize / smallEntry)[:0],
	}
}

// Add files an entry under the shard that its key names.
func (w *Writer) Add(stream int, key, value []byte) error {
	suffix := key[codec.PrefixLen:]
	size := runs.Size(suffix, value)
	if !w.fits(size) {
		if err := w.seal(); err != nil {
			return err
		}
	}
	w.note(codec.ShardOf(key), stream, size)
	block := w.arrived
	if w.arrived = runs.Append(w.arrived, suffix, value); size <= cap(block) {
		return nil
	}
	// An entry longer than a block leaves at once, with the buffer that it took.
	err := w.seal()
	w.arrived = block
	return err
}

// AddFrame files the entries of a frame.
func (w *Writer) AddFrame(frame Frame) error {
	if !w.fits(len(frame.Entries)) {
		if err := w.seal(); err != nil {
			return err
		}
	}
	w.note(frame.Shard, frame.Stream, len(frame.Entries))
	w.arrived = append(w.arrived, frame.Entries...)
	return nil
}

func (w *Writer) fits(size int) bool {
	return len(w.arrived)+size <= cap(w.arrived) && len(w.order) < cap(w.order)
}

func (w *Writer) note(shard, stream, size int) {
	partition := shard*len(w.outputs.Streams) + stream
	w.sizes[partition] += uint32(size)
	w.order = append(w.order, placed{uint32(partition), uint32(size)})
}

func (w *Writer) seal() error {
	if len(w.order) == 0 {
		return nil
	}
	// next[p] starts as the offset of partition p, and ends as that of p+1.
	next, offset := w.sizes, uint32(0)
	for p, size := range next {
		next[p], offset = offset, offset+size
	}
	data, from := pool.GetOneOfMany(len(w.arrived), min(16*int64(len(w.arrived)), w.outputs.Budget.Limit/64)), w.arrived
	for _, e := range w.order {
		at := next[e.partition]
		next[e.partition] = at + e.size
		copy(data[at:], from[:e.size])
		from = from[e.size:]
	}
	b, err := w.outputs.keep(data, next)
	w.blocks = append(w.blocks, b)
	w.bytes += int64(len(data))
	w.arrived, w.order = w.arrived[:0], w.order[:0]
	clear(w.sizes)
	return err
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
