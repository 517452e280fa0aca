package segments

import (
	"encoding/binary"
	"math/bits"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// block has one integer for each entry of a batch: the values of a lane, or one word of their records.
type block = [columns.BatchLen]int64

// span is what a lane's values have in common: each is least, plus a multiple of 1<<shift, up to most.
type span struct {
	least, most int64
	shift       uint8 // noShift if all are equal
}

const noShift = 63

func only(v int64) span { return span{v, v, noShift} }

func spanOf(values []int64) span {
	least, most, differing := lanes.Bounds(values)
	return span{least, most, shiftOf(differing)}
}

func shiftOf(differing int64) uint8 {
	return uint8(min(bits.TrailingZeros64(uint64(differing)), noShift))
}

func (s span) join(o span) span {
	return span{min(s.least, o.least), max(s.most, o.most), min(s.shift, o.shift, shiftOf(s.least^o.least))}
}

func (s span) holds(o span) bool { return s.join(o) == s }

// rounded widens a span a little if that takes no more bits, so that segments of like data have one frame.
func (s span) rounded() span {
	const keptBits = 4
	if s.width() <= keptBits {
		return s
	}
	spare := (int64(1)<<(s.width()-keptBits) - 1) << s.shift
	if r := (span{s.least &^ spare, s.most | spare, s.shift}); r.least <= s.least && r.most >= s.most && r.width() == s.width() {
		return r
	}
	return s
}

func (s span) width() uint { return uint(bits.Len64(uint64(s.most-s.least) >> s.shift)) }

// frame lays the lanes of an entry side by side in a record, each in as few bits as its span needs. Moving
// an entry then misses the cache once, and not once for each lane. The first lane has the highest bits, so
// records compare as their lanes do.
type frame struct {
	fields []field
	bits   uint
}

type field struct {
	span
	at, width uint // in bits
}

func (f *frame) reset() { f.fields, f.bits = f.fields[:0], 0 }

func (f *frame) add(s span) {
	f.fields = append(f.fields, field{s, f.bits, s.width()})
	f.bits += s.width()
}

// words is the length of a record in memory.
func (f *frame) words() int { return max(int(f.bits+63)/64, 1) }

// bytes is its length in a segment.
func (f *frame) bytes() int { return max(int(f.bits+7)/8, 8) }

func (f *frame) appendBinary(dst []byte) []byte {
	for _, x := range f.fields {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, x.least), uint64(x.most-x.least)>>x.shift)
		if x.width > 0 {
			dst = append(dst, x.shift)
		}
	}
	return dst
}

func (f *frame) parse(encoded []byte) (ok bool) {
	for f.reset(); len(encoded) > 0; {
		least, n := binary.Varint(encoded)
		if n <= 0 {
			return false
		}
		steps, m := binary.Uvarint(encoded[n:])
		if m <= 0 || steps > 0 && n+m == len(encoded) {
			return false
		}
		s := only(least)
		if encoded = encoded[n+m:]; steps > 0 {
			s.shift, encoded = encoded[0]&noShift, encoded[1:]
			s.most = least + int64(steps<<s.shift)
		}
		f.add(s)
	}
	return true
}

// records has some records a word at a time.
type records [][]int64

// cut makes r the n records that fill memory.
func (r *records) cut(memory []int64, n int) records {
	for *r = (*r)[:0]; len(memory) > 0; memory = memory[n:] {
		*r = append(*r, memory[:n])
	}
	return *r
}

func newRecords(words int) records {
	return new(records).cut(make([]int64, words*columns.BatchLen), columns.BatchLen)
}

func (r records) clear() {
	for _, words := range r {
		clear(words)
	}
}

// pack adds a lane's values to their records, in which its bits must be clear.
func (x *field) pack(words records, values []int64) {
	if x.width == 0 {
		return
	}
	first, shift, end := x.at/64, uint(x.shift), x.at%64+x.width
	if end <= 64 {
		lanes.Pack(words[first], values, x.least, shift, 64-end)
		return
	}
	lanes.Pack(words[first], values, x.least, shift+end-64, 0)
	lanes.Pack(words[first+1], values, x.least, shift, 128-end)
}

// unpack sets values from the records.
func (x *field) unpack(values []int64, words records) {
	if x.width == 0 {
		lanes.Fill(values, x.least)
		return
	}
	lanes.Unpack(values, words[x.at/64], words[(x.at+x.width-1)/64], x.at%64, x.width, uint(x.shift), x.least)
}

// store writes record i at data[at[i]], in size bytes. Its last word goes first, since that
// ends where the record does, and so its lowest bytes may overlap the word before.
func store(data []byte, at []uint32, words records, size int) {
	for k := len(words) - 1; k >= 0; k-- {
		lanes.Store(data[min(8*k, size-8):], at, words[k])
	}
}

// load reads n records that follow each other. The bits after their last lanes hold anything.
func load(words records, data []byte, n, size int) {
	for k := range words {
		lanes.Load(words[k][:n], data[min(8*k, size-8):], size)
	}
}
