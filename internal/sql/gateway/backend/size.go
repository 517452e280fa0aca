package backend

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/table"
)

// Fetching the rows of an index's entries is slow next to a scan of the table on its nodes. There are no statistics,
// so a statement that meets many entries counts them, and the table too as long as that is quick next to fetching them.
const (
	// fewEntries are always fetched.
	fewEntries = 4096
	// The nodes scan about so many rows in the time of one fetch in a batch, and of one lookup by itself.
	scannedPerFetch, scannedPerLookup = 300, 10_000
	// countingTime is what the nodes may take to count a row.
	countingTime = 20 * time.Nanosecond
	// countKept is how long a table's count serves.
	countKept = 10 * time.Minute
)

type rowCount struct {
	rows int64
	at   time.Time
}

// tableIsCheaper reports whether to scan the table in place of some spans of the scan's index.
// An error means no: the fetches meet it again, unless it was the timeout.
func (s *Scan) tableIsCheaper(ctx context.Context, stored table.Table, spans []table.Span) bool {
	t := s.Table
	entries, err := t.count(ctx, stored, s.index.position, spans)
	if err != nil {
		return false
	}
	return t.isSmaller(ctx, stored, entries*scannedPerFetch)
}

// IsCheaperThan reports whether the nodes scan the table in less time than so many lookups take.
func (t *Table) IsCheaperThan(ctx *sql.Context, lookups int) bool {
	stored, err := t.reader(ctx)
	return err == nil && t.isSmaller(ctx, stored, int64(lookups)*scannedPerLookup)
}

// isSmaller gives up counting after about the time that a scan of so many rows takes.
func (t *Table) isSmaller(ctx context.Context, stored table.Table, rows int64) bool {
	counted := t.counted.Load()
	if counted == nil || time.Since(counted.at) > countKept {
		patience := 100*time.Millisecond + time.Duration(rows)*countingTime
		if testhook.On("patient-count") {
			patience = time.Minute
		}
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		found, err := t.count(limited, stored, 0, table.Whole(0).Spans)
		if err != nil {
			return false
		}
		counted = &rowCount{found, time.Now()}
		t.counted.Store(counted)
	}
	return counted.rows < rows
}

func (t *Table) count(ctx context.Context, stored table.Table, index int, spans []table.Span) (int64, error) {
	scan := t.nodesScan(stored)
	scan.Filter.Index, scan.Spans = index, spans
	q := parallel.Query{Frame: &schema.Table{}}
	count := q.AddSlot(schema.Type{Kind: schema.Int, Bits: 64})
	q.Root, q.Slots = &parallel.Group{Input: scan, Aggregates: []parallel.Aggregate{{Func: parallel.Count, Argument: -1, Slot: count}}}, []int{count}
	frame := sql.Row{int64(0)}
	_, err := t.provider.nodes.Run(ctx, q, frame, func() error { return nil })
	return frame[count].(int64), err
}
