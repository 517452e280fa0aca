package dialect

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/planbuilder/dateparse"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
)

const day = 24 * time.Hour

var timeOfDay = regexp.MustCompile(`^\s*-?\d+:\d`)

// ofDuration is HOUR, MINUTE, SECOND or TIME_TO_SEC. The engine takes a TIME modulo a day, and reads no time from text without a date.
func ofDuration(part func(time.Duration) time.Duration) definition {
	return func(*sql.Context, []sql.Expression) *call {
		return &call{typ: types.Int64, apply: func(ctx *sql.Context, values []any) (any, error) {
			value := values[0]
			if text, ok := value.(string); ok && !timeOfDay.MatchString(text) {
				if instant, _, err := types.DatetimeMaxPrecision.Convert(ctx, text); err == nil {
					value = instant
				}
			}
			if instant, ok := value.(time.Time); ok {
				return int64(part(instant.Sub(instant.Truncate(day)))), nil
			}
			duration, err := types.Time.ConvertToTimeDuration(value)
			if err != nil {
				ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect time value: '%v'", value)
				return nil, nil //nolint:nilerr // MySQL too only warns
			}
			return int64(part(duration)), nil
		}}
	}
}

func hours(d time.Duration) time.Duration      { return d.Abs() / time.Hour }
func minutes(d time.Duration) time.Duration    { return d.Abs() % time.Hour / time.Minute }
func seconds(d time.Duration) time.Duration    { return d.Abs() % time.Minute / time.Second }
func allSeconds(d time.Duration) time.Duration { return d / time.Second }

// withinDay is for TIME_FORMAT, which would print 100 hours as 04.
func withinDay(ctx *sql.Context, e sql.Expression) sql.Expression {
	return wrap("within day", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
		if duration, err := types.Time.ConvertToTimeDuration(value); err == nil && (duration < 0 || duration >= day) {
			return nil, fault.NotSupported("TIME_FORMAT of a negative TIME, or of 24 hours or more,")
		}
		return value, nil
	})
}

// week takes the modes that count from 1 from YEARWEEK. The engine's WEEK misses a week 1 that starts in December.
func week(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 2 || !slices.Contains([]string{"2", "3", "6", "7"}, args[1].String()) {
			return engine(ctx, args)
		}
		yearWeek, err := function.NewYearWeek(ctx, args...)
		if err != nil {
			return nil, err
		}
		return expression.NewConvert(expression.NewMod(yearWeek, expression.NewLiteral(int8(100), types.Int8)), expression.ConvertToSigned), nil
	}
}

// dateOf is DATE of an instant, which the engine gives as text, to be parsed again.
func dateOf(ctx *sql.Context, args []sql.Expression) *call {
	if !types.IsTime(args[0].Type(ctx)) {
		return nil
	}
	return &call{typ: types.Date, apply: func(ctx *sql.Context, values []any) (any, error) {
		if at, ok := values[0].(time.Time); ok {
			return time.Date(at.Year(), at.Month(), at.Day(), 0, 0, 0, 0, time.UTC), nil
		}
		return convert(ctx, values[0], types.Date)
	}}
}

// dateDiff counts days. The engine's stops at 292 years, which is short of 9999-12-31.
func dateDiff(*sql.Context, []sql.Expression) *call {
	return &call{typ: types.Int64, apply: func(ctx *sql.Context, values []any) (any, error) {
		var days [2]int64
		for i, value := range values {
			date, _, err := types.DatetimeMaxPrecision.Convert(ctx, value)
			if err != nil || date.(time.Time).Equal(types.ZeroTime) {
				ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect datetime value: '%v'", value)
				return nil, nil
			}
			days[i] = date.(time.Time).Truncate(day).Unix() / codec.SecondsPerDay
		}
		return days[0] - days[1], nil
	}}
}

// dayAsMinute makes a format whose minute is the day as it was written.
var dayAsMinute = strings.NewReplacer("%%", "%%", "%d", "%i", "%e", "%i", "%i", "%s", "%T", "%H:%s:%s", "%r", "%h:%s:%s %p")

// strToDate gives NULL for 31 February, which the engine reads as 3 March.
func strToDate(ctx *sql.Context, args []sql.Expression) *call {
	typ := function.NewStrToDate(ctx, args[0], args[1]).Type(ctx)
	if strings.Contains(args[1].String(), "%f") {
		return &call{typ: typ, apply: refused(ctx, args[0], "%f in STR_TO_DATE (use CAST)").apply}
	}
	return &call{typ: typ, apply: func(ctx *sql.Context, values []any) (any, error) {
		text, textErr := characters(ctx, values[0])
		format, formatErr := characters(ctx, values[1])
		if err := errors.Join(textErr, formatErr); err != nil {
			return nil, err
		}
		parsed, err := dateparse.ParseDateWithFormat(string(text), string(format))
		date, _ := parsed.(time.Time)
		written, _ := dateparse.ParseDateWithFormat(string(text), dayAsMinute.Replace(string(format)))
		if given, ok := written.(time.Time); err != nil || ok && given.Minute() != 0 && given.Minute() != date.Day() {
			ctx.Warn(mysql.ErrWrongValueForType, "Incorrect datetime value: '%s' for function str_to_date", string(text))
			return nil, nil //nolint:nilerr // MySQL too only warns
		}
		if !date.IsZero() && (strings.Contains(string(format), "%p") || strings.Contains(string(format), "%r")) { // which it ignores
			offset := date.Hour()%12 - date.Hour()
			if strings.Contains(strings.ToUpper(string(text)), "PM") {
				offset += 12
			}
			return date.Add(time.Duration(offset) * time.Hour), nil
		}
		return parsed, nil
	}}
}
