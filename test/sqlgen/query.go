package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// query is a SELECT or a set operation. Its columns are named v0, v1 and so on.
type query struct {
	text            string
	columns         []value
	ordered, folded bool
}

func columnsOf(t *table, alias string) (columns []value) {
	for _, c := range t.columns {
		columns = append(columns, value{alias + "." + c.name, c.kind, c.collated})
	}
	return columns
}

func (g *Generator) readable(s scope) *table {
	return pick(g, slices.DeleteFunc(slices.Clone(g.tables), func(t *table) bool { return t == s.barred }))
}

// source is a table or a derived one, which may be lateral to some columns.
func (g *Generator) source(s scope, left []value) (string, []value) {
	alias := g.name("x")
	if s.depth == 0 || !g.chance(15) {
		t := g.readable(s)
		return t.name + " " + alias, columnsOf(t, alias)
	}
	inner, lateral := scope{depth: s.depth - 1, barred: s.barred}, ""
	if left != nil && g.chance(30) {
		inner.outer, lateral = left, "LATERAL "
	}
	q := g.query(inner, nil, false)
	for i := range q.columns {
		q.columns[i].text = fmt.Sprint(alias, ".w", i)
	}
	renamed := list(len(q.columns), func(i int) string { return fmt.Sprint("w", i) })
	return fmt.Sprintf("%s(%s) %s (%s)", lateral, q.text, alias, renamed), q.columns
}

// joined adds up to so many tables to a FROM clause.
func (g *Generator) joined(from string, s scope, most int, kinds ...string) (string, scope) {
	for ; most > 0 && g.chance(20+20*s.depth); most-- {
		kind := pick(g, kinds)
		left := s.columns
		if kind == "RIGHT JOIN" {
			left = nil
		}
		right, columns := g.source(s, left)
		if most > 1 && g.chance(15) && !strings.HasPrefix(right, "LATERAL") {
			other, more := g.source(s, nil)
			right = fmt.Sprintf("(%s %s %s ON %s)", right, pick(g, kinds), other, g.link(columns, more))
			columns, most = append(columns, more...), most-1
		}
		on := g.link(s.columns, columns)
		if s.columns = slices.Concat(s.columns, columns); g.chance(40) {
			on += g.pick(" AND ", " AND ", " AND ", " OR ") + g.condition(scope{columns: s.columns, depth: min(s.depth, g.pickInt(0, 0, 1)), barred: s.barred}, 1)
		}
		from += " " + kind + " " + right + " ON " + on
	}
	return from, s
}

func (g *Generator) from(s scope) (string, scope) {
	first, columns := g.source(s, nil)
	s.columns = columns
	return g.joined(first, s, s.depth, "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
}

func (g *Generator) where(s scope) string {
	var conditions []string
	if len(s.outer) > 0 && g.chance(70) {
		conditions = append(conditions, g.link(s.columns, s.outer))
	}
	if g.chance(65) {
		conditions = append(conditions, g.condition(s, g.pickInt(0, 1, 1, 2)))
	}
	if conditions == nil {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

// query has columns of the given kinds, or of any. Only the top one may be folded.
func (g *Generator) query(s scope, kinds []kind, top bool) query {
	q := g.combined(s, kinds, top)
	isCollated := slices.ContainsFunc(q.columns, func(v value) bool { return v.collated })
	if !g.chance(40) || isCollated && !top {
		return q
	}
	order := g.random.Perm(len(q.columns))
	q.text += " ORDER BY " + list(len(order), func(i int) string { return g.pick(fmt.Sprint("v", order[i]), fmt.Sprint(order[i]+1)) + g.direction() })
	if q.ordered, q.folded = true, q.folded || isCollated; g.chance(60) {
		q.text += " LIMIT " + g.pick("1", "2", "3", "5", "2, 3", "0")
	}
	return q
}

// common reads a query twice, as a common table.
func (g *Generator) common() query {
	name, s := g.name("w"), scope{depth: 1}
	defined := g.query(s, nil, false)
	renamed := func(alias string) []value {
		columns := slices.Clone(defined.columns)
		for i := range columns {
			columns[i].text = fmt.Sprint(alias, ".v", i)
		}
		return columns
	}
	left, right := renamed("l"), renamed("r")
	s.columns = slices.Concat(left, right)
	return query{text: fmt.Sprintf("WITH %s AS (%s) SELECT * FROM %[1]s l %[3]s %[1]s r ON %[4]s%[5]s",
		name, defined.text, g.pick("JOIN", "LEFT JOIN"), g.link(left, right), g.where(s))}
}

// unlimited is for IN. MySQL moves that comparison into both sides of an EXCEPT or INTERSECT, unless they are in a derived table.
func (g *Generator) unlimited(s scope, kinds []kind) query {
	q := g.combined(s, kinds, false)
	if strings.Contains(q.text, " EXCEPT ") || strings.Contains(q.text, " INTERSECT ") {
		q.text = fmt.Sprintf("SELECT * FROM (%s) %s", q.text, g.name("x"))
	}
	return q
}

func (g *Generator) combined(s scope, kinds []kind, top bool) query {
	if !g.chance(12) {
		return g.selection(s, kinds, top)
	}
	for len(kinds) == 0 || top && g.chance(40) {
		kinds = append(kinds, kind(g.random.IntN(int(instant)+1)))
	}
	s.depth = min(s.depth, 1)
	var q query
	for n := range g.pickInt(2, 2, 3) {
		parts := slices.Clone(kinds)
		for i, k := range kinds {
			if other := kind(g.random.IntN(int(instant) + 1)); k.suits(other) && other != double {
				parts[i] = other
			}
		}
		from, inner := g.from(s)
		items := list(len(parts), func(i int) string { return fmt.Sprint(g.exactly(g.operand(inner, parts[i])).text, " AS v", i) })
		if n > 0 {
			q.text += " " + g.pick("UNION", "UNION", "UNION ALL", "UNION ALL", "EXCEPT", "INTERSECT") + " "
		}
		q.text += "SELECT " + items + " FROM " + from + g.where(inner)
	}
	for _, k := range kinds {
		q.columns = append(q.columns, value{kind: k})
	}
	return q
}

func (g *Generator) selection(outside scope, kinds []kind, top bool) (q query) {
	from, s := g.from(outside)
	clauses, distinct := g.where(s), g.chance(12)
	groups := kinds == nil && g.chance(35)
	// What stands for several equal rows may be any of them.
	representative := func(v value) value {
		if q.folded = q.folded || top && v.collated; top {
			return v
		}
		return g.exactly(v)
	}
	switch {
	case kinds != nil:
		for _, k := range kinds {
			q.columns = append(q.columns, g.operand(s, k))
		}
	case groups:
		var keys []value
		for range g.pickInt(0, 1, 1, 1, 2) {
			keys = append(keys, representative(pick(g, s.columns)))
		}
		q.columns = slices.Clone(keys)
		for range g.pickInt(1, 2, 3) {
			q.columns = append(q.columns, representative(g.aggregate(s, top)))
		}
		clauses += g.grouping(&q, s, keys)
	default:
		for range g.pickInt(1, 2, 2, 3, 4) {
			q.columns = append(q.columns, g.scalar(s))
		}
		if g.chance(10) {
			q.columns = append(q.columns, g.window(s))
		} else if strings.Count(from, " ") == 1 && g.chance(15) {
			q.columns = append(q.columns, g.rowWindow(s))
		}
	}
	if q.text = "SELECT "; distinct {
		q.text += "DISTINCT "
		for i, v := range q.columns {
			q.columns[i] = representative(v)
		}
	}
	q.text += list(len(q.columns), func(i int) string { return fmt.Sprint(q.columns[i].text, " AS v", i) }) + " FROM " + from + clauses
	return q
}

// grouping returns GROUP BY and HAVING, and may add a window over the groups.
func (g *Generator) grouping(q *query, s scope, keys []value) (clauses string) {
	if len(keys) > 0 {
		clauses = " GROUP BY " + list(len(keys), func(i int) string { return g.pick(keys[i].text, fmt.Sprint("v", i), fmt.Sprint(i+1)) })
	}
	if at := len(q.columns) - 1; g.chance(30) && !q.columns[at].collated {
		total := q.columns[at]
		if total.text = fmt.Sprint("v", at); g.chance(50) {
			total = g.aggregate(s, false)
		}
		clauses += " HAVING " + total.text + " " + g.comparison() + " " + pick(g, constants[total.kind])
	}
	if len(keys) > 0 && g.chance(20) {
		q.columns = append(q.columns, g.window(scope{columns: q.columns[len(keys):]}))
	}
	return clauses
}
