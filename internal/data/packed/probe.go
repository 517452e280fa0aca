package packed

import (
	"bytes"
	"sort"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// AppendShared appends those of the bare keys that a run has. They ascend, lie in
// the index that it is within, and come with their mvcc.Filter hashes. It loses its position.
func (it *Iter) AppendShared(shared, bare [][]byte, hashes []uint64) ([][]byte, error) {
	it.sources = it.sources[:0]
	key := func(i int) []byte { return bare[i][codec.PrefixLen : len(bare[i])-1] }
	above := func(bound []byte) int {
		return sort.Search(len(bare), func(i int) bool { return bytes.Compare(key(i), bound) > 0 })
	}
	var filter []byte
	for _, p := range it.places {
		for from := 0; from < len(bare) && p.err == nil; {
			run := p.lane.reaching(key(from))
			if run == len(p.lane) {
				break
			}
			stored, bound := p.filter(p.lane[run], key(from))
			filter = append(filter[:0], stored...)
			for to := above(bound); from < to; from++ {
				if len(filter) > 0 && !(mvcc.Filter{}).Has(filter, hashes[from]) {
					continue
				}
				if p.seekGE(key(from), bare[from][codec.PrefixLen:]) {
					shared = append(shared, bare[from])
				}
			}
		}
	}
	return shared, it.Error()
}

// mayHave reports whether key is worth seeking in the lane.
func (p *place) mayHave(key []byte, hash uint64) bool {
	run := p.lane.reaching(key)
	if p.err != nil || run == len(p.lane) || bytes.Compare(key, p.lane[run].First) < 0 {
		return false
	} else if p.covers(key) {
		return true
	}
	filter, _ := p.filter(p.lane[run], key)
	return len(filter) == 0 || mvcc.Filter{}.Has(filter, hash)
}

// filter returns the run's filter for key, if it has filters, and the last key that this covers. Both are valid until a seek.
func (p *place) filter(r *Run, key []byte) (filter, bound []byte) {
	if p.target = r.id.appendKey(p.target[:0], kindFilter, key); p.records.SeekGE(p.target) {
		if bound, ok := r.id.keyOf(p.records.Key(), kindFilter); ok {
			filter, p.err = p.records.ValueAndErr()
			return filter, bound
		}
	}
	p.err = p.records.Error()
	return nil, r.Last
}
