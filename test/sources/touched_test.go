package sources_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

func TestATouchDoesNotHideAFileOfAnEarlierRelease(t *testing.T) {
	t.Run("once it was skipped", func(t *testing.T) {
		c := connect(t, shared.Get(t), keyless)
		c.loadAsEarlierRelease("1.csv", numbered(0, 2))
		c.load(c.url("*.csv"), "skip_loaded")
		c.setTime("1.csv", 2)
		c.write("2.csv", numbered(2, 3))
		c.load(c.url("*.csv"), "skip_loaded")
		c.requireCount(3)
	})
	t.Run("at once", func(t *testing.T) {
		c := connect(t, shared.Get(t), keyless)
		c.loadAsEarlierRelease("1.csv", numbered(0, 2))
		c.setTime("1.csv", 2)
		c.load(c.write("2.csv", numbered(2, 3)), "")
		c.refused(importOf(c.url("*.csv"), "skip_loaded"), "may already hold", "mark_loaded")
		c.run(importOf(c.url("*.csv"), "mark_loaded"), importOf(c.url("*.csv"), "skip_loaded"))
		c.load(c.write("1.csv", numbered(3, 4)), "")
		c.requireCount(4)
	})
}

func (c *client) setTime(name string, day int) {
	require.NoError(c.t, os.Chtimes(c.path(name), time.Time{}, time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)))
}

// loadAsEarlierRelease leaves table t as after the conversion of a record of 0.5.0. No archive in test/upgrade can
// hold one of a local file, since that goes by its inode.
func (c *client) loadAsEarlierRelease(name, content string) {
	t, ctx, url := c.t, c.t.Context(), c.write(name, content)
	c.run("CREATE TABLE other LIKE t", "IMPORT INTO other FROM '"+url+"'")
	c.setTime(name, 1)
	job, err := strconv.ParseUint(c.load(url, "")["job_id"], 10, 64)
	require.NoError(t, err)

	_, txns := c.asMember()
	tx, err := txns.Begin(ctx)
	require.NoError(t, err)
	defer tx.Rollback()
	timeless, prefix := c.historyKeys(tx, "other"), ""
	for suffix, key := range c.historyKeys(tx, "t") {
		if suffix[0] == 'j' {
			prefix = string(key[:codec.PrefixLen])
		} else if timeless[suffix] != nil {
			require.NoError(t, tx.Delete(key, nil))
		}
	}
	head := map[string]any{"Job": job, "First": []byte(url), "Last": []byte(url)}
	for suffix, value := range map[string]any{"v": true, "h" + url + "\x00": head} {
		encoded, err := wire.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, tx.Put([]byte(prefix+suffix), encoded))
	}
	require.NoError(t, tx.Commit(ctx))
}

// historyKeys returns those of a table's loaded files, by what follows their prefix.
func (c *client) historyKeys(tx *txn.Txn, name string) map[string][]byte {
	table, err := tx.View().Find(catalog.Name{Database: c.name, Table: name})
	require.NoError(c.t, err)
	keys := map[string][]byte{}
	for scan := tx.Scan(txn.Range{Table: table.ID, Index: schema.LoadedFilesID}); ; {
		key, _, err := scan.Next(c.t.Context())
		if errors.Is(err, io.EOF) {
			return keys
		}
		require.NoError(c.t, err)
		keys[string(key[codec.PrefixLen:])] = bytes.Clone(key)
	}
}
