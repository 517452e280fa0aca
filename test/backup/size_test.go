package backup_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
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
	c.do("BACKUP DATABASE $db TO 'file://b'")
	knownbug.Open(t, "restore-refuses-over-56-mib-of-definitions", func() error {
		_, err := c.db.Exec(c.spell("RESTORE DATABASE $db AS back FROM 'file://b'"))
		return err
	})
}
