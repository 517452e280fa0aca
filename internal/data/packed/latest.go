package packed

import "bytes"

// A reader that goes backwards through one customer's rows often wants only the last few, which lie in the newest
// runs. So a lane stands among the sources at a key above all of its own, and is read only once that comes first.

// ceiling returns a key above all that a lane has from lo up to hi, or nil if the heads of its runs give none.
func (l Lane) ceiling(lo, hi []byte) (highest []byte) {
	const mostRuns = 2
	for i, run := range l[l.reaching(lo):] {
		if !below(run.First, hi) {
			break
		}
		if run.Bounds == nil || i == mostRuns {
			return nil
		}
		own := run.Bounds.Ceiling(lo, hi)
		if own == nil {
			return nil
		}
		if bytes.Compare(own, highest) > 0 {
			highest = own
		}
	}
	return highest
}

// postpone adds a source that stands for a lane, if it can be read later.
func (it *Iter) postpone(p *place) bool {
	if !it.reverse || len(it.places) == 1 {
		return false
	}
	ceiling := p.lane.ceiling(it.lo, it.hi)
	if ceiling != nil {
		it.sources = append(it.sources, source{key: ceiling, place: p, postponed: true})
	}
	return ceiling != nil
}
