package backup_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// alone returns a small cluster of the test's own, since large writes would hold up a shared catalog.
func alone(t *testing.T) client {
	t.Parallel()
	return connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}))
}

// enumOf is a type whose labels take about so many bytes, and hardly compress.
func enumOf(size int) string {
	var labels []string
	for ; size > 0; size -= len(labels[0]) {
		labels = append(labels, rand.Text()+rand.Text()+rand.Text()+rand.Text())
	}
	return "ENUM('" + strings.Join(labels, "','") + "')"
}

func TestAMigrationOfAHugeDefinitionEndsOrIsRefused(t *testing.T) {
	c := alone(t)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, hub INT, a " + enumOf(800_000) + ")")
	c.refuses("ALTER TABLE t ADD b "+enumOf(4_500_000)+", ADD INDEX (hub)", "too long to run as a job")
	c.do("ALTER TABLE t ADD b "+enumOf(1_900_000)+", ADD INDEX (hub)", "DROP TABLE t")
}

func TestALongErrorStillEndsItsJob(t *testing.T) {
	c := alone(t)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, v LONGTEXT)", "INSERT INTO t VALUES (4711, REPEAT('x', 1000000))")
	c.refuses("ALTER TABLE t ADD g BLOB AS (UUID_TO_BIN(v))", "4711")
	require.Less(t, len(c.row("SHOW IMPORT JOBS")["error"]), 20_000)
}

func TestADatabaseOfHugeDefinitionsIsDroppedAndRestored(t *testing.T) {
	c := alone(t)
	for i := range 9 {
		c.do(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, a %s)", i, enumOf(1_000_000)))
	}
	c.do("BACKUP DATABASE $db TO 'file://b'", "DROP DATABASE $db", "RESTORE DATABASE $db FROM 'file://b'")
	require.Len(t, c.lines("SHOW TABLES FROM $db"), 9)
}

func TestADatabaseRestoresWhateverItsDefinitionsTake(t *testing.T) {
	c := alone(t)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, a " + enumOf(3_000_000) + ")")
	for i := range 10 {
		c.do(fmt.Sprintf("CREATE TABLE t%d LIKE t", i))
	}
	c.do("INSERT INTO t (id) VALUES (7)", "BACKUP DATABASE $db TO 'file://b'")
	c.do("RESTORE DATABASE $db FROM 'file://b' WITH dry_run", "RESTORE DATABASE $db AS back FROM 'file://b'")
	require.Len(t, c.lines("SHOW TABLES FROM back"), 11)
	c.do("IMPORT INTO back.t FROM '" + c.WriteFile("a.csv", []byte("id\n8\n")) + "'")
	require.Equal(t, []string{"7", "8"}, c.lines("SELECT id FROM back.t ORDER BY id"))
}

func TestATableWithANameplateIsLikeAnyOther(t *testing.T) {
	c := withHooks(t)
	tables := []string{"loaded", "altered", "renamed", "dropped", "rewritten", "truncated", "idle"}
	for _, table := range tables {
		c.do("CREATE TABLE "+table+" (id INT PRIMARY KEY, v INT)", "INSERT INTO "+table+" VALUES (1, 1)")
	}
	c.do("BACKUP DATABASE $db TO 'file://b'")
	defer c.Hook("nameplates").Release()
	restored := c.row("RESTORE DATABASE $db AS back FROM 'file://b'")
	back := c.in(2, "back")
	require.Equal(t, c.contents(), back.contents())
	back.refuses("CREATE TABLE idle (id INT)", "already exists")
	back.refuses("SELECT * FROM idle AS OF '"+restored["created"]+"'", "idle")

	load := back.row("IMPORT INTO loaded FROM '" + c.WriteFile("a.csv", []byte("id,v\n2,2\n")) + "'")
	back.do("UNDO IMPORT JOB "+load["job_id"], "CREATE UNIQUE INDEX v ON altered (v)", "RENAME TABLE renamed TO aside", "RENAME TABLE aside TO renamed",
		"DROP TABLE dropped", "UNDROP TABLE dropped", "ALTER TABLE rewritten FORCE", "TRUNCATE truncated", "INSERT INTO truncated VALUES (1, 1)")
	for _, table := range tables {
		require.Equal(t, []string{"1|1"}, back.lines("SELECT * FROM "+table), table)
		require.Equal(t, []string{"1|1"}, back.lines("SELECT * FROM "+table+" AS OF '"+restored["finished"]+"'"), table)
	}
	back.do("BACKUP DATABASE back TO 'file://again'", "DROP DATABASE back")
	c.do("RESTORE DATABASE back FROM 'file://again'")
	require.Equal(t, []string{"1|1"}, c.lines("SELECT * FROM back.idle"))
}
