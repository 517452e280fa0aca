package export

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// refuseInvalid fails at a value that stands for a wrong one, as IGNORE stores them. No import would take it back.
func (w *Writer) refuseInvalid() error {
	for i, position := range w.table.Visible {
		column, vector := &w.table.Columns[position], &w.vectors[i]
		invalid, what := types.ZeroTime.UnixMicro(), "the date 0000-00-00"
		switch column.Type.Kind {
		case schema.DateTime, schema.Timestamp:
		case schema.Date:
			invalid = types.ZeroTime.Unix() / codec.SecondsPerDay
		case schema.Enum:
			invalid, what = 0, "the empty value that is none of its labels"
		default:
			continue
		}
		for row := range w.part.Len {
			if vector.Ints[row] == invalid && !vector.IsNull(row) {
				return w.cannotHold(column.Name, row, what)
			}
		}
	}
	return nil
}

// refuseLongRows fails at a row that the defaults of added columns have taken past the limit, which no import would take back.
func (w *Writer) refuseLongRows() error {
	if w.op != "" || sizeOf(w.vectors) < codec.MaxRowSize/2 { // a step is no copy of its table
		return nil
	}
	row := make([]codec.Value, len(w.table.Columns))
	for at := range w.part.Len {
		for i, position := range w.table.Visible {
			row[position] = w.vectors[i].Value(at)
		}
		if err := w.codec.CheckSize(w.codec.AppendRow(nil, nil, row)); err != nil {
			return fault.AboutStored(fault.New(fault.BadInput, "%s would not import, since %v: "+
				"shorten it, leave it out with WHERE, or use BACKUP", w.describe(at), err))
		}
	}
	return nil
}

func (w *Writer) cannotHold(column string, row int, what string) error {
	return fault.AboutStored(fault.New(fault.BadInput, "in %s, column %s holds %s, which would not import: "+
		"change such values, or leave their rows out with WHERE", w.describe(row), column, what))
}

// longLineError is an encoder's for a row whose text no import would read.
type longLineError struct{ row int }

func (longLineError) Error() string {
	return "would be longer than " + humanize.IBytes(format.MaxRecordSize) + " as text, and would not import: export parquet"
}

// explain names the row of an encoder's error.
func (w *Writer) explain(err error) error {
	if long, ok := errors.AsType[longLineError](err); ok {
		return fault.AboutStored(fault.New(fault.BadInput, "%s %v", w.describe(long.row), long))
	}
	return err
}

func (w *Writer) describe(row int) string {
	if _, hidden := w.table.RowIDColumn(); hidden {
		return "a row"
	}
	return "the row with primary key " + w.codec.DescribePrimaryOf(&w.part, row)
}
