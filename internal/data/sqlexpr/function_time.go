package sqlexpr

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

func timeFunctions() map[string]builtin {
	ofInstant := func(typ sql.Type, f func(time.Time) any) builtin {
		return builtin{takes: takes{asInstant}, gives: always(typ), body: func(a *arguments) any { return f(a.instant(0)) }}
	}
	datePart := func(f func(time.Time) int) builtin {
		return ofInstant(types.Int64, func(at time.Time) any { return f(at) })
	}
	dateField := func(f func(time.Time) int) builtin {
		return builtin{takes: takes{asFields}, gives: anInteger, body: func(a *arguments) any {
			if a.undated() {
				return 0
			}
			return f(a.instant(0))
		}}
	}
	timePart := func(f func(time.Duration) time.Duration) builtin {
		return builtin{takes: takes{asDuration}, gives: anInteger, body: func(a *arguments) any { return int64(f(a.duration(0))) }}
	}
	all := map[string]builtin{
		"year":           dateField(time.Time.Year),
		"quarter":        dateField(quarter),
		"month":          dateField(func(at time.Time) int { return int(at.Month()) }),
		"day dayofmonth": dateField(time.Time.Day),
		"dayofyear":      datePart(func(at time.Time) int { return dayNumber(at) - dayNumber(at.AddDate(0, 0, 1-at.YearDay())) + 1 }),
		"dayofweek":      datePart(func(at time.Time) int { return int(counted(at).Weekday()) + 1 }),
		"weekday":        datePart(func(at time.Time) int { return (int(counted(at).Weekday()) + 6) % 7 }),
		"weekofyear":     datePart(func(at time.Time) int { return weekOf(at, isoWeeks).number }),
		"to_days":        datePart(dayNumber),
		"dayname":        ofInstant(types.LongText, func(at time.Time) any { return counted(at).Weekday().String() }),
		"monthname":      ofInstant(types.LongText, func(at time.Time) any { return at.Month().String() }),
		"date":           ofInstant(types.Date, func(at time.Time) any { return sqlvalue.Midnight(at) }),
		"hour":           timePart(func(d time.Duration) time.Duration { return d.Abs() / time.Hour }),
		"minute":         timePart(func(d time.Duration) time.Duration { return d.Abs() % time.Hour / time.Minute }),
		"second":         timePart(func(d time.Duration) time.Duration { return d.Abs() % time.Minute / time.Second }),
		"microsecond":    timePart(func(d time.Duration) time.Duration { return d.Abs() % time.Second / time.Microsecond }),
		"time_to_sec":    timePart(func(d time.Duration) time.Duration { return d / time.Second }),
		"time":           {takes: takes{asDuration}, gives: always(types.Time), body: func(a *arguments) any { return sqlvalue.Timespan(a.duration(0)) }},
		"timediff":       {takes: takes{asTimeText}, gives: always(types.Time), body: timeDiff},
		"last_day": {takes: takes{asMonth}, gives: always(types.Date), body: func(a *arguments) any {
			return lastDay(a.instant(0).Year(), a.instant(0).Month())
		}},
		"week": {takes: takes{asInstant, asMode}, gives: anInteger, body: func(a *arguments) any {
			return weekOf(a.instant(0), a.integerOr(1, 0)).number
		}},
		"yearweek": {takes: takes{asInstant, asMode}, gives: anInteger, body: func(a *arguments) any {
			week := weekOf(a.instant(0), a.integerOr(1, 0)|weeksFromOne)
			return 100*week.year + week.number
		}},
		"datediff": {takes: takes{asInstant}, gives: anInteger, body: func(a *arguments) any {
			return dayNumber(a.instant(0)) - dayNumber(a.instant(1))
		}},
		"from_days": {takes: takes{asInteger}, gives: always(types.Date), body: func(a *arguments) any {
			if days := a.integer(0); days > 365 && days <= lastDayNumber {
				return dayNumbered(days)
			}
			return types.ZeroTime
		}},
		"date_format": {takes: takes{asInstant, asText}, gives: aText, body: func(a *arguments) any {
			if a.undated() {
				return fault.NotSupported("DATE_FORMAT of 0000-00-00")
			} else if inYearZero(a.values[0]) {
				return errYearZero
			}
			at := a.instant(0)
			return formatTime(a.text(1), &at, at.Sub(sqlvalue.Midnight(at)))
		}},
		"time_format": {takes: takes{asDuration, asText}, gives: aText, body: func(a *arguments) any { return formatTime(a.text(1), nil, a.duration(0)) }},
		"str_to_date": {takes: takes{asText}, gives: parsedType, body: strToDate},
		"convert_tz":  {takes: takes{asInstant, asText}, gives: instantOfArgs, body: convertZone},
		"unix_timestamp": {takes: takes{asTimeText}, gives: func(ctx *sql.Context, args []sql.Expression) sql.Type {
			if len(args) == 0 || instantScale(ctx, args[0]) == 0 {
				return types.Int64
			}
			return Fixed(instantScale(ctx, args[0]))
		}, body: unixTimestamp},
		"from_unixtime": {takes: takes{asReadable, asText}, gives: func(ctx *sql.Context, args []sql.Expression) sql.Type {
			if len(args) > 1 {
				return types.LongText
			} else if isText(args[0].Type(ctx)) {
				return datetime(sqlvalue.MicroDigits)
			}
			return datetime(secondScale(ctx, args[0]))
		}, body: fromUnixTime},
	}
	for name := range strings.FieldsSeq("dayofyear dayofweek weekday weekofyear to_days dayname monthname last_day week yearweek datediff convert_tz") {
		f := all[name]
		f.body = dated(f.body)
		all[name] = f
	}
	return all
}

// dated gives NULL for 0000-00-00.
func dated(run body) body {
	return func(a *arguments) any {
		if a.undated() {
			return nil
		} else if slices.Contains([]string{"week", "yearweek", "weekofyear", "last_day"}, a.call.name) && inYearZero(a.values[0]) {
			return errYearZero
		}
		return run(a)
	}
}

// The year 0 is a leap year to Go, and none to MySQL.
var errYearZero = fault.NotSupported("this function of a date in the year 0")

// counted is the instant that is as far from later years for Go as at is for MySQL.
func counted(at time.Time) time.Time {
	if at.Year() == 0 && at.YearDay() < sqlvalue.LeapDay {
		return at.Add(sqlvalue.Day)
	}
	return at
}

func inYearZero(value any) bool {
	at, ok := value.(time.Time)
	return ok && at.Year() == 0
}

// timestamp is TIMESTAMP(), of which the engine lacks the form that adds a time.
func timestamp(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	if len(args) != 1 && len(args) != 2 {
		return nil, sql.ErrInvalidArgumentNumber.New("timestamp", "1 or 2", len(args))
	}
	c := builtin{takes: takes{asInstant, asTimeAlone}, gives: instantOfArgs, body: func(a *arguments) any {
		if !a.has(1) {
			return a.instant(0)
		} else if at := a.instant(0).Add(a.duration(1)); sqlvalue.InCalendar(at) {
			return at
		}
		return nil
	}}.build(ctx, args)
	c.name = "timestamp"
	return c, singleValues(ctx, args...)
}

// makeDate is MAKEDATE(), which the engine lacks.
func makeDate(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	if len(args) != 2 {
		return nil, sql.ErrInvalidArgumentNumber.New("makedate", 2, len(args))
	}
	c := builtin{takes: takes{asInteger}, gives: always(types.Date), body: func(a *arguments) any {
		year, day := a.integer(0), a.integer(1)
		if year < 0 || year > lastYear || day < 1 || day > lastDayNumber {
			return nil
		} else if year < 100 {
			year = sqlvalue.FullYear(year)
		}
		if number := dayNumber(newYear(year)) + day - 1; number <= lastDayNumber {
			return dayNumbered(number)
		}
		return nil
	}}.build(ctx, args)
	c.name = "makedate"
	return c, singleValues(ctx, args...)
}

// asTimeAlone is asDuration, but gives NULL for a date with a time.
func asTimeAlone(ctx *sql.Context, e sql.Expression) sql.Expression {
	t := e.Type(ctx)
	if types.IsTimespan(t) || types.IsDateType(t) {
		return e
	} else if types.IsTime(t) { // MySQL takes the time of a constant, and NULL for a column
		return refused(ctx, e, "TIMESTAMP() of two dates and times")
	}
	return roundTime(wrap("time alone", asLabel(ctx, e), t, func(_ *sql.Context, value any) (any, error) {
		if sqlvalue.DateAndTime.MatchString(fmt.Sprint(sqlvalue.Scalar(value))) {
			return nil, nil
		}
		return value, nil
	}), secondScale(ctx, e))
}

// asMode is the mode of WEEK, for which NULL is 0.
func asMode(ctx *sql.Context, e sql.Expression) sql.Expression {
	mode := coalesce(ctx, []sql.Expression{asInteger(ctx, e), expression.NewLiteral(int8(0), types.Int8)})
	mode.hidden = true
	return mode
}

// instantOfArgs is a DATETIME with the most digits of a second that a time among the arguments has.
func instantOfArgs(ctx *sql.Context, args []sql.Expression) sql.Type {
	scale := 0
	for _, e := range args {
		if isTemporal(e.Type(ctx)) {
			scale = max(scale, Scale(ctx, e), TimeScale(ctx, e))
		}
	}
	return datetime(scale)
}

// knownScale returns the digits of a second of a TIME that roundTime made, and otherwise 0.
func knownScale(e sql.Expression) int {
	if c, ok := e.(*call); ok && strings.HasPrefix(c.name, roundedTime) {
		return sqlvalue.Atoi(c.name[len(roundedTime):])
	}
	return 0
}

// epochDay is TO_DAYS('1970-01-01').
const epochDay = 719528

func dayNumber(at time.Time) int {
	return epochDay + int(sqlvalue.Midnight(counted(at)).Unix()/codec.SecondsPerDay)
}

// lastDayNumber is TO_DAYS of the end of lastYear.
const lastYear, lastDayNumber = 9999, 3652424

// dayNumbered undoes dayNumber, from the year 1 on.
func dayNumbered(number int) time.Time {
	return time.Unix(int64(number-epochDay)*codec.SecondsPerDay, 0).UTC()
}

func newYear(year int) time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }

func quarter(at time.Time) int { return (int(at.Month()) + 2) / 3 }

func lastDay(year int, month time.Month) time.Time {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC)
}

// The bits of WEEK's mode.
const (
	weeksFromMonday = 1 << iota
	weeksFromOne    // the days before week 1 belong to the last year's last week, and not to week 0
	weeksOtherRule  // week 1 is the first whole one if weeks start on Monday, and the first with four days if on Sunday

	isoWeeks = weeksFromMonday | weeksFromOne
)

type week struct{ year, number int }

// intoWeek counts the days of a week that come before one.
func intoWeek(day time.Weekday, mode int) int { return (int(day) + 7 - mode&weeksFromMonday) % 7 }

// firstWeek returns the number of the day on which a year's week 1 begins.
func firstWeek(year, mode int) int {
	into := intoWeek(newYear(year).Weekday(), mode)
	if byFourDays := (mode&weeksFromMonday != 0) != (mode&weeksOtherRule != 0); into == 0 || byFourDays && into < 4 {
		return dayNumber(newYear(year)) - into
	}
	return dayNumber(newYear(year)) - into + 7
}

func weekOf(at time.Time, mode int) week {
	firstDay := func(year int) int { return firstWeek(year, mode) }
	year, today := at.Year(), dayNumber(at)
	if mode&weeksFromOne != 0 && today < firstDay(year) {
		year--
	} else if mode&weeksFromOne != 0 && today >= firstDay(year+1) {
		year++
	}
	return week{year, (today - firstDay(year) + 7) / 7}
}

// timeDiff takes two instants or two times.
func timeDiff(a *arguments) any {
	var sides [2]time.Time
	var dated [2]bool
	isDate := func(i int) bool { return types.IsDateType(a.call.args[i].Type(a.ctx)) }
	for i, value := range a.values {
		text, number := sqlvalue.TemporalText(value)
		if number != nil {
			text = number.Text('f')
		}
		var ok bool
		if dated[i] = sqlvalue.DateAndTime.MatchString(text); isDate(1-i) && !isDate(i) && !sqlvalue.DateAlone.MatchString(text) {
			return nil // a DATE goes only with another
		} else if dated[i] = dated[i] || isDate(1-i); dated[i] {
			sides[i], _, ok = sqlvalue.InstantOf(a.ctx, value)
		} else {
			var d time.Duration
			d, ok = sqlvalue.DurationOf(a.ctx, value)
			sides[i] = sides[i].Add(d)
		}
		if !ok {
			return nil
		}
	}
	if dated[0] != dated[1] {
		return nil
	}
	return sqlvalue.Timespan(max(min(sides[0].Sub(sides[1]), sqlvalue.LongestTime), -sqlvalue.LongestTime))
}

// lastUnixTime is the last second that MySQL converts between zones, in the year 3001.
const lastUnixTime = 32536771199

func inUnixRange(instant time.Time) bool { return instant.Unix() > 0 && instant.Unix() <= lastUnixTime }

func convertZone(a *arguments) any {
	from, fromErr := timezone.Load(a.text(1))
	to, toErr := timezone.Load(a.text(2))
	if fromErr != nil || toErr != nil || a.text(1) == "" || a.text(2) == "" {
		return nil
	}
	if instant := timezone.Instant(a.instant(0).UTC(), from); inUnixRange(instant) {
		return timezone.Clock(instant, to).UTC()
	}
	return a.instant(0)
}

func unixTimestamp(a *arguments) any {
	if !a.has(0) {
		return a.ctx.QueryTime().Unix()
	}
	at, _, ok := sqlvalue.InstantOf(a.ctx, a.values[0])
	if !types.IsTimestampType(a.call.args[0].Type(a.ctx)) {
		at = at.UTC() // MySQL reads anything else as the earlier of two such times, even text with an offset
	}
	instant := timezone.Instant(at, sqlvalue.SessionZone(a.ctx))
	if !ok || !inUnixRange(instant) {
		instant = time.Unix(0, 0)
	}
	return a.exactly(sqlvalue.ToScale(apd.New(instant.UnixMicro(), -sqlvalue.MicroDigits), Scale(a.ctx, a.call), apd.RoundDown))
}

func fromUnixTime(a *arguments) any {
	micros := sqlvalue.ToScale(a.decimal(0), sqlvalue.MicroDigits, apd.RoundHalfUp)
	if micros.Negative || micros.Cmp(apd.New(lastUnixTime+1, 0)) >= 0 {
		return nil
	}
	at := timezone.Clock(time.UnixMicro(micros.Coeff.Int64()), sqlvalue.SessionZone(a.ctx)).UTC()
	if a.has(1) {
		return formatTime(a.text(1), &at, at.Sub(sqlvalue.Midnight(at)))
	}
	return at
}

// extract is EXTRACT(unit FROM e). A unit of several fields gives their digits in a row.
func extract(ctx *sql.Context, unit string, e sql.Expression) sql.Expression {
	fields := intervalFields(unit)
	dated := fields[0] < hourField && (len(fields) == 1 || fields[0] != dayField)
	switch t := e.Type(ctx); {
	case dated && unit == "WEEK":
		e = asInstant(ctx, e)
	case dated:
		e = asFields(ctx, e)
	case !isTemporal(t):
		e = asTimeText(ctx, e)
	}
	return operator("extract("+unit+" from %s)", types.Int64, func(a *arguments) any {
		var values [fieldCount]int
		value := a.values[0]
		if a.undated() && unit == "WEEK" {
			return nil
		} else if a.undated() {
			return 0
		}
		if text := fmt.Sprint(sqlvalue.Scalar(value)); sqlvalue.DateAndTime.MatchString(text) {
			var ok bool
			if value, _, ok = sqlvalue.InstantOf(a.ctx, value); !ok {
				return nil
			}
		}
		if at, ok := value.(time.Time); ok {
			values[yearField], values[monthField], values[dayField] = at.Year(), int(at.Month()), at.Day()
			switch unit {
			case "WEEK":
				if inYearZero(at) {
					return errYearZero
				}
				return weekOf(at, 0).number
			case "QUARTER":
				return quarter(at)
			}
		}
		d, ok := sqlvalue.DurationOf(a.ctx, value)
		if !ok {
			return nil
		}
		values[hourField], values[minuteField] = int(d/time.Hour), int(d%time.Hour/time.Minute)
		values[secondField], values[microField] = int(d%time.Minute/time.Second), int(d%time.Second/time.Microsecond)
		digits := 0
		for _, field := range fields {
			if digits *= 100; field == microField {
				digits *= 1e4
			}
			digits += values[field]
		}
		return digits
	}, e)
}
