package sources_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

const (
	upsert = "IMPORT INTO t (id, note) FROM TABLE staging WITH on_duplicate = 'replace'"

	bareStaging     = "CREATE TABLE staging (id INT, note TEXT)"
	keyedStaging    = "CREATE TABLE staging (id INT PRIMARY KEY, note TEXT)"
	numberedStaging = "CREATE TABLE staging (k INT AUTO_INCREMENT PRIMARY KEY, id INT, note TEXT)"
	uniqueStaging   = "CREATE TABLE staging (k INT AUTO_INCREMENT PRIMARY KEY, id INT UNIQUE, note TEXT)"

	// ownRow keeps a copy from passing because it replaces all of the table.
	ownRow = "INSERT INTO t VALUES (-1, 'own')"
)

// inEachWayOfWriting runs a test with writes as transactions, as jobs, and as jobs from a query.
func inEachWayOfWriting(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	for way, hooks := range map[string][]string{"transactions": nil, "jobs": {"write-as-job", "delete-as-job", "backfill-any-rows"}, "queries": {"divert-writes"}} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Hooks: true})
			for _, hook := range hooks {
				defer cluster.Hook(hook).Release()
			}
			test(t, cluster)
		})
	}
}

func TestAStandingCopyGoesOnWhileItsSourceKeepsItsKeys(t *testing.T) {
	const load, insert = "LOAD", "INSERT INTO staging (id) VALUES (NIGHT)"
	const clean, shift, empty = "UPDATE staging SET note = 'NIGHT'", "UPDATE staging SET id = id + 100", "DELETE FROM staging"
	inEachWayOfWriting(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, steps := range map[string][]string{
			"cleaned":                {bareStaging, empty, load, clean},
			"cleaned and kept":       {bareStaging, load, clean},
			"written":                {bareStaging, empty, insert},
			"keys cleaned":           {bareStaging, empty + " WHERE id > 0", load, shift},
			"keyed, keys cleaned":    {keyedStaging, empty + " WHERE id > 0", load, shift},
			"keyed, cleaned":         {keyedStaging, clean, "INSERT INTO staging (id) SELECT NIGHT"},
			"keyed, by an anti-join": {keyedStaging, "INSERT INTO staging (id) SELECT n FROM (SELECT NIGHT AS n) d LEFT JOIN staging ON id = n WHERE id IS NULL"},
			"keyed, counted on":      {keyedStaging, "INSERT INTO staging SELECT (SELECT IFNULL(MAX(id), 0) FROM staging) + 1, NIGHT IN (SELECT id FROM staging)"},
			"numbered":               {numberedStaging, empty, load},
			"numbered and kept":      {numberedStaging, load},
			"numbered and written":   {numberedStaging, empty + " WHERE k > 0", insert},
			"numbered and rolling":   {numberedStaging, insert, empty + " WHERE id < NIGHT"},
			"unique":                 {uniqueStaging, insert, clean},
		} {
			t.Run(name, func(t *testing.T) {
				c := connect(t, cluster, notes, ownRow, steps[0])
				for night := 1; night <= 3; night++ {
					file := intoStaging(c.write(fmt.Sprint(night, ".csv"), numbered(night, night+2)))
					for _, step := range steps[1:] {
						c.run(strings.NewReplacer(load, file, "NIGHT", fmt.Sprint(night)).Replace(step))
					}
					c.run(upsert)
					require.Empty(t, c.lines("SELECT id FROM staging EXCEPT SELECT id FROM t"))
				}
				c.run(upsert)
			})
		}
	})
}

func TestOnlyARenumberingSinceTheLastCopyStopsTheNext(t *testing.T) {
	inEachWayOfWriting(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for name, change := range map[string]string{
			"an update": "UPDATE staging SET id = id + 10",
			"a copy":    "IMPORT INTO staging (id, note) SET id = id + 10 FROM TABLE staging WITH replace_where = 'id > 0'",
		} {
			t.Run(name, func(t *testing.T) {
				for _, table := range []string{bareStaging, keyedStaging, numberedStaging} {
					c := connect(t, cluster, notes, ownRow, table, "INSERT INTO staging (id) VALUES (1)", "UPDATE staging SET id = 2", upsert, upsert, change)
					c.refused(upsert, "already copied", "reload")
					c.run("DELETE FROM t WHERE id = 2", upsert, upsert)
				}
			})
		}
	})
}

func TestAnInsertMakesNewRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging, "INSERT INTO staging (id) VALUES (1)", upsert)
	c.run("INSERT INTO staging SELECT id + 10, note FROM staging", "DELETE FROM staging WHERE id = 1", upsert)
	require.Equal(t, []string{"1", "11"}, c.lines("SELECT id FROM t ORDER BY id"))
}

func TestARenumberingThatACopyDidNotSeeStopsTheNext(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging, "INSERT INTO staging (id) VALUES (1)", "UPDATE staging SET id = 2")
	tx, err := c.db.Begin()
	require.NoError(t, err)
	_, err = tx.Exec("UPDATE staging SET id = 3")
	require.NoError(t, err)
	c.run(upsert)
	require.NoError(t, tx.Commit())
	c.refused(upsert, "reload")
	c.run(fromStaging+" WHERE id = 9", fromStaging+" WHERE id = 9 WITH replace_where = 'id = 9'")
	c.refused(upsert, "reload")
}

func TestAJobThatRenumbersItsSourceDuringACopyStopsTheNext(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Hooks: true})
	defer cluster.Hook("write-as-job").Release()
	c := connect(t, cluster, notes, keyedStaging, "INSERT INTO staging (id) VALUES (1)")
	publishing, updated := cluster.Hook("before-publish"), make(chan error, 1)
	go func() {
		_, err := c.query("UPDATE staging SET id = 2")
		updated <- err
	}()
	publishing.Reached()
	id := c.job(upsert + ", detached")["job_id"]
	has := func(column, value string) func() bool {
		return func() bool { return c.job("SHOW IMPORT JOB %s", id)[column] == value }
	}
	require.Eventually(t, has("rows", "1"), time.Minute, 10*time.Millisecond)
	publishing.Release()
	require.NoError(t, <-updated)
	require.Eventually(t, has("state", "succeeded"), time.Minute, 10*time.Millisecond)
	require.Equal(t, []string{"1"}, c.lines("SELECT id FROM t"))
	c.refused(upsert, "reload")
}

func TestAMigrationOfItsSourcesValuesStopsASecondCopy(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id CHAR(9) PRIMARY KEY, note TEXT)", "CREATE TABLE staging (id CHAR(9), note TEXT)",
		"INSERT INTO staging VALUES ('007', '1')", ownRow, upsert, "ALTER TABLE staging MODIFY note INT", upsert, "ALTER TABLE staging MODIFY id INT")
	c.refused(upsert, "reload")
}

func TestACorrectionOfItsSourceStopsASecondCopyUnderAnotherKey(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, uniqueStaging, "INSERT INTO staging (k, id) VALUES (1, 1)", upsert)
	c.run(intoStaging(c.write("a.csv", "k,id\n1,2\n")) + " WITH on_duplicate = 'replace'")
	c.refused(upsert, "reload")
}

func TestARenumberingOutlastsARestore(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, uniqueStaging, "INSERT INTO staging (id) VALUES (1)", upsert, "UPDATE staging SET id = 2")
	place := "'" + c.url("backup") + "'"
	c.run("BACKUP DATABASE " + c.name + " TO " + place)
	for _, table := range []string{"t", "staging"} {
		c.run("DROP TABLE "+table, "RESTORE TABLE "+c.name+"."+table+" FROM "+place)
	}
	c.refused(upsert, "reload")
}

func TestARestoredSourceIsNotCopiedTwice(t *testing.T) {
	t.Parallel()
	const standing = "IMPORT INTO t (k, id) FROM TABLE staging WITH on_duplicate = 'skip'"
	for key, steps := range map[string][]string{
		"k":  {"UPDATE staging SET k = k + 10"},
		"id": {"UPDATE staging SET id = id + 10", "CREATE UNIQUE INDEX later ON staging (id)"},
	} {
		t.Run("by "+key, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (k INT, id INT, PRIMARY KEY ("+key+"))", numberedStaging)
			place := "'" + c.url("backup") + "'"
			c.run("CREATE TABLE source SELECT 1 AS k, 1 AS id UNION SELECT 2, 2", "IMPORT INTO staging (k, id) FROM TABLE source WHERE id > 0", standing)
			c.run(steps...)
			c.refused(standing, "already copied", "reload")
			c.run("BACKUP DATABASE " + c.name + " TO " + place)
			for _, table := range []string{"t", "staging"} {
				c.run("DROP TABLE "+table, "RESTORE TABLE "+c.name+"."+table+" FROM "+place)
			}
			c.refused(standing, "already copied", "reload")
			c.run("DELETE FROM t", standing, standing)
		})
	}
}

func TestARenumberedNightReplacesNoOtherAfterARestoreOrASwap(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "incremental", "swap"} {
		t.Run(way, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)")
			night := func(first int) string {
				return importOf(c.write(fmt.Sprint(first, ".csv"), numbered(first, first+2)), "on_duplicate = 'replace'")
			}
			place := "'" + c.url("backup") + "'"
			c.run(night(3), night(5))
			if way == "incremental" { // this note must not hide the next
				c.run("INSERT INTO t (id) SELECT 9", "BACKUP TABLE t TO "+place)
			}
			c.run("UPDATE t SET id = id - 2 ORDER BY id")
			if way != "incremental" {
				c.run(night(11))
			}
			if way == "swap" {
				c.run("CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh)
			} else {
				c.run("BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
			}
			c.refused(night(3), "already loaded", "reload")
			c.run(night(11))
		})
	}
}

func TestAReplaceThatKeepsItsKeysStopsNoCopy(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, ownRow, keyedStaging, "INSERT INTO staging (id) VALUES (1)", upsert)
	c.run("REPLACE INTO staging SELECT id, 'new' FROM staging", upsert)
	require.Equal(t, []string{"-1|own", "1|new"}, c.lines("SELECT * FROM t ORDER BY id"))
}

func TestAnUndoInItsSourceStopsASecondCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true})
	defer cluster.Hook("write-as-job").Release()
	defer cluster.Hook("delete-as-job").Release()
	undoOf := func(c *client, statement string) string {
		c.run(statement)
		jobs, err := c.query("SHOW IMPORT JOBS")
		require.NoError(t, err)
		var ids []string
		for _, job := range jobs.Records(null) {
			ids = append(ids, job["job_id"])
		}
		return "UNDO IMPORT JOB " + c.lines("SELECT GREATEST(0, %s)", strings.Join(ids, ","))[0]
	}
	c := connect(t, cluster, notes, keyedStaging, "INSERT INTO staging (id) VALUES (1)")
	undo := undoOf(c, "UPDATE staging SET id = 2")
	c.run(upsert, undo)
	c.refused(upsert, "reload")
	c.run(undoOf(c, "DELETE FROM staging"))
	c.refused(upsert, "reload")
}

func TestAStandingCopyByAColumnWithNoKeyGoesOnBesideInserts(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, ownRow, numberedStaging, "INSERT INTO staging (id) VALUES (1)", upsert, "INSERT INTO staging (id) VALUES (2)")
	c.run(upsert)
	c.requireCount(3)
}

func TestAStandingCopyGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	const standing = fromStaging + " WITH on_duplicate = 'skip'"
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note VARCHAR(20) PRIMARY KEY)",
		"CREATE TABLE staging (id INT PRIMARY KEY, note VARCHAR(20) NOT NULL UNIQUE)")
	place := "'" + c.url("backup") + "'"
	c.run(intoStaging(c.write("a.csv", numbered(1, 3))), standing, "BACKUP DATABASE "+c.name+" TO "+place)
	for _, table := range []string{"t", "staging"} {
		c.run("DROP TABLE "+table, "RESTORE TABLE "+c.name+"."+table+" FROM "+place)
	}
	c.run(standing, intoStaging(c.write("b.csv", numbered(3, 5))))
	c.run(standing)
	c.requireCount(4)
}

func TestRowsThatOneTransactionInsertedIntoTwoTablesCanBothBeCopied(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.run(keyless, keyedStaging, "CREATE TABLE other LIKE staging")
	tx, err := c.db.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	for _, table := range []string{"staging", "other"} {
		_, err := tx.Exec("INSERT INTO "+table+" VALUES (1, ?)", table)
		require.NoError(t, err)
	}
	require.NoError(t, tx.Commit())
	c.run(fromStaging)
	knownbug.Open(t, "rows-inserted-together-under-one-key-count-as-one", func() error {
		_, err := c.db.Exec("IMPORT INTO t FROM TABLE other")
		return err
	})
}
