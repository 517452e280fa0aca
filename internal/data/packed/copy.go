package packed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// withRest returns a layout that any entry fits.
func withRest(layout columns.Layout) columns.Layout {
	rest := []columns.Field{columns.Rest}
	return columns.Layout{Key: slices.Concat(layout.Key, rest), Payload: slices.Concat(layout.Payload, rest)}
}

// Copier writes a run of entries that an Iter visits. The Iter only gives their order: their fields go from page to
// page a column at a time, and no payload is ever joined.
type Copier struct {
	w      *Writer
	layout columns.Layout
	// batches has the page of each of the Iter's places, once an entry has been taken from it.
	batches []*columns.Batch
	lanes   []copiedLane
	// picks are yet to be gathered. size is about the bytes of all entries that are not yet written.
	picks    []columns.Pick
	gatherer columns.Gatherer
	size     int
}

type copiedLane struct {
	unpacker pages.Unpacker
	// loads is the place's count when its page was unpacked.
	loads int
}

// NewCopier takes over a writer of the given layout.
func NewCopier(w *Writer, layout columns.Layout) *Copier {
	c := &Copier{w: w, layout: withRest(layout)}
	c.gatherer.Reset(c.layout)
	return c
}

// Take copies the packed entry that it is at. All calls must have the same Iter, within one index.
func (c *Copier) Take(it *Iter) error {
	const batchBytes = 128 << 10
	if c.lanes == nil {
		c.lanes, c.batches = make([]copiedLane, len(it.places)), make([]*columns.Batch, len(it.places))
	}
	p := it.sources[0].place
	if c.batches[p.number] == nil || c.lanes[p.number].loads != p.loads {
		if err := c.unpack(p); err != nil {
			return err
		}
	}
	c.picks = append(c.picks, columns.Pick{Batch: uint16(p.number), Entry: uint16(p.kept[p.at])})
	c.size += p.page.Size() / p.page.Len()
	if p.long { // it must not stay in memory for each lane
		c.gather()
		c.lanes[p.number], c.batches[p.number] = copiedLane{}, nil
	}
	if c.gatherer.Len()+len(c.picks) < columns.BatchLen && c.size < batchBytes {
		return nil
	}
	return c.Flush()
}

func (c *Copier) unpack(p *place) (err error) {
	c.gather()
	lane := &c.lanes[p.number]
	lane.loads = p.loads
	c.batches[p.number], err = lane.unpacker.Unpack(p.stored(), c.layout, nil)
	return cmp.Or(p.err, err)
}

func (c *Copier) gather() {
	c.gatherer.Add(c.batches, c.picks)
	c.picks = c.picks[:0]
}

// Flush passes all that was taken to the writer.
func (c *Copier) Flush() error {
	defer c.gatherer.Reset(c.layout)
	c.gather()
	c.size = 0
	return c.w.AddBatch(c.gatherer.Batch())
}

// Digest stands for a set of entries, in whatever order and pages they lie.
type Digest struct {
	Entries int64
	Sum     uint64
}

type digester struct {
	Digest
	joiner columns.Joiner
	hashes []uint64
}

func (d *digester) add(batch *columns.Batch) {
	if batch.Len == 0 {
		return
	}
	joined := d.joiner.Join(nil, batch.Columns, nil, batch.Len)
	d.hashes = columns.AppendHashes(d.hashes[:0], joined.Text, joined.Cells)
	for _, hash := range d.hashes {
		d.Sum += hash
	}
	d.Entries += int64(batch.Len)
}

// Digest reads the entries that its runs have in the span. It takes one run after another, and so shares no step
// with a merge of them.
func (it *Iter) Digest(ctx context.Context, layout columns.Layout) (_ Digest, err error) {
	var d digester
	var part columns.Batch
	it.sources, layout = it.sources[:0], withRest(layout)
	for _, p := range it.places {
		var unpacker pages.Unpacker
		for more := p.openFrom(p.lane.reaching(it.lo), it.lo, it.hi); more; {
			batch, err := unpacker.Unpack(p.stored(), layout, nil)
			if err = errors.Join(p.err, err, yield.Pause(ctx)); err != nil {
				return Digest{}, err
			}
			batch.Keep(p.kept)
			end := sort.Search(p.page.Len(), func(i int) bool { return !below(p.page.Key(i), it.hi) })
			batch.Slice(&part, min(p.page.Search(it.lo), end), end)
			d.add(&part)
			more = below(p.bound, it.hi) && p.openFrom(p.run, append(p.bound, 0), it.hi)
		}
	}
	return d.Digest, it.Error()
}

// CheckedDigest is Digest for all of a file's one run, with the checks of ReadBack.
func (it *Iter) CheckedDigest(ctx context.Context, layout columns.Layout) (_ Digest, err error) {
	if len(it.places) != 1 {
		return Digest{}, cmp.Or(it.Error(), damaged("it holds no run of its index"))
	}
	var d digester
	run := it.places[0].lane[0]
	check := &runCheck{
		seen: Run{id: run.id}, filters: filterCheck{next: filtersOf(run, it.records)},
		begin: func(*Run) (columns.Layout, error) { return withRest(layout), nil },
		visit: func(batch *columns.Batch) error {
			d.add(batch)
			return yield.Pause(ctx)
		},
	}
	// Each page is sought anew, since the check of the filters moves the same iterator.
	for next := run.PagesFrom(nil); it.records.SeekGE(next); next = run.PagesFrom(append(slices.Clip(check.seen.Last), 0)) {
		bound, isPage := run.id.keyOf(it.records.Key(), kindPage)
		if !isPage {
			break
		}
		encoded, err := it.records.ValueAndErr()
		if err == nil {
			err = check.page(encoded, bound)
		}
		if err != nil {
			return Digest{}, err
		}
	}
	if err := it.records.Error(); err != nil {
		return Digest{}, err
	}
	return d.Digest, check.describedBy(run)
}
