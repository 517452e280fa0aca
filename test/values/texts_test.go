package values

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// column is a type, and what makes texts near the edges of what it takes. The
// texts keep to SQL's own spellings: only imports read those of spreadsheets.
type column struct {
	definition string
	text       func(dice) string
}

func columns() (all []column) {
	add := func(text func(dice) string, definitions ...string) {
		for _, definition := range definitions {
			all = append(all, column{definition, text})
		}
	}
	for _, integer := range []string{"TINYINT", "SMALLINT", "MEDIUMINT", "INT", "BIGINT"} {
		add(dice.number, integer, integer+" UNSIGNED")
	}
	add(dice.number, "DECIMAL(5,2)", "DECIMAL(3,3)", "DECIMAL(10,0)", "DECIMAL(19,4)", "DECIMAL(38,10)", "DECIMAL(65,30)", "FLOAT", "DOUBLE")
	add(func(d dice) string { return strings.TrimSpace(d.number()) }, "YEAR")
	add(dice.dateTime, "DATE", "DATETIME", "DATETIME(3)", "DATETIME(6)", "TIMESTAMP NULL", "TIMESTAMP(4) NULL")
	add(dice.time, "TIME", "TIME(2)", "TIME(6)")
	add(dice.word, "BINARY(4)", "VARBINARY(4)", "TINYBLOB", "TINYTEXT")
	for _, collation := range []string{"0900_bin", "0900_ai_ci", "bin", "general_ci", "unicode_ci"} {
		collate := " COLLATE utf8mb4_" + collation
		add(dice.word, "CHAR(3)"+collate, "VARCHAR(3)"+collate, "ENUM('a','é1','ss','2','')"+collate)
	}
	add(func(d dice) string { return d.spoil(d.json(3)) }, "JSON")
	add(dice.number, "FLOAT(6,2)", "DOUBLE(12,4)")
	add(dice.word, "VARCHAR(3) CHARSET utf8mb3", "CHAR(3) CHARSET ascii", "TINYTEXT CHARSET utf8mb3", "ENUM('a','é1','ss','2','') COLLATE utf8mb3_unicode_ci")
	return all
}

func (c column) texts(seed uint64, n int) []string {
	d := dice{rand.New(rand.NewPCG(seed, uint64(len(c.definition))))}
	texts := make([]string, n)
	for i := range texts {
		texts[i] = c.text(d)
	}
	return texts
}

type dice struct{ *rand.Rand }

func (d dice) pick(from ...string) string { return from[d.IntN(len(from))] }

// rarely returns one of its arguments one time in ten.
func (d dice) rarely(from ...string) string {
	if d.IntN(10) > 0 {
		return ""
	}
	return d.pick(from...)
}

func (d dice) digits(most int) string {
	var s strings.Builder
	from := d.pick("0123456789", "0123456789", "9", "049", "059")
	for range 1 + d.IntN(1+d.IntN(most)) {
		s.WriteByte(from[d.IntN(len(from))])
	}
	return s.String()
}

func (d dice) spoil(text string) string { return d.rarely(" ") + text + d.rarely(" ", "x", " kg") }

func (d dice) number() string {
	whole := d.digits(d.IntN(40) + 1)
	if d.IntN(3) == 0 {
		whole = fmt.Sprint(uint64(1)<<[]int{7, 8, 15, 16, 23, 24, 31, 32, 63, 64}[d.IntN(10)] - uint64(d.IntN(2)))
	} else if d.IntN(8) == 0 {
		whole = d.pick("", "0", "69", "70", "1900", "1901", "2155", "2156")
	}
	if d.IntN(2) == 0 || whole == "" {
		whole += "." + d.digits(35)
	}
	return d.spoil(d.pick("", "", "", "-", "+") + whole + d.rarely("e1", "E+2", "e-3", "e-20", "e30", "e300"))
}

// field writes a number below limit, or rarely limit itself.
func (d dice) field(limit int) string {
	n := []int{0, limit - 1, d.IntN(limit), d.IntN(limit), d.IntN(limit + 1)}[d.IntN(5)]
	return fmt.Sprintf("%02d", n)
}

// fraction has at most the digits that MySQL reads right: with more than seven
// it rounds a TIME by the last one, and with more than six it can lose an offset.
func (d dice) fraction(most int) string { return d.pick("", "."+d.digits(most)) }

func (d dice) dateTime() string {
	year := d.pick("1000", "1900", "1969", "1970", "2000", "2026", "2028", "2038", "9999")
	month, day := fmt.Sprintf("%02d", 1+d.IntN(12)), d.field(32)
	if d.IntN(3) == 0 {
		month, day, _ = strings.Cut(d.pick("01-01", "01-19", "02-29", "12-31", "13-01"), "-")
	}
	hour, minute, second := d.field(24), d.field(60), d.field(60)
	switch separator := d.pick("-", "-", "-", "/"); d.IntN(8) {
	case 0:
		return year + month + day + d.pick("", hour+minute+second)
	case 1:
		return d.spoil(year + separator + strings.TrimPrefix(month, "0") + separator + day)
	case 2:
		return fmt.Sprintf("%s-%s-%s %s:%s", year, month, day, hour, minute)
	default:
		return d.spoil(strings.Join([]string{year, month, day}, separator) + d.pick(" ", "T") + hour + ":" + minute + ":" + second +
			d.pick(d.fraction(12), d.fraction(6)+d.rarely("+00:00", "-08:00", "+05:30", "+14:01")))
	}
}

func (d dice) time() string {
	hour, minute, second := d.field([]int{24, 839}[d.IntN(2)]), d.field(60), d.field(60)
	return d.spoil(d.rarely("-") + d.pick(
		hour+":"+minute+":"+second+d.fraction(7), hour+":"+minute, hour+minute+second+d.fraction(7), second, d.field(35)+" "+d.field(24)+":"+minute))
}

func (d dice) word() string {
	var s strings.Builder
	for range d.IntN(2 + d.IntN(5)) {
		s.WriteString(d.pick("a", "A", "é", "E", "1", "2", "s", "ß", "📦", " ", " ", `"`, `\`, "\n", ","))
	}
	return s.String() + d.rarely(strings.Repeat("é", 127), strings.Repeat(" ", 300))
}

func (d dice) json(depth int) string {
	switch d.IntN(2 + depth) {
	case 0:
		return d.pick("null", "true", "0", "-7", "2.5", "9007199254740993", "18446744073709551615", "25e-1", "01", "'a'")
	case 1:
		return d.pick(`""`, `"é"`, `"\u00e9\n"`, `"<a&b>"`, `"📦"`, `"\""`, `"\x"`)
	case 2:
		return "[" + d.json(depth-1) + "," + d.json(depth-1) + "]"
	default:
		return fmt.Sprintf(`{"%s": %s,"%s":%s}`, d.pick("b", "aa"), d.json(depth-1), d.pick("a", "b"), d.json(depth-1))
	}
}
