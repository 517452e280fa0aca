package sqlexpr

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
)

var (
	// composites are the specifiers that stand for several others.
	composites = strings.NewReplacer("%%", "%%", "%T", "%H:%i:%s", "%r", "%h:%i:%s %p")
	// dateLayouts and weekModes say how the specifiers of a date print.
	dateLayouts = map[byte]string{'Y': "2006", 'y': "06", 'm': "01", 'c': "1", 'd': "02", 'e': "2", 'M': "January", 'b': "Jan", 'W': "Monday", 'a': "Mon", 'j': "002"}
	weekModes   = map[byte]int{'U': 0, 'u': weeksFromMonday, 'V': weeksFromOne, 'X': weeksFromOne, 'v': isoWeeks, 'x': isoWeeks}
	// withoutDate is what TIME_FORMAT prints for them. For the others it gives NULL.
	withoutDate = map[byte]string{'Y': "0000", 'y': "00", 'm': "00", 'c': "0", 'd': "00", 'e': "0"}
)

// formatTime is DATE_FORMAT, or TIME_FORMAT if there is no date.
func formatTime(format string, date *time.Time, d time.Duration) any {
	if format == "" {
		return nil
	}
	var text []byte
	if d < 0 {
		text, d = append(text, '-'), -d
	}
	hour := int(d / time.Hour)
	for format = composites.Replace(format); format != ""; format = format[1:] {
		if format[0] != '%' || len(format) == 1 {
			text = append(text, format[0])
			continue
		}
		format = format[1:]
		switch specifier := format[0]; specifier {
		case 'H':
			text = fmt.Appendf(text, "%02d", hour)
		case 'k':
			text = fmt.Append(text, hour)
		case 'h', 'I':
			text = fmt.Appendf(text, "%02d", (hour+11)%12+1)
		case 'l':
			text = fmt.Append(text, (hour+11)%12+1)
		case 'i':
			text = fmt.Appendf(text, "%02d", d%time.Hour/time.Minute)
		case 's', 'S':
			text = fmt.Appendf(text, "%02d", d%time.Minute/time.Second)
		case 'f':
			text = fmt.Appendf(text, "%06d", d%time.Second/time.Microsecond)
		case 'p':
			text = append(text, "AP"[hour%24/12], 'M')
		default:
			part, ok := formatDatePart(specifier, date)
			if !ok {
				return nil
			}
			text = append(text, part...)
		}
	}
	return string(text)
}

func formatDatePart(specifier byte, date *time.Time) (string, bool) {
	layout := dateLayouts[specifier]
	mode, isWeek := weekModes[specifier]
	switch {
	case layout == "" && !isWeek && specifier != 'D' && specifier != 'w':
		return string([]byte{specifier}), true
	case date == nil:
		return withoutDate[specifier], withoutDate[specifier] != ""
	case layout != "":
		return date.Format(layout), true
	case specifier == 'D':
		return humanize.Ordinal(date.Day()), true
	case specifier == 'w':
		return strconv.Itoa(int(date.Weekday())), true
	case specifier == 'X' || specifier == 'x':
		return fmt.Sprintf("%04d", weekOf(*date, mode).year), true
	default:
		return fmt.Sprintf("%02d", weekOf(*date, mode).number), true
	}
}

var (
	dateSpecifier = regexp.MustCompile(`%[YymcdeDMbWajUuVvXxw]`)
	timeSpecifier = regexp.MustCompile(`%[HkhIlisSfpTr]`)
)

// parsedType is that of STR_TO_DATE, which a constant format decides.
func parsedType(ctx *sql.Context, args []sql.Expression) sql.Type {
	value, ok := constant(ctx, args[1])
	switch format := strings.ReplaceAll(fmt.Sprint(value), "%%", ""); {
	case !ok:
		return datetime(sqlvalue.MicroDigits)
	case !timeSpecifier.MatchString(format):
		return types.Date
	case !dateSpecifier.MatchString(format):
		return types.Time
	case strings.Contains(format, "%f"):
		return datetime(sqlvalue.MicroDigits)
	default:
		return datetime(0)
	}
}

// parsedTime has the fields that a format has read so far.
type parsedTime struct {
	fields     [fieldCount]int
	yearDay    int
	twelveHour bool
	afternoon  bool
	// The specifiers of a week, of its year and of a day in it are 0 until they have been read.
	weekBy, weekYearBy, weekdayBy byte
	week                          week
	weekday                       time.Weekday
}

// readWeek is read for the numbers that give a date by its week.
func (p *parsedTime) readWeek(specifier byte, digits string) (length int, ok bool) {
	first := func(most int) int {
		length = min(len(digits), most)
		return sqlvalue.Atoi(digits[:length])
	}
	switch specifier {
	case 'w':
		p.weekdayBy, p.weekday = specifier, time.Weekday(first(1))
		ok = p.weekday <= time.Saturday
	case 'X', 'x':
		p.weekYearBy, p.week.year, ok = specifier, first(4), true
	default:
		p.weekBy, p.week.number = specifier, first(2)
		ok = p.week.number <= 53 && (p.week.number > 0 || weekModes[specifier]&weeksFromOne == 0)
	}
	return length, ok && length > 0
}

// dateByWeek sets the date, if a week and a day in it have been read. %V needs %X, %v needs %x, and %U and %u take neither.
func (p *parsedTime) dateByWeek() (ok bool, _ error) {
	if p.weekBy == 0 || p.weekdayBy == 0 {
		return true, nil
	} else if p.weekYearBy != map[byte]byte{'V': 'X', 'v': 'x'}[p.weekBy] {
		return false, nil
	}
	year, mode := p.week.year, weekModes[p.weekBy]
	if p.weekYearBy == 0 {
		year = p.fields[yearField]
	}
	if year <= 1 { // whose first week may begin in the year 0
		return false, errYearZero
	} else if p.yearDay > 0 {
		return false, fault.NotSupported("%%j beside a week in the format of STR_TO_DATE")
	}
	date := dayNumbered(firstWeek(year, mode) + 7*(p.week.number-1) + intoWeek(p.weekday, mode))
	p.fields[yearField], p.fields[monthField], p.fields[dayField] = date.Year(), int(date.Month()), date.Day()
	return date.Year() <= lastYear, nil
}

// numberSpecifiers are those that read up to so many digits into a field.
var numberSpecifiers = map[byte]struct{ field, digits int }{
	'Y': {yearField, 4}, 'y': {yearField, 2}, 'm': {monthField, 2}, 'c': {monthField, 2}, 'd': {dayField, 2}, 'e': {dayField, 2}, 'D': {dayField, 2},
	'H': {hourField, 2}, 'k': {hourField, 2}, 'h': {hourField, 2}, 'I': {hourField, 2}, 'l': {hourField, 2},
	'i': {minuteField, 2}, 's': {secondField, 2}, 'S': {secondField, 2}, 'f': {microField, sqlvalue.MicroDigits}, 'j': {fieldCount, 3},
}

// read takes what one specifier stands for from the start of text.
func (p *parsedTime) read(specifier byte, text string) (rest string, ok bool) {
	skip := func(is func(rune) bool) string { return strings.TrimLeftFunc(text, is) }
	isDigit := func(r rune) bool { return r >= '0' && r <= '9' }
	isLetter := func(r rune) bool { return r|0x20 >= 'a' && r|0x20 <= 'z' }
	if number, ok := numberSpecifiers[specifier]; ok {
		digits := text[:min(len(text)-len(skip(isDigit)), number.digits)]
		value, rest := sqlvalue.Atoi(digits), text[len(digits):]
		switch {
		case specifier == 'j':
			p.yearDay = value
			return rest, digits != ""
		case specifier == 'D':
			rest = rest[min(len("th"), len(rest)):]
		case specifier == 'f':
			value = int(sqlvalue.FractionOf(digits).Microseconds())
		case number.field == yearField && len(digits) <= 2:
			value = sqlvalue.FullYear(value)
		}
		p.fields[number.field], p.twelveHour = value, p.twelveHour || strings.IndexByte("hIl", specifier) >= 0
		return rest, digits != ""
	}
	switch word := text[:len(text)-len(skip(isLetter))]; specifier {
	case 'M', 'b', 'W', 'a':
		named, err := time.Parse(dateLayouts[specifier], word)
		if err != nil && len(word) >= 3 && specifier < 'a' { // the start of a full name is enough
			named, err = time.Parse(dateLayouts[specifier][:3], word[:3])
		}
		if specifier == 'M' || specifier == 'b' {
			p.fields[monthField] = int(named.Month())
		} else if err == nil {
			p.weekdayBy, p.weekday = specifier, time.Weekday(strings.Index("sun mon tue wed thu fri sat", strings.ToLower(word[:3]))/len("sun "))
		}
		return text[len(word):], err == nil
	case 'U', 'u', 'V', 'v', 'X', 'x', 'w':
		length, ok := p.readWeek(specifier, text[:len(text)-len(skip(isDigit))])
		return text[length:], ok
	case 'p':
		word = strings.ToUpper(word[:min(len(word), 2)])
		p.afternoon = word == "PM"
		return text[len(word):], p.twelveHour && (word == "AM" || word == "PM")
	case '#':
		return skip(isDigit), true
	case '@':
		return skip(isLetter), true
	case '.':
		return skip(func(r rune) bool { return r > ' ' && r <= '~' && !isDigit(r) && !isLetter(r) }), true
	default:
		return text, false
	}
}

func strToDate(a *arguments) any {
	var p parsedTime
	text, format, ok := a.text(0), composites.Replace(a.text(1)), true
	for ; ok && format != ""; format = format[1:] {
		if text = strings.TrimLeft(text, " \t\r\n"); text == "" {
			break
		}
		if format[0] == '%' && len(format) > 1 {
			format = format[1:]
			text, ok = p.read(format[0], text)
		} else if format[0] != ' ' {
			text, ok = strings.CutPrefix(text, format[:1])
		}
	}
	if ok {
		var err error
		if ok, err = p.dateByWeek(); err != nil {
			return err
		}
	}
	at, valid := p.clock(types.IsTimespan(a.call.typ))
	if !ok || !valid {
		a.ctx.Warn(mysql.ErrWrongValueForType, "Incorrect datetime value: '%.128s' for function str_to_date", a.text(0))
		if ok && !types.IsTimespan(a.call.typ) && p.fields[monthField]*p.fields[dayField] == 0 {
			return checkZeroDate(a.ctx)
		}
		return nil
	} else if strings.TrimSpace(text) != "" {
		a.ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect datetime value: '%.128s'", a.text(0))
	}
	if types.IsTimespan(a.call.typ) {
		return sqlvalue.Timespan(at.Sub(sqlvalue.Midnight(at)))
	}
	return at
}

func (p *parsedTime) clock(timeOnly bool) (time.Time, bool) {
	f := p.fields
	if p.twelveHour {
		if f[hourField] < 1 || f[hourField] > 12 {
			return time.Time{}, false
		} else if f[hourField] %= 12; p.afternoon {
			f[hourField] += 12
		}
	}
	if timeOnly || p.yearDay > 0 {
		date := time.Date(f[yearField], time.January, max(p.yearDay, 1), 0, 0, 0, 0, time.UTC)
		f[yearField], f[monthField], f[dayField] = date.Year(), int(date.Month()), date.Day()
	}
	return sqlvalue.ClockAt(f[yearField], f[monthField], f[dayField], f[hourField], f[minuteField], f[secondField], time.Duration(f[microField])*time.Microsecond)
}
