package parquet

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go/deprecated"
	meta "github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"bulkhead/internal/data/schema"
)

// maxDecimalDigits is well above SQL's 65 and Arrow's 76.
const maxDecimalDigits = 150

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
	kind := to.Kind
	if !field.isFlat() {
		kind = schema.JSON
	}
	_, isInteger := n.logicalType().(*meta.IntType)
	s, ok := n.spelling(kind == schema.Int || kind == schema.Decimal)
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
		if err != nil {
			return s, fmt.Errorf(unclear, err)
		}
		s.bytes = func(dst, v []byte) []byte { return appendTimestamp(dst, rebase(readInt96(v)), instant) }
	case isTimestamp:
		perSecond := ticksPerSecond(timestamp.Unit)
		s.integer = func(dst []byte, v int64) []byte {
			return appendTimestamp(dst, rebase(time.Unix(v/perSecond, v%perSecond*(1e9/perSecond)).UTC()), timestamp.IsAdjustedToUTC)
		}
	case isDate && f.writer.usesJulian(false):
		s.integer = func(dst []byte, day int64) []byte { return appendDay(dst, fromJulianDay(day)) }
	case isUUID && kind == schema.Binary && to.Length < uuidLength:
		s.bytes = nil
	case kind == schema.Enum && n.Type.V == meta.Boolean: // 1 would be a position
		s.integer = func(dst []byte, v int64) []byte { return strconv.AppendBool(dst, v != 0) }
	case kind == schema.Time && n.Type.V == meta.Int64 && (isInteger || n.logicalType() == nil):
		perSecond, err := f.writer.durationTicks(field.Name)
		if err != nil {
			return s, fmt.Errorf(unclear, err)
		} else if perSecond > 0 {
			s.integer = func(dst []byte, v int64) []byte { return appendDuration(dst, v, perSecond) }
		}
	}
	f.keepNumbers(&s, n, kind)
	_, isJSON := n.logicalType().(*meta.JsonType)
	document := kind == schema.JSON && (isJSON || field.isFlat() && n.Type.V == meta.ByteArray) // its numbers are judged as those of JSON Lines are
	s.typed, s.forText = s.typed || document, kind == schema.Text || document
	return s, nil
}

// spelling goes by the type alone, and leaves timestamps to File.spelling. It reports false for a type that
// SQL has no spelling of. With exact, a float has all its digits, and not just enough to tell it from the next.
func (n *node) spelling(exact bool) (s spelling, ok bool) {
	physical := n.Type.V
	isInteger := physical == meta.Int32 || physical == meta.Int64
	fixed := func(size int32) bool { return physical == meta.FixedLenByteArray && n.TypeLength.V == size }
	switch t := n.logicalType().(type) {
	case *meta.DecimalType:
		return decimalSpelling(int(t.Scale)), t.Scale >= 0 && t.Scale <= maxDecimalDigits
	case *meta.DateType:
		return spelling{typed: true, integer: appendDay}, physical == meta.Int32
	case *meta.TimeType:
		perSecond := ticksPerSecond(t.Unit)
		return spelling{typed: true, integer: func(dst []byte, v int64) []byte { return appendTimeOfDay(dst, v, perSecond) }}, isInteger && perSecond > 0
	case *meta.TimestampType:
		return spelling{typed: true}, isInteger && ticksPerSecond(t.Unit) > 0
	case *meta.IntType:
		if !t.IsSigned && physical == meta.Int32 {
			return number(func(dst []byte, v int64) []byte { return strconv.AppendUint(dst, uint64(uint32(v)), 10) }, nil), true
		} else if !t.IsSigned {
			return number(func(dst []byte, v int64) []byte { return strconv.AppendUint(dst, uint64(v), 10) }, nil), isInteger
		}
	case *meta.UUIDType:
		return spelling{bytes: appendUUID}, fixed(16)
	case *meta.Float16Type:
		return number(nil, func(dst, v []byte) []byte {
			return appendFloat(dst, float64(float16.Frombits(binary.LittleEndian.Uint16(v)).Float32()), 32, exact)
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
			return appendFloat(dst, float64(math.Float32frombits(binary.LittleEndian.Uint32(v))), 32, exact)
		})
	case meta.Double:
		return number(nil, func(dst, v []byte) []byte {
			return appendFloat(dst, math.Float64frombits(binary.LittleEndian.Uint64(v)), 64, exact)
		})
	case meta.Int96:
		return spelling{typed: true}
	default:
		return spelling{}
	}
}

func appendFloat(dst []byte, v float64, bits int, exact bool) []byte {
	if exact {
		if size := math.Abs(v); size >= 1<<53 && size <= 1<<64 { // an integer column may hold it
			return strconv.AppendFloat(dst, v, 'f', 0, 64)
		}
		bits = 64
	}
	if size := math.Abs(v); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(dst, v, 'e', -1, bits)
	}
	return strconv.AppendFloat(dst, v, 'f', -1, bits)
}

// uuidLength is that of a UUID's text. A binary column that is too short for it gets the 16 bytes.
const uuidLength = 36

func appendUUID(dst, v []byte) []byte {
	for _, length := range [...]int{4, 2, 2, 2} {
		dst, v = append(hex.AppendEncode(dst, v[:length]), '-'), v[length:]
	}
	return hex.AppendEncode(dst, v)
}

func decimalSpelling(scale int) spelling {
	integer := func(dst []byte, v int64) []byte { return placePoint(strconv.AppendInt(dst, v, 10), len(dst), scale) }
	var wide, span big.Int
	return number(integer, func(dst, v []byte) []byte {
		// The bytes are big-endian two's complement, often with many that only extend the sign.
		for len(v) > 1 && v[0] == byte(int8(v[1])>>7) {
			v = v[1:]
		}
		switch {
		case len(v) == 0 || len(v) > maxDecimalDigits/2:
			return append(dst, "(a decimal of "+strconv.Itoa(len(v))+" bytes)"...) // no column takes it, and the message shows it
		case len(v) <= 8:
			small := int64(int8(v[0]))
			for _, b := range v[1:] {
				small = small<<8 | int64(b)
			}
			return integer(dst, small)
		}
		if wide.SetBytes(v); v[0] >= 0x80 {
			wide.Sub(&wide, span.Lsh(span.SetInt64(1), uint(8*len(v))))
		}
		return placePoint(wide.Append(dst, 10), len(dst), scale)
	})
}

// placePoint divides the integer in text[start:] by 10 to the power of scale.
func placePoint(text []byte, start, scale int) []byte {
	if scale == 0 {
		return text
	}
	if text[start] == '-' {
		start++
	}
	for len(text)-start <= scale {
		text = slices.Insert(text, start, '0')
	}
	return slices.Insert(text, len(text)-scale, '.')
}

const secondsPerDay = 24 * 60 * 60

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

func appendTimestamp(dst []byte, t time.Time, instant bool) []byte {
	if dst = appendDateTime(dst, t); instant {
		dst = append(dst, "+00:00"...)
	}
	return dst
}

// readInt96 reads the timestamp of Impala and Spark: nanoseconds, then a Julian day.
func readInt96(v []byte) time.Time {
	days := int64(int32(binary.LittleEndian.Uint32(v[8:]))) - julianEpoch
	return time.Unix(days*secondsPerDay, int64(binary.LittleEndian.Uint64(v))).UTC()
}

func appendDay(dst []byte, day int64) []byte {
	return appendDate(dst, time.Unix(day*secondsPerDay, 0).UTC())
}

func appendDuration(dst []byte, ticks, perSecond int64) []byte {
	size, unit := uint64(ticks), uint64(perSecond)
	if ticks < 0 {
		dst, size = append(dst, '-'), -size
	}
	seconds := size / unit
	return fmt.Appendf(dst, "%02d:%02d:%02d.%09d", seconds/3600, seconds/60%60, seconds%60, size%unit*(1e9/unit))
}

// appendDate and appendClock take a quarter of the time of time.AppendFormat.
func appendDate(dst []byte, t time.Time) []byte {
	year, month, day := t.Date()
	if year < 0 || year > 9999 {
		return t.AppendFormat(dst, time.DateOnly)
	}
	return appendPair(append(appendPair(append(appendPair(appendPair(dst, year/100), year%100), '-'), int(month)), '-'), day)
}

func appendDateTime(dst []byte, t time.Time) []byte {
	return appendClock(append(appendDate(dst, t), ' '), t)
}

func appendTimeOfDay(dst []byte, ticks, perSecond int64) []byte {
	switch day := secondsPerDay * perSecond; {
	case ticks == day:
		return append(dst, "24:00:00"...)
	case ticks < 0 || ticks > day:
		return append(dst, "(not a time of day)"...) // no TIME column takes it
	}
	return appendClock(dst, time.Unix(0, ticks*(1e9/perSecond)).UTC())
}

func appendClock(dst []byte, t time.Time) []byte {
	hour, minute, second := t.Clock()
	dst = appendPair(append(appendPair(append(appendPair(dst, hour), ':'), minute), ':'), second)
	if t.Nanosecond() == 0 {
		return dst
	}
	point := len(dst)
	dst = strconv.AppendInt(dst, 1e9+int64(t.Nanosecond()), 10)
	dst[point] = '.'
	for dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
}

func appendPair(dst []byte, n int) []byte { return append(dst, byte('0'+n/10), byte('0'+n%10)) }
