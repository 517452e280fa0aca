package backend

import (
	"context"
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/session"
)

// After aheadAfter rows, a scan reads and decodes on a goroutine of its own. It hands over aheadRows at a time, or aheadBytes.
const aheadAfter, aheadRows, aheadBytes = 8192, 2048, 256 << 10

// readsAlone reports whether a read shares nothing with the rest of its statement: no writes, and no record of what was read.
func (t *Table) readsAlone(ctx *sql.Context) bool {
	stored, err := t.reader(ctx)
	return err == nil && !session.Of(ctx).Writes() && !stored.Txn.Records()
}

// decoded is the wanted columns of some rows, one row after the other.
type decoded struct {
	values sql.Row
	// Of the rows that were read, kept have passed the tests.
	read, kept int
	// err came after them, and may be io.EOF.
	err error
}

// runAhead puts the rest of the rows that pass the tests in the frame. It adds all to count.
func (s *Scan) runAhead(ctx *sql.Context, rows storedRows, tests []sqltype.Test, frame sql.Row, count *int, emit func() error) error {
	var positions, slots []int
	for ordinal, slot := range s.Slots {
		if slot >= 0 {
			positions, slots = append(positions, s.Table.stored.Visible[ordinal]), append(slots, slot)
		}
	}
	batches := make(chan decoded)
	reading, stop := context.WithCancel(ctx)
	defer func() {
		stop()
		for range batches { //nolint:revive // the reader must not outlive its statement
		}
	}()
	go func() {
		defer close(batches)
		for batch := (decoded{}); batch.err == nil; batches <- batch {
			batch = s.decodeBatch(reading, rows, tests, positions)
		}
	}()
	for {
		batch := <-batches
		*count += batch.read
		if err := executor.Spend(ctx, batch.read); err != nil {
			return err
		}
		for row := range batch.kept {
			for i, slot := range slots {
				frame[slot] = batch.values[row*len(slots)+i]
			}
			if err := emit(); err != nil {
				return err
			}
		}
		if batch.err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		} else if batch.err != nil {
			return batch.err
		}
	}
}

func (s *Scan) decodeBatch(ctx context.Context, rows storedRows, tests []sqltype.Test, positions []int) (batch decoded) {
	defer goroutines.Recover("a scan", &batch.err)
	stored := make([]codec.Value, len(s.Table.stored.Columns))
	batch.values, batch.err = make(sql.Row, 0, min(aheadRows*len(positions), aheadBytes/valueBytes)), ctx.Err()
	for size := 0; batch.err == nil && batch.read < aheadRows && size < aheadBytes; {
		if batch.err = rows.Next(ctx, stored); batch.err != nil {
			break
		}
		if batch.read++; passes(tests, stored) {
			for _, position := range positions {
				batch.values, size = append(batch.values, s.Table.scanned(ctx, position, stored[position])), size+valueBytes+len(stored[position].Bytes)
			}
			batch.kept++
		}
	}
	return batch
}
