package packed

// SkipPage is TakePage for a reader that only counts. It returns how many entries it has left behind.
func (it *Iter) SkipPage() int {
	p := it.atWholePage()
	if p == nil {
		return 0
	}
	it.toPageEnd()
	return p.at
}
