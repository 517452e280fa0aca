package upgrade

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestACopyOfOldRowsMeetsTheirFileUnderAnotherName(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Nodes: 1, Shards: 2, Hooks: true, StagesFiles: true, Binary: testcluster.Release(t, beforeOrigins)}
	c := &rolling{Cluster: testcluster.Start(t, options), t: t}
	var typed bytes.Buffer
	require.NoError(t, parquet.Write(&typed, []struct {
		ID int64 `parquet:"id"`
	}{{1}, {2}}))
	load := func(table, name string, data []byte) string {
		return fmt.Sprintf("IMPORT INTO %s FROM '%s'", table, c.WriteFile(name, data))
	}
	text := []byte("id\n3\n4\n")
	db := c.DB(1)
	query(t, db, "CREATE TABLE old (id INT)")
	query(t, db, load("old", "a.parquet", typed.Bytes()))
	query(t, db, load("old", "a.csv", text))

	c.Stop(names(c.Cluster)...)
	for _, name := range names(c.Cluster) {
		c.Member(name).Binary = testcluster.HookedBinary(t)
	}
	c.Restart(names(c.Cluster)...)
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(t, err, out)
	c.says("no upgrade is under way", "upgrade", "finish")
	db = c.DB(1)
	for _, table := range []string{"typed", "import_first", "copy_first"} {
		query(t, db, "CREATE TABLE "+table+" (id INT)")
	}

	query(t, db, load("typed", "b.parquet", typed.Bytes()))
	_, err = db.Exec("IMPORT INTO typed FROM TABLE old")
	assert.ErrorContains(t, err, "already copied")

	someJobWaits := func() bool { return len(query(t, db, "SHOW IMPORT QUEUE").Records("")) > 0 }
	start := func(statement string) <-chan error {
		done := make(chan error, 1)
		go func() {
			_, err := db.Exec(statement)
			done <- err
		}()
		return done
	}

	// The import has opened the ledger, and enters its file only once the copy has looked.
	read := c.Hook("after-reading-files")
	importing := start(load("import_first", "b.csv", text))
	read.Reached()
	copying := start("IMPORT INTO import_first FROM TABLE old")
	require.Eventually(t, func() bool {
		return len(copying) > 0 || someJobWaits()
	}, time.Minute, 20*time.Millisecond)
	read.Release()
	assert.NoError(t, <-importing)
	assert.ErrorContains(t, <-copying, "already copied")

	publishing := c.Hook("before-publish")
	copying = start("IMPORT INTO copy_first FROM TABLE old")
	publishing.Reached()
	importing = start(load("copy_first", "c.csv", text))
	require.Eventually(t, func() bool { return len(importing) > 0 || someJobWaits() }, time.Minute, 20*time.Millisecond)
	publishing.Release()
	assert.NoError(t, <-copying)
	assert.ErrorContains(t, <-importing, "already loaded")
}
