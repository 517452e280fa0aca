package worker

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// ticketReader tells which stored rows are later than a line. It belongs to one goroutine.
type ticketReader struct {
	table *codec.Table
	// want marks the column that a scan must read for it.
	want []bool
	row  []codec.Value
}

func newTicketReader(table *codec.Table) *ticketReader {
	width := len(table.Schema.Columns)
	r := &ticketReader{table: table, want: make([]bool, width), row: make([]codec.Value, width)}
	if p, ok := table.Schema.Provenance(); ok {
		r.want[p.Ticket] = true
	}
	return r
}

func (r *ticketReader) isLater(key, payload []byte, line mvcc.Timestamp) (bool, error) {
	err := r.table.DecodeRow(r.row, key, payload, r.want)
	return r.table.IsLater(r.row, line), err
}
