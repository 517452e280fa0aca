// Package lanes has the loops over columns of integers that a load spends the most time in.
// Each is plain Go, and with AVX2 or AVX-512 leaves all but the last few values to a twin in assembly.
package lanes

import (
	"bytes"
	"unsafe"
)

// Wide is how many of n entries may be left to routines that need AVX2.
func Wide(n int) int {
	if !HasAVX2 {
		return 0
	}
	return n &^ 7
}

// Eights is Wide for those that need AVX-512.
func Eights(n int) int {
	if !Has512 {
		return 0
	}
	return n &^ 7
}

// sixteens is Eights for the routines that are unrolled once.
func sixteens(n int) int { return Eights(n) &^ 15 }

// Bounds returns the least and the most of some values, at least one, and the bits in which they differ.
func Bounds(values []int64) (least, most, differing int64) {
	if sixteens(len(values)) > 0 {
		return bounds512(values)
	}
	first := values[0]
	least, most = first, first
	if n := Wide(len(values)); n > 0 {
		// AVX2 has one step for the lesser of doubles, but not of integers. The two order alike if their highest two bits are clear.
		if uint64(first)>>62 == 0 {
			least, most, differing = boundsAsDoubles(values[:n])
		}
		if uint64(first|differing)>>62 != 0 {
			least, most, differing = boundsWide(values[:n])
		}
		values = values[n:]
	}
	for _, v := range values {
		least, most, differing = min(least, v), max(most, v), differing|(v^first)
	}
	return least, most, differing
}

// Pack sets in each word the bits (value - least) >> down << up.
func Pack(words, values []int64, least int64, down, up uint) {
	words = words[:len(values)]
	if n := sixteens(len(values)); n > 0 {
		pack512(words, values[:n], least, down, up)
		words, values = words[n:], values[n:]
	}
	n := Wide(len(values))
	if n > 0 {
		packWide(words, values[:n], least, down, up)
	}
	for i := n; i < len(values); i++ {
		words[i] |= int64(uint64(values[i]-least) >> down << up)
	}
}

// Unpack sets each value to width bits of a pair of words, from the at'th highest on, shifted up and added to least.
// The second words matter only if the bits reach into them.
func Unpack(values, first, second []int64, at, width, shift uint, least int64) {
	first, second = first[:len(values)], second[:len(values)]
	if n := sixteens(len(values)); n > 0 {
		unpack512(values[:n], first, second, at, 64-width, shift, least)
		values, first, second = values[n:], first[n:], second[n:]
	}
	n := Wide(len(values))
	if n > 0 {
		unpackWide(values[:n], first, second, at, 64-width, shift, least)
	}
	for i := n; i < len(values); i++ {
		values[i] = int64((uint64(first[i])<<at|uint64(second[i])>>(64-at))>>(64-width)<<shift) + least
	}
}

// Alike reports whether some values, at least one, are all the same. They must have no padding or pointers.
func Alike[T comparable](values []T) bool {
	if values[0] != values[len(values)-1] {
		return false
	}
	size := int(unsafe.Sizeof(values[0]))
	all := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), size*len(values))
	return bytes.Equal(all[size:], all[:len(all)-size])
}

// AddToAll adds a term to each sum.
func AddToAll(sums []uint64, term uint64) {
	Rebase(unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(sums))), len(sums)), -int64(term), 0)
}

// Fill sets every value to v.
func Fill[T any](values []T, v T) {
	if len(values) > 0 {
		values[0] = v
	}
	for n := 1; n < len(values); n *= 2 {
		copy(values[n:], values[:n])
	}
}

// Prefetch starts to load the first and the last word of the record that each item names in the bits of mask.
// The words are stride to a record.
func Prefetch(words []int64, stride int, items []uint64, mask uint64) {
	prefetch(words, stride, items, mask)
}

// PrefetchAll starts to load all of some memory. A loop that reads it runs out of instructions to overlap far sooner.
func PrefetchAll[T any](s []T) {
	prefetchLines(unsafe.Pointer(unsafe.SliceData(s)), len(s)*int(unsafe.Sizeof(s[0])))
}
