package packed

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/pages"
)

// Cover is the entries of a run whose keys some deletions have. It reads the store as it was when it was made.
type Cover struct {
	iter      *Iter
	run       *place
	deletions []*place
	pause     func() error
	// pages has the covered entries of each page that has some, by its bound.
	pages map[string]*marks

	// Entries is how many Find has found.
	Entries int64
}

// marks has a bit for each entry of a page.
type marks [pages.MaxEntries / 64]uint64

func (m *marks) has(i int) bool { return m[i/64]>>(i%64)&1 == 1 }

func (m *marks) count() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

// NewCover returns one in which nothing has been found yet. It calls pause for each page that it reads.
func NewCover(db *pebble.DB, run *Run, deletions []*Run, pause func() error) (*Cover, error) {
	iter, err := NewRunIter(db, Runs{}.With(run))
	if err != nil {
		return nil, err
	}
	iter.enter(run.Prefix())
	c := &Cover{iter: iter, run: iter.places[0], pause: pause, pages: map[string]*marks{}}
	for _, lane := range Arrange(deletions) {
		c.deletions = append(c.deletions, newPlace(lane, iter.records, nil))
	}
	iter.places = append(iter.places, c.deletions...) // for their errors and their memory
	return c, nil
}

// Find reads only the pages that a deletion may fall in.
func (c *Cover) Find() error {
	_, err := c.FindFrom(c.run.lane[0].First, math.MaxInt)
	return err
}

// FindFrom is Find from a key on, in at most so many pages. It returns the key to go on from, or nil.
func (c *Cover) FindFrom(key []byte, most int) (next []byte, _ error) {
	for from, more := c.next(key); more && c.run.open(0, from); most-- {
		if most == 0 {
			return slices.Clone(from), c.iter.Error()
		}
		whole := c.markPage()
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
func (c *Cover) markPage() (whole bool) {
	var found marks
	page := &c.run.page
	for k := 0; k < len(c.deletions) && !whole; k++ {
		d := c.deletions[k]
		for i, passed, valid := 0, 0, d.skipTo(page.Key(0)); valid && i < page.Len(); {
			switch order := bytes.Compare(page.Key(i), d.key()); {
			case order == 0:
				found[i/64] |= 1 << (i % 64)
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
		if whole = found.count() == page.Len(); whole {
			c.deletions[0], c.deletions[k] = d, c.deletions[0]
		}
	}
	if n := found.count(); n > 0 {
		c.pages[string(c.run.bound)], c.Entries = new(found), c.Entries+int64(n)
	}
	return whole
}

// stepsBeforeSearch is how many keys one side passes in a row before a search is cheaper.
const stepsBeforeSearch = 8

// Pages is how many have a covered entry.
func (c *Cover) Pages() int { return len(c.pages) }

// Erase gives the covered entries to an eraser.
func (c *Cover) Erase(e *Eraser) error {
	for bound, covered := range c.pages {
		if !c.run.open(0, []byte(bound)) {
			return cmp.Or(c.run.err, damaged("the page under %.64x is gone", bound))
		}
		for c.run.at = range c.run.page.Len() {
			if covered.has(c.run.at) {
				e.eraseAt(c.run)
			}
		}
	}
	return nil
}

// Target is that of a copy which takes the run's place.
func (c *Cover) Target() (Target, error) {
	run := c.run.lane[0]
	target, err := c.iter.TargetForAll(run.writtenAt())
	target.File, target.stamp = run.File(), run.stamp
	return target, err
}

// eachLeft visits the pages that lose nothing, and the other entries that are not covered.
func (c *Cover) eachLeft(whole func(p *place, encoded []byte) error, entry func(key, payload []byte) error) (err error) {
	p := c.run
	for more := p.open(0, nil); more && err == nil; more = p.open(0, append(p.bound, 0)) {
		covered := c.pages[string(p.bound)]
		if covered == nil {
			if encoded := p.stored(); p.err == nil {
				err = whole(p, encoded)
			}
		}
		for i := 0; covered != nil && i < p.page.Len() && err == nil; i++ {
			if !covered.has(i) {
				payload, failure := p.payload(i)
				err = cmp.Or(failure, entry(p.page.Key(i), payload))
			}
		}
		err = cmp.Or(err, c.pause())
	}
	return cmp.Or(err, p.err)
}

// Copy writes what is left of the run.
func (c *Cover) Copy(w *Writer) error {
	return c.eachLeft(func(p *place, encoded []byte) error { return w.addPage(&p.page, encoded) }, w.Add)
}

// CheckCopy reads that file back, and closes it.
func (c *Cover) CheckCopy(file *Iter) (err error) {
	defer func() { err = errors.Join(err, file.Close()) }()
	file.enter(c.iter.prefix)
	if len(file.places) != 1 {
		return faultyCopy("is no run of its index")
	}
	copied := file.places[0]
	valid := copied.seekGE(nil, nil)
	err = c.eachLeft(func(p *place, encoded []byte) error {
		if !valid || copied.at > 0 || !bytes.Equal(copied.bound, p.page.Key(p.page.Len()-1)) || !bytes.Equal(copied.stored(), encoded) {
			return faultyCopy("lacks the page under %.64x", p.bound)
		}
		copied.at = copied.page.Len() - 1
		valid = copied.next(nil)
		return nil
	}, func(key, payload []byte) error {
		if !valid || !bytes.Equal(copied.key(), key) {
			return faultyCopy("lacks key %.64x", key)
		} else if value, err := copied.payload(copied.at); err != nil || !bytes.Equal(value, payload) {
			return cmp.Or(err, faultyCopy("has another value for key %.64x", key))
		}
		valid = copied.next(nil)
		return nil
	})
	if err == nil && valid {
		err = faultyCopy("has entries that the run lacks")
	}
	return cmp.Or(err, file.CheckFilters())
}

func faultyCopy(format string, args ...any) error {
	return fault.New(fault.Internal, "a run is kept, since its copy "+format, args...)
}

// Close releases it.
func (c *Cover) Close() error { return c.iter.Close() }
