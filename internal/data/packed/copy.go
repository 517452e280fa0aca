package packed

import (
	"cmp"
	"slices"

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
	// versions has those of the same entries, if the run is to keep them.
	versions []int64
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
	if c.w.run.Versioned {
		c.versions = append(c.versions, int64(it.Version()))
	}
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
	versions := c.versions
	c.size, c.versions = 0, c.versions[:0]
	return c.w.addBatch(c.gatherer.Batch(), versions)
}
