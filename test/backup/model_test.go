package backup_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

// The model is a database in memory. Each of its changes also gives the statement that should make the same change.

const null = "<null>"

// modelType gives values in the form in which both a file and SELECT spell them.
type modelType struct {
	sql   string
	value func(*rand.Rand) string
}

var modelTypes = []modelType{
	{"BIGINT", func(r *rand.Rand) string { return fmt.Sprint(r.Int64()>>r.IntN(63) - 500) }},
	{"DECIMAL(12,2)", func(r *rand.Rand) string { return fmt.Sprintf("%d.%02d", r.IntN(100_000), r.IntN(100)) }},
	{"VARCHAR(40) COLLATE utf8mb4_0900_ai_ci", func(r *rand.Rand) string { return fmt.Sprint("Å-", r.IntN(50), "-x") }},
	{"TEXT", func(r *rand.Rand) string { return "t" + strings.Repeat("é", r.IntN(1<<r.IntN(9))) }},
	{"DATETIME", func(r *rand.Rand) string { return fmt.Sprintf("2027-01-%02d 10:%02d:07", 1+r.IntN(28), r.IntN(60)) }},
	{"ENUM('a','b','c')", func(r *rand.Rand) string { return string(rune('a' + r.IntN(3))) }},
}

// modelKeys are the ways to declare the column id, which the model keeps unique in any case.
var modelKeys = []string{"id INT PRIMARY KEY", "id INT NOT NULL UNIQUE", "id INT", "id INT PRIMARY KEY AUTO_INCREMENT"}

type modelColumn struct {
	name string
	modelType
}

// modelTable's rows are never modified, so a shallow clone is a snapshot.
type modelTable struct {
	key     string
	columns []modelColumn
	indexes []string
	rows    map[int]map[string]string
}

func (t modelTable) clone() modelTable {
	t.columns, t.indexes, t.rows = slices.Clone(t.columns), slices.Clone(t.indexes), maps.Clone(t.rows)
	return t
}

func (t modelTable) line(id int, separator string, spell func(string) string) string {
	values := []string{strconv.Itoa(id)}
	for _, c := range t.columns {
		values = append(values, spell(t.rows[id][c.name]))
	}
	return strings.Join(values, separator)
}

func (t modelTable) lines() (lines []string) {
	for id := range t.rows {
		lines = append(lines, t.line(id, "|", func(value string) string { return value }))
	}
	slices.Sort(lines)
	return lines
}

func literal(value string) string {
	if value == null {
		return "NULL"
	}
	return "'" + value + "'"
}

type modelDatabase map[string]modelTable

func (d modelDatabase) clone() modelDatabase {
	clone := modelDatabase{}
	for name, t := range d {
		clone[name] = t.clone()
	}
	return clone
}

type model struct {
	client
	random *rand.Rand
	tables modelDatabase
	// serial numbers names, and lastID is the highest id of any row so far.
	serial, lastID int
}

func newModel(c client, random *rand.Rand) *model {
	m := &model{client: c, random: random, tables: modelDatabase{}}
	for _, key := range modelKeys {
		m.load(m.create(key), "")
	}
	return m
}

func oneOf[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func (m *model) name(prefix string) string {
	m.serial++
	return fmt.Sprint(prefix, m.serial)
}

func (m *model) anyTable() string { return oneOf(m.random, slices.Sorted(maps.Keys(m.tables))) }

func (m *model) newColumn() modelColumn { return modelColumn{m.name("c"), oneOf(m.random, modelTypes)} }

func (m *model) valueOf(c modelColumn) string {
	if m.random.IntN(8) == 0 {
		return null
	}
	return c.value(m.random)
}

func (m *model) create(key string) string {
	name, t, declared := m.name("t"), modelTable{key: key, rows: map[int]map[string]string{}}, []string{key}
	for range 1 + m.random.IntN(4) {
		c := m.newColumn()
		t.columns, declared = append(t.columns, c), append(declared, c.name+" "+c.sql)
	}
	m.do(fmt.Sprintf("CREATE TABLE %s (%s)", name, strings.Join(declared, ", ")))
	m.tables[name] = t
	return name
}

func (m *model) fill(t modelTable, ids []int) {
	for _, id := range ids {
		t.rows[id] = map[string]string{}
		for _, c := range t.columns {
			t.rows[id][c.name] = m.valueOf(c)
		}
	}
}

func (m *model) newIDs(n int) (ids []int) {
	for range n {
		m.lastID++
		ids = append(ids, m.lastID)
	}
	return ids
}

// someRows returns a condition, and the ids of the rows that meet it.
func (m *model) someRows(t modelTable) (condition string, ids []int) {
	modulus := 2 + m.random.IntN(20)
	remainder := m.random.IntN(modulus)
	ids = slices.DeleteFunc(slices.Sorted(maps.Keys(t.rows)), func(id int) bool { return id%modulus != remainder })
	return fmt.Sprintf("MOD(id, %d) = %d", modulus, remainder), ids
}

// importOf gives the rows with some ids new values, and returns the statement that loads them.
func (m *model) importOf(name string, ids []int, options string) string {
	t := m.tables[name]
	m.fill(t, ids)
	header := []string{"id"}
	for _, c := range t.columns {
		header = append(header, c.name)
	}
	lines := []string{strings.Join(header, ",")}
	for _, id := range ids {
		lines = append(lines, t.line(id, ",", func(value string) string { return strings.ReplaceAll(value, null, `\N`) }))
	}
	label := m.name("load")
	url := m.WriteFile(m.database+"/"+label+".csv", []byte(strings.Join(lines, "\n")+"\n"))
	return fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH label = '%s'%s", name, url, label, options)
}

func (m *model) load(name, options string) map[string]string {
	return m.row(m.importOf(name, m.newIDs(1+m.random.IntN(3000)), options))
}

// correct replaces and removes some rows by a job, or else only loads.
func (m *model) correct(name string) map[string]string {
	t := m.tables[name]
	condition, ids := m.someRows(t)
	switch {
	case len(ids) < 2:
		return m.load(name, "")
	case strings.Contains(t.key, "PRIMARY") && m.random.IntN(2) == 0:
		return m.row(m.importOf(name, append(ids, m.newIDs(20)...), ", on_duplicate = 'replace'"))
	}
	for _, id := range ids {
		delete(t.rows, id)
	}
	return m.row(m.importOf(name, ids[:len(ids)/2], ", replace_where = '"+condition+"'"))
}

func (m *model) insert(name string) {
	t, ids := m.tables[name], m.newIDs(1+m.random.IntN(30))
	m.fill(t, ids)
	var rows []string
	for _, id := range ids {
		rows = append(rows, "("+t.line(id, ", ", literal)+")")
	}
	m.do("INSERT INTO " + name + " VALUES " + strings.Join(rows, ", "))
}

func (t modelTable) set(ids []int, column, value string) {
	for _, id := range ids {
		t.rows[id] = maps.Clone(t.rows[id])
		t.rows[id][column] = value
	}
}

func (m *model) update(name string) {
	t := m.tables[name]
	condition, ids := m.someRows(t)
	c := oneOf(m.random, t.columns)
	value := m.valueOf(c)
	t.set(ids, c.name, value)
	m.do(fmt.Sprintf("UPDATE %s SET %s = %s WHERE %s", name, c.name, literal(value), condition))
}

func (m *model) moveRow(name string) {
	t := m.tables[name]
	if _, ids := m.someRows(t); len(ids) > 0 {
		id := m.newIDs(1)[0]
		t.rows[id] = t.rows[ids[0]]
		delete(t.rows, ids[0])
		m.do(fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", name, id, ids[0]))
	}
}

func (m *model) remove(name string) {
	t := m.tables[name]
	condition, ids := m.someRows(t)
	for _, id := range ids {
		delete(t.rows, id)
	}
	m.do("DELETE FROM " + name + " WHERE " + condition)
}

func (m *model) migrate(name string) {
	t := m.tables[name]
	switch choice := m.random.IntN(4); {
	case choice == 0 && len(t.columns) > 1:
		i := m.random.IntN(len(t.columns))
		m.do("ALTER TABLE " + name + " DROP COLUMN " + t.columns[i].name)
		t.columns = slices.Delete(t.columns, i, i+1)
	case choice == 1 && len(t.indexes) > 0:
		m.do("DROP INDEX " + t.indexes[0] + " ON " + name)
		t.indexes = t.indexes[1:]
	case choice == 2:
		t.indexes = append(t.indexes, m.name("i"))
		m.do(fmt.Sprintf("CREATE %s INDEX %s ON %s (id)", oneOf(m.random, []string{"", "UNIQUE"}), t.indexes[len(t.indexes)-1], name))
	default:
		c := m.newColumn()
		value := m.valueOf(c)
		if c.sql == "TEXT" {
			value = null
		}
		m.do(fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s DEFAULT %s", name, c.name, c.sql, literal(value)))
		t.columns = append(t.columns, c)
		t.set(slices.Collect(maps.Keys(t.rows)), c.name, value)
	}
	m.tables[name] = t
}

// replaceTable gives the table another name, empties it or makes another in its place.
func (m *model) replaceTable(name string) {
	t := m.tables[name]
	switch m.random.IntN(3) {
	case 0:
		renamed := m.name("t")
		m.do("RENAME TABLE " + name + " TO " + renamed)
		m.tables[renamed] = t
		delete(m.tables, name)
	case 1:
		m.do("TRUNCATE " + name)
		clear(t.rows)
	default:
		m.do("DROP TABLE " + name)
		delete(m.tables, name)
		m.load(m.create(t.key), "")
	}
}

// step makes one random change.
func (m *model) step() {
	load := func(name string) { m.load(name, "") }
	correct := func(name string) { m.correct(name) }
	changes := []func(string){
		m.insert, m.update, m.update, m.moveRow, m.remove, m.remove, load, correct, correct, m.migrate, m.migrate, m.replaceTable,
	}
	oneOf(m.random, changes)(m.anyTable())
}

// requireHolds compares the client's database with a model's.
func (c client) requireHolds(want modelDatabase) {
	c.t.Helper()
	require.ElementsMatch(c.t, slices.Collect(maps.Keys(want)), c.lines("SHOW TABLES"))
	for name, t := range want {
		require.Equal(c.t, t.lines(), c.rowsOf(name), name)
		require.Equal(c.t, "OK", c.row("CHECK TABLE " + name)["Msg_text"])
		columns := []string{"id"}
		for _, column := range t.columns {
			columns = append(columns, column.name)
		}
		require.Equal(c.t, columns, c.do("SELECT * FROM "+name+" LIMIT 0").Columns)
		for _, index := range t.indexes {
			c.do("SELECT id FROM " + name + " FORCE INDEX (" + index + ") LIMIT 0")
		}
	}
}

func (c client) definitions() (all []string) {
	for _, table := range c.lines("SHOW TABLES") {
		all = append(all, c.lines("SHOW CREATE TABLE "+table)...)
	}
	return all
}
