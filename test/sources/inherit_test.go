package sources_test

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

func TestARewrittenTableRemembersItsFiles(t *testing.T) {
	t.Parallel()
	const (
		itself = "IMPORT INTO t (id, note) FROM TABLE t"
		back   = "IMPORT INTO t (id, note) FROM TABLE aside"
		anew   = " WITH replace_where = 'id >= 0'"
	)
	for name, statements := range map[string][]string{
		"from itself":           {itself + anew},
		"from itself, twice":    {itself + anew, itself + anew},
		"doubled, then halved":  {"UPDATE t SET note = NULL", "IMPORT INTO t (id) FROM TABLE t WITH reload", "DELETE FROM t WHERE note IS NULL"},
		"from a copy":           {"IMPORT INTO aside FROM TABLE t", back + anew},
		"from a copy, emptied":  {"IMPORT INTO aside FROM TABLE t", "DELETE FROM t", back},
		"from a copy, truncate": {"IMPORT INTO aside FROM TABLE t", "TRUNCATE t", back},
		"from inserted rows":    {"INSERT INTO aside SELECT * FROM t", back + anew},
	} {
		for key, table := range map[string]string{"no key": keyless, "generated key": generatedKey} {
			t.Run(name+", "+key, func(t *testing.T) {
				c := connect(t, shared.Get(t), table, "ALTER TABLE t ALTER COLUMN note SET DEFAULT ('copied')", "CREATE TABLE aside LIKE t")
				url := c.write("a.csv", numbered(0, 5))
				c.load(url, "")
				for _, statement := range statements {
					c.lines("%s", statement)
				}
				c.requireCount(5)
				require.Equal(t, "0", c.load(url, "skip_loaded")["rows"])
				c.refused(importOf(url, ""), "already loaded")
				c.requireCount(5)
			})
		}
	}
}

func TestRowsThatAStatementRenumberedKeepTheirFileOut(t *testing.T) {
	t.Parallel()
	const (
		shift  = "UPDATE t SET k = k + 1000000"
		again  = "INSERT INTO t (id, note) SELECT id, 'again' FROM t"
		first  = "DELETE FROM t WHERE note <> 'again'"
		ownIDs = "k,id,note\n1,1,a\n2,2,b\n3,3,c\n4,4,d\n5,5,e\n"
	)
	swap := []string{"IMPORT INTO aside FROM TABLE t", "RENAME TABLE t TO old, aside TO t"}
	for name, move := range map[string]struct {
		table, file string
		statements  []string
	}{
		"an update":                    {generatedKey, numbered(0, 5), []string{shift}},
		"an update in a transaction":   {generatedKey, numbered(0, 5), []string{"BEGIN", "SAVEPOINT s", shift, "ROLLBACK TO s", shift, "COMMIT"}},
		"an upsert":                    {generatedKey, numbered(0, 5), []string{"INSERT INTO t (k) VALUES (1), (2), (3), (4), (5) ON DUPLICATE KEY UPDATE k = k + 1000000"}},
		"an insert":                    {generatedKey, numbered(0, 5), []string{again, first}},
		"an insert, with no key":       {keyless, numbered(0, 5), []string{again, first}},
		"through another table":        {keyless, numbered(0, 5), []string{"INSERT INTO aside SELECT * FROM t", "DELETE FROM t", "REPLACE INTO t SELECT * FROM aside"}},
		"own ids, an update":           {generatedKey, ownIDs, []string{shift}},
		"own ids, an insert":           {generatedKey, ownIDs, []string{again, first}},
		"own ids, a copy":              {generatedKey, ownIDs, []string{"IMPORT INTO t (id, note) FROM TABLE t WITH replace_where = 'id >= 0'"}},
		"own ids, a copy to another":   {generatedKey, ownIDs, []string{"ALTER TABLE aside AUTO_INCREMENT = 100", "IMPORT INTO aside (id, note) FROM TABLE t", swap[1]}},
		"own ids, an update is copied": {generatedKey, ownIDs, append([]string{shift}, swap...)},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), move.table, "CREATE TABLE aside LIKE t")
			c.db.SetMaxOpenConns(1)
			url := c.write("a.csv", move.file)
			c.load(url, "")
			for _, statement := range move.statements {
				c.lines("%s", statement)
			}
			c.load(c.write("b.csv", "id\n9\n"), "")
			for _, options := range []string{"", "dry_run"} {
				c.refused(importOf(url, options), "already loaded")
			}
			require.Equal(t, "0", c.load(url, "skip_loaded")["rows"])
			c.requireCount(6)
			require.Equal(t, "5", c.load(url, "reload")["rows"])
		})
	}
}

func TestAFileLoadsAgainIfNothingCanHaveRenumberedItsRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	c.db.SetMaxOpenConns(1)
	own := c.write("own.csv", "k,id\n1,-1\n2,-2\n")
	c.load(own, "")
	c.lines("INSERT INTO t (id) SELECT -3 FROM t WHERE k = 1")
	require.Equal(t, "2", c.load(own, "on_duplicate = 'replace'")["rows"], "it adds no row")

	url := c.write("a.csv", numbered(0, 5))
	c.load(url, "")
	for _, statement := range []string{
		"UPDATE t SET note = 'x', k = k", "INSERT INTO t (id) VALUES (-4)", "INSERT INTO t (id) SELECT id FROM t WHERE id = 77",
		"BEGIN", "UPDATE t SET k = k + 1000000", "ROLLBACK", "DELETE FROM t WHERE id >= 0",
	} {
		c.lines("%s", statement)
	}
	require.Equal(t, "5", c.load(url, "")["rows"])
}

func TestTransactionsThatRenumberOtherRowsDoNotConflict(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	c.load(c.write("a.csv", "k\n1\n2\n"), "")
	var open []*sql.Tx
	for k := 1; k <= 2; k++ {
		tx, err := c.db.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelSerializable})
		require.NoError(t, err)
		_, err = tx.ExecContext(t.Context(), fmt.Sprint("UPDATE t SET k = k + 10 WHERE k = ", k))
		require.NoError(t, err)
		open = append(open, tx)
	}
	for _, tx := range open {
		require.NoError(t, tx.Commit())
	}
	require.Equal(t, []string{"11", "12"}, c.lines("SELECT k FROM t ORDER BY k"))
}

// asMember connects as a node does.
func (c *client) asMember() (*catalog.Catalog, *txn.Client) {
	t := c.t
	tls, err := c.cluster.Local.Certs().Member()
	require.NoError(t, err)
	member := wire.NewClient(tls)
	t.Cleanup(func() { member.Close() })
	metas, err := catalog.Connect(t.Context(), catalog.Config{Metas: c.cluster.Local.MetaAddrs(), Client: member, Dir: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { metas.Close() })
	return metas, txn.NewClient(metas, member)
}

// recordBytes sums the table's records of loaded files, which no statement shows.
func (c *client) recordBytes(name string) (size int) {
	t, ctx := c.t, c.t.Context()
	_, txns := c.asMember()
	tx, err := txns.Begin(ctx)
	require.NoError(t, err)
	defer tx.Rollback()
	table, err := tx.View().Find(catalog.Name{Database: c.name, Table: name})
	require.NoError(t, err)
	for scan := tx.Scan(txn.Range{Table: table.ID, Index: schema.LoadedFilesID}); ; {
		_, value, err := scan.Next(ctx)
		if errors.Is(err, io.EOF) {
			return size
		}
		require.NoError(t, err)
		size += len(value)
	}
}

func TestCopiesToAndFroDoNotMultiplyTheRecordsOfFiles(t *testing.T) {
	const files, rounds, bytesEach = 4200, 5, 320 // more than one transaction takes
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE aside LIKE t")
	for i := range files {
		c.write(fmt.Sprintf("%d.csv", i), numbered(i, i+1))
	}
	c.load(c.url("*.csv"), "")
	once := c.recordBytes("t")
	c.lines("IMPORT INTO aside FROM TABLE t")
	inherited := c.recordBytes("aside")
	t.Log(once/files, "bytes of values for each file")
	most := files * (bytesEach*11/10 + len(c.url("1000.csv")))
	require.LessOrEqual(t, max(once, inherited), most)
	c.lines("IMPORT INTO t FROM TABLE aside WITH replace_where = 'id >= 0'")
	returned := c.recordBytes("t")
	require.InEpsilon(t, once, returned, 0.01)
	for round := range rounds {
		c.lines("IMPORT INTO aside FROM TABLE t WITH replace_where = 'id >= 0'")
		c.load(c.write(fmt.Sprintf("late-%d.csv", round), numbered(files+round, files+round+1)), "")
		c.lines("IMPORT INTO aside FROM TABLE t WITH replace_where = 'id >= 0'")
		c.lines("IMPORT INTO t FROM TABLE aside WITH replace_where = 'id >= 0'")
	}
	require.InEpsilon(t, inherited, c.recordBytes("aside"), 0.1)
	require.InEpsilon(t, returned, c.recordBytes("t"), 0.1)
	require.LessOrEqual(t, c.recordBytes("aside"), most)
	require.LessOrEqual(t, c.recordBytes("t"), most)
	for _, table := range []string{"t", "aside"} {
		require.Equal(t, "0", c.job("IMPORT INTO %s FROM '%s' WITH skip_loaded", table, c.url("*.csv"))["rows"])
	}
	c.requireCount(files + rounds)
}

func TestUndoingCopiesForgetsNoFileWhoseRowsAreLeft(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{2, 10} {
		c := connect(t, shared.Get(t), keyless, "CREATE TABLE aside LIKE t")
		url := c.write("a.csv", numbered(0, 5))
		c.job("IMPORT INTO aside FROM '%s'", url)
		var jobs []string
		for range copies {
			jobs = append(jobs, c.job("IMPORT INTO t FROM TABLE aside WITH reload")["job_id"])
		}
		for i, job := range jobs {
			if i != 1 {
				c.run("UNDO IMPORT JOB " + job)
			}
		}
		c.refused(importOf(url, ""), "a.csv", "reload")
		c.requireCount(5)
		if copies == 2 {
			c.run("UNDO IMPORT JOB " + jobs[1])
			require.Equal(t, "5", c.load(url, "skip_loaded")["rows"])
		}
	}
}

// Twenty loads are more than a file has marks.
func TestUndoingAllLoadsOfAFileButOneDoesNotForgetIt(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	url := c.write("a.csv", numbered(0, 5))
	var jobs []string
	for range 20 {
		jobs = append(jobs, c.load(url, "reload")["job_id"])
	}
	for _, job := range slices.Delete(jobs, 1, 2) {
		c.run("UNDO IMPORT JOB " + job)
	}
	c.refused(importOf(url, ""), "a.csv", "reload")
}
