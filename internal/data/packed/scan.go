package packed

import (
	"bytes"
	"math/bits"

	"bulkhead/internal/data/columns"
)

// atWholePage returns the place that it is at, going forwards, if that is at the first entry of a page. It returns nil
// if another entry lies among the page's, or the span ends within it.
func (it *Iter) atWholePage() *place {
	p := it.sources[0].place
	if p == nil || p.at != 0 {
		return nil
	}
	last := p.page.Key(p.page.Len() - 1)
	if !below(last, it.hi) || len(it.sources) > 1 && bytes.Compare(last, it.sources[1].key) >= 0 {
		return nil
	}
	return p
}

func (it *Iter) toPageEnd() {
	s := &it.sources[0]
	s.place.at = s.place.page.Len() - 1
	s.follow()
}

// stepAmongOthers is NextKey for several sources, while they stay on their pages and the heads of their keys decide. If not, it doesn't move.
func (it *Iter) stepAmongOthers() bool {
	s := it.sources
	p := s[0].place
	if p == nil || s[0].sameHead(&s[1]) || !p.step(it.hi) {
		return false
	}
	key := p.key()
	hi, lo := columns.Head(key)
	n := countBelow(s[1:], hi, lo)
	if n+1 < len(s) && s[n+1].hi == hi && s[n+1].lo == lo || n > 0 && len(s) > 2 && s[1].sameHead(&s[2]) {
		p.at--
		return false
	}
	version, deletes := p.version(), s[0].deletes
	for i := range n {
		s[i] = s[i+1]
	}
	moved := &s[n]
	moved.key, moved.version, moved.place, moved.deletes, moved.hi, moved.lo = key, version, p, deletes, hi, lo
	return true
}

func (s *source) sameHead(other *source) bool { return s.hi == other.hi && s.lo == other.lo }

// countBelow takes no branch that a search would guess wrong.
func countBelow(sources []source, hi, lo uint64) (n int) {
	for k := range sources {
		_, below := bits.Sub64(sources[k].lo, lo, 0)
		_, below = bits.Sub64(sources[k].hi, hi, below)
		n += int(below)
	}
	return n
}
