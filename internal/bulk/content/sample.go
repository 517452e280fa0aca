package content

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// EndRows is how many rows a sample has of each end of a file.
	EndRows   = 4
	leastRows = 8
	// coreRows of the least stand for a file in any order.
	coreRows = 6
)

// Sample has the hashes of some rows of a file. They are chosen so that it shares some with the sample of any edition of
// that file. One that has grown or shrunk keeps an end, and one that was sorted or corrected keeps most of the least.
type Sample struct {
	_           struct{} `cbor:",toarray"`
	First, Last []uint32
	// Least has the least distinct hashes, in rising order.
	Least []uint32
}

// Add takes the next rows. Rows that are at neither end may be left out, which only weakens Least.
// It returns the least hash that it has thereby seen twice, or noRepeat.
func (s *Sample) Add(rows []uint32) (repeat uint32) {
	s.addEnds(rows, rows)
	return s.addLeast(rows)
}

const noRepeat = math.MaxUint32

func (s *Sample) addEnds(first, last []uint32) {
	s.First = append(s.First, first[:min(len(first), EndRows-len(s.First))]...)
	s.Last = append(s.Last, last[max(len(last)-EndRows, 0):]...)
	s.Last = slices.Delete(s.Last, 0, max(len(s.Last)-EndRows, 0))
}

func (s *Sample) addLeast(rows []uint32) (repeat uint32) {
	repeat = noRepeat
	for _, row := range rows {
		if len(s.Least) == leastRows && row >= s.Least[leastRows-1] {
			continue
		}
		if at, found := slices.BinarySearch(s.Least, row); found {
			repeat = min(repeat, row)
		} else {
			s.Least = slices.Insert(s.Least[:min(len(s.Least), leastRows-1)], at, row)
		}
	}
	return repeat
}

// Append is Add for the sample of the rows that follow.
func (s *Sample) Append(next Sample) (repeat uint32) {
	s.addEnds(next.First, next.Last)
	return s.addLeast(next.Least)
}

func (s Sample) rows() []uint32 { return slices.Concat(s.First, s.Last, s.Least) }

// Overlaps reports whether both samples have some row.
func (s Sample) Overlaps(other Sample) bool {
	others := other.rows()
	return slices.ContainsFunc(s.rows(), func(row uint32) bool { return slices.Contains(others, row) })
}

// Beginning is a digest of the first rows, which a file keeps as it grows. It reports false if too few of them differ.
func (s Sample) Beginning() ([16]byte, bool) { return digestOfEnd(s.First) }

// Ending is Beginning for the last rows, which a file keeps if one of its first is mended.
func (s Sample) Ending() ([16]byte, bool) { return digestOfEnd(s.Last) }

func digestOfEnd(rows []uint32) ([16]byte, bool) {
	return digestOfRows(rows), len(slices.Compact(slices.Sorted(slices.Values(rows)))) == EndRows
}

func digestOfRows(rows []uint32) [16]byte {
	var text []byte
	for _, row := range rows {
		text = binary.BigEndian.AppendUint32(text, row)
	}
	return xxh3.Hash128(text).Bytes()
}
