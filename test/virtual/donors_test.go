package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARebuiltTableWhoseSourceIsGoneAsksForAllItsFiles(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 2}, func(t *testing.T, c *Cluster) {
		db := c.Nodes[0].DB("")
		c.WriteFile("in/1.csv", "id\n1\n")
		c.WriteFile("in/2.csv", "id\n2\n")
		c.WriteFile("new.csv", "id\n3\n")
		execute(t, db, "CREATE DATABASE d", "SET GLOBAL version_retention_seconds = 1",
			"CREATE TABLE d.keyed (id INT PRIMARY KEY)", "CREATE TABLE d.keyless (id INT)", "CREATE TABLE d.prompt (id INT)")
		standing := func(table string) string { return "IMPORT INTO " + table + " FROM 'file://in/*.csv' WITH skip_loaded" }
		rebuild := func(table string) {
			execute(t, db, "CREATE TABLE d.fresh LIKE "+table, "INSERT INTO d.fresh SELECT * FROM "+table+" WHERE id > 1",
				"RENAME TABLE "+table+" TO d.old, d.fresh TO "+table, "DROP TABLE d.old")
		}
		for _, table := range []string{"d.keyed", "d.keyless", "d.prompt"} {
			execute(t, db, standing(table))
			rebuild(table)
		}
		execute(t, db, "IMPORT INTO d.prompt FROM 'file://new.csv'")
		time.Sleep(3 * time.Minute) // the dropped tables expire

		for _, table := range []string{"d.keyed", "d.keyless"} {
			_, err := db.Exec("IMPORT INTO " + table + " FROM 'file://in/1.csv' WITH skip_loaded")
			require.ErrorContains(t, err, "whose files it does not know")
			execute(t, db, "IMPORT INTO "+table+" FROM 'file://in/*.csv' WITH mark_loaded", standing(table))
			require.Equal(t, []string{"2"}, lines(t, db, "SELECT id FROM "+table))
		}

		// This one had taken the files in, and hands them on.
		rebuild("d.prompt")
		c.WriteFile("newer.csv", "id\n4\n")
		execute(t, db, "IMPORT INTO d.prompt FROM 'file://newer.csv'")
		_, err := db.Exec(standing("d.prompt"))
		require.ErrorContains(t, err, "had loaded")
	})
}
