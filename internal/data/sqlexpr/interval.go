package sqlexpr

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

// The fields of a time, in the order of fieldNames.
const (
	yearField = iota
	monthField
	dayField
	hourField
	minuteField
	secondField
	microField
	fieldCount
)

var (
	fieldNames = strings.Fields("YEAR MONTH DAY HOUR MINUTE SECOND MICROSECOND")
	// fieldSizes are in months up to monthField, and in microseconds after it.
	fieldSizes = [fieldCount]int{12, 1, 86400e6, 3600e6, 60e6, 1e6, 1}
	digitRun   = regexp.MustCompile(`\d+`)
)

// intervalFields returns the fields of a unit such as DAY_MINUTE. A QUARTER is made of months, and a WEEK of days.
func intervalFields(unit string) (fields []int) {
	names := strings.Split(strings.NewReplacer("QUARTER", "MONTH", "WEEK", "DAY").Replace(unit), "_")
	for field := max(slices.Index(fieldNames, names[0]), 0); field <= max(slices.Index(fieldNames, names[len(names)-1]), 0); field++ {
		fields = append(fields, field)
	}
	return fields
}

// unitSize is the size of a unit of one field, as fieldSizes counts.
func unitSize(unit string) int {
	return fieldSizes[intervalFields(unit)[0]] * max(map[string]int{"QUARTER": 3, "WEEK": 7}[unit], 1)
}

// longestInterval is more microseconds than the calendar has.
const longestInterval = 4e17

// intervalReader returns what reads an INTERVAL's operand as months or as microseconds, and how to convert that operand.
func intervalReader(unit string) (func(*arguments) (int, bool), rewrite) {
	fields, size := intervalFields(unit), unitSize(unit)
	switch {
	case unit == "SECOND":
		return func(a *arguments) (int, bool) {
			micros := signedDigits(sqlvalue.ToScale(a.decimal(1), sqlvalue.MicroDigits, apd.RoundDown))
			return int(micros.Int64()), micros.CmpAbs(apd.NewBigInt(longestInterval)) < 0
		}, asReadable
	case len(fields) == 1:
		return func(a *arguments) (int, bool) {
			count := a.integer(1)
			return count * size, count < longestInterval/size && count > -longestInterval/size
		}, asInteger
	}
	return func(a *arguments) (total int, ok bool) {
		parts := digitRun.FindAllString(a.text(1), len(fields)+1)
		if len(parts) > len(fields) {
			return 0, false
		}
		for i, digits := range parts { // those that are left out are the first
			field := fields[len(fields)-len(parts)+i]
			if field == microField {
				digits += "000000"[min(len(digits), sqlvalue.MicroDigits):]
			}
			count := sqlvalue.IntegerOf(nil, digits)
			if count > longestInterval/fieldSizes[field] {
				return 0, false
			}
			total += count * fieldSizes[field]
		}
		if strings.HasPrefix(strings.TrimSpace(a.text(1)), "-") {
			total = -total
		}
		return total, true
	}, asText
}

// shift adds an interval to a time, or takes it away. Of text or a number it makes text.
func shift(ctx *sql.Context, from sql.Expression, by *expression.Interval, back bool) sql.Expression {
	unit, name := strings.ToUpper(by.Unit), "date_add"
	if back {
		name = "date_sub"
	}
	fields, scale := intervalFields(unit), 0
	last := fields[len(fields)-1]
	if last == microField {
		scale = sqlvalue.MicroDigits
	} else if unit == "SECOND" {
		scale = secondScale(ctx, by.Child)
	}
	typ := from.Type(ctx)
	switch {
	case types.IsDateType(typ) && last <= dayField:
	case types.IsTimespan(typ) && fields[0] > dayField:
	case types.IsTimespan(typ):
		return refused(ctx, from, "a TIME with an INTERVAL of days or more")
	case types.IsTime(typ):
		typ = datetime(max(scale, Scale(ctx, from)))
	default:
		typ, from = types.LongText, asLabel(ctx, from)
	}
	read, as := intervalReader(unit)
	c := operator(name+"(%s, INTERVAL %s "+unit+")", typ, func(a *arguments) any {
		amount, ok := read(a)
		if !ok && mayWrap(a) {
			return fault.NotSupported("an INTERVAL of 2^63 or more, which MySQL may take for a negative one,")
		} else if back {
			amount = -amount
		}
		if types.IsTimespan(typ) {
			if micros := int(a.duration(0).Microseconds()) + amount; ok && max(micros, -micros) <= int(sqlvalue.LongestTime.Microseconds()) {
				return types.Timespan(micros)
			}
			return overflow(a.ctx)
		}
		at, timed, valid := sqlvalue.InstantOf(a.ctx, a.values[0])
		if !valid {
			return nil
		}
		began := at
		switch at, valid = moved(at, amount, last <= monthField); {
		case !ok || !valid:
			return overflow(a.ctx)
		case inYearZero(began) || inYearZero(at):
			return errYearZero
		case types.IsTime(typ):
			return at
		case timed || last > dayField:
			return clockText(at)
		default:
			return at.Format(time.DateOnly)
		}
	}, from, as(ctx, by.Child))
	c.digits = scale
	return c
}

// mayWrap reports whether an interval's operand is past the signed integers, and was unsigned or text.
func mayWrap(a *arguments) bool {
	operand := a.call.args[1]
	for c, ok := operand.(*call); ok && c.hidden; c, ok = operand.(*call) {
		operand = c.args[0]
	}
	t := operand.Type(a.ctx)
	return (isUnsigned(t) || isString(t)) && sqlvalue.IntegerOf(nil, a.values[1]) == math.MaxInt64
}

// ErrDatetimeOverflow is the number of the warning that a result fell outside the calendar, and so is NULL.
const ErrDatetimeOverflow = 1441

func overflow(ctx *sql.Context) any {
	ctx.Warn(ErrDatetimeOverflow, "Datetime function: datetime field overflow")
	return nil
}

// moved adds microseconds or months. A day that the new month lacks becomes its last.
func moved(at time.Time, amount int, months bool) (time.Time, bool) {
	if !months {
		at = time.UnixMicro(at.UnixMicro() + int64(amount)).UTC()
		return at, sqlvalue.InCalendar(at)
	} else if max(amount, -amount) > 12*10000 {
		return at, false
	}
	end := lastDay(at.Year(), at.Month()+time.Month(amount))
	return end.AddDate(0, 0, min(at.Day()-end.Day(), 0)).Add(at.Sub(sqlvalue.Midnight(at))), sqlvalue.InCalendar(end)
}

// shifting is DATE_ADD or DATE_SUB. ADDDATE and SUBDATE also take a number of days.
func shifting(back bool) correction {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if _, err := engine(ctx, args); err != nil {
				return nil, err
			}
			interval, ok := args[1].(*expression.Interval)
			if !ok {
				interval = expression.NewInterval(args[1], "DAY")
			}
			return shift(ctx, args[0], interval, back), nil
		}
	}
}

// elapsed is TIMESTAMPDIFF, which counts whole units.
func elapsed(ctx *sql.Context, unit string, from, to sql.Expression) sql.Expression {
	size, months := unitSize(unit), intervalFields(unit)[0] <= monthField
	return operator("timestampdiff("+unit+", %s, %s)", types.Int64, dated(func(a *arguments) any {
		start, end, sign := a.instant(0), a.instant(1), 1
		if !months {
			return int(counted(end).UnixMicro()-counted(start).UnixMicro()) / size
		} else if end.Before(start) {
			start, end, sign = end, start, -1
		}
		count := 12*(end.Year()-start.Year()) + int(end.Month()-start.Month())
		if intoMonth := func(at time.Time) time.Duration { return at.Sub(lastDay(at.Year(), at.Month()-1)) }; intoMonth(end) < intoMonth(start) {
			count--
		}
		return sign * count / size
	}), asInstant(ctx, from), asInstant(ctx, to))
}
