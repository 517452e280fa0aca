package pages

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Package codec writes an integer as a tag and as few bytes as it needs.
const (
	nullTag      = 0x00
	zeroTag      = 0x20 // below it: negative, of zeroTag-tag bytes, inverted
	lastSmallTag = 0xDF // above it: positive, of tag-lastSmallTag bytes
	maxSmall     = lastSmallTag - zeroTag
	maxNumberLen = 9 // of an int64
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

// readNumbers sets values from the cells, and marks those that hold no int64.
func readNumbers(raw []byte, cells []cell, values, marks []int64) (misfits int) {
	values, marks = values[:len(cells)], marks[:len(cells)]
	clear(marks)
	for i, c := range cells {
		b := short(raw, c.at)
		t := &tags[b[0]]
		v := int64(binary.BigEndian.Uint64(b[1:])>>t.shift) + t.add
		values[i] = v
		if c.len != uint32(t.len) || v < t.lo || v > t.hi {
			marks[i] = 1
			misfits++
		}
	}
	return misfits
}

// writeNumbers writes each value in its own maxNumberLen bytes of text, from at on.
func writeNumbers(text []byte, at uint32, cells []cell, values []int64) {
	cells = cells[:len(values)]
	for i, v := range values {
		n := int64(bits.Len64(uint64(v)|1)+7) >> 3
		tag := lastSmallTag + n
		if uint64(v) <= maxSmall {
			tag, n = zeroTag+v, 0
		}
		if v < 0 {
			n = int64(bits.Len64(-uint64(v))+7) >> 3
			tag, v = zeroTag-n, v-1
		}
		b := short(text, at)
		b[0] = byte(tag)
		binary.BigEndian.PutUint64(b[1:], uint64(v)<<((64-8*n)&63))
		cells[i] = cell{at, uint32(1 + n)}
		at += maxNumberLen
	}
}
