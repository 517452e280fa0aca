package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAnImportFailsIfItsOnlyFilesWereDamagedSinceTheirCheck(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Hooks: true})
	held, db, statement, outcome := c.Hook("before-publish"), c.DB(1), c.source(), make(chan error, 1)
	go func() {
		_, err := db.Exec(statement)
		outcome <- err
	}()
	held.Reached()
	c.flip(c.files(1, stagedFiles), inTheFooter)
	held.Release()
	require.ErrorContains(t, <-outcome, "nothing was published")

	c.exec(1, statement)
	c.verify(1)
}

func TestFilesAreCheckedAfterTheWaitForAPartner(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Hooks: true})
	c.exec(1, "CREATE TABLE other (id INT PRIMARY KEY)")
	ready, db, outcome := c.Hook("after-awaiting-partners"), c.DB(1), make(chan error, 1)
	statement := c.source() + " ALSO INTO other FROM '" + c.WriteFile("other/a.csv", []byte("id\n1\n")) + "'"
	go func() {
		_, err := db.Exec(statement)
		outcome <- err
	}()
	ready.Reached()
	c.flip(c.files(1, stagedFiles), inTheFooter)
	ready.Release()
	require.Error(t, <-outcome)

	c.exec(1, statement)
	c.verify(1)
}

func TestALoadThatCannotBeLinkedGoesWithItsTable(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Mutable: true})
	c.Hook("no-last-check-of-files") // as if the damage came just after it
	held := c.Hook("before-publish")
	c.exec(1, c.source()+" WITH detached")
	held.Reached()
	c.flip(c.files(1, stagedFiles), inTheFooter)
	held.Release()
	require.Eventually(t, func() bool {
		_, err := c.DB(1).Exec("SELECT COUNT(*) FROM t")
		return err != nil && strings.Contains(err.Error(), "is damaged")
	}, patience, 20*time.Millisecond)

	settling := c.Hook("before-settling")
	c.exec(1, "DROP TABLE t")
	c.exec(1, "SET GLOBAL version_retention_seconds = 1")
	settling.Reached()
}
