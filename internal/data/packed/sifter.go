package packed

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/fieldsum"
	"bulkhead/internal/data/pages"
)

// Sifter visits the entries that a Merger would, but in no order, which spares it most of that work.
//
// It has one page of each lane open, and always leaves the one that ends first. So all pages that have one key are
// open together before any of them is left. It finds equal keys by their hashes, and passes each page on as it was
// decoded, without the entries that newer ones hide.
type Sifter struct {
	reader *Iter
	layout columns.Layout
	// lanes are by number. open are those that have a page, and spent those that need another.
	lanes, open, spent []*siftedLane
	// passed is the last key of the page that was left last.
	passed []byte

	// slots is a hash table of entryRefs, of which filled are set. Those of pages that have been left stay, and then
	// name other entries, until the table is made anew.
	slots  []entryRef
	filled int

	cutter   columns.Cutter
	compared [2][]byte
}

// entryRef is a lane's number and a position in its page, plus one.
type entryRef uint32

func (r entryRef) split() (lane, position uint32) {
	return uint32(r-1) / pages.MaxEntries, uint32(r-1) % pages.MaxEntries
}

type siftedLane struct {
	*columnLane
	number int
	// hashes are those of the page's keys, or none until they are needed. listed says that they are in the table.
	hashes fieldsum.Sums
	listed bool
	hidden mask
	// newest has the positions that are not hidden, once the page is left.
	newest []uint32
	// checkedTo is the last key that checkOrder has seen, or nil. disordered says that it has reported the lane.
	checkedTo  []byte
	disordered bool
}

// NewSifter is as NewMerger.
func (it *Iter) NewSifter(layout columns.Layout, decode PlainDecoder) *Sifter {
	s := &Sifter{reader: it, layout: layout, passed: append([]byte{}, it.lo...)}
	for i, lane := range it.newScanLanes(layout, decode) {
		s.lanes = append(s.lanes, &siftedLane{columnLane: lane, number: i})
	}
	s.spent = slices.Clone(s.lanes)
	return s
}

// Next is as that of Merger.
func (s *Sifter) Next(ctx context.Context) (_ *columns.Batch, size int, _ error) {
	for {
		l, err := s.leavePage(ctx)
		if err != nil {
			return nil, 0, err
		} else if l == nil {
			return nil, 0, s.reader.unions.finish(ctx)
		}
		rows := l.liveRows()
		if len(rows) == 0 {
			continue
		}
		batch, err := l.entries()
		if err != nil {
			return nil, 0, err
		}
		batch.Keep(rows)
		return batch, len(rows) * l.entrySize, s.reader.unions.spill(ctx)
	}
}

// Passed returns a key of the span, without its prefix, that no lane lags behind. It never falls.
func (s *Sifter) Passed() []byte { return s.passed }

// liveRows turns newest into the positions, in the page's batch, of those that are live.
func (l *siftedLane) liveRows() []uint32 {
	if l.deletes {
		return nil
	} else if l.plain == nil {
		return l.newest
	}
	rows := l.newest[:0]
	for _, position := range l.newest {
		if l.rows[position] != noRow {
			rows = append(rows, uint32(l.rows[position]))
		}
	}
	return rows
}

// leavePage returns the lane of the next page that nothing more can hide, or nil at the end.
func (s *Sifter) leavePage(ctx context.Context) (*siftedLane, error) {
	for _, l := range s.spent {
		if err := s.turnPage(ctx, l); err != nil {
			return nil, err
		}
	}
	if len(s.open) == 0 {
		s.spent = nil
		return nil, s.reader.err
	}
	l := slices.MinFunc(s.open, func(a, b *siftedLane) int { return bytes.Compare(a.last, b.last) })
	s.open = slices.DeleteFunc(s.open, func(other *siftedLane) bool { return other == l })
	s.spent = append(s.spent[:0], l)
	if below(l.last, s.reader.hi) {
		s.passed = append(s.passed[:0], l.last...)
	}
	for i := range columns.Resize(&l.newest, l.end-l.at) {
		l.newest[i] = uint32(l.at + i)
	}
	if l.hidden != (mask{}) {
		l.newest = l.hidden.without(l.newest)
	}
	return l, s.reader.err
}

// turnPage opens a lane's next page that has an entry to read, and compares that with the pages that it overlaps.
func (s *Sifter) turnPage(ctx context.Context, l *siftedLane) error {
	l.hashes, l.listed, l.hidden = l.hashes[:0], false, mask{}
	for l.at = l.end; l.at == l.end; {
		more, err := l.nextPage()
		if err = cmp.Or(err, yield.Pause(ctx)); !more || err != nil {
			return err
		}
	}
	s.checkOrder(l)
	overlaps := false
	for _, other := range s.open {
		if overlaps && other.listed {
			continue
		}
		if bytes.Compare(other.first, l.last) <= 0 && bytes.Compare(l.first, other.last) <= 0 {
			overlaps = true
			s.list(other)
		}
	}
	if overlaps {
		s.list(l)
	}
	s.open = append(s.open, l)
	return nil
}

// checkOrder reports a lane whose keys don't ascend, if the reader asks filters. Only keys of different lanes are
// compared otherwise, so a key that one run has twice would pass for two keys.
func (s *Sifter) checkOrder(l *siftedLane) {
	if s.reader.denied == nil || l.plain != nil || l.disordered {
		return
	}
	l.disordered = l.checkedTo != nil && bytes.Compare(l.first, l.checkedTo) <= 0 || !l.ascends()
	if l.disordered {
		s.reader.denied(damaged("a key from %.64x to %.64x is stored twice or out of order", l.first, l.last))
	}
	l.checkedTo = append(l.checkedTo[:0], l.last...)
}

func (l *siftedLane) ascends() bool {
	if l.batch != nil {
		return l.batch.Unordered() == 0
	}
	for i := 1; i < l.end; i++ {
		if bytes.Compare(l.key(i-1), l.key(i)) >= 0 {
			return false
		}
	}
	return true
}

// hashKeys sets the hashes of a lane's page, which depend only on the keys' bytes.
func (s *Sifter) hashKeys(l *siftedLane) {
	if len(l.hashes) > 0 {
		return
	}
	keys := l.keyColumns
	if l.plain != nil || l.batch == nil { // they are not split as the layout says
		for i := range l.end {
			s.cutter.Add(l.key(i), nil)
		}
		keys = s.cutter.Cut(s.layout).Key()
	}
	l.hashes.Reset(l.end, 0)
	l.hashes.AddAll(keys, 0)
}

// list puts a page in the table, unless it is there.
func (s *Sifter) list(l *siftedLane) {
	const slotsPerFilled, slotsPerOpen = 4, 8
	if l.listed {
		return
	}
	if slotsPerFilled*(s.filled+l.end-l.at) > len(s.slots) {
		clear(columns.Resize(&s.slots, 1<<bits.Len(uint(slotsPerOpen*pages.MaxEntries*(len(s.open)+1)))))
		s.filled = 0
		for _, other := range s.open {
			if other.listed {
				s.insert(other)
			}
		}
	}
	s.hashKeys(l)
	s.insert(l)
	l.listed = true
}

// insert first takes the entries whose own slots are free, with no branch, which would be guessed wrong.
func (s *Sifter) insert(l *siftedLane) {
	const spread = 0x9E3779B97F4A7C15
	slots, shift := s.slots, bits.LeadingZeros64(uint64(len(s.slots)-1))&63
	first := entryRef(l.number*pages.MaxEntries + 1)
	var crowded [pages.MaxEntries]uint16
	n := 0
	for i, hash := range l.hashes[l.at:l.end] {
		slot := &slots[hash*spread>>shift]
		ifFree := (int64(*slot) - 1) >> 63 // all ones, or none
		*slot |= (first + entryRef(l.at+i)) & entryRef(ifFree)
		crowded[n], n = uint16(l.at+i), n+1+int(ifFree)
	}
	for _, i := range crowded[:n] {
		hash, ref := l.hashes[i], first+entryRef(i)
		slot := hash * spread >> shift
		for ; slots[slot] != 0; slot = (slot + 1) & uint64(len(slots)-1) {
			lane, position := slots[slot].split()
			other := s.lanes[lane]
			if int(position) < len(other.hashes) && other.hashes[position] == hash && other != l {
				s.hideOlder(ref, slots[slot])
			}
		}
		slots[slot] = ref
	}
	s.filled += l.end - l.at
}

// hideOlder takes two entries of different lanes, which probably have one key.
func (s *Sifter) hideOlder(first, second entryRef) {
	var ages [2]age
	for i, ref := range [...]entryRef{first, second} {
		lane, position := ref.split()
		l := s.lanes[lane]
		s.compared[i] = columns.AppendEntry(s.compared[i][:0], l.keyColumns, int(position))
		ages[i] = age{l.versionOf(int(position)), l.deletes}
	}
	if !bytes.Equal(s.compared[0], s.compared[1]) {
		return
	}
	older := second
	if cmp.Or(ages[0].compare(ages[1]), cmp.Compare(first, second)) > 0 {
		older = first
	}
	lane, position := older.split()
	s.lanes[lane].hidden.add(position)
}
