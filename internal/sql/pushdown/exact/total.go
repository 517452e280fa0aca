// Package exact has SUM and AVG as MySQL defines them: exact over integers and
// decimals. The engine's own add in floating point.
package exact

import (
	"math"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Total is a running sum. The zero value is empty.
type Total struct {
	Count int64
	// The exact sum is small at the given scale, plus large. Most values only touch small.
	small int64
	scale int32
	large apd.Decimal
	// float is the sum of DOUBLEs, rounded at each step as MySQL's is, and lost is what those roundings dropped.
	float, lost float64
}

// AddScaled adds digits × 10^-scale.
func (t *Total) AddScaled(digits int64, scale int32) {
	t.Count++
	t.addSmall(digits, scale)
}

func (t *Total) addSmall(digits int64, scale int32) {
	sum := t.small + digits
	if overflows := (sum > t.small) != (digits > 0); overflows || scale != t.scale {
		t.carry()
		sum, t.scale = digits, scale
	}
	t.small = sum
}

func (t *Total) carry() {
	if t.small != 0 || t.scale != 0 {
		t.addLarge(apd.New(t.small, -t.scale))
	}
	t.small = 0
}

func (t *Total) addLarge(d *apd.Decimal) {
	_, _ = apd.BaseContext.Add(&t.large, &t.large, d) // fails only on exponents far beyond SQL's
}

// Add adds one of the engine's values, exactly or else in floating point. NULL is left out.
func (t *Total) Add(ctx *sql.Context, value any, exactly bool) error {
	if value == nil {
		return nil
	}
	if !exactly {
		f, _, err := types.Float64.Convert(ctx, value)
		if f, ok := f.(float64); ok && (err == nil || sql.ErrTruncatedIncorrect.Is(err)) {
			t.addFloat(f)
		}
		t.Count++ // as in MySQL, text that is no number counts as 0
		return nil
	}
	if digits, ok := asInt(value); ok {
		t.AddScaled(digits, 0)
		return nil
	}
	d, ok := value.(*apd.Decimal)
	if !ok {
		converted, _, err := types.InternalDecimalType.Convert(ctx, value)
		if err != nil {
			return err
		}
		d = converted.(*apd.Decimal)
	}
	if t.Count++; d.Form != apd.Finite || !d.Coeff.IsInt64() {
		t.addLarge(d)
	} else {
		t.addSmall(int64(d.Sign())*d.Coeff.Int64(), -d.Exponent)
	}
	return nil
}

// addFloat is Knuth's two-sum.
func (t *Total) addFloat(x float64) {
	sum := t.float + x
	added := sum - t.float
	t.float, t.lost = sum, t.lost+((t.float-(sum-added))+(x-added))
}

// Overflowed reports whether a sum of DOUBLEs has left their range.
func (t *Total) Overflowed() bool { return math.IsInf(t.float, 0) || math.IsNaN(t.float) }

func asInt(value any) (int64, bool) {
	switch v := value.(type) {
	case int64:
		return v, true
	case uint32:
		return int64(v), true
	case int32:
		return int64(v), true
	case int8:
		return int64(v), true
	case uint64:
		return int64(v), v <= math.MaxInt64
	default:
		return 0, false
	}
}

// AddDouble adds a sum of DOUBLEs, with what its roundings dropped.
func (t *Total) AddDouble(sum, lost float64) {
	t.Count++
	t.addFloat(sum)
	t.lost += lost
}

// Double returns the sum of the DOUBLEs, and what its roundings dropped. Together they no longer show the order of the terms.
func (t *Total) Double() (sum, lost float64) { return t.float, t.lost }

// Exact returns the sum of the exact numbers, with at least so many places. The engine gives the most places to what it
// knows nothing of, so those count as none.
func (t *Total) Exact(scale int) *apd.Decimal {
	t.carry()
	sum := apd.New(0, int32(-scale%types.DecimalTypeMaxScale))
	_, _ = apd.BaseContext.Add(sum, sum, &t.large) // as in addLarge
	return sum
}
