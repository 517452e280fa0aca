package parquet

import (
	"encoding/binary"
	"math"

	meta "github.com/parquet-go/parquet-go/format"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/data/schema"
)

// Numbers are values that are left as the file has them, since their SQL column is of a kind that holds such numbers too.
type Numbers struct {
	Unit
	// Values has one for each row.
	Values []int64

	spell func(dst []byte, v int64) []byte
	text  []byte
}

// Unit says what a number stands for: for a DATE, a day; for other times, a tick; for a
// float, the bits of a float64; and for an integer or a decimal, the number without its point.
type Unit struct {
	Scale     int
	PerSecond int64
	// Instant ticks are since the Unix epoch, and not on some clock.
	Instant bool
	// Single floats had 32 bits.
	Single bool
}

// Spell returns the text of a row's value, which is valid until the next call.
func (n *Numbers) Spell(i int) []byte {
	n.text = n.spell(n.text[:0], n.Values[i])
	return n.text
}

// keepNumbers spares a flat column its spelling, if its SQL column is of the same kind.
func (f *File) keepNumbers(s *spelling, n *node, kind schema.Kind) {
	exact, physical := kind == schema.Int || kind == schema.Decimal, n.Type.V
	isInteger := physical == meta.Int32 || physical == meta.Int64
	switch t := n.logicalType().(type) {
	case nil:
		if s.keep = exact && (isInteger || physical == meta.Boolean); kind == schema.Float && (physical == meta.Float || physical == meta.Double) {
			size := 64
			if s.keep, s.unit.Single = true, physical == meta.Float && !n.isWidened; s.unit.Single {
				size = 32
			}
			s.integer = func(dst []byte, v int64) []byte {
				return spell.Float(dst, math.Float64frombits(uint64(v)), size, false)
			}
		}
	case *meta.IntType:
		s.keep = exact && isInteger && t.IsSigned
	case *meta.DecimalType:
		s.keep, s.unit.Scale = exact && (isInteger || physical == meta.FixedLenByteArray), int(t.Scale)
	case *meta.DateType:
		s.keep = kind == schema.Date && !f.writer.usesJulian(false)
	case *meta.TimestampType:
		s.keep = (kind == schema.DateTime || kind == schema.Timestamp) && (!t.IsAdjustedToUTC || !f.writer.usesJulian(false))
		s.unit = Unit{PerSecond: ticksPerSecond(t.Unit), Instant: n.inUTC(t)}
	}
}

// appendFixed appends the numbers of floats or decimals of the given size. It returns none if one is past int64.
func appendFixed(numbers []int64, physical meta.Type, data []byte, size int) []int64 {
	for ; len(data) >= size && size > 0; data = data[size:] {
		var number int64
		switch physical {
		case meta.Double:
			number = int64(binary.LittleEndian.Uint64(data))
		case meta.Float:
			number = int64(math.Float64bits(float64(math.Float32frombits(binary.LittleEndian.Uint32(data)))))
		default:
			number = int64(int8(data[0]))
			for _, b := range data[1:size] {
				if number<<8>>8 != number {
					return numbers[:0]
				}
				number = number<<8 | int64(b)
			}
		}
		numbers = append(numbers, number)
	}
	return numbers
}
