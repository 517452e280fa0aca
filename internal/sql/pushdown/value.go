package pushdown

import (
	"math"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// A computed value travels as a stored one does, and comes back exactly as it was. Only a DECIMAL needs more than
// package codec has, since its places may differ from its type's. Bytes then has either one byte, the places of the
// digits in Int, or the whole number as text, which Int marks by spelled.
const spelled = 2

// Decimal is digits divided by ten to the power of scale, as a value of a type with the declared scale.
func Decimal(digits int64, scale, declared int) codec.Value {
	if scale == declared {
		return codec.Value{Int: digits}
	}
	return codec.Value{Int: digits, Bytes: scales[scale : scale+1]}
}

var scales = func() (all [math.MaxUint8 + 1]byte) {
	for i := range all {
		all[i] = byte(i)
	}
	return all
}()

// Digits undoes Decimal. It also reads an integer. It returns false for a number that is past int64.
func Digits(t *schema.Type, v *codec.Value) (digits int64, scale int, ok bool) {
	if len(v.Bytes) == 1 {
		return v.Int, int(v.Bytes[0]), true
	}
	return v.Int, t.Scale, len(v.Bytes) == 0 && (v.Int >= 0 || !t.Unsigned)
}

// Decode undoes Encode, and also reads stored values.
func Decode(t schema.Type, v codec.Value) any {
	switch {
	case v.Null || t.Kind != schema.Decimal || len(v.Bytes) == 0:
	case len(v.Bytes) == 1:
		return apd.New(v.Int, -int32(v.Bytes[0]))
	case v.Int == spelled:
		number, _, _ := apd.NewFromString(string(v.Bytes)) // which Encode wrote
		return number
	}
	return sqltype.Decode(t, v)
}

// Encode takes one of the engine's values, unless Decode would give another.
func Encode(t schema.Type, value any) (v codec.Value, ok bool) {
	switch value := value.(type) {
	case nil:
		return codec.Value{Null: true}, true
	case string:
		return codec.Value{Bytes: []byte(value)}, t.Kind == schema.Text || t.Kind == schema.Binary
	case []byte:
		return codec.Value{Bytes: value}, t.Kind == schema.Binary
	case float32:
		return codec.FloatValue(float64(value)), t.Kind == schema.Float
	case float64:
		return codec.FloatValue(value), t.Kind == schema.Float && (t.Bits == 64 || float64(float32(value)) == value)
	case *apd.Decimal:
		return encodeDecimal(value, t.Scale), t.Kind == schema.Decimal && value.Form == apd.Finite
	case time.Time:
		if v.Int = value.UnixMicro(); t.Kind == schema.Date {
			v.Int = value.Unix() / codec.SecondsPerDay
		}
		return v, t.Kind.HasDate() && sqltype.Decode(t, v) == any(value.UTC()) && value.Location() == time.UTC
	case types.Timespan:
		return codec.Value{Int: int64(value)}, t.Kind == schema.Time
	case uint64:
		return codec.Value{Int: int64(value)}, t.Kind == schema.Int && (t.Bits == 64 || t.Bit) && value <= t.Largest()
	case bool:
		if value {
			v.Int = 1
		}
		return v, t.Kind == schema.Int
	default:
		whole, isWhole := types.CoalesceInt(value)
		return codec.Value{Int: int64(whole)}, isWhole && Holds(&t, int64(whole))
	}
}

// Holds reports whether a type's values are integers, and this is one of them.
func Holds(t *schema.Type, whole int64) bool {
	switch {
	case t.Kind != schema.Int:
		return t.Kind == schema.Year || t.Kind == schema.Enum
	case t.Unsigned:
		return whole >= 0 && whole>>t.Bits == 0
	default:
		return whole>>(t.Bits-1) == whole>>63
	}
}

func encodeDecimal(d *apd.Decimal, declared int) codec.Value {
	if !d.Coeff.IsInt64() || d.Exponent > 0 || d.Exponent < -math.MaxUint8 || d.Negative && d.IsZero() {
		return codec.Value{Int: spelled, Bytes: d.Append(nil, 'E')}
	}
	return Decimal(int64(d.Sign())*d.Coeff.Int64(), int(-d.Exponent), declared)
}
