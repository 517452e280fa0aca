package backend

import (
	"bytes"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// Under a collation that pads, an index has "a" before "a\t", and SQL has it after: see codec.Stem.

func pads(t schema.Type) bool { return t.Kind == schema.Text && codec.Pads(t.Collation) }

func (i index) pads(n int) bool { return pads(i.columnType(n)) }

// Order is that of SQL if no column pads, or if resorted can mend it by holding back a few rows.
func (i index) Order(*sql.Context) sql.IndexOrder {
	for n := range i.stored.Columns {
		if i.pads(n) && (n < len(i.stored.Columns)-1 || !i.stored.Unique) {
			return sql.IndexOrderNone
		}
	}
	return sql.IndexOrderAsc
}

// widened takes in all the texts with the bound's stem.
func widened(b bound, collation string, upper bool) bound {
	b.value.Bytes, b.exact = codec.Stem(collation, b.value.Bytes), false
	if upper {
		b.value.Bytes = slices.Concat(bytes.TrimRight(b.value.Bytes, " "), []byte(" !"))
	}
	return b
}

// resorted gives the rows of a unique index whose last column pads in SQL's order. It sorts each run of rows with one stem.
type resorted struct {
	*scanIter
	index index
	run   []keyedRow
	ahead keyedRow // the first of the next run
	done  bool
}

type keyedRow struct {
	row         sql.Row
	stem, order []byte // nil for NULL
}

func (r *resorted) Next(ctx *sql.Context) (sql.Row, error) {
	if len(r.run) == 0 {
		if err := r.readRun(ctx); err != nil {
			return nil, err
		}
	}
	if len(r.run) == 0 {
		return nil, io.EOF
	}
	row := r.run[0].row
	r.run = r.run[1:]
	return row, nil
}

func (r *resorted) readRun(ctx *sql.Context) error {
	for !r.done && (len(r.run) == 0 || r.ahead.stem != nil && bytes.Equal(r.ahead.stem, r.run[0].stem)) {
		if r.ahead.row != nil {
			r.run = append(r.run, r.ahead)
		}
		row, err := r.scanIter.Next(ctx)
		if r.done = err == io.EOF; err != nil && !r.done { //nolint:errorlint // a wrapped EOF is a broken connection
			return err
		}
		r.ahead = r.keyed(row)
	}
	if slices.SortFunc(r.run, func(a, b keyedRow) int { return bytes.Compare(a.order, b.order) }); r.path.Reverse {
		slices.Reverse(r.run)
	}
	return nil
}

func (r *resorted) keyed(row sql.Row) keyedRow {
	var key []codec.Value
	for _, position := range r.index.stored.Columns {
		key = append(key, r.stored[position])
	}
	if row == nil || key[len(key)-1].Null {
		return keyedRow{row: row}
	}
	last, collation := &key[len(key)-1], r.index.columnType(len(key)-1).Collation
	order := codec.OrderKey(collation, last.Bytes)
	last.Bytes = codec.Stem(collation, last.Bytes)
	return keyedRow{row, r.table.codec.AppendValues(nil, r.index.position, key), order}
}
