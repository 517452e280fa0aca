package unionfilter

import (
	"encoding/binary"
	"math/bits"
)

// opened is a block and its twin, decoded for one who asks for most of their keys. Finding a bucket among a block's
// bits takes several times as long.
type opened struct {
	// starts has the rank of each bucket's first hash, and prints both bytes of each hash.
	starts [buckets + 64]uint16
	prints [2*capacity + 8]byte
}

// hasAll opens a block and its twin in o, and asks them for each hash.
func hasAll[Hash uint32 | uint64](o *opened, b, twin *block, hashes []Hash) bool {
	o.open(b, twin)
	for _, hash := range hashes {
		if !o.has(uint64(hash)) {
			return false
		}
	}
	return true
}

// open leaves it empty if a block's ranks of groups would lead a Prober to other buckets than its bits do.
func (o *opened) open(b, twin *block) {
	bucket := 0
	for at := 0; bucket < buckets && unaryAt+at/8 < printsAt; at += 64 {
		for ends := ^binary.LittleEndian.Uint64(b[unaryAt+at/8:]); ends != 0; ends &= ends - 1 {
			o.starts[bucket+1] = uint16(at + bits.TrailingZeros64(ends) - bucket)
			bucket++
		}
	}
	sound := bucket >= buckets && o.starts[buckets] <= capacity
	for group := range buckets / groupSize {
		sound = sound && binary.LittleEndian.Uint16(b[2*group:]) == o.starts[group*groupSize]
	}
	if !sound {
		clear(o.starts[:])
	}
	for rank := 0; rank < capacity; rank += 4 {
		binary.LittleEndian.PutUint64(o.prints[2*rank:], spread(b[printsAt+rank:])<<8|spread(twin[printsAt+rank:]))
	}
}

// spread widens each of the first four bytes to two.
func spread(bytes []byte) uint64 {
	word := uint64(binary.LittleEndian.Uint32(bytes))
	word = (word | word<<16) & 0x0000FFFF0000FFFF
	return (word | word<<8) & 0x00FF00FF00FF00FF
}

// has compares four of the bucket's hashes at once. Few buckets have more.
func (o *opened) has(hash uint64) bool {
	const lows, highs = 0x0001000100010001, 0x8000800080008000
	bucket := bucketOf(hash)
	for from, to := uint(o.starts[bucket]), uint(o.starts[bucket+1]); from < to; from += 4 {
		differences := binary.LittleEndian.Uint64(o.prints[2*from:]) ^ uint64(uint16(hash))*lows
		firstEqual := uint(bits.TrailingZeros64((differences-lows)&^differences&highs)) / 16
		if firstEqual < min(to-from, 4) {
			return true
		}
	}
	return false
}
