package packed

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/data/pages"
)

// A night's entries lie in every page of a merged run, so taking them out would rewrite all of it. Instead each page
// gets a mask, which has a bit for each entry that is gone. The masks are records of their own, after all the others
// of the run, so they are stored without touching its file.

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
	if p.masksOf != run { // or a seek past the last mask would read the next run's file
		p.masksOf = run
		p.masks.SetBounds(run.id.appendKey(nil, kindMask, nil), run.Records().End)
	}
	p.target = run.id.appendKey(p.target[:0], kindMask, p.bound)
	if !p.masks.SeekGE(p.target) || !bytes.Equal(p.masks.Key(), p.target) {
		return p.masks.Error()
	}
	value, err := p.masks.ValueAndErr()
	copy(p.mask[:], value)
	p.kept = p.mask.without(p.kept)
	return err
}

// RecordWriter is a batch or an SST.
type RecordWriter interface {
	Set(key, value []byte) error
	DeleteRange(start, end []byte) error
}

// WriteMasks writes the records that take the covered entries out of the run, and returns the run as it will then be.
func (c *Cover) WriteMasks(w RecordWriter, now int64) (*Run, error) {
	if err := c.checkEmptied(); err != nil {
		return nil, err
	}
	run := *c.run.lane[0]
	intact := run.Intact() && len(c.emptied) == 0
	run.Erased += c.Entries
	run.Masks = Masks{run.Masks.Entries + c.Entries, run.Masks.Bytes + c.bytes, cmp.Or(run.Masks.Since, now), intact}
	value, err := cbor.Marshal(run.Masks)
	err = errors.Join(err, w.Set(run.id.appendKey(nil, kindMasks, nil), value))
	for _, page := range c.masked {
		if err == nil {
			err = w.Set(run.id.appendKey(nil, kindMask, page.bound), page.mask)
		}
	}
	for _, emptied := range c.emptied {
		if err == nil {
			end := append(slices.Clip(emptied.last), 0)
			err = w.DeleteRange(run.id.appendKey(nil, kindPage, emptied.first), run.id.appendKey(nil, kindPage, end))
		}
	}
	return &run, err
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
	return next, errors.Join(err, it.Error())
}

// MarkShrinking goes with EraseMasked. It adds the change to a batch, and returns the run as it will then be.
func (r Run) MarkShrinking(batch *pebble.Batch) (*Run, error) {
	r.Masks.PagesIntact = false
	value, err := cbor.Marshal(r.Masks)
	return &r, errors.Join(err, batch.Set(r.id.appendKey(nil, kindMasks, nil), value, nil))
}

// MarkShrunk is MarkShrinking, after EraseMasked of all pages.
func (r Run) MarkShrunk(batch *pebble.Batch) (*Run, error) {
	r.Masks = Masks{Entries: r.Masks.Entries}
	return r.MarkShrinking(batch)
}
