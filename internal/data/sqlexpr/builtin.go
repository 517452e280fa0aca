package sqlexpr

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/data/sqlvalue"
)

// builtin defines a function. The engine still counts its arguments.
type builtin struct {
	// takes converts the arguments in turn. The last serves all that follow, or the last few if repeats says so.
	takes   takes
	repeats int
	// gives is the result's type, for the converted arguments.
	gives resultType
	body  body
	// seesNull has body called even if an argument is NULL.
	seesNull bool
}

type (
	takes      []rewrite
	resultType func(*sql.Context, []sql.Expression) sql.Type
	// body returns a result or an error. It may give any integer as an int, and bytes as a string.
	body func(*arguments) any
)

func always(t sql.Type) resultType { return func(*sql.Context, []sql.Expression) sql.Type { return t } }

var (
	anInteger = always(types.Int64)
	aDouble   = always(types.Float64)
	aText     = always(types.LongText)
)

func (t takes) convert(ctx *sql.Context, args []sql.Expression) []sql.Expression {
	converted := make([]sql.Expression, len(args))
	for i, arg := range args {
		converted[i] = t[min(i, len(t)-1)](ctx, arg)
	}
	return converted
}

func (b builtin) build(ctx *sql.Context, args []sql.Expression) *call {
	all := slices.Clone(b.takes)
	for b.repeats > 0 && len(all) < len(args) {
		all = append(all, all[len(all)-b.repeats])
	}
	args = all.convert(ctx, args)
	c := operator("", b.gives(ctx, args), b.body, args...)
	c.seesNull = b.seesNull
	return c
}

// operator makes a call that prints by a format, which takes its operands.
func operator(format string, typ sql.Type, run body, operands ...sql.Expression) *call {
	c, binary := &call{name: format, format: format, args: operands, typ: typ, memo: new(atomic.Value)}, isBytes(typ)
	c.apply = func(ctx *sql.Context, values []any) (any, error) {
		a := &arguments{ctx: ctx, call: c, values: values, binary: binary}
		result := run(a)
		if a.refusal != nil {
			return nil, a.refusal
		}
		switch result := result.(type) {
		case error:
			return nil, result
		case int:
			return int64(result), nil
		case float64:
			if math.IsInf(result, 0) {
				return nil, sqlvalue.OutOfRange("DOUBLE", c)
			} else if math.IsNaN(result) {
				return nil, nil
			}
			return result, nil
		case string:
			if !fits(ctx, c.name, len(result)) {
				return nil, nil
			} else if binary {
				return []byte(result), nil
			}
			return result, nil
		default:
			return result, nil
		}
	}
	return c
}

// singleValues refuses a row where one value belongs.
func singleValues(ctx *sql.Context, operands ...sql.Expression) error {
	for _, e := range operands {
		if columns := types.NumColumns(e.Type(ctx)); columns != 1 {
			return sql.ErrInvalidOperandColumns.New(1, columns)
		}
	}
	return nil
}

// arguments are the values that a body is called with.
type arguments struct {
	ctx    *sql.Context
	call   *call
	values []any
	// binary is set if the result is bytes, so that positions in strings count bytes too.
	binary bool
	// refusal is why the node has no memory for the result.
	refusal error
}

func (a *arguments) has(i int) bool             { return i < len(a.values) }
func (a *arguments) double(i int) float64       { return sqlvalue.DoubleOf(a.ctx, a.values[i]) }
func (a *arguments) decimal(i int) *apd.Decimal { return sqlvalue.DecimalOf(a.ctx, a.values[i]) }
func (a *arguments) integer(i int) int          { return sqlvalue.IntegerOf(a.ctx, a.values[i]) }

func (a *arguments) integerOr(i, otherwise int) int {
	if !a.has(i) {
		return otherwise
	}
	return a.integer(i)
}

// text reads an argument that asText converted.
func (a *arguments) text(i int) string {
	if text, err := sqlvalue.StringOf(a.ctx, a.values[i]); err == nil {
		return text
	}
	return fmt.Sprint(a.values[i])
}

// instant reads an argument that asInstant converted.
func (a *arguments) instant(i int) time.Time {
	at, _, _ := sqlvalue.ReadInstant(a.ctx, a.values[i])
	return at
}

// undated reports whether an argument is 0000-00-00, which IGNORE stores.
func (a *arguments) undated() bool {
	return slices.ContainsFunc(a.values, func(value any) bool {
		at, ok := value.(time.Time)
		return ok && at.Equal(types.ZeroTime)
	})
}

// duration reads an argument that asDuration converted.
func (a *arguments) duration(i int) time.Duration {
	d, _ := sqlvalue.DurationOf(a.ctx, a.values[i])
	return d
}

// exactly returns a number in the result's type, which is an integer or a DECIMAL.
func (a *arguments) exactly(number *apd.Decimal) any {
	number = sqlvalue.Padded(number, 0)
	switch digits := signedDigits(number); {
	case types.IsDecimal(a.call.typ):
		return number
	case a.call.typ == types.Uint64 && digits.IsUint64():
		return digits.Uint64()
	case a.call.typ == types.Int64 && digits.IsInt64():
		return digits.Int64()
	default:
		return sqlvalue.OutOfRange("BIGINT", a.call)
	}
}

// fits is to be asked before a string is built whose size the arguments' own do not bound.
func (a *arguments) fits(count, each int) bool {
	size := min(count, math.MaxInt32) * each
	if a.refusal != nil || !fits(a.ctx, a.call.name, size) {
		return false
	}
	a.refusal = a.call.announce(a.ctx, size)
	return a.refusal == nil
}

// wrongValue gives NULL for a first argument that the function cannot read, with the warning that strict mode refuses.
func (a *arguments) wrongValue() any {
	a.ctx.Warn(mysql.ErrWrongValueForType, "Incorrect value: '%.128v' for function %s", sqlvalue.Scalar(a.values[0]), a.call.name)
	return nil
}

// ErrPacketOverflow is the number of the warning that a result was longer than max_allowed_packet, and so is NULL.
const ErrPacketOverflow = 1301

// fits reports whether a function may give a result of so many bytes, and warns if not.
func fits(ctx *sql.Context, function string, size int) bool {
	const leastPacket = 1024
	if size <= leastPacket {
		return true
	}
	_, setting, _ := sql.SystemVariables.GetGlobal("max_allowed_packet")
	limit := sqlvalue.IntegerOf(nil, setting)
	if size > limit {
		ctx.Warn(ErrPacketOverflow, "Result of %s() was larger than max_allowed_packet (%d) - truncated", function, limit)
	}
	return size <= limit
}
