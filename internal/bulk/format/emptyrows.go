package format

import (
	"bytes"
	"context"
	"slices"
)

// A line of only delimiters is an empty row of a spreadsheet, or a row of NULLs from pandas or a database.
// It is skipped where it cannot be a row, and after a file's last row, where spreadsheets leave many.

// skipsEmptyRow reports whether the splitter's record, which has no text, is left out.
func (r *Reader) skipsEmptyRow(l *layout, line int64) bool {
	switch d := &r.dialect; {
	case len(r.split.fields) == 1:
		return d.Exporter != Hive // a blank line of Hive's is the rest of a value
	case d.EmptyRows != "":
		return d.EmptyRows == skipLines
	case d.Exporter != "":
		return false
	}
	if r.emptyRow == 0 && l.mayHaveRowOfNulls && l.fits(&r.split) {
		r.emptyRow = line
	}
	return true
}

// mayHaveRowOfNulls reports whether the table would take one from a file whose first row the splitter holds.
// A file that has its own AUTO_INCREMENT ids would not leave one out.
func (r *Reader) mayHaveRowOfNulls(l *layout) bool {
	row, first := slices.Clone(r.columns.lacking), r.split.fields
	for i, slot := range l.slots {
		if slot < 0 {
			continue
		}
		if !r.columns.Columns[slot].Nullable && i < len(first) && !first[i].Null {
			return false
		}
		row[slot] = Field{Null: true}
	}
	return r.columns.isRow(row)
}

// checkEmptyRowIsLast reads on from the end of a piece that ends in a possible row of NULLs, until it finds more text.
func (r *Reader) checkEmptyRowIsLast(ctx context.Context, l *layout) error {
	for w := &r.window; r.emptyRow > 0; {
		if len(bytes.TrimLeft(w.data, blanks+ctrlZ+string(rune(l.delimiter)))) > 0 {
			return r.emptyRowInDoubt()
		} else if w.final {
			break
		}
		w.consume(len(w.data))
		if err := w.fill(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) emptyRowInDoubt() *Error {
	return fatal(r.emptyRow, "%v", mayBeNulls)
}
