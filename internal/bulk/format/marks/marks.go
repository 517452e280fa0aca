// Package marks finds the bytes that mean something to a text parser, many at a time.
package marks

import "encoding/binary"

// BlockSize is the number of bytes that one mask describes.
const BlockSize = 64

// Set holds the bytes to look for. Repeat one to look for fewer.
type Set [4]byte

// Find sets bit i of masks[b] if data[b*BlockSize+i] is in set, and clears the
// other bits of the blocks that data touches. It reports whether data is ASCII.
func Find(masks []uint64, data []byte, set Set) (ascii bool) {
	whole := len(data) / BlockSize
	ascii = whole == 0 || findBlocks(masks[:whole], data, set)
	if tail := data[whole*BlockSize:]; len(tail) > 0 {
		var block [BlockSize]byte
		copy(block[:], tail)
		ascii = findBlocks(masks[whole:whole+1], block[:], set) && ascii
		masks[whole] &= 1<<len(tail) - 1
	}
	return ascii
}

// findWords is findBlocks in portable Go, eight bytes at a time.
func findWords(masks []uint64, data []byte, set Set) bool {
	const ones, low7, high = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f, 0x8080808080808080
	differs := func(word uint64, b byte) uint64 {
		x := word ^ ones*uint64(b)
		return (x&low7 + low7) | x
	}
	var seen uint64
	for b := range masks {
		block := (*[BlockSize]byte)(data[b*BlockSize:])
		var mask uint64
		for i := 0; i < BlockSize; i += 8 {
			word := binary.LittleEndian.Uint64(block[i:])
			seen |= word
			hits := ^(differs(word, set[0]) & differs(word, set[1]) & differs(word, set[2]) & differs(word, set[3])) & high
			mask |= hits * 0x0002040810204081 >> 56 << i // gathers each byte's top bit
		}
		masks[b] = mask
	}
	return seen&high == 0
}
