package backend

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/session"
)

// Rows are written in batches, which share one read of the keys that they need.
const (
	batchRows  = 1024
	batchBytes = 1 << 20
	// batchCopies counts a row as it is stored, and as it will be.
	batchCopies = 2
	// valueBytes is about what a value takes beside its text.
	valueBytes = 48
)

// inBatches runs a plan. It gives each row to take, which returns the size of what it has made of it, and calls flush after each batch of them.
func (b Builder) inBatches(ctx *sql.Context, source sql.Node, outer sql.Row, take func(sql.Row) (int, error), flush func(last bool) error) (err error) {
	rows, err := b.Engine.Build(ctx, source, outer)
	if err != nil {
		return err
	}
	defer func() {
		if closeErr := rows.Close(ctx); err == nil {
			err = closeErr
		}
	}()
	for count, size, reserved := 0, 0, 0; ; {
		row, err := rows.Next(ctx)
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return flush(true)
		} else if err != nil {
			return err
		}
		made, err := take(row)
		if err != nil {
			return err
		}
		session.Of(ctx).ReleaseValues()
		if count, size = count+1, size+max(sizeOf(row), made); batchCopies*size > reserved {
			if err := session.Reserve(ctx, batchCopies*size-reserved); err != nil {
				return err
			}
			reserved = batchCopies * size
		}
		if count == batchRows || size >= batchBytes {
			if count, size, err = 0, 0, flush(false); err != nil {
				return err
			}
		}
	}
}

// listedRows evaluates the rows of VALUES one by one, where the engine would hold them all.
type listedRows struct{ tuples [][]sql.Expression }

func (l *listedRows) Next(ctx *sql.Context) (sql.Row, error) {
	if len(l.tuples) == 0 {
		return nil, io.EOF
	}
	tuple := l.tuples[0]
	l.tuples = l.tuples[1:]
	return evaluate(ctx, tuple, make(sql.Row, len(tuple)))
}

func (*listedRows) Close(*sql.Context) error { return nil }

func sizeOf(row sql.Row) int { return executor.VariableBytes(row) + len(row)*valueBytes }

// evaluate is the engine's ProjectRow, which would take the sign from a -0.
func evaluate(ctx *sql.Context, all []sql.Expression, source sql.Row) (_ sql.Row, err error) {
	row := make(sql.Row, len(all))
	for i, e := range all {
		if row[i], err = valueFor(ctx, e, source); err != nil {
			return nil, err
		}
	}
	return row, nil
}

func storedSize(row []codec.Value) (size int) {
	for _, value := range row {
		size += valueBytes + len(value.Bytes)
	}
	return size
}
