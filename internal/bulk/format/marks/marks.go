// Package marks finds the bytes that mean something to a text parser, many at a time.
package marks

import (
	"encoding/binary"
	"math/bits"
)

const (
	// Stretch is the most bytes that are searched at once.
	Stretch = 64 * blockSize
	// blockSize is the number of bytes that one mask describes.
	blockSize = 64
	// unrolled is how many positions are written without asking whether the block has so many.
	unrolled = 8
)

// Set holds the bytes to look for. Repeat one to look for fewer.
type Set [4]byte

// Found is what one stretch holds.
type Found struct {
	// At begins with the positions of the Count marks.
	At    [Stretch + unrolled]uint16
	Count int
	high  uint64 // a bit for each block that is not ASCII
}

// Find searches data, of at most Stretch bytes.
func (f *Found) Find(data []byte, set Set) {
	var masks [Stretch / blockSize]uint64
	blocks := len(data) / blockSize
	if f.high = 0; blocks > 0 {
		f.high = findBlocks(masks[:blocks], data, set)
	}
	if tail := data[blocks*blockSize:]; len(tail) > 0 {
		var block [blockSize]byte
		copy(block[:], tail)
		f.high |= findBlocks(masks[blocks:blocks+1], block[:], set) << blocks
		masks[blocks] &= 1<<len(tail) - 1
		blocks++
	}
	f.list(masks[:blocks])
}

// list writes more positions than there are, and so spares a branch that could not be guessed.
func (f *Found) list(masks []uint64) {
	count := 0
	for block, mask := range masks {
		next := func() uint16 {
			at := block*blockSize + bits.TrailingZeros64(mask|1<<63)
			mask &= mask - 1
			return uint16(at)
		}
		from := count
		for count += bits.OnesCount64(mask); from < count; from += unrolled {
			at := (*[unrolled]uint16)(f.At[from:])
			at[0], at[1], at[2], at[3] = next(), next(), next(), next()
			at[4], at[5], at[6], at[7] = next(), next(), next(), next()
		}
	}
	f.Count = count
}

// ASCII reports whether data[start:end], which is not empty, and the bytes near it are.
func (f *Found) ASCII(start, end int) bool {
	first, last := uint(start)/blockSize, uint(end-1)/blockSize
	return f.high>>(first&63)<<((first+63-last)&63) == 0
}

// findWords is findBlocks in portable Go, eight bytes at a time.
func findWords(masks []uint64, data []byte, set Set) (highBlocks uint64) {
	const ones, low7, high = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f, 0x8080808080808080
	differs := func(word uint64, b byte) uint64 {
		x := word ^ ones*uint64(b)
		return (x&low7 + low7) | x
	}
	for b := range masks {
		block := (*[blockSize]byte)(data[b*blockSize:])
		var mask, seen uint64
		for i := 0; i < blockSize; i += 8 {
			word := binary.LittleEndian.Uint64(block[i:])
			seen |= word
			hits := ^(differs(word, set[0]) & differs(word, set[1]) & differs(word, set[2]) & differs(word, set[3])) & high
			mask |= hits * 0x0002040810204081 >> 56 << i // gathers each byte's top bit
		}
		if masks[b] = mask; seen&high != 0 {
			highBlocks |= 1 << b
		}
	}
	return highBlocks
}
