package dialect

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// timeFunctions are those to which the engine gives six digits of a second, whatever their arguments.
var timeFunctions = strings.Fields(`date_add date_sub adddate subdate timestamp convert_tz from_unixtime
	now current_timestamp localtime localtimestamp sysdate utc_timestamp curtime current_time`)

var (
	fraction  = regexp.MustCompile(`\.\d+$`)
	precision = regexp.MustCompile(`\([0-6]\)`)
)

// secondScale returns the digits of a second that a time, a number of seconds or the text of either can have.
func secondScale(ctx *sql.Context, e sql.Expression) int {
	if literal, ok := e.(*expression.Literal); ok && isText(literal.Typ) {
		return min(max(len(fraction.FindString(fmt.Sprint(literal.Value())))-1, 0), microDigits)
	} else if t := e.Type(ctx); isText(t) || types.IsFloat(t) {
		return microDigits
	}
	return min(Scale(ctx, e), microDigits)
}

// correctTime gives one of timeFunctions, or a variable, its digits of a second. It returns anything else as it is.
func correctTime(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch f := e.(type) {
	case *function.DateAdd:
		return shift(ctx, f.Date, f.Interval, function.NewDateAdd)
	case *function.DateSub:
		return shift(ctx, f.Date, f.Interval, function.NewDateSub)
	case *expression.UserVar: // it has the engine's type for the value that was set
		value, err := f.Eval(ctx, nil)
		if at, ok := value.(time.Time); ok && at.Nanosecond() == 0 && Scale(ctx, f) == microDigits {
			return retyped(f, datetime(0)), err
		} else if t := f.Type(ctx); types.IsUnsigned(t) && t != types.Uint64 {
			return converted(f, types.Int64), err
		}
	case *function.FromUnixtime:
		return fromUnixTime(ctx, f)
	case *function.Now, *function.UTCTimestamp, *function.CurrTime:
		scale, _ := strconv.Atoi(strings.Trim(precision.FindString(f.String()), "()")) // only its text tells it; none is 0
		if types.IsTimespan(f.Type(ctx)) {
			return roundTime(f, scale), nil
		}
		return wrap("now", f, datetime(scale), func(_ *sql.Context, value any) (any, error) {
			return value.(time.Time).Truncate(lastDigit(scale)), nil
		}), nil
	case sql.FunctionExpression:
		if args := f.Children(); len(args) > 0 && types.IsTime(f.Type(ctx)) {
			return converted(f, datetime(secondScale(ctx, args[0]))), nil
		}
	}
	return e, nil
}

// fromUnixTime adds the fraction again, which the engine rounds to a second.
func fromUnixTime(ctx *sql.Context, f *function.FromUnixtime) (sql.Expression, error) {
	args, one := f.Children(), expression.NewLiteral(int8(1), types.Int8)
	scale := secondScale(ctx, args[0])
	if scale == 0 && len(args) > 1 {
		return f, nil
	} else if scale == 0 {
		return retyped(f, datetime(0)), nil
	}
	exact := converted(args[0], Fixed(scale))
	whole, err := function.NewFromUnixtime(ctx, expression.NewIntDiv(exact, one))
	if err == nil {
		whole, err = shift(ctx, retyped(whole, datetime(0)), expression.NewInterval(expression.NewMod(exact, one), "SECOND"), function.NewDateAdd)
	}
	if err != nil || len(args) == 1 {
		return whole, err
	}
	return function.NewDateFormat(ctx, whole, args[1]), nil
}

// roundedTime, with a digit, names a call that gives a TIME of that scale.
const roundedTime = "rounded time "

func lastDigit(scale int) time.Duration { return time.Duration(math.Pow10(9 - scale)) }

func roundTime(e sql.Expression, scale int) sql.Expression {
	return wrap(fmt.Sprint(roundedTime, scale), e, types.Time, func(_ *sql.Context, value any) (any, error) {
		duration, err := types.Time.ConvertToTimeDuration(value)
		return types.Timespan(duration.Round(lastDigit(scale)).Microseconds()), err
	})
}

// shifter makes DATE_ADD or DATE_SUB.
type shifter = func(*sql.Context, ...sql.Expression) (sql.Expression, error)

// shift adds or takes away an interval. The engine's operators drop fractions of a second, and add today's date to a TIME.
func shift(ctx *sql.Context, from sql.Expression, by *expression.Interval, engine shifter) (sql.Expression, error) {
	scale, typ := 0, from.Type(ctx)
	if strings.HasSuffix(by.Unit, "MICROSECOND") {
		scale = microDigits
	} else if by.Unit == "SECOND" && secondScale(ctx, by.Child) > 0 {
		scale = secondScale(ctx, by.Child)
		micros := expression.NewMult(converted(by.Child, Fixed(scale)), expression.NewLiteral(int64(time.Second/time.Microsecond), types.Int64))
		by = expression.NewInterval(micros, "MICROSECOND")
	}
	withinDay := strings.Contains(by.Unit, "HOUR") || strings.Contains(by.Unit, "MINUTE") || strings.Contains(by.Unit, "SECOND")
	if types.IsTimespan(typ) && !withinDay {
		return refused(ctx, from, "a TIME with an INTERVAL of days or more"), nil
	} else if types.IsTimespan(typ) {
		return shiftTime(ctx, from, by, engine, scale)
	}
	e, err := engine(ctx, from, by)
	if err != nil || !types.IsTime(typ) || types.IsDateType(typ) && !withinDay {
		return e, err
	}
	return retyped(e, datetime(max(scale, Scale(ctx, from)))), nil
}

func shiftTime(ctx *sql.Context, from sql.Expression, by *expression.Interval, engine shifter, scale int) (sql.Expression, error) {
	const longest = 838*time.Hour + 59*time.Minute + 59*time.Second
	origin := time.Unix(0, 0).UTC()
	moved, err := engine(ctx, expression.NewLiteral(origin, types.DatetimeMaxPrecision), by)
	if err != nil {
		return nil, err
	}
	return &call{name: "shifted", args: []sql.Expression{from, retyped(moved, datetime(scale))}, typ: types.Time, apply: func(_ *sql.Context, values []any) (any, error) {
		duration, err := types.Time.ConvertToTimeDuration(values[0])
		if duration += values[1].(time.Time).Sub(origin); err != nil || duration.Abs() > longest {
			return nil, err
		}
		return types.Timespan(duration.Microseconds()), nil
	}}, nil
}

// correctExtract has WEEK count as WEEK() does.
func correctExtract(ctx *sql.Context, e *function.Extract) (sql.Expression, error) {
	switch unit := e.LeftChild.String(); {
	case unit == "'WEEK'" && !types.IsNumber(e.RightChild.Type(ctx)):
		return function.NewWeek(ctx, e.RightChild)
	case types.IsTimespan(e.RightChild.Type(ctx)):
		return refused(ctx, e, "EXTRACT from a TIME (use HOUR, MINUTE or SECOND)"), nil
	default:
		return e, nil
	}
}
