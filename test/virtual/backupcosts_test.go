package virtual

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupsTrafficGrowsNoFasterThanItsTables(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 2}, func(t *testing.T, c *Cluster) {
		db, tables := c.Nodes[0].DB(""), 0
		execute(t, db, "CREATE DATABASE d")
		backUp := func(upTo int) (received int64) {
			for ; tables < upTo; tables++ {
				execute(t, db, fmt.Sprintf("CREATE TABLE d.t%d (id INT PRIMARY KEY COMMENT '%s')", tables, strings.Repeat("x", 1000)))
			}
			before := c.Nodes[0].BytesReceived()
			execute(t, db, "BACKUP DATABASE d TO 'file://b' WITH full", "BACKUP DATABASE d TO 'file://b'")
			return c.Nodes[0].BytesReceived() - before
		}
		few := backUp(10)
		require.Less(t, backUp(50), 6*few)
	})
}

func TestAnIncrementalBackupFetchesOnlyTheListsOfNewFiles(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
		const files, backUp = 2500, "BACKUP TABLE d.t TO 'file://b'" // their lists take two pages
		db := c.Nodes[0].DB("")
		load := func(table string) {
			execute(t, db, "IMPORT INTO d."+table+" FROM 's3://files/n/*.csv' WITH skip_loaded")
		}
		c.WriteFile("n/first.csv", "id\n-1\n")
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
		load("t")
		execute(t, db, backUp)
		for i := range files {
			c.WriteFile(fmt.Sprint("n/", i, ".csv"), fmt.Sprint("id\n", i, "\n"))
		}
		load("t")
		before := c.Nodes[0].BytesReceived()
		execute(t, db, backUp)
		require.Less(t, c.Nodes[0].BytesReceived()-before, int64(300*files))

		execute(t, db, "RESTORE TABLE d.t AS d.back FROM 'file://b'", "DELETE FROM d.back")
		load("back")
		require.Zero(t, count(t, db, "SELECT COUNT(*) FROM d.back"))
	})
}
