package codec

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

// batcherBytes ends a batch, unless one entry is longer.
const batcherBytes = 128 << 10

// Batcher gathers whole entries into batches. It belongs to one goroutine.
type Batcher struct {
	layout columns.Layout
	cutter columns.Cutter
	visit  func(*columns.Batch) error
}

// NewBatcher returns one for stored rows. Its batches have all of the table's columns, and are valid during the visit.
func (c *Table) NewBatcher(visit func(*columns.Batch) error) *Batcher {
	b, backfiller := &Batcher{layout: c.Layout(0)}, c.NewBackfiller(nil)
	b.visit = func(rows *columns.Batch) error {
		if len(rows.Columns) != len(b.layout.Key)+len(b.layout.Payload) {
			return fault.New(fault.Corrupt, "table %s: some rows have fields that it lacks", c.Schema.Name)
		}
		return backfiller.Each(context.Background(), rows, visit)
	}
	return b
}

// NewRawBatcher returns one that leaves entries as they are, without the columns that were added after them.
func NewRawBatcher(layout columns.Layout, visit func(*columns.Batch) error) *Batcher {
	return &Batcher{layout: layout, visit: visit}
}

// NewKeyBatcher returns one for the keys of a layout alone.
func NewKeyBatcher(layout columns.Layout, visit func(*columns.Batch) error) *Batcher {
	return &Batcher{layout: columns.Layout{Key: layout.Key}, visit: visit}
}

// Add copies an entry, whose key lacks its prefix.
func (b *Batcher) Add(key, payload []byte) error {
	b.cutter.Add(key, payload)
	if b.cutter.Len() < columns.BatchLen && b.cutter.Size() < batcherBytes {
		return nil
	}
	return b.Flush()
}

// Flush visits the entries that are waiting.
func (b *Batcher) Flush() error {
	if b.cutter.Len() == 0 {
		return nil
	}
	return b.visit(b.cutter.Cut(b.layout))
}
