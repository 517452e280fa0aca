package backend

import (
	"bytes"
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

var (
	leadingTemporal = regexp.MustCompile(`^\s*-?\d([\d\s[:punct:]T]*\d)?`)
	plainDate       = regexp.MustCompile(`^\s*(\d{4}-\d\d?-\d\d?([ T]\d\d?:\d\d?:\d\d?(\.\d*)?)?( ?[[:alpha:]]+)?|-?\d{1,2}|\d{8}|\d{14})\s*$`)
	zeroDate        = regexp.MustCompile(`^0000-00-00( 00:00:00(\.0+)?)?$`)
	plainTime       = regexp.MustCompile(`^\s*-?(\d+ )?\d+(:\d\d?){0,2}(\.\d*)?\s*$`)
	longTime        = regexp.MustCompile(`^\s*-?(\d+ )?\d+(:?[0-5]\d){1,2}(\.\d*)?$`)
)

const longestTime = types.Timespan((839*time.Hour - time.Second) / time.Microsecond)

const lastTimestamp = math.MaxInt32 * int64(time.Second/time.Microsecond)

// zeroOf is what MySQL stores in a column of type t for want of a better value.
func zeroOf(t schema.Type) any {
	switch t.Kind {
	case schema.Enum:
		return uint16(0)
	case schema.Binary:
		if t.Fixed {
			return make([]byte, t.Length)
		}
	case schema.JSON:
		return types.JSONDocument{}
	default:
	}
	return sqltype.ToEngine(t).Zero()
}

// isDumpedZero reports whether a refused text spells what IGNORE can store, under a sql_mode like a dump's, which lets MySQL take it back.
func isDumpedZero(ctx *sql.Context, kind schema.Kind, text []byte) bool {
	mode := sql.LoadSqlMode(ctx)
	if slices.ContainsFunc([]string{"STRICT_TRANS_TABLES", "STRICT_ALL_TABLES", "TRADITIONAL", "NO_ZERO_DATE"}, mode.ModeEnabled) {
		return false
	}
	return kind == schema.Enum && len(bytes.Trim(text, "0")) == 0 || kind.HasDate() && zeroDate.Match(text)
}

// hasNearestTime reports whether nearest knows what MySQL makes of a text. That reads '10:11:12 abc' as a day in 2010.
func hasNearestTime(kind schema.Kind, text []byte) bool {
	return !leadingTemporal.Match(text) || plainDate.Match(text) && kind != schema.Time || plainTime.Match(text) && kind == schema.Time
}

// nearest returns what IGNORE stores in place of text that the column refuses: as much of it as makes sense, within the column's range.
func (a assigner) nearest(text []byte) any {
	t := a.table.stored.Columns[a.position].Type
	if t.Bit {
		return limitOf(t, false)
	}
	switch t.Kind {
	case schema.Int, schema.Decimal, schema.Float, schema.Year:
		text, _ = convert.LeadingNumeral(t.Kind, text)
	case schema.Date, schema.DateTime, schema.Timestamp, schema.Time:
		text = leadingTemporal.Find(text)
	case schema.Binary:
		text = text[:min(int64(len(text)), t.Length)]
	case schema.Text:
		text = fittingText(text, t)
	default:
		return zeroOf(t)
	}
	var stored codec.Value
	err := a.Parse(&stored, &format.Field{Text: text, Typed: true})
	negative := bytes.HasPrefix(bytes.TrimSpace(text), []byte("-"))
	switch {
	case err == nil || errors.Is(err, convert.ErrSkipped) && stored.Int > 0 && stored.Int <= lastTimestamp:
		return a.table.decode(a.position, stored)
	case t.Kind == schema.Time && longTime.Match(text) && negative:
		return -longestTime
	case t.Kind == schema.Time && longTime.Match(text):
		return longestTime
	case errors.Is(err, convert.ErrOutOfRange):
		return limitOf(t, negative)
	default:
		return zeroOf(t)
	}
}

// fittingText cuts text before the first character that is invalid or does not fit, and has a ? for each that the column lacks.
func fittingText(text []byte, t schema.Type) (fitting []byte) {
	fitting = []byte{}
	for count := int64(0); len(text) > 0 && count < t.Length; count++ {
		r, size := utf8.DecodeRune(text)
		if r == utf8.RuneError && size == 1 {
			break
		} else if text = text[size:]; size > schema.CharacterBytes(t.Collation) {
			r = '?'
		}
		if t.Large && int64(len(fitting)+utf8.RuneLen(r)) > t.Length {
			break
		}
		fitting = utf8.AppendRune(fitting, r)
	}
	return fitting
}

// limitOf returns the least or the greatest number of a type.
func limitOf(t schema.Type, least bool) any {
	sign := 1.0
	if least {
		sign = -1
	}
	switch {
	case t.Kind == schema.Decimal:
		limit, _, _ := apd.NewFromString(strings.Repeat("9", t.Precision))
		limit.Exponent, limit.Negative = int32(-t.Scale), least
		return limit
	case t.Kind == schema.Float && t.Bits == 32:
		return float32(sign * t.LargestFloat())
	case t.Kind == schema.Float:
		return sign * t.LargestFloat()
	case t.Kind != schema.Int || t.Unsigned && least:
		return zeroOf(t)
	case t.Unsigned:
		return sqltype.Decode(t, codec.Value{Int: int64(uint64(math.MaxUint64) >> (64 - t.Bits))})
	case least:
		return sqltype.Decode(t, codec.Value{Int: math.MinInt64 >> (64 - t.Bits)})
	default:
		return sqltype.Decode(t, codec.Value{Int: math.MaxInt64 >> (64 - t.Bits)})
	}
}
