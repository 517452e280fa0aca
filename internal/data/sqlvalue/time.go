package sqlvalue

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/data/timezone"
)

const (
	// MicroDigits is how many digits a second can have.
	MicroDigits = 6
	Day         = 24 * time.Hour
	// LeapDay is February 29, which MySQL's year 0 lacks.
	LeapDay = 60
	// LongestTime is the largest TIME.
	LongestTime = 838*time.Hour + 59*time.Minute + 59*time.Second
)

var (
	delimitedInstant = regexp.MustCompile(`(?s)^(\d+)[[:punct:]]+(\d+)[[:punct:]]+(\d+)` +
		`(?:(?:T|[\s[:punct:]]+)(\d+)(?:[[:punct:]]+(\d+)(?:[[:punct:]]+(\d+)(?:\.(\d*))?([+-]\d\d:\d\d$)?)?)?)?(.*)`)
	compactInstant  = regexp.MustCompile(`(?s)^(\d{4})(\d\d)(\d\d?)(?:T?(\d\d?)(\d\d?)?(\d\d?)?)?(?:\.(\d*))?([+-]\d\d:\d\d$)?(.*)`)
	compactDigits   = regexp.MustCompile(`^(\d+T?\d*)(?:\.\d*)?(?:[+-]\d\d:\d\d)?$`)
	durationText    = regexp.MustCompile(`(?s)^(-)?(?:(\d+) +)?(\d+)(?::(\d+)(?::(\d+))?)?(?:\.(\d*))?(.*)`)
	lacksFirstDigit = regexp.MustCompile(`^(-?)([.:]\d)`)
	loneDigitLast   = regexp.MustCompile(`^(-?\d+) +\d$`)
	compactTime     = regexp.MustCompile(`^(\d\d?)(\d\d?)?(\d\d?)?`)
	exponentFirst   = regexp.MustCompile(`^[eE][+-]?\d`)
	DateAlone       = regexp.MustCompile(`^(\d+-\d+-\d+|\d{8})$`)
	DateAndTime     = regexp.MustCompile(`^(\d+[[:punct:]]\d+[[:punct:]]\d+[ T]+\d|\d{12})`)
)

// SessionZone is the zone of the session's clock readings, which its TIMESTAMPs are too.
func SessionZone(ctx *sql.Context) *time.Location {
	name, _ := ctx.GetSessionVariable(ctx, "time_zone") // SET has checked it
	if zone, err := timezone.Load(fmt.Sprint(name)); err == nil {
		return zone
	}
	return time.UTC
}

// Atoi reads digits, of which there may be none, or too many for any field of a time.
func Atoi(digits string) int {
	n, _ := strconv.ParseInt(digits, 10, 32)
	return int(n)
}

// FractionOf reads the digits after a second's point.
func FractionOf(digits string) time.Duration {
	return time.Duration(Atoi((digits + "000000000")[:9])).Round(time.Microsecond)
}

func FullYear(twoDigits int) int { return 1970 + (twoDigits+30)%100 }

// ClockAt reports whether the calendar and the clock have such fields.
func ClockAt(year, month, date, hour, minute, second int, fraction time.Duration) (time.Time, bool) {
	at := time.Date(year, time.Month(month), date, hour, minute, second, 0, time.UTC)
	valid := at.Year() == year && int(at.Month()) == month && at.Day() == date && (year != 0 || at.YearDay() != LeapDay) && hour < 24 && minute < 60 && second < 60
	at = at.Add(fraction)
	return at, valid && InCalendar(at)
}

func InCalendar(at time.Time) bool { return at.Year() >= 0 && at.Year() <= 9999 }

// writtenClock is a date as a text has it.
type writtenClock struct {
	At time.Time
	// Timed is set if a time of day follows the date.
	Timed                  bool
	Fraction, Offset, Rest string
}

func ReadClock(text string) (_ writtenClock, ok bool) {
	var fields []string
	if run := compactDigits.FindStringSubmatch(text); run == nil {
		fields = delimitedInstant.FindStringSubmatch(text)
	} else if digits := len(strings.Replace(run[1], "T", "", 1)); digits == 8 || digits >= 14 {
		fields = compactInstant.FindStringSubmatch(text)
	} else if digits > 4 {
		fields = compactInstant.FindStringSubmatch(strconv.Itoa(FullYear(Atoi(text[:2]))) + text[2:])
	}
	if fields == nil {
		return writtenClock{}, false
	}
	if fields[4] == "" && fields[7] != "" { // the point follows the day, so MySQL reads a time of day
		copy(fields[4:], compactTime.FindStringSubmatch(fields[7])[1:])
		fields[7] = ""
	}
	year := Atoi(fields[1])
	if len(fields[1]) == 2 {
		year = FullYear(year)
	}
	at, ok := ClockAt(year, Atoi(fields[2]), Atoi(fields[3]), Atoi(fields[4]), Atoi(fields[5]), Atoi(fields[6]), FractionOf(fields[7]))
	if fields[9] == "Z" {
		fields[9] = ""
	}
	return writtenClock{at, fields[4] != "", fields[7], fields[8], fields[9]}, ok
}

// parseInstant reads a date, and reports whether a time of day follows it. One with an offset is given in the session's zone.
func parseInstant(ctx *sql.Context, text string) (at time.Time, timed, ok bool) {
	text = strings.TrimSpace(text)
	written, ok := ReadClock(text)
	if at = written.At; ok && written.Offset != "" {
		var zone *time.Location
		if zone, ok = timezone.Offset(written.Offset); ok {
			at = timezone.Clock(timezone.Instant(at, zone), SessionZone(ctx))
		}
	}
	if ok && (written.Rest != "" || losesZone(ctx, text, at)) {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect datetime value: '%.128s'", text)
	}
	return at, written.Timed, ok
}

// losesZone reports whether a time is another instant without its Z, which MySQL drops with a warning.
func losesZone(ctx *sql.Context, text string, at time.Time) bool {
	return strings.HasSuffix(text, "Z") && !IsInDefinition(ctx) && !timezone.Clock(at, SessionZone(ctx)).Equal(at)
}

type definitionKey struct{}

// InDefinition is for a table's CHECKs and defaults, which drop a Z in silence. A warning would stop every write from outside UTC.
func InDefinition(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, definitionKey{}, true))
}

// IsInDefinition reports whether a context comes from InDefinition.
func IsInDefinition(ctx *sql.Context) bool { return ctx.Value(definitionKey{}) != nil }

// instantNumeral spells a number such as 260131 as the text of the same date.
func instantNumeral(number *apd.Decimal) string {
	whole, fraction, _ := strings.Cut(number.Text('f'), ".")
	for _, width := range []int{6, 8, 12, 14} {
		if len(whole) <= width && !number.Negative {
			if width <= len("YYYYMMDD") { // a day has no fraction
				fraction = ""
			}
			return strings.Repeat("0", width-len(whole)) + whole + "." + fraction
		}
	}
	return ""
}

// TemporalText returns the text from which a value is read as a time, unless it is a number.
func TemporalText(value any) (text string, number *apd.Decimal) {
	if text, ok := Scalar(value).(string); ok {
		return text, nil
	}
	return "", DecimalOf(nil, value)
}

// ReadInstant reads any value as a date, and reports whether it has a time of day. A TIME is one of today.
func ReadInstant(ctx *sql.Context, value any) (at time.Time, timed, ok bool) {
	switch v := value.(type) {
	case time.Time:
		return v, true, !v.Equal(types.ZeroTime)
	case types.Timespan:
		return Midnight(timezone.Clock(ctx.QueryTime(), SessionZone(ctx))).Add(v.AsTimeDuration()), true, true
	}
	text, number := TemporalText(value)
	if number != nil {
		text = instantNumeral(number)
	}
	return parseInstant(ctx, text)
}

// InstantOf is readInstant, with a warning for what is no date.
func InstantOf(ctx *sql.Context, value any) (at time.Time, timed, ok bool) {
	if at, timed, ok = ReadInstant(ctx, value); !ok {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Incorrect datetime value: '%.128s'", fmt.Sprint(Scalar(value)))
	}
	return at, timed, ok
}

func Midnight(at time.Time) time.Time { return at.Truncate(Day).UTC() }

// DurationOf reads any value as a TIME, with a warning for what is none. An instant gives its time of day.
func DurationOf(ctx *sql.Context, value any) (time.Duration, bool) {
	switch v := value.(type) {
	case time.Time:
		return v.Sub(Midnight(v)), true
	case types.Timespan:
		return v.AsTimeDuration(), true
	}
	text, number := TemporalText(value)
	if number != nil {
		text = number.Text('f')
	}
	if text = strings.TrimSpace(text); DateAndTime.MatchString(text) {
		if at, _, ok := InstantOf(ctx, value); ok {
			return DurationOf(ctx, at)
		}
		return 0, false
	}
	d, clean, ok := ParseDuration(text)
	if !ok || !clean || d.Abs() > LongestTime {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect time value: '%.128s'", text)
	}
	return max(min(d, LongestTime), -LongestTime), ok && (number == nil || d.Abs() <= LongestTime+time.Second)
}

// ParseDuration reads D HH:MM:SS.ffffff or HHMMSS.ffffff, and reports whether that was the whole text.
func ParseDuration(text string) (d time.Duration, clean, ok bool) {
	if seconds := loneDigitLast.FindStringSubmatch(text); seconds != nil { // MySQL reads no days and hours here
		d, _, ok = ParseDuration(seconds[1])
		return d, false, ok
	}
	fields := durationText.FindStringSubmatch(lacksFirstDigit.ReplaceAllString(text, "${1}0$2"))
	if fields == nil || exponentFirst.MatchString(fields[7]) {
		return 0, false, false
	}
	hour, minute, second := Atoi(fields[3]), Atoi(fields[4]), Atoi(fields[5])
	if fields[2] == "" && fields[4] == "" {
		hour, minute, second = hour/10000, hour/100%100, hour%100
	}
	const beyond = 1000 // hours, more than any TIME has
	d = time.Duration(min(24*Atoi(fields[2])+hour, beyond)*3600+minute*60+second)*time.Second + FractionOf(fields[6])
	if fields[1] != "" {
		d = -d
	}
	return d, fields[7] == "", minute < 60 && second < 60
}

func Timespan(d time.Duration) types.Timespan { return types.Timespan(d.Microseconds()) }

func LastDigit(scale int) time.Duration { return time.Duration(math.Pow10(9 - scale)) }
