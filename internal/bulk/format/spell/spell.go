// Package spell appends SQL's spelling of the values that typed files hold.
package spell

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"bulkhead/internal/data/schema"
)

// Bool gives an ENUM a label, since 1 would be a position.
func Bool(dst []byte, v bool, to schema.Type) []byte {
	if to.Kind == schema.Enum {
		return strconv.AppendBool(dst, v)
	} else if v {
		return append(dst, '1')
	}
	return append(dst, '0')
}

// Exactly reports whether a column needs all the digits of a float.
func Exactly(to schema.Type) bool { return to.Kind == schema.Int || to.Kind == schema.Decimal }

// Float has all its digits if exact is set, and else just enough to tell it from the next.
func Float(dst []byte, v float64, bits int, exact bool) []byte {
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

// UUIDAsText is false for a binary column that is too short for a UUID's text, and gets the 16 bytes.
func UUIDAsText(to schema.Type) bool {
	const length = 36
	return to.Kind != schema.Binary || to.Length >= length
}

// UUID takes 16 bytes.
func UUID(dst, v []byte) []byte {
	for _, length := range [...]int{4, 2, 2, 2} {
		dst, v = append(hex.AppendEncode(dst, v[:length]), '-'), v[length:]
	}
	return hex.AppendEncode(dst, v)
}

// MaxDecimalDigits is well above SQL's 65 and Arrow's 76.
const MaxDecimalDigits = 150

// Scaled spells v divided by 10 to the power of scale.
func Scaled(dst []byte, v int64, scale int) []byte {
	return placePoint(strconv.AppendInt(dst, v, 10), len(dst), scale)
}

// Decimal returns Scaled for numbers of any length. It serves one goroutine, and tells fail of one that is too long.
func Decimal(scale int, fail func(error)) func(dst, v []byte) []byte {
	var wide, span big.Int
	return func(dst, v []byte) []byte {
		// The bytes are big-endian two's complement, often with many that only extend the sign.
		for len(v) > 1 && v[0] == byte(int8(v[1])>>7) {
			v = v[1:]
		}
		switch {
		case len(v) == 0: // as Polars writes zero
			return Scaled(dst, 0, scale)
		case len(v) > MaxDecimalDigits/2:
			fail(fmt.Errorf("a decimal has %d bytes, and so more than %d digits", len(v), MaxDecimalDigits))
			return dst
		case len(v) <= 8:
			small := int64(int8(v[0]))
			for _, b := range v[1:] {
				small = small<<8 | int64(b)
			}
			return Scaled(dst, small, scale)
		}
		if wide.SetBytes(v); v[0] >= 0x80 {
			wide.Sub(&wide, span.Lsh(span.SetInt64(1), uint(8*len(v))))
		}
		return placePoint(wide.Append(dst, 10), len(dst), scale)
	}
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

// SecondsPerDay is that of a file's days, which have no leap seconds.
const SecondsPerDay = 24 * 60 * 60

// Ticks is the time so many of them after the Unix epoch.
func Ticks(ticks, perSecond int64) time.Time {
	return time.Unix(ticks/perSecond, ticks%perSecond*(1e9/perSecond)).UTC()
}

// Timestamp takes a time in UTC, which is an instant or else a clock's time.
func Timestamp(dst []byte, t time.Time, instant bool) []byte {
	if dst = appendDateTime(dst, t); instant {
		dst = append(dst, "+00:00"...)
	}
	return dst
}

// Day counts from the Unix epoch.
func Day(dst []byte, day int64) []byte {
	return appendDate(dst, time.Unix(day*SecondsPerDay, 0).UTC())
}

// Duration may be negative, or longer than a day.
func Duration(dst []byte, ticks, perSecond int64) []byte {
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

// TimeOfDay counts from midnight. It tells fail of a count that is outside the day.
func TimeOfDay(dst []byte, ticks, perSecond int64, fail func(error)) []byte {
	switch day := SecondsPerDay * perSecond; {
	case ticks == day:
		return append(dst, "24:00:00"...)
	case ticks < 0 || ticks > day:
		fail(fmt.Errorf("%s is not a time of day", Duration(nil, ticks, perSecond)))
		return dst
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
