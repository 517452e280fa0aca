package parquet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	meta "github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"bulkhead/internal/bulk/format/spell"
	"bulkhead/internal/data/schema"
)

// spelling writes a column's values as SQL would.
type spelling struct {
	// integer writes a BOOLEAN, INT32 or INT64.
	integer func(dst []byte, v int64) []byte
	// bytes writes any other type. It is nil if the bytes are the text.
	bytes func(dst, v []byte) []byte
	// typed values are numbers and times. Bare ones need no quotes in JSON.
	typed, bare bool
	// keep leaves values as Numbers of the unit, which integer can write.
	keep bool
	unit Unit
	// forText is set if the SQL column needs UTF-8.
	forText bool
}

func number(integer func([]byte, int64) []byte, bytes func(dst, v []byte) []byte) spelling {
	return spelling{integer: integer, bytes: bytes, typed: true, bare: true}
}

// spelling is for a leaf of field, which fills a SQL column of the given type.
func (f *File) spelling(n, field *node, to schema.Type) (spelling, error) {
	if !field.isFlat() {
		to.Kind = schema.JSON
	}
	kind := to.Kind
	_, isInteger := n.logicalType().(*meta.IntType)
	s, ok := n.spelling(spell.Exactly(to) || n.isWidened && n.Type.V == meta.Float)
	if !ok {
		return s, errors.New("its Parquet type has no SQL counterpart: write it as a number or as text")
	}
	const unclear = "the writer's own description of it, in the footer, can't be read: %w"
	rebase, int96 := func(t time.Time) time.Time { return t }, n.Type.V == meta.Int96
	timestamp, isTimestamp := n.logicalType().(*meta.TimestampType)
	if (int96 || isTimestamp && timestamp.IsAdjustedToUTC) && f.writer.usesJulian(int96) {
		zone, err := f.writer.zone()
		if err != nil {
			return s, fmt.Errorf(unclear, err)
		}
		rebase = fromJulianInstant(zone)
	}
	_, isUUID := n.logicalType().(*meta.UUIDType)
	switch _, isDate := n.logicalType().(*meta.DateType); {
	case int96:
		instant, err := f.writer.int96IsInstant(field.Name)
		if n.isInstant != nil {
			instant = *n.isInstant
		} else if err != nil {
			return s, fmt.Errorf(unclear, err)
		}
		s.bytes = func(dst, v []byte) []byte { return spell.Timestamp(dst, rebase(readInt96(v)), instant) }
	case isTimestamp:
		perSecond, instant := ticksPerSecond(timestamp.Unit), n.inUTC(timestamp)
		s.integer = func(dst []byte, v int64) []byte {
			return spell.Timestamp(dst, rebase(spell.Ticks(v, perSecond)), instant)
		}
	case isDate && f.writer.usesJulian(false):
		s.integer = func(dst []byte, day int64) []byte { return spell.Day(dst, fromJulianDay(day)) }
	case isUUID && !spell.UUIDAsText(to):
		s.bytes = nil
	case n.Type.V == meta.Boolean:
		s.integer = func(dst []byte, v int64) []byte { return spell.Bool(dst, v != 0, to) }
	case kind == schema.Time && n.Type.V == meta.Int64 && (isInteger || n.logicalType() == nil):
		perSecond, err := f.writer.durationTicks(field.Name)
		if err != nil {
			return s, fmt.Errorf(unclear, err)
		} else if perSecond > 0 {
			s.integer = func(dst []byte, v int64) []byte { return spell.Duration(dst, v, perSecond) }
		}
	}
	f.keepNumbers(&s, n, kind)
	_, isJSON := n.logicalType().(*meta.JsonType)
	document := kind == schema.JSON && (isJSON || field.isFlat() && n.Type.V == meta.ByteArray) // its numbers are judged as those of JSON Lines are
	s.typed, s.forText = s.typed || document, kind == schema.Text || document
	return s, nil
}

func (n *node) fail(err error) { n.unspelt = err }

func (n *node) inUTC(t *meta.TimestampType) bool { return *cmp.Or(n.isInstant, &t.IsAdjustedToUTC) }

// spelling goes by the type alone, and leaves timestamps to File.spelling. It reports false for a type that
// SQL has no spelling of. With exact, a float has all its digits, and not just enough to tell it from the next.
func (n *node) spelling(exact bool) (s spelling, ok bool) {
	physical := n.Type.V
	isInteger := physical == meta.Int32 || physical == meta.Int64
	fixed := func(size int32) bool { return physical == meta.FixedLenByteArray && n.TypeLength.V == size }
	switch t := n.logicalType().(type) {
	case *meta.DecimalType:
		return decimalSpelling(int(t.Scale), n.fail), t.Scale >= 0 && t.Scale <= spell.MaxDecimalDigits
	case *meta.DateType:
		return spelling{typed: true, integer: spell.Day}, physical == meta.Int32
	case *meta.TimeType:
		perSecond := ticksPerSecond(t.Unit)
		return spelling{typed: true, integer: func(dst []byte, v int64) []byte { return spell.TimeOfDay(dst, v, perSecond, n.fail) }}, isInteger && perSecond > 0
	case *meta.TimestampType:
		return spelling{typed: true}, isInteger && ticksPerSecond(t.Unit) > 0
	case *meta.IntType:
		if !t.IsSigned && physical == meta.Int32 {
			return number(func(dst []byte, v int64) []byte { return strconv.AppendUint(dst, uint64(uint32(v)), 10) }, nil), true
		} else if !t.IsSigned {
			return number(func(dst []byte, v int64) []byte { return strconv.AppendUint(dst, uint64(v), 10) }, nil), isInteger
		}
	case *meta.UUIDType:
		return spelling{bytes: spell.UUID}, fixed(16)
	case *meta.Float16Type:
		return number(nil, func(dst, v []byte) []byte {
			return spell.Float(dst, float64(float16.Frombits(binary.LittleEndian.Uint16(v)).Float32()), 32, exact)
		}), fixed(2)
	case *meta.JsonType:
		return spelling{bare: true}, physical == meta.ByteArray
	}
	return physicalSpelling(physical, exact), !n.ConvertedType.Valid || n.ConvertedType.V != deprecated.Interval
}

func physicalSpelling(physical meta.Type, exact bool) spelling {
	switch physical {
	case meta.Boolean, meta.Int32, meta.Int64:
		return number(func(dst []byte, v int64) []byte { return strconv.AppendInt(dst, v, 10) }, nil)
	case meta.Float:
		return number(nil, func(dst, v []byte) []byte {
			return spell.Float(dst, float64(math.Float32frombits(binary.LittleEndian.Uint32(v))), 32, exact)
		})
	case meta.Double:
		return number(nil, func(dst, v []byte) []byte {
			return spell.Float(dst, math.Float64frombits(binary.LittleEndian.Uint64(v)), 64, exact)
		})
	case meta.Int96:
		return spelling{typed: true}
	default:
		return spelling{}
	}
}

func ticksPerSecond(unit meta.TimeUnit) int64 {
	switch unit.Value.(type) {
	case *meta.MilliSeconds:
		return 1e3
	case *meta.MicroSeconds:
		return 1e6
	case *meta.NanoSeconds:
		return 1e9
	}
	return 0
}

// readInt96 reads the timestamp of Impala and Spark: nanoseconds, then a Julian day.
func readInt96(v []byte) time.Time {
	days := int64(int32(binary.LittleEndian.Uint32(v[8:]))) - julianEpoch
	return time.Unix(days*spell.SecondsPerDay, int64(binary.LittleEndian.Uint64(v))).UTC()
}

func decimalSpelling(scale int, fail func(error)) spelling {
	return number(func(dst []byte, v int64) []byte { return spell.Scaled(dst, v, scale) }, spell.Decimal(scale, fail))
}
