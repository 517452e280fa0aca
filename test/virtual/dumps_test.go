package virtual

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDropBackupsReadsItsTimeInUTCInEveryZone(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
		db := c.Nodes[0].DB("")
		db.SetMaxOpenConns(1) // for the session's zone
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "BACKUP DATABASE d TO 'file://b'")
		time.Sleep(time.Minute)
		execute(t, db, "SET time_zone = '-08:00'", "SET @cut = UTC_TIMESTAMP() - INTERVAL 6 HOUR")
		for _, earlier := range []string{"@cut", "UTC_TIMESTAMP() - INTERVAL 6 HOUR", "NOW() - INTERVAL 6 HOUR"} {
			require.Empty(t, lines(t, db, "DROP BACKUPS IN 'file://b' BEFORE "+earlier+" WITH drop_last"), earlier)
		}
		require.Len(t, lines(t, db, "DROP BACKUPS IN 'file://b' BEFORE NOW() WITH drop_last"), 1)
		require.Equal(t, []string{"-08:00"}, lines(t, db, "SELECT @@time_zone"))
	})
}

// mysqldump --all-databases reads them.
func TestTheHelpTablesAreEmpty(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
		require.Empty(t, lines(t, c.Nodes[0].DB(""), "SELECT * FROM mysql.help_topic"))
	})
}

var viewsOfTwoTables = []string{
	"SELECT id FROM parcels WHERE EXISTS (SELECT 1 FROM scans WHERE scans.id = parcels.id AND status = 1)",
	"SELECT id, scan FROM parcels NATURAL JOIN scans",
	"SELECT scan, status FROM parcels p JOIN scans s FORCE INDEX (PRIMARY) ON s.id = p.id",
	"SELECT d.scans.scan, status FROM parcels JOIN d.scans USING (id)",
	"SELECT id FROM parcels WHERE id IN (SELECT id FROM scans)",
}

func withViews(t *testing.T, queries []string, play func(t *testing.T, c *Cluster, db *sql.DB)) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
		for _, name := range []string{"d", "restored"} {
			execute(t, c.Nodes[0].DB(""), "CREATE DATABASE "+name)
			execute(t, c.Nodes[0].DB(name), "CREATE TABLE parcels (id INT PRIMARY KEY, status INT)", "INSERT INTO parcels VALUES (1, 1), (2, 0), (3, 1)",
				"CREATE TABLE scans (scan INT PRIMARY KEY, id INT, note INT)", "INSERT INTO scans VALUES (10, 1, 0), (20, 2, 0)")
		}
		db := c.Nodes[0].DB("d")
		for i, query := range queries {
			execute(t, db, fmt.Sprintf("CREATE VIEW v%d AS %s", i, query))
		}
		play(t, c, db)
	})
}

func TestAViewWhoseColumnIsGoneReadsNoOther(t *testing.T) {
	withViews(t, viewsOfTwoTables, func(t *testing.T, _ *Cluster, db *sql.DB) {
		execute(t, db, "ALTER TABLE scans RENAME COLUMN id TO parcel")
		for i, query := range viewsOfTwoTables {
			_, err := db.Exec(fmt.Sprint("SELECT * FROM v", i))
			require.ErrorContains(t, err, "1356", query)
		}
	})
}

func TestADumpedViewGivesTheSameRowsInAnotherDatabase(t *testing.T) {
	queries := append(viewsOfTwoTables, "WITH parcels AS (SELECT * FROM parcels) SELECT * FROM parcels", "SELECT HEX('a\r\nb\\\\\r\n') h")
	withViews(t, queries, func(t *testing.T, c *Cluster, db *sql.DB) {
		execute(t, db, "ALTER TABLE scans ADD status INT DEFAULT 1, DROP note", "ALTER TABLE restored.scans ADD status INT DEFAULT 1, DROP note")
		var want [][]string
		for i := range queries {
			var text, ignored string
			require.NoError(t, db.QueryRow(fmt.Sprint("SHOW CREATE VIEW v", i)).Scan(&ignored, &text, &ignored, &ignored))
			execute(t, c.Nodes[0].DB("restored"), strings.ReplaceAll(text, "\r\n", "\n")) // as the mysql client reads it
			want = append(want, lines(t, db, fmt.Sprint("SELECT * FROM v", i)))
		}
		execute(t, db, "DROP DATABASE d")
		for i, query := range queries {
			require.ElementsMatch(t, want[i], lines(t, c.Nodes[0].DB("restored"), fmt.Sprint("SELECT * FROM v", i)), query)
		}
	})
}
