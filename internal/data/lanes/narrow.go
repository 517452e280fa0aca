package lanes

import "math/bits"

// Narrow makes each value (value - base) >> shift, and appends the positions of those that then need more bits than width.
func Narrow(past, values []int64, base int64, shift, width uint) []int64 {
	at := 0
	for n := Wide(len(values)); at < n; at += min(64, n-at) {
		for wider := narrowWide(values[at:min(at+64, n)], base, shift, width); wider != 0; wider &= wider - 1 {
			past = append(past, int64(at+bits.TrailingZeros64(wider)))
		}
	}
	for ; at < len(values); at++ {
		if values[at] = (values[at] - base) >> shift; uint64(values[at])>>width != 0 {
			past = append(past, int64(at))
		}
	}
	return past
}

// Widen undoes Narrow.
func Widen(values []int64, base int64, shift uint) {
	Unpack(values, values, values, 0, 64, shift, base)
}

// Rebase is Narrow for values that all fit, and of which none is below base.
func Rebase(values []int64, base int64, shift uint) {
	n := Wide(len(values))
	if n > 0 {
		rebaseWide(values[:n], base, shift)
	}
	for i := n; i < len(values); i++ {
		values[i] = int64(uint64(values[i]-base) >> shift)
	}
}
