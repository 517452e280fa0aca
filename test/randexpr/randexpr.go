// Package randexpr draws seeded SQL expressions, and the values for them to read.
package randexpr

import (
	"fmt"
	"math/rand/v2"
	"regexp"
)

// Source draws expressions over the inputs @n, which is mostly a numeral, and @s, and over the columns
// i INT, u BIGINT UNSIGNED, d DECIMAL(12,3), f DOUBLE, c VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, day DATE and at DATETIME(3).
type Source struct{ *rand.Rand }

// New returns a Source with a seed.
func New(seed uint64) Source { return Source{rand.New(rand.NewPCG(seed, 0))} }

// Names are those of the values of Row.
var Names = []string{"n", "s", "i", "u", "d", "f", "c", "day", "at"}

// Null stands for NULL in a Row.
const Null = `\N`

// The kinds of expression, as they stand in a form.
const Number, Text, Condition, Date = "{N}", "{T}", "{C}", "{D}"

var leaves = map[string][]string{
	Number:    {"i", "i", "u", "d", "d", "f", "@n", "@n", "0", "2", "-3", "7", "1000", "0.5", "2.25", "1e2", "999999999999", "NULL"},
	Text:      {"@s", "@s", "@n", "c", "'a'", "'ab '", "''", "'Ö'", "NULL"},
	Date:      {"day", "at", "at"},
	Condition: {"i > 0", "@s <> 'a'", "c = 'A'", "d BETWEEN -1 AND 50", "day >= '2027-01-05'", "@s LIKE 'a%'"},
}

var forms = map[string][]string{
	Number: {
		"({N} + {N})", "({N} - {N})", "({N} * {N})", "({N} / {N})", "({N} DIV {N})", "({N} % {N})", "(- {N})", "ABS({N})",
		"ROUND({N})", "ROUND({N}, 2)", "ROUND({N}, -1)", "ROUND({N}, i)", "FLOOR({N})", "CEIL({N})", "LENGTH({T})", "CHAR_LENGTH({T})",
		"CAST({N} AS SIGNED)", "CAST({N} AS UNSIGNED)", "CAST({N} AS DECIMAL(9,2))", "YEAR({D})", "MONTH({D})", "DAY({D})", "HOUR({D})",
		"IF({C}, {N}, {N})", "COALESCE({N}, {N})", "NULLIF({N}, {N})",
	},
	Text: {
		"UPPER({T})", "LOWER({T})", "TRIM({T})", "LTRIM({T})", "RTRIM({T})", "TRIM({T} FROM {T})", "CONCAT({T}, {T})", "CONCAT({T}, {N})",
		"LEFT({T}, i)", "LEFT({T}, 2)", "RIGHT({T}, i)", "SUBSTRING({T}, i)", "SUBSTRING({T}, 2, i)", "REPLACE({T}, {T}, {T})",
		"LPAD({T}, 4, '0')", "LPAD(i, 6, {T})", "IFNULL({T}, {T})", "NULLIF({T}, {T})", "CASE WHEN {C} THEN {T} WHEN {C} THEN {T} END",
		"DATE_FORMAT(day, '%m/%d')",
	},
	Date: {
		"DATE({D})", "CAST({D} AS date)", "({D} + INTERVAL {N} HOUR)", "({D} - INTERVAL i DAY)", "({D} + INTERVAL {N} SECOND)", "COALESCE({D}, {D})",
	},
	Condition: {
		"{D} < {D}",
		"{N} = {N}", "{N} < {N}", "{N} >= {N}", "{T} = {T}", "{T} <= {T}", "{T} > {T}", "{N} IN ({N}, {N})", "{T} NOT IN ({T}, {T})",
		"{N} IS NULL", "{T} IS NOT NULL", "({C} AND {C})", "({C} OR {C})", "(NOT {C})",
	},
}

var hole = regexp.MustCompile(`\{[NTCD]\}`)

func (s Source) pick(choices ...string) string { return choices[s.IntN(len(choices))] }

// Expression draws one of a kind, nested at most so deep.
func (s Source) Expression(kind string, depth int) string {
	if depth == 0 {
		return s.pick(leaves[kind]...)
	}
	return hole.ReplaceAllStringFunc(s.pick(forms[kind]...), func(kind string) string { return s.Expression(kind, s.IntN(depth)) })
}

// Row draws the text of a value for each of Names.
func (s Source) Row() []string {
	whole, decimal := fmt.Sprint(s.IntN(20_000)-5000), fmt.Sprintf("%.3f", float64(s.IntN(40_000)-10_000)/200)
	return []string{
		s.pick(whole, whole, decimal, decimal, "0", "-0", "2.5", "1005", "1e3", " 7", "12kg", "1.", "9007199254740993", "9223372036854775808", Null),
		s.pick("a", "A", "a ", " ab c ", "aab", "Größe", "ö", "Zz@[`{", Null),
		s.pick(fmt.Sprint(s.IntN(9)-3), fmt.Sprint(s.IntN(9)-3), whole, "2147483647", "-2147483648", Null),
		s.pick("0", "5", "123456", "999999999999999999", "9223372036854775808", "18446744073709551615", Null),
		s.pick(decimal, decimal, "0", "-0.004", "2.5", "999999999.999", Null),
		s.pick(decimal, "0", "0.1", "-2.5", "1.005", "1e300", "1e-7", Null),
		s.pick("a", "A", "á", "b ", Null),
		s.pick("2027-01-04", "2027-01-05", "2028-02-29", Null),
		s.pick("2027-01-04 23:59:59.5", "2027-01-05 00:00:00", "1969-12-31 10:00:00", "0000-06-01 01:00:00", "9999-12-31 23:00:00", Null),
	}
}
