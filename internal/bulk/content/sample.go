package content

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// EndRows is how many rows a sample has of each end of a file.
	EndRows   = 4
	leastRows = 8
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
func (s *Sample) Add(rows []uint32) {
	s.addEnds(rows, rows)
	for _, row := range rows {
		s.addLeast(row)
	}
}

func (s *Sample) addEnds(first, last []uint32) {
	s.First = append(s.First, first[:min(len(first), EndRows-len(s.First))]...)
	s.Last = append(s.Last, last[max(len(last)-EndRows, 0):]...)
	s.Last = slices.Delete(s.Last, 0, max(len(s.Last)-EndRows, 0))
}

func (s *Sample) addLeast(row uint32) {
	if len(s.Least) == leastRows && row >= s.Least[leastRows-1] {
		return
	}
	if at, found := slices.BinarySearch(s.Least, row); !found {
		s.Least = slices.Insert(s.Least[:min(len(s.Least), leastRows-1)], at, row)
	}
}

// Append adds the sample of the rows that follow.
func (s *Sample) Append(next Sample) {
	s.addEnds(next.First, next.Last)
	for _, row := range next.Least {
		s.addLeast(row)
	}
}

func (s Sample) rows() []uint32 { return slices.Concat(s.First, s.Last, s.Least) }

// Overlaps reports whether both samples have some row.
func (s Sample) Overlaps(other Sample) bool {
	others := other.rows()
	return slices.ContainsFunc(s.rows(), func(row uint32) bool { return slices.Contains(others, row) })
}

// Beginning is a digest of the first rows, which a file keeps as it grows. It reports false if too few of them differ.
func (s Sample) Beginning() ([16]byte, bool) {
	var text []byte
	for _, row := range s.First {
		text = binary.BigEndian.AppendUint32(text, row)
	}
	return xxh3.Hash128(text).Bytes(), len(slices.Compact(slices.Sorted(slices.Values(s.First)))) == EndRows
}
