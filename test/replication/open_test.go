package replication

import (
	"errors"
	"testing"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

func TestAnImportIsPublishedThoughItsOnlyFilesWereDamagedSinceTheirCheck(t *testing.T) {
	c := start(t, testcluster.Options{Nodes: 1, Shards: 1, Hooks: true})
	held, db, statement, outcome := c.Hook("before-publish"), c.DB(1), c.source(), make(chan error, 1)
	go func() {
		_, err := db.Exec(statement)
		outcome <- err
	}()
	held.Reached()
	c.flip(c.files(1, stagedFiles), inTheFooter)
	held.Release()
	knownbug.Open(t, "import-is-published-with-damaged-files", func() error {
		if <-outcome == nil {
			return errors.New("the import has succeeded, and its table cannot be read")
		}
		return nil
	})
}
