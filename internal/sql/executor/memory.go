package executor

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/session"
)

// save copies some slots of the frame.
func save(frame sql.Row, slots []int) sql.Row {
	saved := make(sql.Row, len(slots))
	for i, slot := range slots {
		saved[i] = frame[slot]
	}
	return saved
}

// restore undoes save. A loop over kept rows does no I/O, so this is where it learns of KILL.
func restore(ctx *sql.Context, frame sql.Row, slots []int, saved sql.Row) error {
	for i, slot := range slots {
		frame[slot] = saved[i]
	}
	return ctx.Err()
}

// held is the memory that an operator has taken from the node's budget.
type held struct{ bytes int }

func (h *held) grow(ctx *sql.Context, bytes int) error {
	err := session.Reserve(ctx, bytes)
	if err == nil {
		h.bytes += bytes
	}
	return err
}

func (h *held) shrink(ctx *sql.Context, bytes int) {
	session.Release(ctx, bytes)
	h.bytes -= bytes
}

func (h *held) release(ctx *sql.Context) { h.shrink(ctx, h.bytes) }

// entryBytes is about what a map or a list spends on an entry.
const entryBytes = 64

// sizeOf is about how many bytes a kept row takes.
func sizeOf(row sql.Row) int { return entryBytes + 32*len(row) + VariableBytes(row) }

// VariableBytes is about what a row's strings, decimals and JSON take, which alone can make it large.
func VariableBytes(row sql.Row) (size int) {
	for _, value := range row {
		size += sqlexpr.HeapSize(value)
	}
	return size
}
