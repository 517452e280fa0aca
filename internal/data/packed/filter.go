package packed

import (
	"bytes"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// ErrFilter marks the fault.Corrupt of a filter that is whole but wrong.
var ErrFilter = errors.New("a filter denies a key that its file holds")

// filterCheck asks a run's filters for each of its keys, as a later load would.
// A filter that denied one would let that load store the key again.
type filterCheck struct {
	// next returns the run's next filter and the last key that it covers, which is nil after the last. An empty filter denies nothing.
	next          func() (filter, bound []byte, err error)
	filter, bound []byte
	begun         bool

	keys hashedPage
	last []byte
}

// hashedPage is the keys of a page, which are joined and hashed when first needed.
type hashedPage struct {
	prefix  []byte
	columns []columns.Column
	entries int

	joiner columns.Joiner
	bare   *columns.Column
	hashed []uint64
}

func (p *hashedPage) hashes() []uint64 {
	if p.bare == nil {
		p.bare = p.joiner.Join(p.prefix, p.columns, bareSuffix, p.entries)
		p.hashed = appendHashes(p.hashed[:0], p.bare.Text, p.bare.Cells)
	}
	return p.hashed
}

// key must come after hashes.
func (p *hashedPage) key(i int) []byte {
	bare := p.bare.Cells[i].In(p.bare.Text)
	return bare[codec.PrefixLen : len(bare)-len(bareSuffix)]
}

// page takes the keys of the run's pages, in order.
func (c *filterCheck) page(prefix []byte, key []columns.Column, entries int) (err error) {
	keys := &c.keys
	keys.prefix, keys.columns, keys.entries, keys.bare = prefix, key, entries, nil
	if c.ended() {
		return nil
	} else if c.begun && len(c.filter) == 0 {
		if c.last = columns.AppendEntry(c.last[:0], key, entries-1); bytes.Compare(c.last, c.bound) <= 0 {
			return nil
		}
	}
	hashes := keys.hashes()
	for from := 0; from < entries; {
		for !c.begun || c.bound != nil && bytes.Compare(keys.key(from), c.bound) > 0 {
			if c.filter, c.bound, err = c.next(); err != nil {
				return err
			}
			c.begun = true
		}
		if c.ended() { // a reader then looks at the page
			return nil
		}
		if hashes[from] != (mvcc.Filter{}).Hash(keys.bare.Cells[from].In(keys.bare.Text)) {
			return damaged("%w: a reader hashes %.64x otherwise", ErrFilter, keys.key(from))
		}
		isLater := func(i int) bool { return bytes.Compare(keys.key(from+1+i), c.bound) > 0 }
		to := from + 1 + sort.Search(entries-from-1, isLater)
		if len(c.filter) > 0 {
			if from += untilAnswer(false, c.filter, hashes[from:to]); from < to {
				return damaged("%w: %.64x", ErrFilter, keys.key(from))
			}
		}
		from = to
	}
	return nil
}

// appendHashes is mvcc.Filter's Hash for many keys.
func appendHashes(hashes []uint64, text []byte, bare []columns.Cell) []uint64 {
	return columns.AppendHashes(hashes, text, bare)
}

// ended reports whether no later key has a filter.
func (c *filterCheck) ended() bool { return c.begun && c.bound == nil }

// CheckFilters fails with fault.Corrupt if a filter of the index that it is within denies a key of its run.
func (it *Iter) CheckFilters() error {
	it.sources = it.sources[:0]
	it.openLanes(everyLane)
	for _, p := range it.places {
		for i, run := range p.lane {
			check := filterCheck{next: filtersOf(run, p.records)}
			for more := p.open(i, nil); more && !check.ended(); more = p.open(i, append(p.bound, 0)) {
				if err := check.page(it.prefix, p.page.Keys(), p.page.Len()); err != nil {
					return err
				}
			}
		}
	}
	return it.Error()
}

// AskFilters has one forward scan do what CheckFilters does, with the pages that it opens anyway.
// It reports a wrong filter to denied, and goes on. It must come before Within.
func (it *Iter) AskFilters(denied func(error)) { it.denied = denied }

// askFilters checks the page that was just opened.
func (p *place) askFilters() {
	run := p.lane[p.run]
	if p.asked != run {
		p.asked, p.check.next, p.check.begun = run, filtersOf(run, p.records), false
	}
	if err := p.check.page(run.Prefix(), p.keyColumns(), len(p.kept)); errors.Is(err, ErrFilter) {
		p.denied(err)
		p.denied = nil
	} else {
		p.err = err
	}
	p.reader.unions.expect(run, &p.check.keys)
}

func filtersOf(run *Run, records *pebble.Iterator) func() (filter, bound []byte, err error) {
	var from []byte
	return func() (filter, bound []byte, err error) {
		if !records.SeekGE(run.id.appendKey(nil, kindFilter, from)) {
			return nil, nil, records.Error()
		}
		bound, ok := run.id.keyOf(records.Key(), kindFilter)
		if !ok {
			return nil, nil, nil
		}
		from = append(bytes.Clone(bound), 0)
		filter, err = records.ValueAndErr()
		return bytes.Clone(filter), from[:len(bound)], err
	}
}

// Filtered reports whether a store's run has filters.
func Filtered(db *pebble.DB, run *Run) (bool, error) {
	records, err := db.NewIter(recordBounds())
	if err != nil {
		return false, err
	}
	_, bound, err := filtersOf(run, records)()
	return bound != nil, errors.Join(err, records.Close())
}
