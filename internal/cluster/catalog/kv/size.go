package kv

import "bulkhead/internal/base/fault"

// Whatever the catalog has accepted must be able to end. The end of a job stores its record again, with its table's
// old and new definitions, each of which once came in a write of its own. So it has room for several of those.
const (
	// MaxWrite bounds the keys and values of a transition, unless it uses the reserve.
	MaxWrite = 8 << 20
	// MaxReservedWrite bounds them if it does.
	MaxReservedWrite = 8 * MaxWrite
	// MaxCommit is what a Store must take, with the guards and its own framing.
	MaxCommit = 2 * MaxReservedWrite
)

// UseReserve is for a transition that ends a job or drops a table.
func (tx *Tx) UseReserve() { tx.ends = true }

// Size is that of the keys and values which it has written.
func (tx *Tx) Size() (size int) {
	for span, value := range tx.writes {
		size += len(span.Key) + len(value)
	}
	return size
}

func (tx *Tx) checkSize() error {
	limit := MaxWrite
	if tx.ends {
		limit = MaxReservedWrite
	}
	if tx.Size() <= limit {
		return nil
	}
	return fault.New(fault.BadInput, "the statement would change over %d MiB of tables' definitions and jobs at once: "+
		"use shorter definitions, or take fewer tables at a time", limit>>20)
}
