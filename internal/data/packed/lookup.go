package packed

import (
	"bytes"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/unionfilter"
)

// Most lanes lack a given key, and a filter costs less than a page. A union filter answers for many lanes at once, in
// one block that is a quarter of a run's own filter.

// Unions has the union filters of a store.
type Unions interface {
	// Of returns those of the index that a key belongs to, the newest first.
	Of(key []byte) []*Union
}

// LookUpThrough lets a read of one key ask union filters.
func (it *Iter) LookUpThrough(unions Unions) { it.lookups = unions }

// worthAUnion is the lanes from which opening a union's file costs less than asking their own filters.
const worthAUnion = 3

// manyLanes is the number from which a reader takes a place in each only once it needs that.
const manyLanes = 8

// lookupOfKey is for a span of one key. It lasts until the next Within.
func (it *Iter) lookupOfKey() *lookup {
	if it.lookup != nil {
		return it.lookup
	}
	it.key = append(it.key[:codec.PrefixLen], it.hi...)
	it.lookup = &lookup{cutter: &it.cutter, key: it.lo, after: it.hi, hash: mvcc.Filter{}.Hash(it.key)}
	if it.lookups != nil && len(it.places)+len(it.closed) >= worthAUnion {
		for _, union := range it.lookups.Of(it.prefix) {
			it.lookup.unions = append(it.lookup.unions, askedUnion{Union: union})
		}
	}
	return it.lookup
}

// mayBeIn goes by the heads of a lane's runs, and by the unions.
func (l *lookup) mayBeIn(lane Lane) bool {
	i := lane.reaching(l.key)
	if i == len(lane) || bytes.Compare(l.key, lane[i].First) < 0 {
		return false
	}
	passes, known := l.askUnion(lane[i])
	return passes || !known
}

// lookup seeks one key in one lane after another.
type lookup struct {
	key, after []byte
	hash       uint64
	unions     []askedUnion
	// fields is the key, as cutter has cut it by layout.
	cutter *columns.Cutter
	layout []columns.Field
	fields *columns.Batch
}

// askedUnion has, once it has been asked, the prints with the key's hash.
type askedUnion struct {
	*Union
	asked   bool
	matches []unionfilter.Print
	err     error
}

// seek is seekGE, but asks a filter first.
func (l *lookup) seek(p *place) bool {
	i := p.lane.reaching(l.key)
	if p.err != nil || i == len(p.lane) || bytes.Compare(l.key, p.lane[i].First) < 0 {
		return false
	}
	if p.covers(l.key) {
		return p.seekGE(l.key, l.after)
	}
	run := p.lane[i]
	if run.KeySum == 0 && !l.isWithin(run.Bounds) { // it has no filter
		return false
	}
	passes, known := l.askUnion(run)
	if !known && run.heldFilters() != nil {
		passes, known = l.askFilter(p, run), true
	}
	if known && !passes {
		return false
	}
	// Without an end, each seek would open the next file in every level of the store.
	own := run.Records()
	p.records.SetBounds(own.Start, own.End)
	defer p.records.SetBounds(firstRecord, nil)
	return (known || l.askFilter(p, run)) && p.seekGE(l.key, l.after)
}

// isWithin goes by the key's later fields, such as the time and the id after a customer, which tell nights apart.
func (l *lookup) isWithin(bounds *columns.Bounds) bool {
	if bounds == nil || len(bounds.KeyLayout) < 2 {
		return true
	}
	if !bytes.Equal(l.layout, bounds.KeyLayout) {
		l.cutter.Add(l.key, nil)
		l.layout, l.fields = bounds.KeyLayout, l.cutter.Cut(columns.Layout{Key: bounds.KeyLayout})
	}
	return bounds.MayHaveKey(l.fields)
}

func (l *lookup) askFilter(p *place, run *Run) bool {
	filter, _ := p.filter(run, l.key)
	return len(filter) == 0 || mvcc.Filter{}.Has(filter, l.hash)
}

// askUnion knows nothing if the union cannot be read. The next import discards it.
func (l *lookup) askUnion(run *Run) (passes, known bool) {
	for i := len(l.unions) - 1; i >= 0; i-- { // the oldest covers the most
		u := &l.unions[i]
		group, covers := u.find(run)
		if !covers {
			continue
		}
		if !u.asked {
			u.asked = true
			u.matches, u.err = u.AskOne(l.hash)
		}
		return hasGroup(u.matches, group), u.err == nil
	}
	return false, false
}
