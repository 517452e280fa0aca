package unionfilter

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// Print is the high bits of a key's hash, and then a group.
type Print uint64

const (
	hashBits  = 38
	groupBits = 64 - hashBits
	groupMask = 1<<groupBits - 1
)

// PrintOf returns that of a key in a group. For a key that is only sought, any group will do.
func PrintOf(hash uint64, group int) Print { return Print(hash&^groupMask | uint64(group)) }

// Group is as PrintOf was given it.
func (p Print) Group() int { return int(p & groupMask) }

// Hash returns it without its group.
func (p Print) Hash() Print { return p &^ groupMask }

// tally stands for the prints of a group, in whatever order and files they lie.
type tally struct {
	_     struct{} `cbor:",toarray"`
	Count int64
	Sum   uint64
}

func (t *tally) add(p Print) {
	high, low := bits.Mul64(uint64(p>>groupBits)+1, 0x9E3779B97F4A7C15)
	t.Count, t.Sum = t.Count+1, t.Sum+(high^low)
}

// A block has the prints whose hashes begin alike. It lists where each of its buckets ends, then the rest of each
// print in as few bits as hold it, and then a checksum.
const (
	bucketBits = 8
	buckets    = 1 << bucketBits
	entriesAt  = 2 * buckets
	// A file has enough blocks for each to get from half of usualMost up to that. None can have more than capacity.
	usualMost = 2048
	capacity  = 1<<16 - 1
	wordLen   = 8
)

// shape is how a file cuts its prints.
type shape struct {
	// blockBits of a hash pick the block, and restBits are left after the bucket's. An entry has width bits.
	blockBits, restBits, groupBits, width uint
}

func shapeOf(groups []tally) shape {
	s := shape{blockBits: uint(bits.Len64(uint64(countOf(groups) / usualMost))), groupBits: uint(bits.Len(uint(max(len(groups), 1) - 1)))}
	s.restBits = hashBits - bucketBits - s.blockBits
	s.width = s.restBits + s.groupBits
	return s
}

func countOf(groups []tally) (n int64) {
	for _, group := range groups {
		n += group.Count
	}
	return n
}

func (s shape) blocks() int { return 1 << s.blockBits }

// bucketOf counts from the file's first.
func (s shape) bucketOf(p Print) uint64 { return uint64(p) >> ((groupBits + s.restBits) % 64) }
func (s shape) blockOf(p Print) int     { return int(s.bucketOf(p) >> bucketBits) }
func (s shape) restOf(p Print) uint64   { return uint64(p) >> groupBits & (1<<(s.restBits%64) - 1) }

// lastOf returns the highest print in one of 2^bits equal ranges.
func lastOf(part int, bits uint) Print { return Print(uint64(part+1)<<(64-bits) - 1) }

type block []byte

func (b block) end(bucket uint64) uint { return uint(binary.LittleEndian.Uint16(b[2*bucket:])) }

// bitsAt returns at least an entry's bits from one on. It may read into the checksum.
func bitsAt(entries []byte, at uint) uint64 {
	return binary.LittleEndian.Uint64(entries[at/8:at/8+wordLen]) >> (at % 8)
}

// appendEntries appends a block's prints, which are in the order of their buckets.
func (s shape) appendEntries(dst []byte, prints []Print) []byte {
	var word uint64
	var filled uint
	for _, p := range prints {
		entry := s.restOf(p)<<(s.groupBits%64) | uint64(p&groupMask)
		word |= entry << (filled % 64)
		if filled += s.width; filled >= 64 {
			filled -= 64
			dst, word = binary.LittleEndian.AppendUint64(dst, word), entry>>((s.width-filled)%64)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)
}

// appendMatches appends the block's prints that have the hash of one of some.
func (s shape) appendMatches(dst []Print, b block, sought ...Print) []Print {
	entries, width, ownGroup := b[entriesAt:], s.width, uint64(1)<<s.groupBits-1
	restMask := (uint64(1)<<width - 1) &^ ownGroup
	for _, p := range sought {
		bucket, rest, from := s.bucketOf(p)%buckets, s.restOf(p)<<(s.groupBits%64), uint(0)
		if bucket > 0 {
			from = b.end(bucket - 1)
		}
		for at, end := from*width, b.end(bucket)*width; at < end; at += width {
			if entry := bitsAt(entries, at); entry&restMask == rest {
				dst = append(dst, p.Hash()|Print(entry&ownGroup))
			}
		}
	}
	return dst
}

// eachUnsure visits all the prints but those of which a comparison, unless it is nil, is sure.
func eachUnsure(c *comparison, b block, sought []Print, visit func(Print)) {
	for i := 0; i < len(sought); i++ {
		if c != nil {
			if i += countSure(c, b, sought[i:]); i == len(sought) {
				return
			}
		}
		visit(sought[i])
	}
}

// appendAllMatches is appendMatches for many prints, given the shape's absence.
func (s shape) appendAllMatches(dst []Print, absence *comparison, b block, sought []Print) []Print {
	if absence == nil {
		return s.appendMatches(dst, b, sought...)
	}
	eachUnsure(absence, b, sought, func(p Print) { dst = s.appendMatches(dst, b, p) })
	return dst
}

// hasAll reports whether a block has each print with its group, given the shape's presence.
func (s shape) hasAll(presence *comparison, b block, sought []Print) bool {
	all, matches := true, make([]Print, 0, 8)
	eachUnsure(presence, b, sought, func(p Print) { all = all && slices.Contains(s.appendMatches(matches, b, p), p) })
	return all
}

// decode fills as many prints as the block has. It finds their buckets with no branch, which would be guessed wrong.
func (s shape) decode(prints []Print, b block, number int) {
	clear(prints)
	step := Print(1) << (groupBits + s.restBits)
	for bucket := range uint64(buckets - 1) {
		if next := b.end(bucket); next < uint(len(prints)) {
			prints[next] += step
		}
	}
	entries, width, ownGroup := b[entriesAt:], s.width, uint64(1)<<s.groupBits-1
	restMask, scale := (uint64(1)<<width-1)&^ownGroup, uint64(1)<<(groupBits-s.groupBits)
	bucket, at := Print(number)*buckets*step, uint(0)
	for i, steps := range prints {
		entry := bitsAt(entries, at)
		bucket, at = bucket+steps, at+width
		prints[i] = bucket | Print(entry&restMask*scale|entry&ownGroup)
	}
}

func (b block) count() int { return int(b.end(buckets - 1)) }

// checksumOf also depends on a block's file and place, so that one which was written elsewhere fails it.
func checksumOf(content []byte, salt uint64, number int) uint64 {
	return xxh3.Hash(content) ^ salt ^ uint64(number+1)*0x9E3779B97F4A7C15
}

func (b block) whole(salt uint64, number int) bool {
	end := len(b) - wordLen
	return end >= entriesAt && binary.LittleEndian.Uint64(b[end:]) == checksumOf(b[:end], salt, number)
}
