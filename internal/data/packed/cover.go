package packed

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
)

// Cover is the entries of a run whose keys some newer deletions have. It reads the store as it was when it was made.
type Cover struct {
	iter      *Iter
	run       *place
	deletions []*place
	pause     func() error
	// masked has the pages that lose some of their entries, and emptied the stretches of pages that lose all.
	masked         []maskedPage
	emptied        []pageRange
	emptiedEntries int

	// Entries is how many FindFrom has found, and bytes about what they take.
	Entries int64
	bytes   uint64
	// deleted digests the deletions that have found an entry, and hidden the keys that the new masks hide.
	deleted, hidden Digest
}

type maskedPage struct{ bound, mask []byte }

// pageRange is the pages that are stored under keys from first to last.
type pageRange struct{ first, last []byte }

// NewCover returns one in which nothing has been found yet. It calls pause for each page that it reads.
func NewCover(db *pebble.DB, files Files, run *Run, deletions []*Run, pause func() error) (*Cover, error) {
	iter, err := NewRunIter(db, Runs{}.With(run))
	if err != nil {
		return nil, err
	}
	iter.enter(run.Prefix())
	c := &Cover{iter: iter, run: iter.places[0], pause: pause}
	c.run.files = files
	for _, lane := range Arrange(deletions) {
		c.deletions = append(c.deletions, newPlace(lane, iter.records, nil))
	}
	iter.places = append(iter.places, c.deletions...) // for their errors and their memory
	return c, nil
}

// FindFrom finds the covered entries from a key on, in at most so many pages. It reads only the pages that a deletion
// may fall in. It returns the key to go on from, or nil.
func (c *Cover) FindFrom(key []byte, most int) (next []byte, _ error) {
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

// next returns the first deleted key from one on.
func (c *Cover) next(from []byte) (first []byte, found bool) {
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

// markPage reports whether all of the open page is covered. Most pages of a night that is removed
// are so by one lane, which it then tries first, and leaves the others unread.
func (c *Cover) markPage(followsWhole bool) (whole bool) {
	page, gone, found := &c.run.page, c.run.mask, 0
	for k := 0; k < len(c.deletions) && !whole; k++ {
		d := c.deletions[k]
		for i, passed, valid := 0, 0, d.skipTo(page.Key(0)); valid && i < page.Len(); {
			switch order := bytes.Compare(page.Key(i), d.key()); {
			case order == 0:
				if position := c.run.kept[i]; !gone.has(position) && c.run.versionOf(i) < d.version() {
					gone.add(position)
					found++
					c.deleted.addKey(d.key())
				}
				i, passed, valid = i+1, 0, d.next(nil)
			case order < 0 && passed > -stepsBeforeSearch:
				i, passed = i+1, min(passed, 0)-1
			case order < 0:
				i = page.Search(d.key())
			case passed < stepsBeforeSearch:
				passed, valid = max(passed, 0)+1, d.next(nil)
			default:
				valid = d.seekGE(page.Key(i), nil)
			}
		}
		if whole = found == page.Len(); whole {
			c.deletions[0], c.deletions[k] = d, c.deletions[0]
		}
	}
	if found == 0 {
		return false
	}
	var stored mask
	copy(stored[:], gone.encoded())
	for i, position := range c.run.kept {
		if stored.has(position) {
			c.hidden.addKey(page.Key(i))
		}
	}
	c.Entries += int64(found)
	c.bytes += uint64(found * c.run.storedSize / c.run.page.StoredLen())
	if whole {
		c.emptiedEntries += found
	}
	switch bound := bytes.Clone(c.run.bound); {
	case !whole:
		c.masked = append(c.masked, maskedPage{bound, bytes.Clone(gone.encoded())})
	case followsWhole:
		c.emptied[len(c.emptied)-1].last = bound
	default:
		c.emptied = append(c.emptied, pageRange{bound, bound})
	}
	return whole
}

// stepsBeforeSearch is how many keys one side passes in a row before a search is cheaper.
const stepsBeforeSearch = 8

// Check fails unless what was found has, by count and digest, the keys of the deletions that found it.
func (c *Cover) Check() error {
	if c.hidden != c.deleted || c.hidden.Entries != c.Entries {
		return errOvermasked
	}
	return nil
}

// checkEmptied counts anew the entries on the pages that are to be deleted, which WriteMasks names by ranges.
func (c *Cover) checkEmptied() error {
	left := c.emptiedEntries
	for _, emptied := range c.emptied {
		for more := c.run.open(0, emptied.first); more && bytes.Compare(c.run.bound, emptied.last) <= 0; {
			left -= c.run.page.Len()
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

// Pages returns how many get a mask, and whether any others lose all their entries.
func (c *Cover) Pages() (masked int, emptied bool) { return len(c.masked), len(c.emptied) > 0 }

// Close releases it.
func (c *Cover) Close() error { return c.iter.Close() }
