package encode

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"
)

// leastSample is how many entries show a writer the shape of their keys.
const leastSample = 64

// primer holds back an index's first entries while they come a few at a time, as at the start of a range of stored rows.
// A writer learns from its first batch. If one learns another shape than the rest, every shard's sort takes twice as long.
// A nil primer holds nothing.
type primer struct {
	layout       columns.Layout
	entries      columns.Cutter
	shards       []uint16
	key, payload []byte
}

func newPrimer(table *codec.Table, index int) *primer {
	if index == 0 {
		return nil
	}
	return &primer{layout: table.Layout(index)}
}

// holdsBack copies a batch that is too small to learn from.
func (p *primer) holdsBack(entries *columns.Batch, shards []uint16) bool {
	if p == nil || entries.Len >= leastSample {
		return false
	}
	for i := range entries.Len {
		p.key, p.payload = columns.AppendEntry(p.key[:0], entries.Key(), i), columns.AppendEntry(p.payload[:0], entries.Payload(), i)
		p.entries.Add(p.key, p.payload)
	}
	p.shards = append(p.shards, shards...)
	return true
}

// isFull reports whether it holds enough to learn from.
func (p *primer) isFull() bool { return len(p.shards) >= leastSample }

// release gives w what is held.
func (p *primer) release(w *segments.Writer) {
	if p != nil && len(p.shards) > 0 {
		w.Add(p.entries.Cut(p.layout), p.shards)
		p.shards = p.shards[:0]
	}
}
