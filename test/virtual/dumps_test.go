package virtual

import (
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
