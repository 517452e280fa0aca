// Package pages packs a run of sorted entries column by column.
// docs/storage-format.md gives the bytes.
package pages

// Field says how to find the end of one value. The values are stored in pages.
type Field = byte

// The fields, as package codec writes them. Each may be a NULL instead.
const (
	Number     Field = 1 // an integer
	Instant    Field = 2 // an integer, and a fraction if it is odd
	Counted    Field = 3 // a length, and as many bytes
	Terminated Field = 4 // bytes up to a terminator
)

// Layout tells how keys and payloads split into fields. It is only a hint:
// entries that don't fit it take more room. The zero Layout splits nothing.
type Layout struct{ Key, Payload []Field }
