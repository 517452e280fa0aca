package sqltype

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"
	_ "time/tzdata" // every node must read a zone's name alike

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqljson"
)

// Encode returns the stored form of v, which the Convert method of ToEngine(t)
// has produced. A TIMESTAMP is taken as UTC: see ToUTC.
func Encode(ctx context.Context, t schema.Type, v any) (codec.Value, error) {
	switch v := v.(type) {
	case nil:
		return codec.Value{Null: true}, nil
	case string:
		return encodeBytes(t, []byte(v))
	case []byte:
		return encodeBytes(t, v)
	case float32:
		return codec.FloatValue(float64(v)), expect(t, v, schema.Float)
	case float64:
		return codec.FloatValue(v), expect(t, v, schema.Float)
	case *apd.Decimal:
		return encodeDecimal(t, v)
	case time.Time:
		wall := v.UnixMicro() + offsetMicros(v)
		if t.Kind == schema.Date {
			return codec.Value{Int: time.UnixMicro(wall).Truncate(24*time.Hour).Unix() / codec.SecondsPerDay}, nil
		}
		return codec.Value{Int: wall}, expect(t, v, schema.DateTime, schema.Timestamp)
	case types.Timespan:
		// The engine's TIME always has six digits after the point.
		unit := time.Duration(math.Pow10(9 - t.Scale))
		return codec.Value{Int: v.AsTimeDuration().Round(unit).Microseconds()}, expect(t, v, schema.Time)
	case sql.JSONWrapper:
		text, err := sqljson.Stored(ctx, v)
		if err != nil {
			return codec.Value{}, err
		}
		return codec.Value{Bytes: text}, expect(t, v, schema.JSON)
	case uint64:
		return codec.Value{Int: int64(v)}, expect(t, v, schema.Int)
	default:
		i, ok := types.CoalesceInt(v)
		if !ok {
			return codec.Value{}, expect(t, v)
		}
		return codec.Value{Int: int64(i)}, expect(t, v, schema.Int, schema.Year, schema.Enum)
	}
}

func expect[V any](t schema.Type, v V, kinds ...schema.Kind) error {
	if slices.Contains(kinds, t.Kind) {
		return nil
	}
	return fault.New(fault.Internal, "a Go %T was not converted to its column's type, %s", v, t)
}

func encodeBytes(t schema.Type, b []byte) (codec.Value, error) {
	if t.Fixed && t.Kind == schema.Text {
		b = bytes.TrimRight(b, " ")
	}
	return codec.Value{Bytes: b}, expect(t, b, schema.Text, schema.Binary)
}

func encodeDecimal(t schema.Type, d *apd.Decimal) (codec.Value, error) {
	if d.Form != apd.Finite {
		return codec.Value{}, fault.New(fault.BadInput, "Incorrect decimal value: '%s'", d).WithCode(1366)
	}
	if int(-d.Exponent) != t.Scale {
		var err error
		if d, err = sql.DecimalRound(d, int32(t.Scale)); err != nil {
			return codec.Value{}, err
		}
	}
	scaled := d.Coeff.MathBigInt()
	if d.Negative {
		scaled.Neg(scaled)
	}
	return codec.BigDecimal(scaled), expect(t, d, schema.Decimal)
}

// Convert returns the stored form of any engine value, as strict mode converts it to t.
func Convert(ctx *sql.Context, t schema.Type, v any) (codec.Value, error) {
	if text, ok := v.(string); ok && t.Kind == schema.JSON {
		document, err := sqljson.Parse([]byte(text))
		if err != nil {
			return codec.Value{}, err
		}
		v = document
	}
	engineType := ToEngine(t)
	convert := engineType.Convert
	if rounding, ok := engineType.(sql.RoundingNumberType); ok {
		convert = rounding.ConvertRound
	}
	converted, inRange, err := convert(ctx, v)
	if err != nil {
		return codec.Value{}, fault.New(fault.BadInput, "%w", err)
	}
	if inRange != sql.InRange {
		return codec.Value{}, fault.New(fault.BadInput, "%v is out of range for %s", v, t).WithCode(1264)
	}
	return Encode(ctx, t, converted)
}

// Decode returns the engine's form of v, which shares no memory with it.
// A TIMESTAMP is given in UTC: see FromUTC.
func Decode(t schema.Type, v codec.Value) any {
	if v.Null {
		return nil
	}
	switch t.Kind {
	case schema.Int:
		return decodeInt(t, v.Int)
	case schema.Text:
		return string(v.Bytes)
	case schema.Binary:
		return append([]byte{}, v.Bytes...)
	case schema.Decimal:
		if len(v.Bytes) == 0 {
			return apd.New(v.Int, int32(-t.Scale))
		}
		return apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(v.Scaled()), int32(-t.Scale))
	case schema.Float:
		if t.Bits == 32 {
			return float32(v.Float())
		}
		return v.Float()
	case schema.Date:
		return time.Unix(v.Int*codec.SecondsPerDay, 0).UTC()
	case schema.DateTime, schema.Timestamp:
		return time.UnixMicro(v.Int).UTC()
	case schema.Time:
		return types.Timespan(v.Int)
	case schema.Year:
		return int16(v.Int)
	case schema.Enum:
		return uint16(v.Int)
	case schema.JSON:
		return decodeJSON(v.Bytes)
	default:
		return nil
	}
}

func decodeInt(t schema.Type, i int64) any {
	switch {
	case t.Bits == 64 && t.Unsigned, t.Bit:
		return uint64(i)
	case t.Bits == 64:
		return i
	case t.Bits > 16 && t.Unsigned:
		return uint32(i)
	case t.Bits > 16:
		return int32(i)
	case t.Bits == 16 && t.Unsigned:
		return uint16(i)
	case t.Bits == 16:
		return int16(i)
	case t.Unsigned:
		return uint8(i)
	default:
		return int8(i)
	}
}

// decodeJSON leaves damaged text unparsed, so that it fails where it is used.
func decodeJSON(text []byte) any {
	document, err := sqljson.ParseStored(text)
	if err != nil {
		return types.NewLazyJSONDocument(bytes.Clone(text))
	}
	return document
}
