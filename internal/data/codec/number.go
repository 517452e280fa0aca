package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// An integer is a tag and as few bytes as it needs, and sorts as bytes. Small
// ones fit in the tag. A negative one is its magnitude, inverted.
const (
	nullTag      = 0x00
	zeroTag      = 0x20 // below it: negative, of zeroTag-tag bytes
	lastSmallTag = 0xDF // above it: positive, of tag-lastSmallTag bytes
	maxSmall     = lastSmallTag - zeroTag
)

func appendUint(dst []byte, u uint64) []byte {
	dst = slices.Grow(dst, maxUintLen)
	return dst[:len(dst)+putUint(dst[len(dst):cap(dst)], u)]
}

const maxUintLen = 9

// putUint writes u, and returns its length. It overwrites all of maxUintLen bytes.
func putUint(dst []byte, u uint64) int {
	if u <= maxSmall {
		dst[0] = zeroTag + byte(u)
		return 1
	}
	n := (bits.Len64(u) + 7) >> 3
	dst[0] = lastSmallTag + byte(n)
	binary.BigEndian.PutUint64(dst[1:], u<<(-n*8&63))
	return 1 + n
}

func appendInt(dst []byte, i int64) []byte {
	if i >= 0 {
		return appendUint(dst, uint64(i))
	}
	magnitude := -uint64(i)
	n := (bits.Len64(magnitude) + 7) >> 3
	return appendLow(append(dst, zeroTag-byte(n)), ^magnitude, n)
}

// appendLow appends the n low bytes of u with one store. It overwrites spare
// capacity, so dst must not be a part of a slice that is still in use.
func appendLow(dst []byte, u uint64, n int) []byte {
	return binary.BigEndian.AppendUint64(dst, u<<((64-8*n)&63))[:len(dst)+n]
}

func appendDecimal(dst []byte, v *Value) []byte {
	if len(v.Bytes) == 0 {
		return appendInt(dst, v.Int)
	}
	magnitude := bytes.TrimLeft(v.Bytes, "\x00")
	switch {
	case len(magnitude) < 8:
		return appendInt(dst, v.Int*int64(bigEndian(magnitude)))
	case v.Int > 0:
		return append(append(dst, lastSmallTag+byte(len(magnitude))), magnitude...)
	default:
		return appendInverted(append(dst, zeroTag-byte(len(magnitude))), magnitude)
	}
}

func appendInverted(dst, b []byte) []byte {
	for _, c := range b {
		dst = append(dst, ^c)
	}
	return dst
}

// numberLen is the length of the integer or NULL that starts with tag.
func numberLen(tag byte) int {
	switch {
	case tag > lastSmallTag:
		return 1 + int(tag-lastSmallTag)
	case tag >= zeroTag || tag == nullTag:
		return 1
	default:
		return 1 + int(zeroTag-tag)
	}
}

func bigEndian(b []byte) (u uint64) {
	for _, c := range b {
		u = u<<8 | uint64(c)
	}
	return u
}

// readInt reads b, which is exactly one integer.
func readInt(b []byte) int64 {
	switch tag := b[0]; {
	case tag > lastSmallTag:
		return int64(bigEndian(b[1:]))
	case tag >= zeroTag:
		return int64(tag - zeroTag)
	default:
		return int64(bigEndian(b[1:]) - (1<<(8*uint(len(b)-1)) - 1))
	}
}

// readDecimal returns the Int and the Bytes of a Value.
func readDecimal(b []byte) (int64, []byte) {
	negative := b[0] < zeroTag
	if len(b) <= 9 {
		if i := readInt(b); i != 0 && (i < 0) == negative || len(b) == 1 {
			return i, nil
		}
	}
	if negative {
		return -1, appendInverted(nil, b[1:])
	}
	return 1, b[1:]
}

// orderFloat maps a float64's bits to an integer that sorts as the float does. It is its own inverse.
func orderFloat(i int64) int64 {
	if i < 0 {
		return i ^ math.MaxInt64
	}
	return i
}

// An instant is twice its whole seconds, plus one if three bytes of microseconds follow.
const (
	microsPerSecond = 1_000_000
	fractionLen     = 3
)

func appendInstant(dst []byte, micros int64) []byte {
	seconds, fraction := micros/microsPerSecond, micros%microsPerSecond
	if fraction == 0 {
		return appendInt(dst, 2*seconds)
	}
	if fraction < 0 {
		seconds, fraction = seconds-1, fraction+microsPerSecond
	}
	return appendLow(appendInt(dst, 2*seconds+1), uint64(fraction), fractionLen)
}

func readInstant(b []byte) int64 {
	n := numberLen(b[0])
	return readInt(b[:n])>>1*microsPerSecond + int64(bigEndian(b[n:]))
}

// hasFraction reports whether the integer b is odd. A negative one's bits are inverted.
func hasFraction(b []byte) bool { return (b[len(b)-1]&1 == 1) != (b[0] < zeroTag) }
