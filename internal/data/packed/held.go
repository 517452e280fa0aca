package packed

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/memory"
)

// Each batch adds a run to every shard, and each later write, read or import asks that run's filter. A seek in the
// store would cost hundreds of times the question, so the filters of small runs are held in memory.

// SmallRun is the entries below which a run's filters are held.
const SmallRun = 1 << 15

// heldShare is the inverse of the share of a node's memory that they may take.
const heldShare = 64

// filterSlot has a run's filters, each under the last key that it covers, or nil. A run only ever loses keys, so all
// copies of it share one slot.
type filterSlot struct{ atomic.Pointer[[]record] }

// heldFilters has the slots that are filled.
var heldFilters filterCache

type filterCache struct {
	mu       sync.Mutex
	slots    []*filterSlot
	bytes    int64
	refusals int
}

// admit reports whether there is room to fill a slot. A full cache is emptied only after it has refused several times
// as many as it holds, so reloading stays a small part of the work however many runs there are.
func (c *filterCache) admit(slot *filterSlot, size int64) bool {
	const patience, withoutLimit = 4, 1 << 30
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes+size > cmp.Or(memory.Total(), withoutLimit)/heldShare {
		c.refusals++
		if c.refusals < patience*len(c.slots) {
			return false
		}
		for _, held := range c.slots {
			held.Store(nil)
		}
		c.slots, c.bytes, c.refusals = nil, 0, 0
	}
	c.slots, c.bytes = append(c.slots, slot), c.bytes+size
	return true
}

func (r *Run) heldFilters() *[]record {
	if r.filters == nil {
		return nil
	}
	return r.filters.Load()
}

// heldFiltersOf returns all of a run's filters, or nil if they must be sought in the store.
func (p *place) heldFiltersOf(r *Run) *[]record {
	const overhead = 256
	if r.filters == nil || r.Entries >= SmallRun {
		return nil
	}
	if held := r.filters.Load(); held != nil || !heldFilters.admit(r.filters, overhead+r.Entries*filterBits/8) {
		return held
	}
	var all []record
	for next := filtersOf(r, p.records); len(all) == 0 || !bytes.Equal(all[len(all)-1].key, r.Last); {
		filter, bound, err := next()
		if err != nil {
			p.err = err
			return nil
		}
		if bound == nil {
			break
		}
		all = append(all, record{bound, append([]byte{}, filter...)})
	}
	r.filters.Store(&all)
	return &all
}

// filterAmong is place.filter for a run whose filters are held.
func filterAmong(filters []record, r *Run, key []byte) (filter, bound []byte) {
	i, _ := slices.BinarySearchFunc(filters, key, func(f record, key []byte) int { return bytes.Compare(f.key, key) })
	if i == len(filters) {
		return nil, r.Last
	}
	return filters[i].value, filters[i].key
}
