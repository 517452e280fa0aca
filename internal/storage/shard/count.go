package shard

import (
	"context"
	"errors"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
)

// Count returns how many keys the cursor visits in all, and ends it. It shares no step with Next: see packed.Counter.
func (c *Cursor) Count(ctx context.Context) (total int64, _ error) {
	for _, span := range c.spans {
		c.passOver(span)
		keys, err := c.iter.NewCounter(decodePlain).CountUpTo(ctx, nil)
		if err != nil {
			return 0, err
		}
		total += keys
	}
	return total, nil
}

// CountRows is Count for one span of a primary index, with no Where. It takes the word of the runs' heads where it can.
func (c *Cursor) CountRows(ctx context.Context) (int64, error) {
	c.iter.Within(c.spans[0].Lo, c.spans[0].Hi)
	if rows, known, err := c.iter.CountByHeads(ctx, decodePlain); known || err != nil {
		return rows, err
	}
	return c.Count(ctx)
}

// passOver prepares for reading all of a span.
func (c *Cursor) passOver(span Span) {
	if !c.read.Recurs || !c.m.fitsCache(c.iter.Runs().Of(span.Lo)) {
		c.iter.ReadFiles(c.m.newRunFiles(c.state))
	}
	c.iter.Within(span.Lo, span.Hi)
}

// Batches reads a span by column, in key order unless the read is Unordered.
type Batches struct {
	iter *packed.Iter
	// One of these is set.
	merger *packed.Merger
	sifter *packed.Sifter
	// counter may be nil. It has found so many keys, and had caught up when the scan had loaded countedAt bytes.
	counter   *packed.Counter
	keys      int64
	countedAt int
}

// Batches takes over a new cursor with one span. If counted is set, Count may follow.
func (c *Cursor) Batches(layout columns.Layout, counted bool) *Batches {
	if c.read.Denied != nil {
		c.askUnions()
	}
	c.passOver(c.spans[0])
	b := &Batches{iter: c.iter}
	if c.read.Unordered {
		b.sifter = c.iter.NewSifter(layout, decodePlain)
	} else {
		b.merger = c.iter.NewMerger(layout, decodePlain)
	}
	if counted {
		b.counter = c.iter.NewCounter(decodePlain)
	}
	return b
}

// The count follows the scan so closely that it finds the pages still in memory. Each time, it opens a page of
// each lane twice.
const countEvery, countEveryPerLane = 4 << 20, 512 << 10

// Next is that of packed.Merger.
func (b *Batches) Next(ctx context.Context) (batch *columns.Batch, size int, err error) {
	if b.sifter != nil {
		batch, size, err = b.sifter.Next(ctx)
	} else {
		batch, size, err = b.merger.Next(ctx)
	}
	if batch == nil || err != nil || !b.countIsDue() {
		return batch, size, err
	}
	passed := columns.AppendEntry([]byte{}, batch.Key(), batch.Len-1)
	if b.sifter != nil {
		passed = b.sifter.Passed()
	}
	return batch, size, b.countUpTo(ctx, passed)
}

func (b *Batches) countIsDue() bool {
	return b.counter != nil && b.iter.Scanned()-b.countedAt >= countEvery+countEveryPerLane*b.counter.Lanes()
}

func (b *Batches) countUpTo(ctx context.Context, key []byte) error {
	keys, err := b.counter.CountUpTo(ctx, key)
	b.keys, b.countedAt = b.keys+keys, b.iter.Scanned()
	return err
}

// Count is that of Cursor.
func (b *Batches) Count(ctx context.Context) (int64, error) {
	err := b.countUpTo(ctx, nil)
	return b.keys, err
}

// ScanFile visits the entries in a file of a load that Prepared has returned.
func (m *Machine) ScanFile(shard int, load *Load, file LoadFile, visit func(userKey, payload []byte) error) error {
	f, err := m.openRepaired(shard, load, file)
	if err != nil {
		return err
	}
	for valid := f.First(); valid && err == nil; valid = f.Next() {
		var v version
		if v, err = versionAt(f); err == nil {
			err = visit(f.Key(), v.payload)
		}
	}
	return errors.Join(err, f.Close())
}
