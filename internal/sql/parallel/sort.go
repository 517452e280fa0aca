package parallel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sorting"
)

// ordering is the step that sorts rows. Equal ones go by their bytes, so the order depends on nothing but the rows.
type ordering struct {
	// Keys begins with those of a window's partition, which are Partitioned many.
	Keys        []SortKey
	Partitioned int
	// First, if not 0, is how many rows are wanted.
	First int
	// With a Window, each unit of the input is sorted by itself.
	Window *WindowCall
	// Ties are the slots that come first in a window's rows, and so decide between equal ones.
	Ties []int `cbor:",omitempty"`
}

// kept returns the slots that are sorted, given those that are read afterwards.
func (o *ordering) kept(live []int) []int {
	if o.Window == nil {
		return live
	}
	return slices.Concat(o.Ties, without(union(without(live, o.Window.Slot), o.Window.Arguments), o.Ties...))
}

// A record is a row's sort key, the row, and the lengths of its partition's key and of the whole key.
const recordTrailer = 8

// entry is a record, with its first bytes at hand.
type entry struct {
	high, low uint64
	at, end   uint32
}

const entryBytes = 24

// sorter runs an ordering on one worker.
type sorter struct {
	*worker
	*ordering
	rows    rowLayout
	room    *room
	records []byte
	entries []entry
	spills  []sorting.Spill
	// last is a key after which no row is among the first, or nil.
	last []byte
	out  sortedRows
}

func (w *worker) newSorter(o *ordering, live []int, most int, next consumer) (_ *sorter, err error) {
	slots := o.kept(live)
	s := &sorter{worker: w, ordering: o, rows: w.layout(slots), room: w.newRoom(most)}
	s.out, err = w.newSortedRows(o.Window, slots, next)
	w.cleanups = append(w.cleanups, func() {
		if err := sorting.Remove(s.spills); err != nil {
			slog.Warn("a sort's files stay until the node restarts", "error", err)
		}
	})
	return s, err
}

func (s *sorter) add(n int) error {
	for row := range n {
		if err := s.addRow(row); err != nil {
			return err
		}
	}
	if s.First > 0 && len(s.entries)/2 >= s.First {
		s.keepFirst()
	}
	if len(s.entries) > fewGroups && !s.room.fits(3*(len(s.records)+entryBytes*len(s.entries))/2) {
		return s.spill()
	}
	return nil
}

func (s *sorter) addRow(row int) error {
	at, partition, record := len(s.records), 0, s.records
	for i, key := range s.Keys {
		var ok bool
		if record, ok = appendSortKey(record, s.typeOf(key.Slot), s.frame[key.Slot], row, key.Descending); !ok {
			return leftToGateway("a sort key has more places than its type")
		}
		if so := record[at:]; s.last != nil && bytes.Compare(so, s.last[:min(len(so), len(s.last))]) > 0 {
			s.records = record[:at]
			return nil
		}
		if i < s.Partitioned {
			partition = len(record) - at
		}
	}
	key := len(record) - at
	record = s.rows.append(record, s.frame, row)
	s.records = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(record, uint32(partition)), uint32(key))
	if len(s.records)-at > 2*longestRow {
		return errLongRows
	}
	var head [16]byte
	copy(head[:], s.records[at:])
	s.entries = append(s.entries, entry{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), uint32(at),
		uint32(len(s.records))})
	return nil
}

func splitRecord(record []byte) (partition, key, row []byte) {
	trailer := record[len(record)-recordTrailer:]
	end := binary.LittleEndian.Uint32(trailer[4:])
	return record[:binary.LittleEndian.Uint32(trailer)], record[:end], record[end : len(record)-recordTrailer]
}

func (s *sorter) sort() {
	records := s.records
	slices.SortFunc(s.entries, func(a, b entry) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		} else if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return bytes.Compare(records[a.at:a.end], records[b.at:b.end])
	})
}

func (s *sorter) keepFirst() {
	s.sort()
	s.entries = s.entries[:s.First]
	var kept []byte
	for i := range s.entries {
		e, at := &s.entries[i], len(kept)
		kept = append(kept, s.records[e.at:e.end]...)
		e.at, e.end = uint32(at), uint32(len(kept))
	}
	_, key, _ := splitRecord(kept[s.entries[s.First-1].at:])
	s.records, s.last = append(s.records[:0], kept...), key
}

// sortInMemory empties the memory.
func (s *sorter) sortInMemory(emit func(record, _ []byte) error) error {
	s.sort()
	defer func() { s.records, s.entries = s.records[:0], s.entries[:0] }()
	for _, e := range s.entries {
		if err := emit(s.records[e.at:e.end], nil); err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

const (
	spillBlock = 16 << 10
	mostOpen   = 256
)

func (s *sorter) spill() error {
	s.spilled += int64(len(s.records))
	memory.AwaitCollector()
	spill, err := sorting.WriteSpill(s.service.Dir, spillBlock, s.sortInMemory)
	if err == nil {
		s.spills = append(s.spills, spill)
	}
	return err
}

// drain gives the rows in order, and forgets them.
func (s *sorter) drain() (err error) {
	given, enough := 0, errors.New("enough rows")
	take := func(record, _ []byte) error {
		given++
		if err := s.out.take(record); err != nil || given != s.First {
			return err
		}
		return enough
	}
	if len(s.spills) == 0 {
		err = s.sortInMemory(take)
	} else if err = s.spill(); err == nil {
		spills := s.spills
		s.spills, s.records, s.entries = nil, nil, nil
		err = sorting.Merge(s.ctx, sorting.Config{
			Dir:     s.service.Dir,
			Memory:  func() int64 { return int64(2 * (s.room.held + leastRoom)) },
			MaxOpen: func() int { return mostOpen },
		}, spills, take)
	}
	if err != nil && !errors.Is(err, enough) {
		return err
	}
	return s.out.flush()
}
