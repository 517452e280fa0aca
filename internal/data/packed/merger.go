package packed

import (
	"bytes"
	"context"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
)

const (
	// batchBytes is about the most that a batch has, unless it is one long entry.
	batchBytes = 128 << 10
	// leastLent is how many neighbours in one page are worth a batch of their own, which needs no copy.
	leastLent = columns.BatchLen / 4
)

// Merger visits the live entries that an Iter's snapshot sees in its span, in batches and in key order.
//
// It goes a stretch at a time: all that the lanes have up to the first end of one of their pages. It orders only the
// keys of a stretch, and then gathers each column. No payload is ever joined, and a page that nothing overlaps is
// passed on as it was decoded.
type Merger struct {
	reader *Iter
	layout columns.Layout
	// lanes are those that have entries left.
	lanes []*columnLane
	// copies is set for a Copier, which takes deletions for entries, and needs full batches.
	copies bool

	stretch stretchSorter
	// picks are the entries of the stretch that are yet to be visited. sources has the batch of each lane that they
	// name.
	picks, allPicks []columns.Pick
	sources         []*columns.Batch
	// alone says that they are neighbours in one page.
	alone bool
	// hiding are those of a Copier's picks whose keys have older versions.
	hiding map[columns.Pick]bool
	// taken, unless nil, is told of the picks that go into a batch.
	taken func([]columns.Pick)

	gatherer columns.Gatherer
	lent     columns.Batch
}

// NewMerger must come after Within, and lasts until the next. The fields that Only leaves out may come as Absent.
func (it *Iter) NewMerger(layout columns.Layout, decode PlainDecoder) *Merger {
	m := &Merger{reader: it, layout: layout, lanes: it.newScanLanes(layout, decode)}
	m.gatherer.Only(it.only)
	return m
}

// Next returns a batch that is valid until the next call, or nil at the end. Size is about the bytes of its whole
// entries.
func (m *Merger) Next(ctx context.Context) (_ *columns.Batch, size int, _ error) {
	batch, size, err := m.next(ctx, batchBytes)
	if err != nil {
		return nil, 0, err
	} else if batch == nil {
		return nil, 0, m.reader.unions.finish(ctx)
	}
	return batch, size, m.reader.unions.spill(ctx)
}

func (m *Merger) next(ctx context.Context, most int) (_ *columns.Batch, size int, _ error) {
	m.gatherer.Reset(m.layout)
	clear(m.lent.Columns) // it may have been long
	for m.gatherer.Len() < columns.BatchLen && size < most {
		if err := m.refill(ctx); err != nil {
			return nil, 0, err
		} else if len(m.picks) == 0 {
			break
		}
		if n := m.lendable(); n > 0 && m.gatherer.Len() == 0 {
			return m.lend(n)
		} else if n > 0 {
			break
		}
		n, room := 0, min(len(m.picks), columns.BatchLen-m.gatherer.Len())
		for ; n < room && size < most && !m.lanes[m.picks[n].Batch].long; n++ {
			size += m.lanes[m.picks[n].Batch].entrySize
		}
		m.gatherer.Add(m.sources, m.take(n))
	}
	if m.gatherer.Len() == 0 {
		return nil, 0, nil
	}
	return m.gatherer.Batch(), size, nil
}

func (m *Merger) take(n int) (picks []columns.Pick) {
	picks, m.picks = m.picks[:n], m.picks[n:]
	if m.taken != nil {
		m.taken(picks)
	}
	return picks
}

// lendable returns how many of the next picks should be passed on as part of their page.
func (m *Merger) lendable() int {
	switch {
	case m.alone && !m.copies && (len(m.picks) >= leastLent || len(m.lanes) == 1):
		return len(m.picks)
	case m.lanes[m.picks[0].Batch].long:
		return 1
	}
	return 0
}

func (m *Merger) lend(n int) (_ *columns.Batch, size int, _ error) {
	first := m.take(n)[0]
	lane := m.lanes[first.Batch]
	batch, err := lane.entries()
	if err != nil {
		return nil, 0, err
	}
	batch.Slice(&m.lent, int(first.Entry), int(first.Entry)+n)
	return &m.lent, n * lane.entrySize, nil
}

// refill goes on to the next stretch that has a live entry, unless there are picks left. It leaves none at the end.
func (m *Merger) refill(ctx context.Context) error {
	for len(m.picks) == 0 {
		if err := m.turnPages(ctx); err != nil || len(m.lanes) == 0 {
			return err
		}
		m.pickStretch()
	}
	return nil
}

// turnPages gives each lane an entry to read, and drops those that have none.
func (m *Merger) turnPages(ctx context.Context) error {
	err := m.reader.err
	m.lanes = slices.DeleteFunc(m.lanes, func(l *columnLane) (ended bool) {
		more := true
		for more && l.at == l.end && err == nil {
			if err = yield.Pause(ctx); err == nil {
				more, err = l.nextPage()
			}
		}
		return !more
	})
	return err
}

func (m *Merger) pickStretch() {
	bound := slices.MinFunc(m.lanes, func(a, b *columnLane) int { return bytes.Compare(a.last, b.last) }).last
	s := &m.stretch
	s.lanes, s.parts = m.lanes, s.parts[:0]
	clear(columns.Resize(&m.sources, len(m.lanes)))
	for i, l := range m.lanes {
		end := l.search(bound, 1)
		if end == l.at {
			continue
		}
		s.parts, l.at = append(s.parts, stretchPart{i, l.at, end}), end
		if !m.allDead(l) && !l.long {
			m.sources[i] = l.batch
		}
	}
	clear(m.hiding)
	m.alone = len(s.parts) == 1
	m.allPicks = s.appendNewest(m.allPicks[:0], m.hiding)
	m.picks = m.allPicks
	if slices.ContainsFunc(s.parts, m.mayHaveDead) {
		m.picks = m.live(m.picks)
	}
}

func (m *Merger) allDead(l *columnLane) bool {
	return l.deletes && !m.copies || l.plain != nil && l.batch.Len == 0
}

func (m *Merger) mayHaveDead(part stretchPart) bool {
	return m.allDead(m.lanes[part.lane]) || m.lanes[part.lane].plain != nil
}

// live filters picks in place, and has those of plain entries name their rows.
func (m *Merger) live(picks []columns.Pick) []columns.Pick {
	kept := picks[:0]
	for _, pick := range picks {
		l := m.lanes[pick.Batch]
		if l.plain != nil {
			pick.Entry = l.rows[pick.Entry]
		}
		if pick.Entry != noRow && !l.deletes {
			kept = append(kept, pick)
		}
	}
	return kept
}
