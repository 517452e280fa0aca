package backend

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

// Fetching the rows of an index's entries is slow next to a scan of the table on its nodes. There are no statistics
// of values, so a statement that meets many entries counts them.
const (
	// fewEntries are always fetched.
	fewEntries = 4096
	// The nodes scan about so many rows in the time of one fetch in a batch, and of one lookup by itself.
	scannedPerFetch, scannedPerLookup = 300, 10_000
)

// tableIsCheaper reports whether to scan the table in place of some spans of the scan's index.
// An error means no: the fetches meet it again.
func (s *Scan) tableIsCheaper(ctx *sql.Context, stored table.Table, spans []table.Span) bool {
	rows, err := s.Table.EstimateRows(ctx)
	if err != nil || rows < fewEntries*scannedPerFetch {
		return err == nil
	}
	entries, err := s.Table.count(ctx, stored, s.index.position, spans)
	return err == nil && rows < entries*scannedPerFetch
}

// IsCheaperThan reports whether the nodes scan the table in less time than so many lookups take.
func (t *Table) IsCheaperThan(ctx *sql.Context, lookups int) bool {
	rows, err := t.EstimateRows(ctx)
	return err == nil && rows < int64(lookups)*scannedPerLookup
}

// sampledShards tell a table's size, since its rows are spread by hash.
const sampledShards = 2

// EstimateRows tells about how many rows the table has. A statement asks the shards only once.
func (t *Table) EstimateRows(ctx *sql.Context) (int64, error) {
	type key struct{ table schema.TableID }
	estimate := session.Local(ctx, key{t.stored.ID}, func() func() (int64, error) {
		return wait.OnceValues(func() (int64, error) {
			tx, err := session.Reader(ctx)
			if err != nil {
				return 0, err
			}
			sample := *t.stored
			sample.Shards = min(sample.Shards, sampledShards)
			size, err := tx.EstimateSize(ctx, &sample)
			return size.Scaled(t.stored.Shards, sample.Shards).Rows, err
		})
	})
	return estimate()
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
