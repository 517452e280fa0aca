package runs

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// Append adds an entry to dst: the two lengths as uvarints, the key, the value.
func Append(dst, key, value []byte) []byte {
	if len(key)|len(value) < 0x80 {
		dst = append(dst, byte(len(key)), byte(len(value)))
	} else {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(key))), uint64(len(value)))
	}
	return append(append(dst, key...), value...)
}

// Size is the number of bytes that Append adds.
func Size(key, value []byte) int {
	return uvarintLen(len(key)) + uvarintLen(len(value)) + len(key) + len(value)
}

func uvarintLen(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }

// Next splits the first entry off b. The key is nil if b does not begin with a whole entry.
func Next(b []byte) (key, value, rest []byte) {
	if mid, end := shortEntry(b); end > 0 {
		return b[shortHead:mid], b[mid:end], b[end:]
	}
	return nextLong(b)
}

// shortHead is the lengths of an entry whose key and value are each below 128 bytes.
const shortHead = 2

// shortEntry is where the key and the value of such an entry end, or zeros. Unlike Next it is inlined.
func shortEntry(b []byte) (mid, end int) {
	if len(b) >= shortHead && b[0]|b[1] < 0x80 {
		mid = shortHead + int(b[0])
		if end = mid + int(b[1]); end <= len(b) {
			return mid, end
		}
	}
	return 0, 0
}

func nextLong(b []byte) (key, value, rest []byte) {
	keyLen, i := binary.Uvarint(b)
	if i <= 0 {
		return nil, nil, nil
	}
	valueLen, j := binary.Uvarint(b[i:])
	if j <= 0 {
		return nil, nil, nil
	}
	b = b[i+j:]
	if keyLen > uint64(len(b)) || valueLen > uint64(len(b))-keyLen {
		return nil, nil, nil
	}
	return b[:keyLen], b[keyLen : keyLen+valueLen], b[keyLen+valueLen:]
}

// compareEntries orders equal keys by value, so that the sorted stream does not
// depend on the order of arrival.
func compareEntries(keyA, valueA, keyB, valueB []byte) int {
	if c := bytes.Compare(keyA, keyB); c != 0 {
		return c
	}
	return bytes.Compare(valueA, valueB)
}

const (
	// wordBytes is how many bytes of a key a word holds.
	wordBytes = 7
	keyGoesOn = wordBytes + 1
)

// wordAt packs the bytes of key from depth on into a number that orders as they
// do. Its low byte counts them, or is keyGoesOn.
func wordAt(key []byte, depth int) uint64 {
	tail := key[depth:]
	n := uint(min(len(tail), keyGoesOn))
	if cap(tail) < 8 {
		var padded [8]byte
		copy(padded[:], tail)
		tail = padded[:]
	}
	return binary.BigEndian.Uint64(tail[:8])&^(math.MaxUint64>>(8*n)|0xFF) | uint64(n)
}

func keyEndsIn(word uint64) bool { return word&keyGoesOn == 0 }

// sharedPrefix returns as much of prefix as key begins with.
func sharedPrefix(prefix, key []byte) []byte {
	if len(prefix) == 0 || bytes.HasPrefix(key, prefix) {
		return prefix
	}
	n := 0
	for n < len(key) && key[n] == prefix[n] {
		n++
	}
	return prefix[:n]
}
