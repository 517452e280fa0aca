package packed

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// Cover is the entries of a run whose keys some newer deletions have, or else those that are retired. It reads the store
// as it was when it was made.
type Cover struct {
	iter      *Iter
	run       *place
	deletions []*place
	pause     func() error
	finder    keyFinder
	// fields has an interval for each field of the deletions' keys, or is nil. candidates are a page's entries within.
	fields     []columns.Interval
	candidates []uint32
	// masked has the pages that lose entries, and emptied the stretches of those that lose all.
	masked         []maskedPage
	emptied        []pageRange
	emptiedEntries int

	// Entries is how many FindFrom has found, and bytes about what they take.
	Entries int64
	bytes   uint64
	// deleted digests the deletions that have found an entry, and hidden the keys that the new masks hide.
	deleted, hidden Digest
}

type maskedPage struct {
	bound, mask []byte
	whole       bool
}

// pageRange is the pages that are stored under keys from first to last.
type pageRange struct{ first, last []byte }

// NewCover returns one in which nothing has been found yet. It calls pause for each page that it reads.
func NewCover(db *pebble.DB, files Files, run *Run, deletions []*Run, pause func() error) (*Cover, error) {
	iter, err := NewRunIter(db, Runs{}.With(run))
	if err != nil {
		return nil, err
	}
	iter.enter(run.Prefix())
	c := &Cover{iter: iter, run: iter.places[0], pause: pause, fields: keyIntervals(run, deletions)}
	c.run.files = files
	for _, lane := range Arrange(deletions) {
		d := newPlace(lane, iter.records, nil)
		d.files = files
		c.deletions = append(c.deletions, d)
	}
	iter.places = append(iter.places, c.deletions...) // for their errors and their memory
	return c, nil
}

// NewRetiredCover is NewCover for retirements.
func NewRetiredCover(db *pebble.DB, files Files, run *Run, retirements []*Retirement, pause func() error) (*Cover, error) {
	c, err := NewCover(db, files, run, nil, pause)
	if err == nil {
		c.iter.retiring.seen, c.iter.retiring.shown, c.run.onlyChooses = retirements, true, true
	}
	return c, err
}

// ofRetired reports whether NewRetiredCover has made it.
func (c *Cover) ofRetired() bool { return c.run.onlyChooses }

// keyIntervals returns nil unless all the deletions have bounds, and cut their keys as the run does.
func keyIntervals(run *Run, deletions []*Run) (fields []columns.Interval) {
	for _, d := range deletions {
		if run.Bounds == nil || d.Bounds == nil || !bytes.Equal(d.Bounds.KeyLayout, run.Bounds.KeyLayout) {
			return nil
		}
		fields = d.Bounds.WidenKey(fields)
	}
	return fields
}

// readByColumn has the run's keys unpacked, so that only the candidates among them are joined.
func (c *Cover) readByColumn() {
	if !c.ofRetired() && c.run.layout == nil && c.run.open(0, nil) {
		stored := c.run.page.Layout()
		if c.fields != nil && !bytes.HasPrefix(stored.Key, c.run.lane[0].Bounds.KeyLayout) {
			c.fields = nil
		}
		c.run.layout, c.run.only = new(stored.WithRest()), pages.Fields{}
	}
}

// keepCandidates leaves out the entries of the open page that lie outside the deletions' bounds. In an index by
// customer and time, those are all but the nights that have expired.
func (c *Cover) keepCandidates() {
	p := c.run
	if p.batch == nil {
		return
	}
	for i := range columns.Resize(&c.candidates, p.batch.Len) {
		c.candidates[i] = uint32(i)
	}
	for i, interval := range c.fields {
		if field := &p.batch.Columns[i]; field.Numbers != nil && field.Cells == nil {
			c.candidates = field.Within(interval, c.candidates)
		}
	}
	p.batch.Keep(c.candidates)
	p.kept = columns.KeepValues(p.kept, c.candidates)
}

// FindFrom finds the covered entries from a key on, in at most so many pages. It reads only the pages that a deletion
// may fall in. It returns the key to go on from, or nil.
func (c *Cover) FindFrom(key []byte, most int) (next []byte, _ error) {
	c.readByColumn()
	var whole bool
	for from, more := c.next(key); more && c.run.open(0, from); most-- {
		if most == 0 {
			return slices.Clone(from), c.iter.Error()
		}
		whole = c.markPage(whole)
		if from = append(slices.Clone(c.run.bound), 0); !whole {
			from, more = c.next(from)
		}
		if err := c.pause(); err != nil {
			return nil, err
		}
	}
	return nil, c.iter.Error()
}

// next returns the first key from one on that may be covered.
func (c *Cover) next(from []byte) (first []byte, found bool) {
	if c.ofRetired() {
		return from, true
	}
	for _, d := range c.deletions {
		if d.skipTo(from) && (!found || bytes.Compare(d.key(), first) < 0) {
			first, found = d.key(), true
		}
	}
	return first, found
}

// skipTo is seekGE with no end, for keys that ascend.
func (p *place) skipTo(key []byte) bool {
	return p.run >= 0 && p.at < p.page.Len() && bytes.Compare(p.key(), key) >= 0 || p.seekGE(key, nil)
}

// findDeleted adds the deleted entries of the open page to a mask, and counts them. Most pages of a night that is
// removed lose all by one lane, which it then tries first, and leaves the others unread.
func (c *Cover) findDeleted(gone *mask) (found int) {
	entries := len(c.run.kept)
	c.keepCandidates()
	if len(c.run.kept) == 0 {
		return 0
	}
	c.finder.reset(c.run.keyColumns(), len(c.run.kept))
	for k := 0; k < len(c.deletions) && found < entries; k++ {
		d := c.deletions[k]
		if found += c.markDeleted(d, gone); found == entries {
			c.deletions[0], c.deletions[k] = d, c.deletions[0]
		}
	}
	var stored mask
	copy(stored[:], gone.encoded())
	for i := 0; i < len(c.run.kept) && found > 0; i++ {
		if stored.has(c.run.kept[i]) {
			c.hidden.addKey(c.finder.key(i))
		}
	}
	return found
}

// findRetired is findDeleted for just the entries that readers already pass over. It reads no key, so it only counts.
func (c *Cover) findRetired(gone *mask) (found int) {
	p := c.run
	for i, retiredAt := range p.retiredAt {
		if retiredAt != 0 {
			gone.add(uint32(i))
			found++
		}
	}
	c.deleted.Entries += int64(found)
	c.hidden.Entries += int64(gone.count() - p.mask.count())
	return found
}

// markPage reports whether all of the open page is covered.
func (c *Cover) markPage(followsWhole bool) (whole bool) {
	entries, gone, find := len(c.run.kept), c.run.mask, c.findDeleted
	if c.ofRetired() {
		find = c.findRetired
	}
	found := find(&gone)
	if found == 0 {
		return false
	}
	whole = found == entries
	c.Entries += int64(found)
	c.bytes += uint64(found * c.run.storedSize / (entries + c.run.mask.count()))
	if whole {
		c.emptiedEntries += found
	}
	bound := bytes.Clone(c.run.bound)
	c.masked = append(c.masked, maskedPage{bound, bytes.Clone(gone.encoded()), whole})
	switch {
	case !whole:
	case followsWhole:
		c.emptied[len(c.emptied)-1].last = bound
	default:
		c.emptied = append(c.emptied, pageRange{bound, bound})
	}
	return whole
}

// markDeleted adds the entries of the open page that one lane of deletions covers to a mask, and counts them.
func (c *Cover) markDeleted(d *place, gone *mask) (found int) {
	f := &c.finder
	last := f.key(len(f.words) - 1)
	for i, missed, valid := 0, 0, d.skipTo(f.key(0)); valid; {
		key := d.key()
		if bytes.Compare(key, last) > 0 {
			break
		}
		at, there := f.find(i, key)
		if position := c.run.kept[at]; there && !gone.has(position) && c.run.versionOf(at) < d.version() {
			gone.add(position)
			found++
			c.deleted.addKey(key)
		}
		if there || at > i {
			i, missed = at, 0
		}
		missed++
		if missed <= stepsBeforeSearch {
			valid = d.next(nil)
		} else {
			valid = d.seekGE(f.key(i), nil)
		}
	}
	return found
}

// stepsBeforeSearch is how many deletions may fall between two entries before a search is cheaper.
const stepsBeforeSearch = 8

// keyFinder finds ascending keys in a page. It passes over the others by one word of each, as a stretchSorter would.
type keyFinder struct {
	joiner columns.Joiner
	keys   *columns.Column
	shared uint32
	words  []uint64
}

func (f *keyFinder) reset(keys []columns.Column, n int) {
	f.keys = f.joiner.Join(nil, keys, nil, n)
	f.shared = uint32(len(commonPrefix(f.key(0), f.key(n-1))))
	words := columns.Resize(&f.words, n)
	for i, cell := range f.keys.Cells {
		words[i] = wordAfter(f.keys.Text, cell, f.shared)
	}
}

func (f *keyFinder) key(i int) []byte { return f.keys.Cells[i].In(f.keys.Text) }

// find returns the first entry from one on that is not below a key, which must lie between the page's first and last.
func (f *keyFinder) find(from int, key []byte) (at int, there bool) {
	word, _ := columns.Head(key[f.shared:])
	for at = from; f.words[at] < word; {
		at++
	}
	for ; ; at++ {
		if order := bytes.Compare(f.key(at), key); order >= 0 {
			return at, order == 0
		}
	}
}

// Check fails unless what was found has, by count and digest, the keys of the deletions that found it.
func (c *Cover) Check() error {
	if c.hidden != c.deleted || c.hidden.Entries != c.Entries {
		return errOvermasked
	}
	return nil
}

// deletesPages reports whether the pages that lose all their entries are deleted. A few among many that lose some, such
// as a large customer's, are only masked, so that the run's file stays as it is.
func (c *Cover) deletesPages() bool { return 2*int64(c.emptiedEntries) > c.Entries }

// checkEmptied counts anew the entries on the pages that are to be deleted, which WriteMasks names by ranges.
func (c *Cover) checkEmptied() error {
	if !c.deletesPages() {
		return nil
	}
	left := c.emptiedEntries
	for _, emptied := range c.emptied {
		for more := c.run.open(0, emptied.first); more && bytes.Compare(c.run.bound, emptied.last) <= 0; {
			left -= len(c.run.kept)
			if err := c.pause(); err != nil {
				return err
			}
			more = c.run.open(0, append(slices.Clone(c.run.bound), 0))
		}
	}
	if left != 0 {
		return cmp.Or(c.iter.Error(), errOvermasked)
	}
	return c.iter.Error()
}

var errOvermasked error = fault.New(fault.Internal, "a run is kept, since a purge would take other entries than were deleted")

// Close releases it.
func (c *Cover) Close() error { return c.iter.Close() }
