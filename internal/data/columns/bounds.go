package columns

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"bulkhead/internal/data/lanes"
)

// Each value of a field has a rank: an integer that never falls as the value rises. A number or a time is its own
// rank. Counted text ranks by its first eight bytes, so values that differ may share one. NULL has no rank.

// Interval is the ranks from Least to Most, both included. It is empty if Least is above Most. Runs store it.
type Interval struct {
	_           struct{} `cbor:",toarray"`
	Least, Most int64
}

// Everything is also the interval of a field whose values are not known, and Nothing that of a field of NULLs.
var (
	Everything = Interval{Least: math.MinInt64, Most: math.MaxInt64}
	Nothing    = Interval{Least: math.MaxInt64, Most: math.MinInt64}
)

// Overlaps reports whether two intervals share a rank.
func (a Interval) Overlaps(b Interval) bool { return max(a.Least, b.Least) <= min(a.Most, b.Most) }

func (a Interval) union(b Interval) Interval {
	return Interval{Least: min(a.Least, b.Least), Most: max(a.Most, b.Most)}
}

// Rank returns the interval of entry i alone. It is Everything if the entry lacks the field, since only the table's
// definition knows what such an old row reads as.
func (c *Column) Rank(i int) Interval {
	var rank int64
	switch {
	case c.Numbers != nil && (c.Cells == nil || c.Cells[i].IsNumber()):
		rank = c.Numbers[i]
	case c.IsNull(i) && c.Field != Rest:
		return Nothing
	case c.Field == Counted && c.Cells != nil && c.Cells[i].Len > 0:
		rank = rankOfCounted(c.Text, c.Cells[i])
	default:
		return Everything
	}
	return Interval{Least: rank, Most: rank}
}

func rankOfCounted(text []byte, cell Cell) int64 {
	cell.Take(uint32(tags[text[cell.At]].len))
	head := binary.BigEndian.Uint64(text[cell.At:cell.At+8]) & highMasks[min(cell.Len, 8)][0]
	return int64(head ^ 1<<63)
}

// interval returns the ranks of a column of n entries.
func (c *Column) interval(n int) Interval {
	if c.Numbers != nil && c.Cells == nil {
		least, most, _ := lanes.Bounds(c.Numbers[:n])
		return Interval{Least: least, Most: most}
	}
	if c.Field == Counted && n > 0 && c.IsNull(0) && lanes.Alike(c.Cells[:n]) {
		return Nothing
	}
	all, done := Nothing, 0
	if many := lanes.Eights(n); c.Field == Counted && c.Cells != nil && many > 0 {
		all.Least, all.Most, done = ranks512(c.Text, c.Cells[:many])
	}
	lens := LensOf(c.Cells[done:])
	switch {
	case c.Field != Counted || c.Cells == nil:
	case lens.Least > 8 && lens.Most <= 1+maxSmall:
		return all.union(intervalOfLong(c.Text, c.Cells[done:n]))
	case lens.Least > 1: // none is NULL or lacks the field
		for _, cell := range c.Cells[done:n] {
			rank := rankOfCounted(c.Text, cell)
			all.Least, all.Most = min(all.Least, rank), max(all.Most, rank)
		}
		return all
	}
	for i := done; i < n && all != Everything; i++ {
		all = all.union(c.Rank(i))
	}
	return all
}

// intervalOfLong is for Counted cells that each have a length of one byte, and at least eight more.
//
//go:noinline
func intervalOfLong(text []byte, cells []Cell) Interval {
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, cell := range cells {
		at := int(cell.At) + 1
		head := binary.BigEndian.Uint64(text[at : at+8 : at+8])
		least, most = min(least, head), max(most, head)
	}
	return Interval{Least: int64(least ^ 1<<63), Most: int64(most ^ 1<<63)}
}

// Bounds has an interval for each field of some entries. Nothing is known of the fields past the end of its lists.
type Bounds struct {
	_            struct{} `cbor:",toarray"`
	Key, Payload []Interval
	// KeyLayout says how the keys were cut into fields.
	KeyLayout []Field
}

// Widen returns bounds that also cover a batch, and may change b. Nil covers no entries.
func (b *Bounds) Widen(batch *Batch) *Bounds {
	if b == nil {
		b = &Bounds{Key: make([]Interval, batch.Keys), Payload: make([]Interval, len(batch.Payload()))}
		lanes.Fill(b.Key, Nothing)
		lanes.Fill(b.Payload, Nothing)
		for _, column := range batch.Key() {
			if column.Field != Rest {
				b.KeyLayout = append(b.KeyLayout, column.Field)
			}
		}
	}
	b.Key, b.Payload = widen(b.Key, batch.Key(), batch.Len), widen(b.Payload, batch.Payload(), batch.Len)
	for i := range b.Key {
		// Two keys with a NULL can be equal, so only a field of nothing but numbers tells keys apart.
		if batch.Columns[i].Cells != nil {
			b.Key[i] = Everything
		}
	}
	return b
}

func widen(intervals []Interval, fields []Column, n int) []Interval {
	intervals = intervals[:min(len(intervals), len(fields))]
	for i, known := range intervals {
		if known == Everything {
			continue
		}
		known = known.union(fields[i].interval(n))
		// Ranking text takes several times as long as ranking numbers. Once its values differ in the very first
		// byte, as most text does, the interval would seldom rule a run out.
		if fields[i].Field == Counted && known != Nothing && (known.Least^known.Most)>>56 != 0 {
			known = Everything
		}
		intervals[i] = known
	}
	return intervals
}

// WidenKey returns an interval for each field of its KeyLayout that also covers b, and may change those given. Nil
// covers no keys.
func (b *Bounds) WidenKey(fields []Interval) []Interval {
	if fields == nil {
		fields = slices.Repeat([]Interval{Nothing}, len(b.KeyLayout))
	}
	for i := range fields {
		fields[i] = fields[i].union(intervalAt(b.Key, i))
	}
	return fields
}

// Covers reports whether every entry that other allows lies within b.
func (b *Bounds) Covers(other *Bounds) bool {
	covers := func(own, others []Interval) bool {
		for i, interval := range own {
			if interval.union(intervalAt(others, i)) != interval {
				return false
			}
		}
		return true
	}
	return covers(b.Key, other.Key) && covers(b.Payload, other.Payload)
}

func intervalAt(intervals []Interval, field int) Interval {
	if field < len(intervals) {
		return intervals[field]
	}
	return Everything
}

// Of returns the interval of one column of a layout's batches.
func (b *Bounds) Of(layout Layout, column int) Interval {
	if column >= len(layout.Key) {
		return intervalAt(b.Payload, column-len(layout.Key))
	} else if !bytes.HasPrefix(b.KeyLayout, layout.Key[:column+1]) {
		return Everything
	}
	return intervalAt(b.Key, column)
}

// MayShareKeys reports whether an entry within b could have the key of one within other.
func (b *Bounds) MayShareKeys(other *Bounds) bool {
	if !bytes.Equal(b.KeyLayout, other.KeyLayout) { // 0.3 cut collated keys in other places
		return true
	}
	for i, interval := range b.Key {
		if !interval.Overlaps(intervalAt(other.Key, i)) {
			return false
		}
	}
	return true
}

// MayHaveKey reports whether an entry within the bounds could have the key of a batch's first, which has their
// KeyLayout.
func (b *Bounds) MayHaveKey(entry *Batch) bool {
	for i, kind := range b.KeyLayout {
		if kind == Terminated { // which may be a collated field that 0.3 cut short
			break
		}
		field := &entry.Columns[i]
		if field.Numbers != nil && field.Cells == nil && !field.Rank(0).Overlaps(intervalAt(b.Key, i)) {
			return false
		}
	}
	return true
}

// Constraint says that a reader wants only the entries in which a field has a rank within an interval.
type Constraint struct {
	// Field is a position among the key's fields if InKey is set, and otherwise among the payload's.
	InKey bool
	Field int
	Interval
}

// Allows reports whether an entry within the bounds could meet all the constraints.
func (b *Bounds) Allows(constraints []Constraint) bool {
	for _, c := range constraints {
		intervals := b.Payload
		if c.InKey {
			intervals = b.Key
		}
		if !intervalAt(intervals, c.Field).Overlaps(c.Interval) {
			return false
		}
	}
	return true
}

// Within filters positions of entries in place, and returns those whose ranks may lie in an interval.
func (c *Column) Within(wanted Interval, positions []uint32) []uint32 {
	kept := positions[:0]
	if c.Numbers != nil && c.Cells == nil {
		if wanted.Least > wanted.Most {
			return kept
		}
		n, width := 0, uint64(wanted.Most-wanted.Least)
		for _, i := range positions { // a branch would be guessed wrong
			_, outside := bits.Sub64(width, uint64(c.Numbers[i]-wanted.Least), 0)
			positions[n], n = i, n+1-int(outside)
		}
		return positions[:n]
	}
	for _, i := range positions {
		if c.Rank(int(i)).Overlaps(wanted) {
			kept = append(kept, i)
		}
	}
	return kept
}

// Keep takes out all entries but those at the given positions, which ascend. No two columns may share memory.
func (b *Batch) Keep(positions []uint32) {
	if len(positions) == b.Len {
		return
	}
	for i := range b.Columns {
		c := &b.Columns[i]
		c.Numbers, c.Cells, c.Parts = KeepValues(c.Numbers, positions), KeepValues(c.Cells, positions), Parts{}
	}
	b.Len = len(positions)
}

// KeepValues filters values in place, and returns those at the given positions, which ascend.
func KeepValues[T any](values []T, positions []uint32) []T {
	if values == nil {
		return nil
	}
	for to, from := range positions {
		values[to] = values[from]
	}
	return values[:len(positions)]
}
