package packed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"bulkhead/internal/data/columns"
)

// stretchPart is the entries of a lane's page from one position up to another.
type stretchPart struct{ lane, from, to int }

// stretchSorter orders the entries that some lanes have in one short range of keys.
//
// Those keys begin alike, and the next few bytes nearly always decide. So each entry becomes one word, of those bytes
// and its number. Words merge with no branch that could be guessed wrong, and only ties need their whole keys.
type stretchSorter struct {
	lanes []*columnLane
	parts []stretchPart

	entries      []columns.Pick
	words, spare []uint64
	ends         []int
}

// appendNewest appends the newest entry of each key, in order. It marks in hiding, unless that is nil, those whose
// keys have an older version too.
func (s *stretchSorter) appendNewest(dst []columns.Pick, hiding map[columns.Pick]bool) []columns.Pick {
	if len(s.parts) == 1 {
		return s.appendAll(dst)
	}
	s.entries = s.appendAll(s.entries[:0])
	numberMask := uint64(1)<<bits.Len(uint(len(s.entries))) - 1
	s.makeWords(numberMask)
	words := s.mergeWords()
	for i := 0; i < len(words); i++ {
		dst = append(dst, s.entries[words[i]&numberMask])
		if i+1 == len(words) || words[i]^words[i+1] > numberMask {
			continue
		}
		start := len(dst) - 1
		for ; i+1 < len(words) && words[i]^words[i+1] <= numberMask; i++ {
			dst = append(dst, s.entries[words[i+1]&numberMask])
		}
		dst = dst[:start+s.settleTie(dst[start:], hiding)]
	}
	return dst
}

func (s *stretchSorter) appendAll(dst []columns.Pick) []columns.Pick {
	for _, part := range s.parts {
		added := columns.Extend(&dst, part.to-part.from)
		for i := range added {
			added[i] = columns.Pick{Batch: uint16(part.lane), Entry: uint16(part.from + i)}
		}
	}
	return dst
}

func (s *stretchSorter) key(entry columns.Pick) []byte {
	keys := s.lanes[entry.Batch].keys
	return keys.Cells[entry.Entry].In(keys.Text)
}

// sharedPrefix returns how many bytes all the keys begin with.
func (s *stretchSorter) sharedPrefix() uint32 {
	shared := s.lanes[s.parts[0].lane].key(s.parts[0].from)
	for _, part := range s.parts {
		for _, i := range [...]int{part.from, part.to - 1} {
			shared = commonPrefix(shared, s.lanes[part.lane].key(i))
		}
	}
	return uint32(len(shared))
}

func commonPrefix(a, b []byte) []byte {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// wordAfter returns the eight bytes of a key that follow so many, padded with zeros. The key lies in a column's Text.
func wordAfter(text []byte, key columns.Cell, skipped uint32) uint64 {
	beyondKey := ^uint64(0) >> (8 * (key.Len - skipped))
	return binary.BigEndian.Uint64(columns.Window(text, key.At+skipped)[:]) &^ beyondKey
}

func (s *stretchSorter) makeWords(numberMask uint64) {
	shared := s.sharedPrefix()
	s.words, s.ends = s.words[:0], s.ends[:0]
	for _, part := range s.parts {
		keys, first := s.lanes[part.lane].joinedKeys(), len(s.words)
		words := columns.Extend(&s.words, part.to-part.from)
		for i, cell := range keys.Cells[part.from:part.to] {
			words[i] = wordAfter(keys.Text, cell, shared)&^numberMask | uint64(first+i)
		}
		s.ends = append(s.ends, len(s.words))
	}
}

// mergeWords merges neighbouring parts until one is left.
func (s *stretchSorter) mergeWords() []uint64 {
	from, to := s.words, columns.Resize(&s.spare, len(s.words))
	for ends := s.ends; len(ends) > 1; from, to = to, from {
		start, merged := 0, ends[:0]
		for i := 0; i < len(ends); i += 2 {
			middle, end := ends[i], ends[min(i+1, len(ends)-1)]
			mergeTwo(to[start:end], from[start:middle], from[middle:end])
			start, merged = end, append(merged, end)
		}
		ends = merged
	}
	return from
}

// mergeTwo takes lists of distinct words. It works from both ends at once, since each step must wait for the last at
// its end.
func mergeTwo(dst, a, b []uint64) {
	for len(a) > 0 && len(b) > 0 {
		steps := min(len(a), len(b))
		lowA, highA := 0, len(a)-1
		for i := range steps {
			x, y := a[lowA], b[i-lowA]
			_, isLess := bits.Sub64(x, y, 0)
			dst[i], lowA = min(x, y), lowA+int(isLess)

			last := len(dst) - 1 - i
			x, y = a[highA], b[last-1-highA]
			_, isGreater := bits.Sub64(y, x, 0)
			dst[last], highA = max(x, y), highA-int(isGreater)
		}
		a, b, dst = a[lowA:highA+1], b[steps-lowA:len(dst)-steps-highA-1], dst[steps:len(dst)-steps]
	}
	copy(dst[copy(dst, a):], b)
}

// settleTie orders entries by their whole keys, moves the newest of each to the front, and returns how many those are.
func (s *stretchSorter) settleTie(tied []columns.Pick, hiding map[columns.Pick]bool) (keys int) {
	slices.SortFunc(tied, func(a, b columns.Pick) int {
		if order := bytes.Compare(s.key(a), s.key(b)); order != 0 {
			return order
		}
		return cmp.Or(s.ageOf(a).compare(s.ageOf(b)), cmp.Compare(a.Batch, b.Batch))
	})
	keys = 1
	for _, entry := range tied[1:] {
		newest := tied[keys-1]
		if !bytes.Equal(s.key(entry), s.key(newest)) {
			tied[keys] = entry
			keys++
		} else if hiding != nil && s.ageOf(entry) != s.ageOf(newest) {
			hiding[newest] = true
		}
	}
	return keys
}

func (s *stretchSorter) ageOf(entry columns.Pick) age {
	l := s.lanes[entry.Batch]
	return age{l.versionOf(int(entry.Entry)), l.deletes}
}
