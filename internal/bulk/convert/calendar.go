package convert

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
)

var (
	errNotDate   = errors.New("is not a valid date")
	errOtherDate = errors.New("is not a valid date in the given date_format")
)

// dateOrder reads the option date_format, written as for STR_TO_DATE or as in
// a spreadsheet (DD/MM/YYYY). Only the order of year, month and day matters.
func dateOrder(dateFormat string) (string, error) {
	letters := specifierOrder(dateFormat)
	if !strings.Contains(dateFormat, "%") {
		lower := strings.ReplaceAll(strings.ToLower(dateFormat), "rr", "yy") // Oracle's year
		if letters = spreadsheetOrder(quotedText.ReplaceAllString(lower, " ")); len(letters) < 3 {
			letters = spreadsheetOrder(lower)
		}
	}
	order := ""
	for _, letter := range letters {
		if strings.ContainsRune("ymd", letter) && !strings.ContainsRune(order, letter) {
			order += string(letter)
		}
	}
	if len(order) != 3 && dateFormat != "" {
		return "", fault.New(fault.BadInput, "date_format %q must give the order of year, month and day, as '%%d/%%m/%%Y' or 'MM/DD/YYYY' do", dateFormat)
	}
	return order, nil
}

var (
	specifier = regexp.MustCompile(`%[-_0#^]?(.)`)
	// In strftime, %M is the minutes.
	minutesAfterHours = regexp.MustCompile(`%[-_0#^]?[HIkl][:.h]?%M`)
	otherMonth        = regexp.MustCompile(`%[-_0#^]?[mcbBF]`)

	quotedText = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	// filler is a locale or a colour in brackets, PostgreSQL's FM, the century of CCYY, Java's weekday ccc, or a word between the parts.
	filler    = regexp.MustCompile(`\[[^]]*]|fm|cc+|\b(?:of|de)\b`)
	dateToken = regexp.MustCompile(`month|mon|year|day|\b(?:dy|do)\b|d+(?:th)?|m+|y+|e+|[a-z]`)
)

// specifierOrder returns the letters of the parts that a format with % has.
func specifierOrder(format string) (letters string) {
	if format = minutesAfterHours.ReplaceAllString(format, ""); otherMonth.MatchString(format) {
		format = strings.ReplaceAll(format, "%M", "")
	}
	for _, found := range specifier.FindAllStringSubmatch(format, -1) {
		letters += map[string]string{
			"Y": "y", "y": "y", "m": "m", "c": "m", "b": "m", "B": "m", "M": "m", "d": "d", "e": "d", "D": "d", "F": "ymd",
		}[found[1]]
	}
	return letters
}

// spreadsheetOrder returns the letters of a format's parts up to the third, or fewer if it meets a word that is none.
func spreadsheetOrder(format string) (order string) {
	tokens := dateToken.FindAllString(filler.ReplaceAllString(format, " "), -1)
	hasDay := slices.ContainsFunc(tokens, func(token string) bool { return slices.Contains([]string{"d", "dd", "do", "dth", "ddth"}, token) })
	for _, token := range tokens {
		switch weekday := token[0] == 'e' || token == "dy" || strings.HasPrefix(token, "ddd") || token == "day" && hasDay; {
		case weekday:
		case len(order) == 3 || !strings.Contains("ymd", token[:1]) || strings.Contains(order, token[:1]):
			return order
		default:
			order += token[:1]
		}
	}
	return order
}

// daysOf returns the days from 1970-01-01 to a date, or false if there is no such date.
func daysOf(year, month, day int) (days int64, ok bool) {
	if month < 1 || month > 12 || day < 1 || day > 28 && day > monthLength(year, month) {
		return 0, false
	}
	// Years begin in March here, which puts the leap day last, and 400 years early, which keeps them positive.
	y, m := uint(year+400), uint(month)
	if m <= 2 {
		y, m = y-1, m+12
	}
	const epoch = 719_469 + 146_097
	return int64(365*y+y/4-y/100+y/400+(153*(m-3)+2)/5+uint(day)) - epoch, true
}

// monthLength is as MySQL has it, to which 0 is no leap year.
func monthLength(year, month int) int {
	if month == 2 && year%4 == 0 && year != 0 && (year%100 != 0 || year%400 == 0) {
		return 29
	}
	return int([...]uint8{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}[month-1])
}

// Programs read two digits as one of a hundred years. Excel's begin first, and MySQL's last.
const excelsFirstYear, mysqlsFirstYear = 1930, 1970

// fullYear reads a year of two digits, as MySQL does if first is 0.
func fullYear(year, first int) int {
	first = cmp.Or(first, mysqlsFirstYear)
	return first + (year+100-first%100)%100
}

// hasTwoCenturies reports whether programs differ on a date's year. Numbers with the year in front are SQL's own spelling.
func hasTwoCenturies(parts [3]datePart, order string) bool {
	year := parts[strings.IndexByte(order, 'y')]
	isSQLs := order == "ymd" && parts[1].digits > 0
	return year.digits == 2 && !isSQLs && fullYear(year.value, excelsFirstYear) != fullYear(year.value, mysqlsFirstYear)
}

// datePart is a number in a date, or the name of a month.
type datePart struct {
	value  int
	digits int // 0 for a name
}

// readDate reads the date at the start of b. If order is empty, the text must
// have one reading. A year of four digits in front needs no order.
// If the text could have had any order, and is valid in only one, shown is that one.
func readDate(b []byte, order string, firstYear int) (days int64, rest []byte, shown format.Convention, err error) {
	parts, rest, orders := splitDate(b, order)
	found, twoCenturies := false, false
	for i, o := range orders {
		d, ok := arrange(parts, o, firstYear)
		twoCenturies = twoCenturies || ok && firstYear == 0 && hasTwoCenturies(parts, o)
		switch {
		case !ok:
		case found && d != days:
			return 0, nil, 0, format.TwoDates
		case found || orders != anyOrder:
			days, found, shown = d, true, 0
		default:
			days, found, shown = d, true, orderConventions[i]
		}
	}
	switch {
	case twoCenturies:
		return 0, nil, 0, format.TwoCenturies
	case found:
		return days, rest, shown, nil
	case order != "":
		return 0, nil, 0, errOtherDate
	default:
		return 0, nil, 0, errNotDate
	}
}

var (
	anyOrder         = [3]string{"ymd", "dmy", "mdy"}
	orderConventions = [3]format.Convention{format.YearFirst, format.DayFirst, format.MonthFirst}
)

// splitDate returns a date's three parts, and the orders that they may be in.
func splitDate(b []byte, order string) (parts [3]datePart, rest []byte, orders [3]string) {
	if word := leadingLetters(b); nameIndex(word, weekdays) >= 0 {
		b = bytes.TrimLeft(b[len(word):], ",. ")
	}
	if _, n := leadingDigits(0, b); n > 4 {
		return splitCompactDate(b, n, order)
	}
	named := false
	for i := range parts {
		if i > 0 {
			b = bytes.TrimLeft(b, " ,-./\\_")
		}
		if word := leadingLetters(b); len(word) > 0 {
			parts[i], b, named = datePart{value: nameIndex(word, months) + 1}, b[len(word):], true
			continue
		}
		value, n := leadingDigits(0, b)
		if n == 0 || n > 4 {
			return parts, nil, orders
		}
		parts[i], b = datePart{int(value), n}, b[n:]
		if ordinal := leadingLetters(b); slices.Contains([]string{"st", "nd", "rd", "th"}, string(ordinal)) {
			b = b[len(ordinal):]
		}
	}
	switch {
	case parts[0].digits == 4 && order != "ydm":
		orders[0] = "ymd"
	case named && order != "ymd":
		orders[0], orders[1] = "dmy", "mdy"
	case order != "":
		orders[0] = order
	default:
		orders = anyOrder
	}
	return parts, b, orders
}

// splitCompactDate splits the n digits at the start of b: a date, and perhaps a time, with no separators.
func splitCompactDate(b []byte, n int, order string) (parts [3]datePart, rest []byte, orders [3]string) {
	if n != 6 && n != 8 && n != 12 && n != 14 {
		return parts, nil, orders
	}
	split := func(order string) (parts [3]datePart, rest []byte, orders [3]string) {
		rest = b
		for i := range parts {
			width := 2
			if order[i] == 'y' && (n == 8 || n == 14) {
				width = 4
			}
			value, _ := leadingDigits(0, rest[:width])
			parts[i], rest = datePart{int(value), width}, rest[width:]
		}
		return parts, rest, [3]string{order}
	}
	order = cmp.Or(order, "ymd")
	if parts, rest, orders = split(order); order[0] == 'y' || n == 6 || n == 12 {
		return parts, rest, orders
	}
	// A year in front needs no order. The other reading of such a date, if it has one, is before 1232.
	yearFirst, _, _ := split("ymd")
	_, valid := arrange(parts, order, 0)
	_, validYearFirst := arrange(yearFirst, "ymd", 0)
	front, year := yearFirst[0].value, parts[strings.IndexByte(order, 'y')].value
	if year < 1300 && (front >= 1900 || front >= 1300 && validYearFirst) && (front < 2200 || !valid) {
		return split("ymd")
	}
	return parts, rest, orders
}

func arrange(parts [3]datePart, order string, firstYear int) (days int64, ok bool) {
	if order == "" {
		return 0, false
	}
	y, m, d := parts[strings.IndexByte(order, 'y')], parts[strings.IndexByte(order, 'm')], parts[strings.IndexByte(order, 'd')]
	if y.digits != 2 && y.digits != 4 || m.digits > 2 || d.digits == 0 || d.digits > 2 {
		return 0, false
	}
	if y.digits == 2 {
		y.value = fullYear(y.value, firstYear)
	}
	return daysOf(y.value, m.value, d.value)
}

var (
	months   = strings.Fields("january february march april may june july august september october november december")
	weekdays = strings.Fields("monday tuesday wednesday thursday friday saturday sunday")
)

// nameIndex finds the name that word spells or shortens to at least three letters.
func nameIndex(word []byte, names []string) int {
	if len(word) < 3 {
		return -1
	}
	return slices.IndexFunc(names, func(name string) bool {
		return len(word) <= len(name) && strings.EqualFold(name[:len(word)], string(word))
	})
}

func leadingLetters(b []byte) []byte {
	n := 0
	for n < len(b) && b[n]|0x20-'a' < 26 {
		n++
	}
	return b[:n]
}
