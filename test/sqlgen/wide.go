package sqlgen

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// FirstWideSeed starts the cases that also have variables, parameters, the clock, COLLATE, BINARY and other collations of the connection.
const FirstWideSeed = 1_000_000

// setting changes the connection's collation, or sets the variables anew.
func (g *Generator) setting() string {
	if g.chance(40) {
		return "SET NAMES utf8mb4 COLLATE " + g.pick(g.collation, g.collation, "utf8mb4_0900_bin", "utf8mb4_0900_ai_ci", "utf8mb4_general_ci")
	}
	var all []string
	for _, k := range []kind{integer, decimal, double, text, date, instant} {
		all = append(all, fmt.Sprintf("@v%d = %s", k, g.operand(scope{}, k).text))
	}
	return "SET " + strings.Join(all, ", ")
}

// dressed spells a constant of a kind in one of the other ways in which programs send it.
func (g *Generator) dressed(k kind) string {
	constant := pick(g, constants[k])
	switch n := g.random.IntN(10); {
	case n < 3 && (k <= text || k == date || k == instant):
		return fmt.Sprint("@v", int(k))
	case n < 5 && (k == integer || k == text):
		return "«" + constant + "»"
	case k == text:
		return fmt.Sprintf(g.pick("BINARY %s", "CAST(%s AS BINARY)", "_binary%s", "%s COLLATE utf8mb4_bin", "%s COLLATE "+g.collation,
			"_utf8mb4%s COLLATE "+g.collation, "LOWER(%s)"), constant)
	case k == date || k == instant: // the clock, in a form that has one value
		return fmt.Sprintf("(CAST(%s AS DATETIME) + INTERVAL %s DAY)", constant,
			g.pick("DATEDIFF(CURDATE(), NOW())", "(NOW() = FROM_UNIXTIME(UNIX_TIMESTAMP()))", "(CURDATE() + 0 > 20000000)"))
	}
	return constant
}

// textCondition compares text that a function gives, or a column, in the forms that must agree with each other.
func (g *Generator) textCondition(v value) string {
	var operand string
	other := func(int) string { return g.constant(text) }
	switch v.kind {
	case date, instant:
		operand = g.pick("DAYNAME(", "MONTHNAME(") + v.text + ")"
		other = func(int) string { return g.pick("'friday'", "'Friday'", "'JANUARY'", "'saturday '", "'d'") }
	case text:
		operand = fmt.Sprintf(g.pick("%s", "%s", "BINARY %s", "CONCAT(%s, '')", "JSON_UNQUOTE(JSON_QUOTE(%s))"), v.text)
	default:
		return "TRUE"
	}
	return fmt.Sprintf(g.pick("%s = %s", "%[2]s = %[1]s", "%s IN (%s, %s)", "%s BETWEEN %s AND %s", "%s LIKE %s", "CASE %s WHEN %s THEN 1 WHEN %s THEN 0 END")+
		"%.0[3]s", operand, other(0), other(1))
}

var parameter = regexp.MustCompile(`«(.*?)»`)

// withParameters takes the constants that dressed has marked out of a statement's text.
func withParameters(marked string) (text string, values []any) {
	return parameter.ReplaceAllStringFunc(marked, func(found string) string {
		constant := strings.Trim(found, "«»")
		if n, err := strconv.ParseInt(constant, 10, 64); err == nil {
			values = append(values, n)
		} else {
			values = append(values, strings.Trim(constant, "'"))
		}
		return "?"
	}), values
}
