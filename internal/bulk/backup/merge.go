package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"os"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// fanIn is how many layers are open at once. Pages with very long rows allow only two.
func (s Slice) fanIn() int {
	if s.LargestPage() > pages.Oversized {
		return 2
	}
	return 8
}

// LargestPage is that of its parts.
func (s Slice) LargestPage() (size int) {
	for _, part := range slices.Concat(s.Layers...) {
		size = max(size, part.LargestPage)
	}
	return size
}

// Memory is about what reading it takes.
func (s Slice) Memory() int {
	// Each layer has a frame, its literals, its columns and its joined entries. The rows then go into segments.
	const layerCopies, outputCopies = 4, 2
	return s.LargestPage() * (outputCopies + layerCopies*min(len(s.Layers), s.fanIn()))
}

// only returns the slice's part, if it has just one, whose rows are all of the slice's.
func (s Slice) only() (_ Part, ok bool) {
	part := s.Layers[0][0]
	return part, len(s.Layers) == 1 && len(s.Layers[0]) == 1 && !part.Deletes && s.holds(part.First) && s.holds(part.Last)
}

func (s Slice) holds(key []byte) bool {
	return bytes.Compare(key, s.Lo) >= 0 && (s.Hi == nil || bytes.Compare(key, s.Hi) < 0)
}

// SliceReader reads the rows of a table's slices.
type SliceReader struct {
	Place source.Place
	Table *codec.Table
	// Scratch is a folder on this node's disk, for chains that are too long to be merged in one pass.
	Scratch string
	// Read is told of each page that is read. Stored is 0 unless it is one of the backup's.
	Read func(size, stored int) error
}

// layer is the parts of one backup, or of several that have been merged into the scratch folder.
type layer struct {
	parts []Part
	place source.Place
}

// Rows visits a slice's rows in key order, each as the newest backup that has its key says. They are known to be right
// only when it returns nil. It returns how many rows and deletions its parts have in its range.
func (r SliceReader) Rows(ctx context.Context, s Slice, visit func(*columns.Batch) error) (entries int64, err error) {
	backfiller := r.Table.NewBackfiller(nil)
	whole := func(rows *columns.Batch) error { return backfiller.Each(ctx, rows, visit) }
	if part, only := s.only(); only {
		return int64(part.Rows.Count), part.Read(ctx, r.Place, r.Table.Layout(0), func(page Page) error {
			if err := r.Read(page.Size, page.Stored); err != nil {
				return err
			}
			return whole(page.Rows)
		})
	}
	m := &merge{SliceReader: r, slice: s}
	defer func() { err = errors.Join(err, os.RemoveAll(m.folder)) }()
	var layers []layer
	for _, parts := range s.Layers {
		layers = append(layers, layer{parts: parts})
	}
	for len(layers) > s.fanIn() {
		if layers, err = m.fold(ctx, layers); err != nil {
			return 0, err
		}
	}
	batcher := r.Table.NewBatcher(visit)
	err = m.run(ctx, layers, func(key, payload []byte, live bool) error {
		if !live {
			return nil
		}
		return batcher.Add(key, payload)
	}, func(rows *columns.Batch) error {
		if err := batcher.Flush(); err != nil {
			return err
		}
		return whole(rows)
	})
	if err != nil {
		return 0, err
	}
	return m.entries, batcher.Flush()
}

// merge is the reading of one slice that has several parts.
type merge struct {
	SliceReader
	slice   Slice
	entries int64
	// folder and its place are made by the first fold.
	folder  string
	scratch source.Place
}

// fold merges neighbours among the layers. It leaves the oldest as it is, since that is usually most of the table.
func (m *merge) fold(ctx context.Context, layers []layer) (_ []layer, err error) {
	if m.folder == "" {
		if m.folder, err = os.MkdirTemp(m.Scratch, "chain"); err != nil {
			return nil, err
		}
		if m.scratch, err = source.New(source.Config{FileRoot: m.folder}).Place("file://" + m.folder); err != nil {
			return nil, err
		}
	}
	folded := []layer{layers[0]}
	for group := range slices.Chunk(layers[1:], m.slice.fanIn()) {
		next := group[0]
		if len(group) > 1 {
			next.place = m.scratch
			if next.parts, err = m.spill(ctx, group); err != nil {
				return nil, err
			}
		}
		folded = append(folded, next)
	}
	return folded, nil
}

func (m *merge) spill(ctx context.Context, group []layer) ([]Part, error) {
	var spools [2]*source.Spool
	for i := range spools {
		spool, err := source.NewSpool(m.folder, func(uint64) {})
		if err != nil {
			return nil, err
		}
		defer spool.Close()
		spools[i] = spool
	}
	changes := func(visit func(key, payload []byte, live bool) error) error { return m.run(ctx, group, visit, nil) }
	moved := func(size int) error { return m.Read(size, 0) }
	// A later layer may replace a row, so it need not have a value for a generated column that is newer than it.
	layout := m.Table.Layout(0)
	asStored := func(visit func(*columns.Batch) error) *codec.Batcher { return codec.NewRawBatcher(layout, visit) }
	return NewWriter(m.scratch, NewToken(), spools[0]).writeChanges(ctx, layout, asStored, 0, changes, spools[1], moved)
}

// run visits the newest entry of each key in the slice's range. If takePage is not nil, it gets in their place the
// pages of rows that nothing overlaps.
func (m *merge) run(
	ctx context.Context, layers []layer, visit func(key, payload []byte, live bool) error, takePage func(*columns.Batch) error,
) error {
	var streams []*stream // newest first
	for _, l := range slices.Backward(layers) {
		for _, deletes := range []bool{false, true} {
			s := m.open(ctx, l, deletes)
			defer s.stop()
			if s.advance(); s.err != nil {
				return s.err
			}
			streams = append(streams, s)
		}
	}
	for {
		streams = slices.DeleteFunc(streams, func(s *stream) bool { return s.key == nil })
		if len(streams) == 0 {
			return nil
		}
		first, bound := lowest(streams)
		if bytes.Equal(first.key, bound) {
			for _, s := range streams {
				if s != first && bytes.Equal(s.key, first.key) {
					if s.advance(); s.err != nil {
						return s.err
					}
				}
			}
			bound = first.key
		}
		if err := first.passBelow(bound, visit, takePage); err != nil {
			return err
		}
	}
}

// lowest returns the first stream of those with the lowest key, and the lowest key of all others, or nil.
func lowest(streams []*stream) (first *stream, bound []byte) {
	first = streams[0]
	for _, s := range streams[1:] {
		if bytes.Compare(s.key, first.key) < 0 {
			first, bound = s, first.key
		} else if bound == nil || bytes.Compare(s.key, bound) < 0 {
			bound = s.key
		}
	}
	return first, bound
}

// stream is the rows or the deletions of one layer. It reads each of its parts to the end, which checks them.
type stream struct {
	m       *merge
	deletes bool
	counts  bool
	next    func() (*columns.Batch, bool)
	stop    func()

	page           *columns.Batch
	at             int
	keys, payloads *columns.Column
	joiners        [2]columns.Joiner
	// key is that of the entry at, or nil at the end and after a failure.
	key []byte
	err error
}

var errStopped = errors.New("the merge has ended")

func (m *merge) open(ctx context.Context, l layer, deletes bool) *stream {
	s := &stream{m: m, deletes: deletes, counts: l.place == nil}
	place, layout := l.place, m.Table.Layout(0)
	if place == nil {
		place = m.Place
	}
	s.next, s.stop = iter.Pull(func(yield func(*columns.Batch) bool) {
		for i := 0; i < len(l.parts) && s.err == nil; i++ {
			if l.parts[i].Deletes != deletes {
				continue
			}
			s.err = l.parts[i].Read(ctx, place, layout, func(page Page) error {
				if !s.counts {
					page.Stored = 0
				}
				if err := m.Read(page.Size, page.Stored); err != nil {
					return err
				}
				if !yield(page.Rows) {
					return errStopped
				}
				return nil
			})
		}
	})
	return s
}

func (s *stream) keyAt(i int) []byte { return s.keys.Cells[i].In(s.keys.Text) }

// advance moves to the next entry in the slice's range.
func (s *stream) advance() {
	for s.at++; ; s.at++ {
		for s.page == nil || s.at >= s.page.Len {
			var more bool
			if s.page, more = s.next(); !more {
				s.key = nil
				return
			}
			s.at, s.keys, s.payloads = 0, s.joiners[0].Join(nil, s.page.Key(), nil, s.page.Len), nil
		}
		if s.key = s.keyAt(s.at); s.m.slice.holds(s.key) {
			s.count(1)
			return
		}
	}
}

func (s *stream) count(entries int) {
	if s.counts {
		s.m.entries += int64(entries)
	}
}

// passBelow visits its current entry, and those after it on the page that lie below bound, which may be nil.
func (s *stream) passBelow(
	bound []byte, visit func(key, payload []byte, live bool) error, takePage func(*columns.Batch) error,
) error {
	below := func(key []byte) bool { return bound == nil || bytes.Compare(key, bound) < 0 }
	last := s.page.Len - 1
	if takePage != nil && !s.deletes && s.at == 0 && below(s.keyAt(last)) && s.m.slice.holds(s.keyAt(last)) {
		s.count(last)
		s.at = last
		if err := takePage(s.page); err != nil {
			return err
		}
		s.advance()
		return s.err
	}
	if s.payloads == nil {
		s.payloads = s.joiners[1].Join(nil, s.page.Payload(), nil, s.page.Len)
	}
	for {
		if err := visit(s.key, s.payloads.Cells[s.at].In(s.payloads.Text), !s.deletes); err != nil {
			return err
		}
		more := s.at < last && below(s.keyAt(s.at+1)) && s.m.slice.holds(s.keyAt(s.at+1))
		if s.advance(); !more {
			return s.err
		}
	}
}

// CheckEntries fails unless the slices of a chain have met each row and deletion of its parts once.
func CheckEntries(table string, met, stored int64) error {
	if met == stored {
		return nil
	}
	return fault.New(fault.Corrupt, "verification failed: the backup has %d rows of %s, but %d were read", stored, table, met)
}
