package model

import "fmt"

// viewsDatabase keeps the views that a fault leaves behind out of the audit's way.
const viewsDatabase = "views"

// useView points a view at one table and then at another, and reads or writes through it. Each step may go to another node.
func useView(c *client) {
	view := fmt.Sprint(viewsDatabase, ".v", c.fresh())
	define := func(verb, table string) bool {
		text := fmt.Sprintf("%s VIEW %s AS SELECT id, night, u, v FROM %s", pick(c, verb, verb+" ALGORITHM = TEMPTABLE"), view, table)
		return c.exec(&step{text: text, tables: []string{table}, observes: true, effect: unchanged})
	}
	if !define("CREATE", c.otherTable()) || !define(pick(c, "ALTER", "CREATE OR REPLACE"), c.table) {
		return
	}
	switch c.IntN(3) {
	case 0:
		c.insertFrom(c.table, view)
	case 1:
		e := edit{table: c.table, picks: c.newCondition()}
		c.write(e.step(fmt.Sprintf("DELETE FROM %s WHERE %s AND id IN (SELECT id FROM (SELECT id FROM %s WHERE %[2]s) AS picked)",
			c.table, e.picks.text, view)), "divert-writes")
	}
	seen := sight{}
	c.run(seen.step("SELECT * FROM "+view, c.table), func(session session) error {
		rows, err := session.query("SELECT * FROM %s", view)
		seen[c.table] = valuesOf(rows)
		return err
	})
	c.exec(&step{text: "DROP VIEW " + view, tables: []string{c.table}, observes: true, effect: unchanged})
}
