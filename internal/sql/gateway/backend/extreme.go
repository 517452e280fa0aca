package backend

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/table"
)

// Extreme returns what reads one row from an end of the primary key, if a grouping of the scan is only the MIN or MAX
// of that key's first column. Otherwise it returns nil.
func (s *Scan) Extreme(group *executor.Group) executor.Operator {
	if len(s.Conditions)+len(group.Keys)+len(group.Slots) > 0 || len(group.Aggregates) != 1 || s.index.position != 0 ||
		s.Table.access.Lock {
		return nil
	}
	_, isMin := group.Aggregates[0].Function.(*aggregation.Min)
	_, isMax := group.Aggregates[0].Function.(*aggregation.Max)
	if !isMin && !isMax {
		return nil
	}
	position, ok := s.position(sqlexpr.Picked(group.Aggregates[0].Function.(sql.Expression).Children()[0]))
	if !ok || position != s.index.stored.Columns[0] || s.index.pads(0) || s.Table.isZoned(position) {
		return nil
	}
	return extreme{group, s.Table, position, isMax}
}

type extreme struct {
	*executor.Group
	table    *Table
	position int
	isMax    bool
}

func (e extreme) Run(ctx *sql.Context, frame sql.Row, emit func() error) error {
	stored, err := e.table.reader(ctx)
	if err != nil {
		return err
	}
	row := make([]codec.Value, len(e.table.stored.Columns))
	read := table.Read{Path: table.Whole(0), Want: make([]bool, len(row))}
	read.Reverse, read.Want[e.position] = e.isMax, true
	if err := e.table.open(stored, read).Next(ctx, row); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
		row[e.position].Null = true
	} else if err != nil {
		return err
	}
	frame[e.Aggregates[0].Slot] = e.table.decode(e.position, row[e.position])
	return emit()
}
