package runs

import (
	"bytes"
	"encoding/binary"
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
	if len(b) >= 2 && b[0]|b[1] < 0x80 {
		mid := 2 + int(b[0])
		if end := mid + int(b[1]); end <= len(b) {
			return b[2:mid], b[mid:end], b[end:]
		}
	}
	return nextLong(b)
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

// wordBytes is how many bytes of a key a word holds.
const wordBytes = 7

// wordAt packs the bytes of key from depth on into a number that orders as they
// do. Its low byte counts them, and is above wordBytes if the key goes on.
func wordAt(key []byte, depth int) uint64 {
	tail := key[depth:]
	n := len(tail)
	if n > wordBytes {
		return binary.BigEndian.Uint64(tail)&^0xFF | (wordBytes + 1)
	}
	if cap(tail) >= 8 {
		return binary.BigEndian.Uint64(tail[:8])&^(^uint64(0)>>(8*n)) | uint64(n)
	}
	var padded [8]byte
	copy(padded[:], tail)
	return binary.BigEndian.Uint64(padded[:]) | uint64(n)
}

func keyEndsIn(word uint64) bool { return word&0xFF <= wordBytes }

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
