package sqlgen

import (
	"fmt"
	"regexp"
	"slices"
)

// FirstBillingSeed starts the cases that also have JSON beside booleans, indexes on expressions, ties, the past, and
// more sessions outside UTC.
const FirstBillingSeed = 2_000_000

var (
	zones    = []string{"'+00:00'", "'+05:30'", "'-08:00'", "'Europe/Oslo'"}
	members  = []string{"true", "true", "false", "1", "0", "1.5", "null", `"true"`, `"A"`, "[true, 1]"}
	writings = []string{"2027-01-01T00:30:00+02:00", "2027-01-01 23:30:00-01:00", "2027-01-01 13:30:00", "2027-01-02"}
	// keyExpressions may be indexed. Each has a constant to compare it with.
	keyExpressions = [][2]string{
		{"DATE(raw)", "'2027-01-01'"}, {"DAY(raw)", "1"}, {"CAST(doc->>'$.at' AS DATETIME)", "'2027-01-01 04:00:00'"},
		{"LOWER(raw)", "'2027-01-02'"}, {"doc->'$.b' = TRUE", "1"}, {"n + flag", "2"},
	}
)

// documents makes the table docs, which no statement changes.
func (g *Generator) documents() []string {
	keys := list(3, func(int) string { return "KEY ((" + pick(g, keyExpressions)[0] + "))" })
	return []string{
		"CREATE TABLE docs (id INT PRIMARY KEY, n INT, flag BOOLEAN, raw VARCHAR(30), at TIMESTAMP NULL, doc JSON, " + keys + ")",
		"INSERT INTO docs VALUES " + list(14, func(id int) string {
			return fmt.Sprintf(`(%d, %s, %s, '%s', %s, '{"%s": %s, "at": %q}')`, id, pick(g, small), g.pick("0", "1", "1", "NULL"),
				pick(g, writings), pick(g, times), g.pick("b", "b", "b", "c"), pick(g, members), pick(g, writings))
		}),
	}
}

// remember notes the present moment. It also copies the tables, for a reference that cannot read the past.
func (g *Generator) remember() (setup []string) {
	for _, t := range g.tables {
		g.past = append(g.past, &table{name: "‹" + t.name + "›", columns: slices.Clone(t.columns)})
		setup = append(setup, fmt.Sprintf("CREATE TABLE %s_then LIKE %[1]s", t.name), fmt.Sprintf("INSERT INTO %s_then SELECT * FROM %[1]s", t.name))
	}
	return append(setup, "SELECT SLEEP(0.1)", "SET @moment = UNIX_TIMESTAMP(NOW(6))", "SELECT SLEEP(0.1)")
}

var pastTable = regexp.MustCompile(`‹(.*?)›`)

// How the subject and the reference spell a table of the past.
const asOf, asCopy = "$1 AS OF TIMESTAMP FROM_UNIXTIME(@moment)", "${1}_then"

func (s Statement) spelling(past string) Statement {
	s.Text = pastTable.ReplaceAllString(s.Text, past)
	return s
}

func (g *Generator) billingStatement() Statement {
	switch n := g.random.IntN(20); {
	case n < 2:
		return Statement{Text: "SET time_zone = " + pick(g, zones)}
	case n < 11:
		return Statement{Text: g.ofDocuments()}
	case n < 14:
		return Statement{Text: g.tiedWindows()}
	case n < 17:
		return Statement{Text: g.tiedTable()}
	}
	return g.ofThePast()
}

// truth is a truth value, or a number that looks like one. It compares no two constants, since MySQL makes a number of
// that in WHERE and a truth value elsewhere.
func (g *Generator) truth(levels int) string {
	if levels > 0 && g.chance(30) {
		return fmt.Sprintf(g.pick("IF(n > 1, %s, %s)", "COALESCE(%s, %s)", "CASE WHEN flag THEN %s ELSE %s END", "(n AND %s OR %s)", "(n + %s = %s)"),
			g.truth(levels-1), g.truth(levels-1))
	}
	return g.pick("TRUE", "TRUE", "FALSE", "1", "0", "flag", "(n > 1)", "(NOT flag)", "(flag IS TRUE)",
		"(EXISTS (SELECT 1 FROM t1 WHERE t1.id = docs.n))", "(id IN (SELECT id FROM t1))", "(SELECT COUNT(*) > 0 FROM t1)")
}

func (g *Generator) documentCondition() string {
	switch n := g.random.IntN(10); {
	case n < 3:
		key := pick(g, keyExpressions)
		return "(" + key[0] + ") " + g.comparison() + " " + key[1]
	case n < 4:
		return g.pick("at", "DATE(at)", "CONVERT_TZ(at, @@session.time_zone, '+00:00')") + " " + g.comparison() + " " + pick(g, times)
	}
	return fmt.Sprintf(g.pick("doc->'$.b' %s %s", "%[2]s %[1]s JSON_EXTRACT(doc, '$.b')", "doc->'$.b' %s CAST(%s AS JSON)",
		"JSON_ARRAY(doc->'$.b') %s JSON_ARRAY(%s)", "1 %s JSON_CONTAINS(doc, JSON_OBJECT('b', %s))"), g.pick("=", "=", "<>"), g.truth(1))
}

func (g *Generator) ofDocuments() string {
	return fmt.Sprintf(g.pick(
		"SELECT id, at FROM docs WHERE %s", "SELECT COUNT(*), SUM(id) FROM docs WHERE %s", "SELECT %s AS k, SUM(id) FROM docs GROUP BY k",
		"SELECT flag, SUM(%s) FROM docs GROUP BY flag", "SELECT id, RANK() OVER (ORDER BY %s) FROM docs",
		"SELECT d.id, t1.id FROM (SELECT id, n, %s AS holds FROM docs) d LEFT JOIN t1 ON t1.n = d.n WHERE holds",
	), g.documentCondition())
}

// tied returns a table under the alias x, and a window in which some of its rows are likely to be peers.
func (g *Generator) tied() (from, window string) {
	t := pick(g, g.tables)
	s := scope{columns: columnsOf(t, "x")[1:]}
	return t.name + " x", g.pick("", "PARTITION BY "+pick(g, s.columns).text+" ") + "ORDER BY " + pick(g, s.columns).text + g.direction()
}

// tiedWindows counts the rows on which two functions agree. That is all of them, however the ties fall.
func (g *Generator) tiedWindows() string {
	from, window := g.tied()
	call := g.pick("LAG(%s) OVER w", "LEAD(%s, 2) OVER w", "FIRST_VALUE(%s) OVER w", "LAST_VALUE(%s) OVER w", "NTH_VALUE(%s, 2) OVER w",
		"SUM(%s) OVER (w ROWS 1 PRECEDING)")
	between := g.pick("0", "RANK() OVER w", "ROW_NUMBER() OVER w", "ROW_NUMBER() OVER (ORDER BY id DESC)")
	return fmt.Sprintf("SELECT SUM(a * 7 %% 16 <=> b %% 16), SUM(c) FROM (SELECT %s a, %s c, %s b FROM %s WINDOW w AS (%s)) d",
		fmt.Sprintf(call, "id"), between, fmt.Sprintf(call, "id * 7 % 16"), from, window)
}

// tiedTable reads a choice among tied rows twice. It has one answer if both times see the same choice.
func (g *Generator) tiedTable() string {
	from, window := g.tied()
	chosen := fmt.Sprintf(g.pick(
		"SELECT id FROM (SELECT id, ROW_NUMBER() OVER (%[2]s) place FROM %[1]s) d WHERE place = 1",
		"SELECT id FROM (SELECT id FROM %[1]s ORDER BY n IS NULL LIMIT 4) d",
		"SELECT ANY_VALUE(id) id FROM %[1]s GROUP BY n",
		"SELECT SUBSTRING_INDEX(GROUP_CONCAT(id), ',', 1) + 0 id FROM %[1]s GROUP BY n",
	), from, window)
	return fmt.Sprintf("WITH w AS (%[1]s) "+g.pick(
		"SELECT COUNT(*) FROM w l JOIN w r USING (id)",
		"SELECT (SELECT COUNT(*) FROM w WHERE id < 6) + (SELECT COUNT(*) FROM w WHERE id >= 6)",
		"SELECT id FROM w EXCEPT SELECT id FROM w",
		"SELECT id IN (SELECT id FROM w) k, COUNT(*) FROM %[2]s GROUP BY k",
	), chosen, from)
}

// ofThePast compares a table with its past, or mends it from that.
func (g *Generator) ofThePast() Statement {
	at := g.random.IntN(len(g.tables))
	t, then := g.tables[at], g.past[at]
	both := scope{columns: slices.Concat(columnsOf(t, "x"), columnsOf(then, "old"))}
	switch g.random.IntN(5) {
	case 0:
		return Statement{Text: "UPDATE " + t.name + " SET n = NULL WHERE id % 2 = " + g.pick("0", "1"), Writes: true}
	case 1:
		return Statement{Text: fmt.Sprintf("UPDATE %s x JOIN %s old USING (id) SET x.n = old.n%s", t.name, then.name, g.where(both)), Writes: true}
	case 2:
		return Statement{Text: fmt.Sprintf("DELETE FROM %s WHERE (id, n) IN (SELECT id + 1, n FROM %s old)", t.name, then.name), Writes: true}
	}
	return Statement{Text: fmt.Sprintf("SELECT * FROM %s old LEFT JOIN %s x ON x.id = old.id%s", then.name, t.name, g.where(both))}
}
