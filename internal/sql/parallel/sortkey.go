package parallel

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// A sort key's bytes are in the order of its values, and none begins another. An integer's first byte is so far
// from keyZero as its magnitude has bytes, which follow. Those of a negative one are inverted.
const (
	keyNull = 0
	keyText = 1
	keyZero = 0x80
)

// appendSortKey reports false for a number that has more places than its type.
func appendSortKey(dst []byte, t *schema.Type, v *vector, row int, descending bool) (_ []byte, ok bool) {
	start, ok := len(dst), true
	switch number := v.Ints[row]; {
	case v.IsNull(row):
		dst = append(dst, keyNull)
	case isText(t):
		dst = appendText(dst, v.Bytes(row))
	case t.Kind == schema.Float && number < 0:
		dst = appendInteger(dst, uint64(number&math.MaxInt64), number != math.MinInt64)
	case len(v.Bytes(row)) > 0:
		dst, ok = appendDecimal(dst, t, v.Value(row))
	case number < 0 && !t.Unsigned:
		dst = appendInteger(dst, -uint64(number), true)
	default:
		dst = appendInteger(dst, uint64(number), false)
	}
	if descending {
		invert(dst[start:])
	}
	return dst, ok
}

func invert(key []byte) {
	for i := range key {
		key[i] = ^key[i]
	}
}

func appendText(dst, text []byte) []byte {
	dst = append(dst, keyText)
	for {
		before, after, found := bytes.Cut(text, []byte{0})
		if dst = append(dst, before...); !found {
			return append(dst, 0, 0)
		}
		dst, text = append(dst, 0, 1), after
	}
}

func appendInteger(dst []byte, magnitude uint64, negative bool) []byte {
	size := (bits.Len64(magnitude) + 7) / 8
	tag, word := byte(keyZero+size), magnitude<<(64-8*size)
	if negative {
		tag, word = byte(keyZero-size), ^word
	}
	dst = binary.BigEndian.AppendUint64(append(dst, tag), word)
	return dst[:len(dst)-8+size]
}

func appendDecimal(dst []byte, t *schema.Type, value codec.Value) (_ []byte, ok bool) {
	digits, scale := longDigits(t, &value)
	if scale > t.Scale {
		return dst, false
	}
	magnitude := new(big.Int).Mul(digits, tenTo(t.Scale-scale)).Bytes()
	if digits.Sign() >= 0 {
		return append(append(dst, byte(keyZero+len(magnitude))), magnitude...), true
	}
	invert(magnitude)
	return append(append(dst, byte(keyZero-len(magnitude))), magnitude...), true
}
