package packed

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// A night's entries lie in every page of a merged run, so taking them out would rewrite all of it. Instead each page
// gets a mask, which has a bit for each entry that is gone. The masks of all of an index's runs lie together, after
// the runs. So a flush stores them in one file, which overlaps no run and sets off no compaction of one.

// The kinds of record in the area of masks.
const (
	kindMasks = 'w' // a run's Masks
	kindMask  = 'x' // + the key of a page: its mask
)

// appendMaskKey is appendKey for those.
func (id *runID) appendMaskKey(dst []byte, kind byte, key []byte) []byte {
	dst = append(append(append(dst, id[:mvcc.IndexKeyLen]...), mvcc.MaskArea), id[mvcc.IndexKeyLen:]...)
	return mvcc.AppendBare(append(dst, kind), key)
}

func (id *runID) maskRecords() pebble.KeyRange {
	return pebble.KeyRange{Start: id.appendMaskKey(nil, kindMasks, nil), End: id.appendMaskKey(nil, kindMask+1, nil)}
}

// maskedRun returns the run that a stored key is about, if that lies in the area of masks.
func maskedRun(stored []byte) (id runID, isMask bool) {
	if len(stored) <= len(id) || stored[mvcc.IndexKeyLen] != mvcc.MaskArea {
		return id, false
	}
	copy(id[copy(id[:], stored[:mvcc.IndexKeyLen]):], stored[mvcc.IndexKeyLen+1:])
	return id, true
}

func seekMasks(iter *pebble.Iterator, id *runID) (masks Masks, _ error) {
	key := id.appendMaskKey(nil, kindMasks, nil)
	if !iter.SeekGE(key) || !bytes.Equal(iter.Key(), key) {
		return masks, cmp.Or(iter.Error(), damaged("run %x has masks but no sum of them", *id))
	}
	value, err := iter.ValueAndErr()
	err = errors.Join(err, wire.Unmarshal(value, &masks))
	return masks, err
}

// DeleteMasks goes with deleting its Records.
func (r *Run) DeleteMasks(batch *pebble.Batch) error {
	if r.Masks.Entries == 0 {
		return nil
	}
	records := r.id.maskRecords()
	return batch.DeleteRange(records.Start, records.End, nil)
}

// addMasked counts entries that have been masked at a time, in Unix seconds.
func (r *Run) addMasked(entries int64, size uint64, now int64) {
	r.Masks = Masks{r.Masks.Entries + entries, r.Masks.Bytes + size, cmp.Or(r.Masks.Since, now), r.Intact()}
	r.Erased += entries
}

func (r *Run) masksRecord() (key, value []byte, err error) {
	value, err = cbor.Marshal(r.Masks)
	return r.id.appendMaskKey(nil, kindMasks, nil), value, err
}

// Masks sums up what has been masked in a run.
type Masks struct {
	// Entries also counts those of the pages that lost all, which are deleted instead. Bytes is about what they take.
	Entries int64  `cbor:"1,keyasint"`
	Bytes   uint64 `cbor:"2,keyasint"`
	// Since is when the first was masked, in Unix seconds.
	Since int64 `cbor:"3,keyasint"`
	// PagesIntact is set until a page is deleted for losing all its entries, or shrunk in its place.
	PagesIntact bool `cbor:"4,keyasint,omitempty"`
}

// mask has a bit for each position in a stored page. It is stored without its trailing zeros.
type mask [pages.MaxEntries / 8]byte

func (m *mask) has(position uint32) bool { return m[position/8]>>(position%8)&1 == 1 }

func (m *mask) add(position uint32) { m[position/8] |= 1 << (position % 8) }

// without filters positions in place. It takes no branch, which would be guessed wrong.
func (m *mask) without(positions []uint32) []uint32 {
	n := 0
	for _, position := range positions {
		positions[n], n = position, n+int(^m[position/8]>>(position%8)&1)
	}
	return positions[:n]
}

func (m *mask) count() (n int) {
	for _, b := range m {
		n += bits.OnesCount8(b)
	}
	return n
}

func (m *mask) encoded() []byte { return bytes.TrimRight(m[:], "\x00") }

// applyMask reads the mask of the page under bound, and takes its entries out of kept.
func (p *place) applyMask(run *Run) (err error) {
	p.mask = mask{}
	if run.Masks.Entries == 0 {
		return nil
	}
	if p.masks == nil { // records must stay at the page
		if p.masks, err = p.records.Clone(pebble.CloneOptions{}); err != nil {
			return err
		}
	}
	if p.masksOf != run { // or a seek past the last mask could read the next index's first page
		p.masksOf = run
		records := run.id.maskRecords()
		p.masks.SetBounds(records.Start, records.End)
	}
	p.target = run.id.appendMaskKey(p.target[:0], kindMask, p.bound)
	if !p.masks.SeekGE(p.target) || !bytes.Equal(p.masks.Key(), p.target) {
		return p.masks.Error()
	}
	value, err := p.masks.ValueAndErr()
	copy(p.mask[:], value)
	p.kept = p.mask.without(p.kept)
	return err
}

// WriteMasks sets, in order, the records that take the covered entries out of the run. It returns the run as it will be
// once its Emptied pages are deleted too.
func (c *Cover) WriteMasks(set func(key, value []byte) error, now int64) (*Run, error) {
	if err := c.checkEmptied(); err != nil {
		return nil, err
	}
	run := *c.run.lane[0]
	run.addMasked(c.Entries, c.bytes, now)
	run.Masks.PagesIntact = run.Masks.PagesIntact && !c.deletesPages()
	key, value, err := run.masksRecord()
	err = errors.Join(err, set(key, value))
	for _, page := range c.masked {
		if err == nil && (!page.whole || !c.deletesPages()) {
			err = set(run.id.appendMaskKey(nil, kindMask, page.bound), page.mask)
		}
	}
	return &run, err
}

// Emptied returns the stored keys of the pages that lose all their entries.
func (c *Cover) Emptied() (ranges []pebble.KeyRange) {
	if !c.deletesPages() {
		return nil
	}
	run := c.run.lane[0]
	for _, pages := range c.emptied {
		ranges = append(ranges, pebble.KeyRange{
			Start: run.PagesFrom(pages.first), End: run.PagesFrom(append(slices.Clip(pages.last), 0)),
		})
	}
	return ranges
}

// Pending reports whether masked entries are still stored.
func (m Masks) Pending() bool { return m.Since != 0 }

// EraseMasked adds to a batch the first few pages of its one run's span, without their masked entries. It returns
// the key to go on from, or nil.
func (it *Iter) EraseMasked(batch *pebble.Batch, most int) (next []byte, err error) {
	eraser := Eraser{readsBack: true}
	for valid := it.First(); valid && most > 0; most-- {
		if p := it.sources[0].place; p.mask != (mask{}) {
			eraser.notePage(p)
		}
		it.toPageEnd()
		valid = it.Next()
	}
	if it.Valid() {
		next = bytes.Clone(it.Key())
	}
	_, err = eraser.Write(batch)
	if err = errors.Join(err, it.Error()); err != nil {
		return nil, err
	}
	return next, it.deleteWhollyMasked(batch, next)
}

// deleteWhollyMasked deletes the pages of its span, up to a user key, that no reader meets since all their entries are
// masked.
func (it *Iter) deleteWhollyMasked(batch *pebble.Batch, upTo []byte) error {
	run := it.places[0].lane[0]
	masks := pebble.KeyRange{Start: run.id.appendMaskKey(nil, kindMask, it.lo), End: run.id.maskRecords().End}
	if upTo != nil {
		masks.End = run.id.appendMaskKey(nil, kindMask, upTo[codec.PrefixLen:])
	}
	return it.eachRecord(masks, func(key, value []byte) error {
		page := run.PagesFrom(key[len(run.id)+2 : len(key)-1])
		if !it.records.SeekGE(page) || !bytes.Equal(it.records.Key(), page) {
			return it.records.Error()
		}
		var gone mask
		copy(gone[:], value)
		encoded, err := it.records.ValueAndErr()
		if err != nil || gone.count() != pages.LenOf(encoded) {
			return err
		}
		return errors.Join(batch.Delete(page, nil), batch.Delete(key, nil))
	})
}

// MarkShrinking goes with EraseMasked. It adds the change to a batch, and returns the run as it will then be.
func (r Run) MarkShrinking(batch *pebble.Batch) (*Run, error) {
	r.Masks.PagesIntact = false
	key, value, err := r.masksRecord()
	return &r, errors.Join(err, batch.Set(key, value, nil))
}

// MarkShrunk is MarkShrinking, after EraseMasked of all pages.
func (r Run) MarkShrunk(batch *pebble.Batch) (*Run, error) {
	if !r.HasStaleKeys() || r.Masks.Since < r.StaleSince {
		r.StaleSince = r.Masks.Since
	}
	r.Masks = Masks{Entries: r.Masks.Entries}
	return r.MarkShrinking(batch)
}
