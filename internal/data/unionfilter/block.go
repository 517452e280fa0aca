// Package unionfilter stores one filter for the keys of many runs, so that a key is asked once, and in one block.
//
// A file is segments, each for a range of keys, so that sorted keys go through it in order. Within a segment a key's
// hash picks a block. The block has a byte of each hash, and stops 350 of 351 absent keys. A twin block has another byte
// for the rest, and is read only for them. So many keys read 11.3 bits for each stored one, and one in 90,000 passes
// for each group.
//
// A key's group is added to its byte in the twin. That takes no room, and tells which of the runs may have the key.
package unionfilter

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A block lists its hashes by bucket. It has the rank of the first hash in each group of buckets, then
// for each bucket a 1 for every hash and a 0, then a byte of each hash, and a checksum. Its twin has only the last two.
const (
	blockSize   = 4096
	buckets     = 4096
	groupSize   = 64
	capacity    = 3064
	unaryAt     = 2 * buckets / groupSize
	printsAt    = unaryAt + (buckets+capacity+63)/64*8
	checksumAt  = printsAt + capacity
	usualFilled = 2920 // from which few blocks overflow
)

type block [blockSize]byte

func blockOf(hash uint64, blocks int) int { return int(hash >> 32 * uint64(blocks) >> 32) }
func bucketOf(hash uint64) uint           { return uint(hash>>16) % buckets }

// fill makes a block and its twin of up to capacity hashes.
func fill(b, twin *block, hashes []uint64) {
	var next [buckets]uint16
	for _, hash := range hashes {
		next[bucketOf(hash)]++
	}
	var rank uint16
	for bucket, n := range &next {
		next[bucket], rank = rank, rank+n
	}
	*b, *twin = block{}, block{}
	for group := range buckets / groupSize {
		binary.LittleEndian.PutUint16(b[2*group:], next[group*groupSize])
	}
	for _, hash := range hashes {
		bucket := bucketOf(hash)
		rank := uint(next[bucket])
		next[bucket]++
		b[unaryAt+(bucket+rank)/8] |= 1 << ((bucket + rank) % 8)
		b[printsAt+rank], twin[printsAt+rank] = byte(hash>>8), byte(hash)
	}
}

// unaryBits is how many of the bits that unary returns are the block's.
const unaryBits = 56

func (b *block) unary(at uint) uint64 {
	return binary.LittleEndian.Uint64(b[unaryAt+at/8:]) >> (at % 8)
}

// ranks returns those of the hashes in a bucket.
func (b *block) ranks(bucket uint) (from, to uint) {
	group := bucket / groupSize
	at := group*groupSize + uint(binary.LittleEndian.Uint16(b[2*group:]))
	for left := bucket % groupSize; left > 0; at += unaryBits {
		ends := ^b.unary(at) & (1<<unaryBits - 1)
		if n := uint(bits.OnesCount64(ends)); n < left {
			left -= n
			continue
		}
		at += nthOne(ends, left) + 1
		break
	}
	from = at - bucket
	for ones := uint(unaryBits); ones == unaryBits; at += ones {
		ones = min(uint(bits.TrailingZeros64(^b.unary(at))), unaryBits)
	}
	return from, at - bucket
}

// nthOne returns the place of a word's nth 1, counted from 1. It takes no branch, which would be guessed wrong.
func nthOne(word uint64, n uint) uint {
	const lows, highs = 0x0101010101010101, 0x8080808080808080
	counts := word - word>>1&0x5555555555555555
	counts = counts&0x3333333333333333 + counts>>2&0x3333333333333333
	upTo := (counts + counts>>4) & 0x0F0F0F0F0F0F0F0F * lows // the 1s up to each byte's end
	start := uint(bits.TrailingZeros64(((upTo|highs)-uint64(n)*lows)&highs)) - 7
	return start + uint(nthInByte[byte(word>>start)][(n-1-uint(byte(upTo<<8>>start)))%8])
}

var nthInByte = func() (places [256][8]uint8) {
	for value := range places {
		for n, rest := 0, uint8(value); rest != 0; n, rest = n+1, rest&(rest-1) {
			places[value][n] = uint8(bits.TrailingZeros8(rest))
		}
	}
	return places
}()

// match returns the next rank, from one and below another, at which a block has this hash's byte.
func (b *block) match(hash uint64, from, to uint) uint {
	for from < to && b[printsAt+from] != byte(hash>>8) {
		from++
	}
	return from
}

// MaxGroups bounds the groups of a filter.
const MaxGroups = 64

// InGroup changes hashes into what a Writer and a Check take for the keys of a group.
func InGroup(hashes []uint64, group int) {
	for i, hash := range hashes {
		hashes[i] = hash&^0xFF | uint64(byte(hash)+byte(group))
	}
}

// groupAt is for a twin, at a rank that its block has matched. If the key is another, it gives any byte.
func (b *block) groupAt(hash uint64, rank uint) int { return int(b[printsAt+rank] - byte(hash)) }

// checksum also depends on the block's file and place, so that one which was written elsewhere fails it.
func (b *block) checksum(salt uint64, number int) uint64 {
	return xxh3.Hash(b[:checksumAt]) ^ salt ^ uint64(number+1)*0x9E3779B97F4A7C15
}

func (b *block) seal(salt uint64, number int) {
	binary.LittleEndian.PutUint64(b[checksumAt:], b.checksum(salt, number))
}

func (b *block) whole(salt uint64, number int) bool {
	return binary.LittleEndian.Uint64(b[checksumAt:]) == b.checksum(salt, number)
}
