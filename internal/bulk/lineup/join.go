package lineup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sorting"
)

// Join compares the first keys of rows, which may lie on any shards. It is done in parts, which divide the keys by their hash.
type Join struct {
	Relations []Relation
	// OnlyMoved says, for each relation and side, that the rows which have their first key cannot be in a pair.
	OnlyMoved [][Kept + 1]bool
	// Rows bounds how many take part.
	Rows int64
}

// An entry is: the hash of what must be equal | side | by | origin | length of the key | key | first key.
// So entries that pair up are neighbours once sorted, with the added ones first.
const (
	hashLen = 16
	headLen = hashLen + 1 + 1 + 8 + 2
)

// Encoder returns what turns the rows of one side into the entries of one part, which are valid only during emit.
func (j Join) Encoder(side Side, part, parts int, emit func(entry []byte)) func(Row) {
	x := newIndex(j.Relations, side)
	var identity, entry []byte
	return func(row Row) {
		x.each(row, func(relation int) {
			if row.FirstKey == nil && j.OnlyMoved[relation][side] {
				return
			}
			by := j.Relations[relation].By
			if identity = binary.BigEndian.AppendUint32(identity[:0], uint32(relation)); by == SameOrigin {
				identity = binary.BigEndian.AppendUint64(identity, uint64(row.Origin))
			}
			identity = append(identity, row.firstKey()...)
			hash := xxh3.Hash128(identity)
			if hash.Lo%uint64(parts) != uint64(part) {
				return
			}
			entry = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(entry[:0], hash.Hi), hash.Lo)
			entry = binary.BigEndian.AppendUint64(append(entry, byte(side), byte(by)), uint64(row.Origin))
			entry = append(append(binary.BigEndian.AppendUint16(entry, uint16(len(row.Key))), row.Key...), row.FirstKey...)
			emit(entry)
		})
	}
}

func rowOf(entry []byte) Row {
	keys, keyLen := bytes.Clone(entry[headLen:]), int(binary.BigEndian.Uint16(entry[headLen-2:]))
	row := Row{Origin: schema.Origin(binary.BigEndian.Uint64(entry[hashLen+2:])), Key: keys[:keyLen]}
	if len(keys) > keyLen {
		row.FirstKey = keys[keyLen:]
	}
	return row
}

func keyOf(entry []byte) []byte { return entry[headLen:][:binary.BigEndian.Uint16(entry[headLen-2:])] }

// Matcher sorts the entries of one part within a budget, and finds a pair among them. An entry may come twice.
// It is for one goroutine at a time.
type Matcher struct {
	config  sorting.Config
	text    []byte
	entries []span
	spills  []sorting.Spill
}

// span is an entry in the text, with its first eight bytes, which nearly always decide its place.
type span struct {
	first    uint64
	from, to uint32
}

const (
	spanSize   = 16
	spillBlock = 16 << 10
	// mostInMemory keeps a span within 32 bits.
	mostInMemory = 1 << 30
)

// NewMatcher returns one that has no entries. It must be closed.
func NewMatcher(config sorting.Config) *Matcher { return &Matcher{config: config} }

// Add copies an entry.
func (m *Matcher) Add(entry []byte) error {
	m.entries = append(m.entries, span{binary.BigEndian.Uint64(entry), uint32(len(m.text)), uint32(len(m.text) + len(entry))})
	m.text = append(m.text, entry...)
	if used := int64(len(m.text) + spanSize*len(m.entries)); 2*used < min(m.config.Memory(), mostInMemory) { // slices grow by copying
		return nil
	}
	return m.spill()
}

func (m *Matcher) emitSorted(emit func(entry, _ []byte) error) error {
	slices.SortFunc(m.entries, func(a, b span) int {
		if a.first != b.first {
			return cmp.Compare(a.first, b.first)
		}
		return bytes.Compare(m.text[a.from:a.to], m.text[b.from:b.to])
	})
	for _, e := range m.entries {
		if err := emit(m.text[e.from:e.to], nil); err != nil {
			return err
		}
	}
	return nil
}

func (m *Matcher) spill() error {
	if len(m.entries) == 0 {
		return nil
	}
	spill, err := sorting.WriteSpill(m.config.Dir, spillBlock, m.emitSorted)
	if err == nil {
		m.spills, m.text, m.entries = append(m.spills, spill), m.text[:0], m.entries[:0]
	}
	return err
}

var errFound = errors.New("a pair has been found")

// Pair follows the last entry. It returns nil if there is none. Two rows under one primary key are none, since that key decides.
func (m *Matcher) Pair(ctx context.Context) (pair *Pair, err error) {
	// These are two of the added entries with the current hash: the first, and one with another key if there is any.
	var first, second []byte
	compare := func(entry, _ []byte) error {
		isAdded := Side(entry[hashLen]) == Added
		if !bytes.HasPrefix(first, entry[:hashLen]) {
			if first, second = first[:0], second[:0]; isAdded {
				first = append(first, entry...)
			}
			return nil
		}
		other := second
		if !bytes.Equal(keyOf(first), keyOf(entry)) {
			other = first
		}
		if isAdded && len(other) > 0 && len(second) == 0 {
			second = append(second, entry...)
		} else if !isAdded && len(other) > 0 {
			pair = &Pair{By(entry[hashLen+1]), rowOf(other), rowOf(entry)}
			return errFound
		}
		return nil
	}
	if m.spills == nil {
		err = m.emitSorted(compare)
	} else if err = m.spill(); err == nil {
		spills := m.spills
		m.text, m.entries, m.spills = nil, nil, nil
		err = sorting.Merge(ctx, m.config, spills, compare)
	}
	if pair != nil {
		return pair, nil
	}
	return nil, err
}

// Close removes its files.
func (m *Matcher) Close() error { return sorting.Remove(m.spills) }
