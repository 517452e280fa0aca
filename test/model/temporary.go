package model

import "database/sql/driver"

// throughTemporary hides a table behind a copy, which it changes and reads. None of that may reach the table.
func throughTemporary(c *client) {
	name, seen := c.table, sight{}
	statements := []string{
		"CREATE TEMPORARY TABLE " + name + " SELECT id, night, u, v FROM " + name,
		"UPDATE " + name + " SET v = v + 1",
		"INSERT INTO " + name + " VALUES (-1, 0, 0, 0)",
		"DELETE FROM " + name + " WHERE id = -1",
	}
	if c.oneIn(2) {
		statements = append([]string{"BEGIN"}, statements...)
	}
	drops := c.oneIn(2)
	c.run(seen.step(statements[len(statements)-4], name), func(session session) error {
		defer session.conn.Raw(func(any) error { return driver.ErrBadConn }) //nolint:errcheck // it keeps the connection from the pool
		for _, statement := range statements {
			if _, err := session.exec("%s", statement); err != nil {
				return err
			}
		}
		rows, err := session.query("SELECT id, night, u, v - 1 AS v FROM %s", name)
		if seen[name] = valuesOf(rows); err == nil && drops {
			_, err = session.exec("DROP TABLE %s", name)
		}
		return err
	})
}
