package packed

import "bytes"

// SkipBack, going backwards, passes over the rest of the current page down to its first
// entry, if they are live and no other entry lies among them. It returns how many entries it has left behind.
func (it *Iter) SkipBack() int {
	p := it.sources[0].place
	if p == nil || p.at == 0 || it.Deleted() {
		return 0
	}
	first := p.page.Key(0)
	if bytes.Compare(first, it.lo) < 0 || len(it.sources) > 1 && bytes.Compare(first, it.sources[1].key) <= 0 {
		return 0
	}
	skipped := p.at
	p.at = 0
	it.sources[0].follow()
	return skipped
}
