package model

import (
	"fmt"
	"maps"
	"strings"
)

// tableNames always exist. The first two have id as their primary key, and swap their names.
var tableNames = []string{"a", "b", unkeyedTable}

// unkeyedTable makes up its own keys, so that only the reload guard keeps a row from being stored twice.
const unkeyedTable = "g"

// altering returns the step of a migration of one table.
func altering(name, text string, edit func(moment, *table), refusals ...refusal) *step {
	return &step{text: text, tables: []string{name}, refusals: refusals, effect: func(m moment) []result {
		return only(m.now.with(name, m.now[name].edited(func(t *table) { edit(m, t) })))
	}}
}

// binOf is where a state keeps the tables that this round has taken from a name. It is quoted as a folder is, since no statement sees them.
func binOf(name string, n int) string {
	return fmt.Sprintf("'%s bin %d of %s'", scratchPrefix, n, name)
}

func truncateOf(name string) *step {
	s := altering(name, "TRUNCATE TABLE "+name, func(m moment, t *table) { t.birth, t.rows, t.records, t.changes = m.step, nil, nil, nil })
	s.place.empties = []string{name}
	empty := s.effect
	s.effect = func(m moment) []result {
		dropped := 0
		for m.now[binOf(name, dropped)] != nil {
			dropped++
		}
		return only(empty(m)[0].state.with(binOf(name, dropped), m.now[name]))
	}
	return s
}

func truncate(c *client) { c.exec(truncateOf(c.table)) }

// truncateAndUndrop brings back the last table that has lost the name, and swaps it in.
func truncateAndUndrop(c *client) {
	name, back := c.table, fmt.Sprint(scratchPrefix, c.fresh())
	undrop := &step{text: fmt.Sprintf("UNDROP TABLE %s AS %s", name, back), tables: []string{name}, effect: func(m moment) []result {
		last := 0
		for m.now[binOf(name, last+1)] != nil {
			last++
		}
		next := m.now.with(back, m.now[binOf(name, last)])
		delete(next, binOf(name, last))
		return only(next)
	}}
	if c.exec(truncateOf(name)) && c.exec(undrop) {
		c.read(back)
		c.readDefinition(back)
		c.runSwap(name, back)
	}
}

// toggle adds something to the client's table, or drops it, going by the last audit. It is refused if another has been quicker.
func (c *client) toggle(flag func(*table) *bool, add, drop string) {
	name, wanted := c.table, !*flag(c.audited[c.table])
	text := fmt.Sprintf("ALTER TABLE %s %s", name, map[bool]string{true: add, false: drop}[wanted])
	isSo := func(m moment) bool { return *flag(m.now[name]) == wanted }
	s := altering(name, text, func(_ moment, t *table) { *flag(t) = wanted }, refusedIf(`^Error (1060|1061|1091)\b`, isSo))
	alter := s.effect
	s.effect = func(m moment) []result {
		if isSo(m) {
			return impossible("the table is so already")
		}
		return alter(m)
	}
	c.exec(s)
}

func toggleUniqueIndex(c *client) {
	c.toggle(func(t *table) *bool { return &t.hasUnique }, "ADD UNIQUE INDEX by_u (u)", "DROP INDEX by_u")
}

func toggleColumn(c *client) {
	c.toggle(func(t *table) *bool { return &t.hasColumn }, "ADD COLUMN extra BIT(5) NOT NULL DEFAULT 7", "DROP COLUMN extra")
}

func rewrite(c *client) {
	change := pick(c, "FORCE", "MODIFY v DECIMAL(18,0) NOT NULL DEFAULT 0, FORCE", "MODIFY v BIGINT NOT NULL DEFAULT 0, FORCE")
	c.exec(altering(c.table, fmt.Sprintf("ALTER TABLE %s %s", c.table, change), func(moment, *table) {}))
}

func swapOf(x, y string) *step {
	return &step{
		text: fmt.Sprintf("RENAME TABLE %s TO parked, %s TO %[1]s, parked TO %[2]s", x, y), tables: []string{x, y},
		place: place{empties: []string{x, y}}, refusals: []refusal{mayBeRefused(`allow_stale_copy`)},
		effect: func(m moment) []result {
			moved := func(name string) *table {
				if m.now[name] == nil {
					return nil
				}
				return m.now[name].edited(func(t *table) { t.sharesName = true })
			}
			return only(m.now.with(x, moved(y)).with(y, moved(x)))
		},
	}
}

func (c *client) runSwap(x, y string) {
	s, stale := swapOf(x, y), pick(c, "ON", "ON", "OFF")
	c.run(s, func(session session) error {
		_, err := session.exec("SET allow_stale_copy = %s", stale)
		if err == nil {
			_, err = session.exec("%s", s.text)
		}
		return err
	})
}

func swap(c *client) { c.runSwap("a", "b") }

func backupOf(name, folder string) *step {
	return &step{
		text: fmt.Sprintf("BACKUP TABLE %s TO %s", name, folder), tables: []string{name}, readsEarlier: true,
		effect: func(m moment) []result { return only(m.now.with(folder, m.read[name])) },
	}
}

func (g *game) folderOf(name string) string { return g.url("backups/" + name) }

func isFolder(name string) bool { return strings.HasPrefix(name, "'") }

// backUp adds to a table's chain of backups, and reads what it has saved.
func backUp(c *client) {
	folder := c.folderOf(c.table)
	if _, busy := c.backingUp.LoadOrStore(folder, true); busy { // which of two backups is the last would be unknown
		folder = c.folderOf(fmt.Sprint(scratchPrefix, c.fresh()))
	}
	if c.job(backupOf(c.table, folder), " WITH detached", func(reply) string { return "" }) {
		c.restore(folder)
	}
}

// scratchPrefix marks the tables and folders that last for one round.
const scratchPrefix = "scratch"

// restore returns the name of a new table that it has read, unless it has failed.
func (c *client) restore(folder string) string {
	name := fmt.Sprint(scratchPrefix, c.fresh())
	s := &step{
		text: fmt.Sprintf("RESTORE TABLE %s.%s AS %[1]s.%[3]s FROM %s", database, c.table, name, folder), tables: []string{c.table, folder}, readsEarlier: true,
		effect: func(m moment) []result {
			return only(m.now.with(name, m.read[folder].edited(func(t *table) {
				t.birth, t.changes = m.step, nil
				t.rows = mapped(t.rows, func(r row) row { return r.broughtBy(nil) })
			})))
		},
	}
	if !c.job(s, " WITH detached", func(reply) string { return "" }) {
		return ""
	}
	c.read(name)
	c.readDefinition(name)
	return name
}

// restoreAndSwap takes a table back to its last backup.
func restoreAndSwap(c *client) {
	if restored := c.restore(c.folderOf(c.table)); restored != "" {
		c.runSwap(c.table, restored)
	}
}

func withoutScratch(s state) state {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(name string, _ *table) bool { return isScratch(name) })
	return s
}
