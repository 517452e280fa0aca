package model

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bulkhead/test/virtual"
)

func unchanged(m moment) []result { return only(m.now) }

func valuesOf(rows reply) []values {
	all := mapped(rows, func(r map[string]string) values {
		return values{number(r["id"]), number(r["night"]), number(r["u"]), number(r["v"])}
	})
	slices.SortFunc(all, values.compare)
	return all
}

func difference(name string, seen, wanted []values) string {
	const shown = 6
	extra, _ := without(seen, wanted)
	missing, _ := without(wanted, seen)
	return fmt.Sprintf("of %d rows in %s it lacks %d: %v, and has %d others: %v",
		len(wanted), name, len(missing), missing[:min(len(missing), shown)], len(extra), extra[:min(len(extra), shown)])
}

// sight is the rows that a read has seen, by table. They must all be of one state.
type sight map[string][]values

func (seen sight) effect(m moment) []result {
	for name, rows := range seen {
		if wanted := m.now[name].visible(); !slices.Equal(rows, wanted) {
			return impossible("%s", difference(name, rows, wanted))
		}
	}
	return only(m.now)
}

func (seen sight) step(text string, names ...string) *step {
	return &step{text: text, tables: names, observes: true, effect: seen.effect}
}

// readWith reads some tables in one statement, with a clause after each name.
func (c *client) readWith(clause string, names []string, refusals ...refusal) *step {
	seen := sight{}
	s := seen.step(fmt.Sprint("SELECT FROM ", names, " ", clause), names...)
	s.refusals = refusals
	c.run(s, func(session session) error {
		rows, err := session.query("%s", strings.Join(mapped(names, func(name string) string {
			return fmt.Sprintf("SELECT '%s' AS name, id, night, u, v FROM %[1]s %s", name, clause)
		}), " UNION ALL "))
		for _, name := range names {
			seen[name] = valuesOf(where(rows, func(r map[string]string) bool { return r["name"] == name }))
		}
		return err
	})
	return s
}

func (c *client) read(names ...string) *step { return c.readWith("", names) }

func readByIndex(c *client) {
	c.readWith("FORCE INDEX (by_night) WHERE night >= 0", []string{c.table})
	c.readWith("FORCE INDEX (by_u) WHERE u >= 0", []string{c.table}, refusedIf(`^Error 1176\b`, func(m moment) bool { return !m.now[c.table].hasUnique }))
}

// readAsOf reads a moment of this round, and so takes its place in the history back then.
func readAsOf(c *client) {
	at := (c.began + time.Duration(c.Int64N(int64(clock()-c.began)+1))).Truncate(time.Microsecond)
	clause := fmt.Sprintf("AS OF TIMESTAMP '%s'", virtual.Epoch.Add(at).Format("2006-01-02 15:04:05.000000Z"))
	s := c.readWith(clause, tableNames, mayBeRefused(`nearest|earliest`))
	if s.outcome == done {
		s.asOf = at
	}
}

func export(c *client) {
	seen, folder := sight{}, fmt.Sprint("export-", c.fresh())
	s := seen.step(fmt.Sprintf("EXPORT INTO %s FROM TABLE %s WITH format = 'csv'", c.url(folder+"/"), c.table), c.table)
	if !c.job(s, ", detached", func(reply) string { return "" }) {
		return
	}
	var rows reply
	paths, _ := filepath.Glob(filepath.Join(c.cluster.Files, folder, "*.csv")) // the pattern is sound
	for _, path := range paths {
		text, err := os.ReadFile(path)
		lines, parseErr := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		if err != nil || parseErr != nil || len(lines) == 0 {
			c.report("%s left an unreadable file: %v, %v", s.text, err, parseErr)
			return
		}
		for _, line := range lines[1:] {
			byName := map[string]string{}
			for i, name := range lines[0] {
				byName[name] = line[i]
			}
			rows = append(rows, byName)
		}
	}
	seen[c.table] = valuesOf(rows)
}

func checkTable(c *client) {
	s := &step{text: "CHECK TABLE " + c.table, tables: []string{c.table}, observes: true, effect: unchanged}
	c.run(s, func(session session) error {
		messages, err := session.query("%s", s.text)
		if err == nil && (len(messages) != 1 || messages[0]["Msg_text"] != "OK") {
			c.report("%s says %v", s.text, messages)
		}
		return err
	})
}

func (c *client) readDefinition(name string) (definition string) {
	s := &step{text: "SHOW CREATE TABLE " + name, tables: []string{name}, observes: true}
	s.effect = func(m moment) []result {
		if t := m.now[name]; t.hasUnique != strings.Contains(definition, "by_u") || t.hasColumn != strings.Contains(definition, "extra") {
			return impossible("the table is %s", definition)
		}
		return only(m.now)
	}
	c.run(s, func(session session) error {
		shown, err := session.query("%s", s.text)
		if err == nil {
			definition = shown[0]["Create Table"]
		}
		return err
	})
	return definition
}

// auditTable looks at all that the reads of rows leave out, while nothing else runs.
func auditTable(c *client) {
	name, isWrong := c.table, "CRC32(pad) <> crc"
	if strings.Contains(c.readDefinition(name), "extra") {
		isWrong += " OR extra <> 7"
	}
	if wrong := c.ask("SELECT id FROM %s WHERE %s", name, isWrong); len(wrong) > 0 {
		c.report("in %s, these rows have %s: %v", name, isWrong, wrong)
	}
	readByIndex(c)
	checkTable(c)
}
