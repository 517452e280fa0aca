package executor

import (
	"slices"
	"sort"

	"github.com/dolthub/go-mysql-server/sql"
)

// Window puts the value of one window function in Slot.
type Window struct {
	Input Operator
	// By has the keys of PARTITION BY, which are Partitioned many, and then those of ORDER BY.
	By          []SortKey
	Partitioned int
	WindowCall
	Slot int
	// Slots are those of the input that are kept.
	Slots []int
}

func (w *Window) Explain() (string, []Operator) {
	return "Window " + w.Name + " by " + List(w.By), []Operator{w.Input}
}

func (w *Window) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	sorted := newSorter(ctx, w.By)
	defer sorted.release(ctx)
	err := w.Input.Run(ctx, frame, func() error {
		keys, err := sorted.keysOf(nil, frame)
		if err != nil {
			return err
		}
		return sorted.add(keys, save(frame, w.Slots))
	})
	if err == nil {
		err = sorted.sort()
	}
	for rest := sorted.rows; err == nil && len(rest) > 0; {
		_, size := sorted.span(rest, rest[0].keys[:w.Partitioned])
		err, rest = w.runPartition(sorted, rest[:size], frame, emit), rest[size:]
	}
	return err
}

func (w *Window) runPartition(sorted *sorter, rows []sortedRow, frame sql.Row, emit func() error) error {
	values := make([]any, len(rows))
	p := &Partition{
		Ctx: sorted.ctx, Frame: frame, Len: len(rows),
		Load: func(row int) error { return restore(sorted.ctx, frame, w.Slots, rows[row].saved) },
		Within: func(value any) (start, end int) {
			return sorted.span(rows, append(slices.Clip(rows[0].keys[:w.Partitioned]), value))
		},
		Set: func(row int, value any) error { values[row] = value; return nil },
	}
	var start, end int // the peers that were last asked for
	p.Peers = func(row int) (int, int) {
		if row < start || row >= end {
			start, end = sorted.span(rows, rows[row].keys)
		}
		return start, end
	}
	err := w.Apply(p)
	for row := 0; err == nil && row < len(rows); row++ {
		if err = p.Load(row); err == nil {
			frame[w.Slot] = values[row]
			err = emit()
		}
	}
	return err
}

// span returns those of some sorted rows that have some leading keys, as [start, end).
func (s *sorter) span(rows []sortedRow, keys sql.Row) (start, end int) {
	start = sort.Search(len(rows), func(i int) bool { return s.compare(keys, rows[i].keys) <= 0 })
	return start, start + sort.Search(len(rows)-start, func(i int) bool { return s.compare(keys, rows[start+i].keys) < 0 })
}
