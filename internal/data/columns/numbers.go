package columns

import (
	"encoding/binary"
	"math"
	"math/bits"

	"bulkhead/internal/data/lanes"
)

// Package codec writes an integer as a tag and as few bytes as it needs.
const (
	nullTag      = 0x00
	zeroTag      = 0x20 // below it: negative, of zeroTag-tag bytes, inverted
	lastSmallTag = 0xDF // above it: positive, of tag-lastSmallTag bytes
	maxSmall     = lastSmallTag - zeroTag
)

// tags lets an integer be read with no branch: it is add, plus the next 8 bytes
// after a shift. Only from lo to hi would it be written with that tag again.
var tags = func() (tags [256]struct {
	add, lo, hi int64
	len, shift  uint8
},
) {
	for tag := range tags {
		t, n := &tags[tag], max(zeroTag-tag, tag-lastSmallTag, 0)
		t.len, t.shift = uint8(1+n), uint8(64-8*min(n, 8))
		least, most := int64(1)<<(56-t.shift), int64(1)<<(64-t.shift)-1
		switch {
		case tag == nullTag:
			t.len, t.lo = 1, 1
		case n > 8:
			t.lo = 1
		case n == 0:
			t.add = int64(tag - zeroTag)
			t.lo, t.hi = t.add, t.add
		case tag > lastSmallTag:
			t.lo, t.hi = max(least, maxSmall+1), most&math.MaxInt64
		default:
			t.add, t.lo, t.hi = -most, -(most & math.MaxInt64), -least
		}
	}
	return tags
}()

// MaxNumberLen is the length of an int64, and FractionLen that of an Instant's microseconds.
const MaxNumberLen, FractionLen = 9, 3

// fractionBits is the low bits of an Instant's number, which hold its microseconds.
const fractionBits = 20

// InstantNumber is what a column holds for a time. Such numbers order as the times do.
func InstantNumber(seconds, microseconds int64) int64 { return seconds<<fractionBits | microseconds }

// SplitInstant returns the integer that an Instant's bytes begin with, and the fraction that follows unless it is 0.
func SplitInstant(number int64) (integer, fraction int64) {
	fraction = number & (1<<fractionBits - 1)
	return number>>fractionBits<<1 | int64(uint64(-fraction)>>63), fraction
}

// JoinInstant undoes SplitInstant, if ok.
func JoinInstant(integer, fraction int64) (number int64, ok bool) {
	number = InstantNumber(integer>>1, fraction)
	i, f := SplitInstant(number)
	return number, i == integer && f == fraction
}

// SplitInstants sets the integers of some numbers, and reports whether none has a fraction.
func SplitInstants(integers, numbers []int64) (whole bool) {
	_, _, differing := lanes.Bounds(numbers)
	if all := numbers[0] | differing; all < 0 || all&(1<<fractionBits-1) != 0 {
		var fractions int64
		for i, number := range numbers {
			integer, fraction := SplitInstant(number)
			integers[i], fractions = integer, fractions|fraction
		}
		return fractions == 0
	}
	lanes.Unpack(integers, numbers, numbers, 0, 64-fractionBits, 1, 0)
	return true
}

// JoinWholeInstants is JoinInstant for some integers, with no fractions.
func JoinWholeInstants(numbers, integers []int64) (ok bool) {
	least, most, differing := lanes.Bounds(integers)
	_, leastFits := JoinInstant(least, 0)
	_, mostFits := JoinInstant(most, 0)
	lanes.Unpack(numbers, integers, integers, 0, 64, fractionBits-1, 0)
	return leastFits && mostFits && differing&1 == 0
}

// ParseNumbers gives a numeric column that has only Cells its Numbers, in the memory given. It overwrites Cells.
func (c *Column) ParseNumbers(numbers []int64) {
	cells, text, odd := c.Cells, c.Text, false
	numbers = numbers[:len(cells)]
	for i, cell := range cells {
		b := Window(text, cell.At)
		t := &tags[b[0]]
		v, n := int64(binary.BigEndian.Uint64(b[1:])>>t.shift)+t.add, uint32(t.len)
		ok := v >= t.lo && v <= t.hi
		if ok && c.Field == Instant {
			var fraction int64
			if v&1 == 1 {
				fraction, n = int64(binary.BigEndian.Uint32(b[n-1:])&(1<<24-1)), n+FractionLen
			}
			v, ok = JoinInstant(v, fraction)
		}
		if numbers[i], cells[i] = v, (Cell{}); !ok || n != cell.Len {
			numbers[i], cells[i], odd = 0, Cell{max(cell.At, 1), cell.Len}, true
		}
	}
	if c.Numbers = numbers; !odd {
		c.Cells, c.Text = nil, nil
	}
}

// putNumber writes an integer, and returns its length. It overwrites MaxNumberLen bytes.
func putNumber(b *[Slack]byte, v int64) uint32 {
	n := int64(bits.Len64(uint64(v)|1)+7) >> 3
	tag := lastSmallTag + n
	if uint64(v) <= maxSmall {
		tag, n = zeroTag+v, 0
	}
	if v < 0 {
		n = int64(bits.Len64(-uint64(v))+7) >> 3
		tag, v = zeroTag-n, v-1
	}
	b[0] = byte(tag)
	binary.BigEndian.PutUint64(b[1:], uint64(v)<<((64-8*n)&63))
	return uint32(1 + n)
}

// put writes the number of entry i, and returns its length.
func (c *Column) put(b *[Slack]byte, i int) uint32 {
	if c.Field != Instant {
		return putNumber(b, c.Numbers[i])
	}
	integer, fraction := SplitInstant(c.Numbers[i])
	n := putNumber(b, integer)
	if fraction == 0 {
		return n
	}
	binary.BigEndian.PutUint32(b[n:], uint32(fraction)<<8)
	return n + FractionLen
}

// WriteNumbers writes each value in its own MaxNumberLen bytes of text, from at on.
func WriteNumbers(text []byte, at uint32, cells []Cell, values []int64) {
	if cells = cells[:len(values)]; len(values) == 0 {
		return
	}
	least, most, _ := lanes.Bounds(values)
	if n := uint32(bits.Len64(uint64(most))+7) / 8; least > maxSmall && least>>(8*n-8) > 0 {
		writeAlike(text, at, cells, values, n)
		return
	}
	for i, v := range values {
		cells[i] = Cell{at, putNumber(Window(text, at), v)}
		at += MaxNumberLen
	}
}

// writeAlike is WriteNumbers for positive values that each take n bytes after their tag.
func writeAlike(text []byte, at uint32, cells []Cell, values []int64, n uint32) {
	tag, factor := byte(lastSmallTag+n), uint64(1)<<(64-8*n)
	for i, v := range values[:len(cells)] {
		b := (*[MaxNumberLen]byte)(text[at : at+MaxNumberLen])
		b[0] = tag
		binary.BigEndian.PutUint64(b[1:], uint64(v)*factor)
		cells[i] = Cell{at, 1 + n}
		at += MaxNumberLen
	}
}
