package packed

import (
	"bytes"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// Every write seeks its keys on every replica, and an old table that takes batches has dozens of lanes.

// LookUpThrough lets the seeks of single keys ask an index's union filters, as an import's check does.
func (it *Iter) LookUpThrough(unionsOf func(key []byte) []*Union) { it.unionsOf = unionsOf }

// keySeeker is for a span of one key, which most lanes lack. A filter costs less than a page.
func (it *Iter) keySeeker() func(*place) bool {
	it.key = append(it.key[:codec.PrefixLen], it.hi...)
	hash := mvcc.Filter{}.Hash(it.key)
	denied := it.deniedByUnions(hash)
	return func(p *place) bool { return !slices.Contains(denied, p) && p.seekKey(it.lo, it.hi, hash) }
}

// deniedByUnions returns places that lack the span's key. A union that cannot be read is left for an import to discard.
func (it *Iter) deniedByUnions(hash uint64) (denied []*place) {
	const worthARead = 3 // runs
	if it.unionsOf == nil || len(it.places) < worthARead {
		return nil
	}
	for _, union := range it.unionsOf(it.prefix) {
		covered := slices.DeleteFunc(slices.Clone(it.places), func(p *place) bool {
			run := p.lane.around(it.lo)
			return run == nil || !union.Covers(run)
		})
		if len(covered) < worthARead {
			continue
		}
		groups, err := union.Groups(hash, it.lo)
		for _, p := range covered {
			if err == nil && groups>>union.groupOf(p.lane.around(it.lo))&1 == 0 {
				denied = append(denied, p)
			}
		}
	}
	return denied
}

// seekKey is seekGE for a span of one key, and asks the filter first.
func (p *place) seekKey(key, after []byte, hash uint64) bool {
	run := p.lane.around(key)
	if p.err != nil || run == nil {
		return false
	}
	if p.covers(key) {
		return p.seekGE(key, after)
	}
	passes := func() bool {
		filter, _ := p.filter(run, key)
		return len(filter) == 0 || mvcc.Filter{}.Has(filter, hash)
	}
	if run.heldFilters() != nil && !passes() {
		return false
	}
	// Without an end, each seek would open the next file in every level of the store.
	own := run.Records()
	p.records.SetBounds(own.Start, own.End)
	defer p.records.SetBounds(firstRecord, nil)
	return passes() && p.seekGE(key, after)
}

// around returns the run whose range has the key, or nil.
func (l Lane) around(key []byte) *Run {
	if i := l.reaching(key); i < len(l) && bytes.Compare(l[i].First, key) <= 0 {
		return l[i]
	}
	return nil
}
