package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// scope is what an expression may use.
type scope struct {
	columns, outer []value
	// depth is how many levels of subquery may still follow.
	depth int
	// barred is a table that subqueries may not read, since the statement writes it.
	barred *table
}

func (s scope) inner() scope {
	return scope{outer: slices.Concat(s.columns, s.outer), depth: s.depth - 1, barred: s.barred}
}

func (k kind) isNumber() bool { return k <= double }

// suits reports whether people compare values of two kinds.
func (k kind) suits(other kind) bool {
	isTime := func(k kind) bool { return k == date || k == instant }
	return k == other || k.isNumber() && other.isNumber() || isTime(k) && isTime(other)
}

var constants = map[kind][]string{
	integer: {"0", "1", "2", "3", "5", "-1", "200", "9007199254740993"},
	decimal: {"1.5", "1.50", "2.0", "1.005", "-0.75", "19.99", "0.0"},
	double:  {"1.5e0", "2e0", "-0.25e0"},
	text:    texts,
	binary:  {"'a'", "x'61'", "'1'", "'A'"},
	enum:    {"'new'", "'a'", "'b'", "'c'", "'2'"},
	date:    {"'2027-01-01'", "'2027-01-02'", "'2026-12-31'", "'2027-01-01 13:30:00'"},
	instant: append([]string{"'2027-01-01'", "'2027-01-01 00:00:00.5'"}, times...),
	clock:   {"'13:30:00'", "'00:00:00'", "'24:00:00'"},
	year:    {"2026", "2027", "2000"},
}

// constant is one to compare with a value of a kind. Now and then it is of another.
func (g *Generator) constant(k kind) string {
	switch {
	case g.wide && g.chance(35):
		return g.dressed(k)
	case g.chance(3) && k != clock: // MySQL finds no TIME in a list after a NULL
		return "NULL"
	case k.isNumber() && g.chance(25):
		return pick(g, constants[kind(g.random.IntN(int(double)+1))])
	case k.isNumber() && g.chance(10):
		return g.pick("'1'", "'2'", "'1.5'")
	case k == text && g.chance(4):
		return g.pick("1", "2", "1.5")
	}
	return pick(g, constants[k])
}

// columnFor finds one whose kind is wanted.
func (g *Generator) columnFor(from []value, wanted func(value) bool) (value, bool) {
	from = slices.DeleteFunc(slices.Clone(from), func(v value) bool { return !wanted(v) })
	if len(from) == 0 {
		return value{}, false
	}
	return pick(g, from), true
}

// operand is a column or a constant of exactly a kind.
func (g *Generator) operand(s scope, k kind) value {
	if c, ok := g.columnFor(s.columns, func(v value) bool { return v.kind == k }); ok && g.chance(80) {
		return c
	}
	spelled := pick(g, constants[k])
	if cast, ok := map[kind]string{date: "DATE", instant: "DATETIME", clock: "TIME"}[k]; ok {
		spelled = fmt.Sprintf("CAST(%s AS %s)", spelled, cast)
	}
	return value{text: spelled, kind: k, collated: g.wide && k == text}
}

// scalar is mostly a column.
func (g *Generator) scalar(s scope) value {
	v := pick(g, s.columns)
	if len(s.outer) > 0 && g.chance(8) {
		v = pick(g, s.outer)
	}
	if g.chance(30) {
		return g.computed(s, v)
	}
	return v
}

func (g *Generator) computed(s scope, v value) value {
	other := g.operand(s, v.kind)
	as := func(k kind, formats ...string) value {
		return value{fmt.Sprintf(pick(g, formats)+"%.0[2]s", v.text, other.text), k, k == text && (v.collated || other.collated)}
	}
	switch n := g.random.IntN(10); {
	case n == 0 && s.depth > 0:
		return g.scalarSubquery(s, nil)
	case n == 1:
		return value{text: "(" + g.condition(s, 0) + ")"}
	case n == 2 && v.kind <= instant:
		return as(v.kind, "COALESCE(%s, %s)", "NULLIF(%s, %s)", "CASE WHEN %[1]s > %[2]s THEN %[1]s ELSE %[2]s END", "IF(%[1]s IS NULL, %[2]s, %[1]s)")
	case v.kind == integer && n < 5:
		return as(decimal, "ROUND(%s / 3, 2)", "(%s * 1.5)", "CAST(%s AS DECIMAL(20,1))")
	case v.kind == integer:
		return as(integer, "(%s + %s)", "(%s %% 3)", "(%s DIV 2)", "ABS(%s)", "(%s * 2)", "GREATEST(%s, %s)")
	case v.kind == decimal:
		return as(decimal, "(%s + %s)", "(%s - %s)", "(%s * 2)", "ROUND(%s, 1)", "(-%s)", "ROUND(%s / 7, 3)")
	case v.kind == double:
		return as(double, "(%s + %s)", "(%s * 2)", "FLOOR(%s)")
	case v.kind == text && n < 5:
		return as(integer, "CHAR_LENGTH(%s)", "LENGTH(%s)")
	case v.kind == text:
		return as(text, "CONCAT(%s, 'b')", "UPPER(%s)", "LEFT(%s, 1)", "TRIM(%s)")
	case (v.kind == date || v.kind == instant) && n < 5:
		return as(integer, "YEAR(%s)", "DAY(%s)", "DATEDIFF(%s, %s)")
	case (v.kind == date || v.kind == instant) && n < 8:
		return as(date, "DATE(%s)", "LAST_DAY(%s)")
	case v.kind == date || v.kind == instant:
		return as(v.kind, "(%s + INTERVAL 1 DAY)", "(%s - INTERVAL 1 MONTH)")
	}
	return v
}

// partner is a column to compare with a value. Now and then text meets a number or another kind of string.
func (g *Generator) partner(from []value, v value) (value, bool) {
	mixes := g.chance(12)
	isString := func(k kind) bool { return k == text || k == binary || k == enum }
	return g.columnFor(from, func(other value) bool {
		return other.text != v.text && (v.kind.suits(other.kind) ||
			mixes && (v.kind <= text && other.kind <= text || isString(v.kind) && isString(other.kind)))
	})
}

func (g *Generator) comparison() string {
	return g.pick("=", "=", "=", "<", "<=", ">", ">=", "<>", "<=>")
}
func (g *Generator) not() string { return g.pick("", "", "NOT ") }

// link is a condition between two sets of columns, such as a join has.
func (g *Generator) link(left, right []value) string {
	for range 10 {
		v := pick(g, left)
		if other, ok := g.partner(right, v); ok {
			return v.text + " " + g.pick("=", "=", "=", g.comparison()) + " " + other.text
		}
	}
	return "TRUE"
}

// condition has so many levels of AND, OR and NOT at most.
func (g *Generator) condition(s scope, levels int) string {
	if levels > 0 && g.chance(55) {
		return fmt.Sprintf(g.pick("%s AND %s", "%s AND %s", "(%s OR %s)", "(%s OR %s)", "NOT (%s AND %s)"), g.condition(s, levels-1), g.condition(s, levels-1))
	}
	v := pick(g, s.columns)
	if len(s.outer) > 0 && g.chance(10) {
		v = pick(g, s.outer)
	}
	if g.chance(15) {
		v = g.computed(s, v)
	}
	constant := func(int) string { return g.constant(v.kind) }
	switch n := g.random.IntN(20); {
	case g.wide && (v.kind == text || v.kind == date || v.kind == instant) && g.chance(40):
		return g.textCondition(v)
	case n < 4 && s.depth > 0:
		return g.subqueryCondition(s, v)
	case n < 6:
		return v.text + " IS " + g.pick("", "NOT ") + "NULL"
	case n < 8:
		return fmt.Sprintf("%s %sIN (%s)", v.text, g.not(), list(g.pickInt(1, 2, 3, 10), constant))
	case n < 9:
		return fmt.Sprintf("%s %sBETWEEN %s AND %s", v.text, g.not(), pick(g, constants[v.kind]), pick(g, constants[v.kind]))
	case n < 11 && v.kind == text:
		return v.text + " " + g.not() + "LIKE " + g.pick("'a%'", "'A%'", "'%b'", "'a'", "'_'", "'e%'", "'a %'", "'1%'")
	case n < 12:
		// MySQL rounds a list of rows to the first one's types, and takes a row that has a column of an outer join to reject its NULLs.
		v = pick(g, s.columns)
		alias, _, _ := strings.Cut(v.text, ".")
		other, _ := g.columnFor(s.columns, func(c value) bool { return strings.HasPrefix(c.text, alias+".") })
		row := func(int) string {
			return "(" + pick(g, constants[v.kind]) + ", " + pick(g, constants[other.kind]) + ")"
		}
		return fmt.Sprintf("(%s, %s) %s", v.text, other.text, g.pick(g.comparison()+" "+row(0), "IN ("+list(3, row)+")"))
	case n < 15:
		if other, ok := g.partner(slices.Concat(s.columns, s.outer), v); ok {
			return v.text + " " + g.comparison() + " " + other.text
		}
	}
	return v.text + " " + g.comparison() + " " + constant(0)
}

func (g *Generator) subqueryCondition(s scope, v value) string {
	switch n := g.random.IntN(10); {
	case n < 4 || v.kind > instant:
		return g.not() + "EXISTS (" + g.query(s.inner(), nil, false).text + ")"
	case n < 7:
		return fmt.Sprintf("%s %sIN (%s)", v.text, g.not(), g.unlimited(s.inner(), []kind{v.kind}).text)
	case n < 8:
		other := g.operand(s, integer)
		return fmt.Sprintf("(%s, %s) %sIN (%s)", v.text, other.text, g.not(), g.unlimited(s.inner(), []kind{v.kind, integer}).text)
	default:
		return v.text + " " + g.comparison() + " " + g.scalarSubquery(s, []kind{v.kind}).text
	}
}

// scalarSubquery is a total, or the first value in an order.
func (g *Generator) scalarSubquery(s scope, kinds []kind) value {
	from, inner := g.from(s.inner())
	v := g.aggregate(inner, false)
	if kinds == nil && g.chance(70) {
		v.text = fmt.Sprintf("(SELECT %s FROM %s%s)", v.text, from, g.where(inner))
		return v
	}
	if v = g.operand(inner, integer); kinds != nil {
		v = g.operand(inner, kinds[0])
	}
	v = g.exactly(v)
	v.text = fmt.Sprintf("(SELECT %s FROM %s%s ORDER BY 1%s LIMIT 1)", v.text, from, g.where(inner), g.direction())
	return v
}

// exactly makes text equal only to itself.
func (g *Generator) exactly(v value) value {
	if g.wide && v.kind == text {
		return value{text: "(CAST(" + v.text + " AS CHAR) COLLATE utf8mb4_0900_bin)", kind: text}
	} else if v.collated {
		return value{text: "CAST(" + v.text + " AS CHAR)", kind: text}
	}
	return v
}

func (g *Generator) direction() string { return g.pick("", " DESC") }

// aggregate may give any of several equal texts only if folded is set.
func (g *Generator) aggregate(s scope, folded bool) value {
	v := pick(g, s.columns)
	if g.chance(25) {
		v = g.computed(scope{columns: s.columns}, v)
	}
	switch n := g.random.IntN(10); {
	case n < 3 && v.kind.isNumber():
		return value{text: "SUM(" + g.pick("", "", "", "DISTINCT ") + v.text + ")", kind: max(v.kind, decimal)}
	case n < 4 && v.kind < double:
		return value{text: "ROUND(AVG(" + v.text + "), 2)", kind: decimal}
	case n < 6 && v.kind != enum && (folded || !v.collated):
		v.text = g.pick("MIN(", "MAX(") + v.text + ")"
		return v
	case n < 7 && v.kind != binary && v.kind != decimal:
		v = g.exactly(v)
		return value{text: fmt.Sprintf("GROUP_CONCAT(%s%s ORDER BY %[2]s%s)", g.pick("", "DISTINCT "), v.text, g.direction()), kind: text}
	}
	return value{text: "COUNT(" + g.pick("*", v.text, "DISTINCT "+v.text) + ")"}
}

// window is a function whose value for a row does not depend on how ties fall.
func (g *Generator) window(s scope) value {
	key := func(int) string { return pick(g, s.columns).text + g.direction() }
	partition := g.pick("", "PARTITION BY "+pick(g, s.columns).text+" ")
	v, ok := g.columnFor(s.columns, func(v value) bool { return v.kind < double })
	if !ok || g.chance(30) {
		return value{text: fmt.Sprintf("%s() OVER (%sORDER BY %s)", g.pick("RANK", "DENSE_RANK"), partition, list(g.pickInt(1, 2), key))}
	}
	frame := g.pick("", "ORDER BY "+key(0), "ORDER BY "+key(0)+" RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
		"ORDER BY "+v.text+g.direction()+" RANGE BETWEEN 1 PRECEDING AND "+g.pick("CURRENT ROW", "2 FOLLOWING"))
	return value{text: fmt.Sprintf("%s(%s) OVER (%s%s)", g.pick("SUM", "COUNT", "MIN", "MAX"), v.text, partition, frame), kind: decimal}
}

// rowWindow is a function of a row's place among those of one table.
func (g *Generator) rowWindow(s scope) value {
	v, order := pick(g, s.columns), pick(g, s.columns).text+g.direction()+", "+s.columns[0].text
	over := "OVER (" + g.pick("", "PARTITION BY "+pick(g, s.columns).text+" ") + "ORDER BY " + order
	frame := " ROWS BETWEEN " + g.pick("1 PRECEDING AND 1 FOLLOWING", "2 PRECEDING AND 1 PRECEDING", "CURRENT ROW AND UNBOUNDED FOLLOWING") + ")"
	switch n := g.random.IntN(4); {
	case n == 0 || v.kind == enum:
		return value{text: g.pick("ROW_NUMBER() ", "NTILE(2) ", "NTILE(3) ") + over + ")"}
	case n == 1 && v.kind < double:
		return value{text: "SUM(" + v.text + ") " + over + frame, kind: decimal}
	case n == 2:
		v.text = g.pick("FIRST_VALUE(", "LAST_VALUE(") + v.text + ") " + over + frame
	default:
		v.text = g.pick("LAG(", "LEAD(") + v.text + g.pick("", ", 2") + ") " + over + ")"
	}
	return v
}
