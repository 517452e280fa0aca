package columns

import "slices"

// Field says how to find the end of one value. The constants are stored in pages.
type Field = byte

// The fields, as package codec writes them. Each may be a NULL instead.
const (
	Rest       Field = 0 // what a layout does not account for
	Number     Field = 1 // an integer
	Instant    Field = 2 // an integer, and a fraction if it is odd
	Counted    Field = 3 // a length, and as many bytes
	Terminated Field = 4 // bytes up to a terminator
	Collated   Field = 5 // codes up to a terminator, of one byte or, if that is odd, of four
)

// Numeric reports whether a column of the field has Numbers.
func Numeric(field Field) bool { return field == Number || field == Instant }

// Layout tells how keys and payloads split into fields. The zero Layout splits nothing.
type Layout struct{ Key, Payload []Field }

// WithRest returns a layout that any entry fits.
func (l Layout) WithRest() Layout {
	return Layout{Key: append(slices.Clip(l.Key), Rest), Payload: append(slices.Clip(l.Payload), Rest)}
}
