package pages

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/parquet-go/bitpack"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// The first byte of a sequence of integers is these flags, and a shift.
const (
	byDifference = 0x80
	patched      = 0x40
	shiftMask    = 0x3F
)

const (
	sampleValues = 32
	patchBits    = 24 // about what a value costs that is past the width
)

// integers writes values, which it overwrites, in few bits each.
func (e *encoder) integers(values []int64) {
	stride := len(values)/sampleValues | 1
	if !e.ascends(values, stride) {
		e.frame(values, 0, stride)
		return
	}
	first := values[0]
	for i, next := range values[1:] {
		values[i] = next - values[i]
	}
	e.frame(values[:len(values)-1], byDifference, stride)
	e.out = binary.AppendVarint(e.out, first)
}

// ascends reports whether differences would take fewer bits than values, by every stride'th.
func (e *encoder) ascends(values []int64, stride int) bool {
	n := (len(values) + stride - 2) / stride
	sample, steps, descents := e.ints.Take(n), e.ints.Take(n), 0
	for k := range sample {
		v, step := values[k*stride+1], values[k*stride+1]-values[k*stride]
		if sample[k], steps[k], descents = v, step, descents+int(uint64(step)>>63); descents > n/4 {
			return false
		}
	}
	return n > 0 && cheapest(steps, 1, max(slices.Min(steps), 0), 0).cost < cheapest(sample, 1, slices.Min(sample), 0).cost
}

type framing struct{ width, cost int }

// cheapest chooses the width for values above base from every stride'th of them.
func cheapest(values []int64, stride int, base int64, shift int) framing {
	sample := make([]uint64, 0, 2*sampleValues)
	var all uint64
	for i := 0; i < len(values); i += stride {
		sample = append(sample, uint64((values[i]-base)>>(shift&63)))
		all |= sample[len(sample)-1]
	}
	n, width := len(sample), bits.Len64(all)
	best := framing{width, n * width}
	// Each step makes patches of the widest that are left. Finding every value's width takes some processors far longer.
	for width > 0 {
		past, others := atLeast(sample, 1<<(width-1))
		if past > n/4 {
			break
		} else if width = bits.Len64(others); n*width+past*patchBits < best.cost {
			best = framing{width, n*width + past*patchBits}
		}
	}
	return best
}

// manyAreWidest is a quick way to what cheapest mostly finds: over a quarter of its sample need all the bits that any value does.
func manyAreWidest(values []int64, stride int, least int64, bits int) bool {
	if bits >= 63 {
		return false
	}
	var count, n int64
	for i, half := uint(0), least+1<<(bits-1)-1; i < uint(len(values)); i += uint(stride) {
		count -= (half - values[i]) >> 63
		n++
	}
	return count > n/4
}

// atLeast counts the values from limit up, and returns the bits of the others.
//
//go:noinline
func atLeast(values []uint64, limit uint64) (count int, others uint64) {
	count = len(values)
	for _, v := range values {
		_, below := bits.Sub64(v, limit, 0)
		count, others = count-int(below), others|v&-below
	}
	return count, others
}

// frame writes values as distances from a base. With a stride, it judges the width by a
// sample, and what is past it follows as patches. Without, every value fits.
func (e *encoder) frame(values []int64, flags byte, stride int) {
	least, top, differing := lanes.Bounds(values)
	base := least
	if flags == byDifference && base < 0 { // the few descents become patches
		base, differing = 0, differing|values[0]
	}
	shift := bits.TrailingZeros64(uint64(differing)) & shiftMask
	widest := bits.Len64(uint64((top - base) >> shift))
	width := widest
	if stride > 0 && differing != 0 && (base != least || !manyAreWidest(values, stride, base, shift+widest)) {
		width = cheapest(values, stride, base, shift).width
	}

	var places []int64
	if width < widest || base != least || widest == 64 {
		places = lanes.Narrow(e.ints.Take(len(values))[:0], values, base, uint(shift), uint(width))
	} else if width > 0 {
		lanes.Rebase(values, base, uint(shift))
	}
	highs := e.ints.Take(len(places))
	for i, place := range places {
		highs[i] = values[place] >> width
		values[place] -= highs[i] << width
	}
	if len(places) > 0 {
		flags |= patched
	}
	e.out = binary.AppendVarint(append(e.out, flags|byte(shift), byte(width)), base)
	if width > 0 {
		bitpack.Pack(columns.Extend(&e.out, bitpack.ByteCount(uint(width*len(values)))), values, uint(width))
	}
	if len(places) > 0 {
		e.out = binary.AppendUvarint(e.out, uint64(len(places)))
		e.frame(places, 0, 0)
		e.frame(highs, 0, 0)
	}
}

// integers reads a sequence of n, at least one.
func (d *decoder) integers(n int) []int64 {
	values := d.ints.Take(n)
	flags := d.byte()
	if flags&byDifference == 0 {
		d.frame(values, flags)
		return values
	}
	d.frame(values[1:], flags)
	values[0] = d.varint()
	var sum int64
	for i, step := range values {
		sum += step
		values[i] = sum
	}
	return values
}

func (d *decoder) frame(values []int64, flags byte) {
	width, base := uint(d.byte()), d.varint()
	packed := d.bytes(bitpack.ByteCount(width * uint(len(values))))
	switch {
	case width > 64:
		d.fail()
	case width == 0 || len(packed) == 0:
		clear(values)
	default:
		if cap(packed)-len(packed) < bitpack.PaddingInt64 { // which it may read, but does not use
			d.padded = slices.Grow(append(d.padded[:0], packed...), bitpack.PaddingInt64)
			packed = d.padded
		}
		bitpack.Unpack(values, packed[:len(packed)+bitpack.PaddingInt64], width)
	}
	if flags&patched != 0 {
		places, highs := d.patches(len(values))
		for i, place := range places {
			values[place] |= highs[i] << width
		}
	}
	if shift := flags & shiftMask; shift != 0 || base != 0 {
		lanes.Widen(values, base, uint(shift))
	}
}

// patches reads those of a sequence of n.
func (d *decoder) patches(n int) (places, highs []int64) {
	count := d.count(n)
	places, highs = d.ints.Take(count), d.ints.Take(count)
	d.frame(places, d.byte()&shiftMask)
	d.frame(highs, d.byte()&shiftMask)
	return d.below(places, n), highs
}
