package sources_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/data/mvcc"
	"bulkhead/test/testcluster"
)

func TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile(t *testing.T) {
	t.Parallel()
	const unique, mend = "(id INT AUTO_INCREMENT PRIMARY KEY, k INT NOT NULL, UNIQUE KEY u (k))", "UPDATE t SET k = 2"
	for name, test := range map[string]struct {
		table, set, value string
		between           []string
	}{
		"a replaced row":                  {unique, "", "1", []string{"REPLACE INTO t VALUES (1, 2)"}},
		"a row replaced by its other key": {unique, "", "1", []string{"REPLACE INTO t (k) VALUES (1)", mend}},
		"an index made anew":              {unique, "", "1", []string{"DROP INDEX u ON t", mend, "CREATE UNIQUE INDEX u ON t (k)"}},
		"a key from SET":                  {"(id CHAR(36) PRIMARY KEY, k INT NOT NULL UNIQUE)", "SET id = UUID()", "1", []string{mend}},
		"a default":                       {"(id CHAR(36) DEFAULT (UUID()) PRIMARY KEY, k INT)", "SET id = DEFAULT", "1", nil},
		"a finer time":                    {"(k DATETIME PRIMARY KEY)", "", "2027-01-05 10:00:00.25", []string{"ALTER TABLE t MODIFY k DATETIME(3) NOT NULL"}},
		"a wider float":                   {"(k FLOAT PRIMARY KEY)", "", "59.91", []string{"ALTER TABLE t MODIFY k DOUBLE NOT NULL"}},
		"cut text":                        {"(k VARCHAR(3) PRIMARY KEY)", "", `"OS   "`, []string{"ALTER TABLE t MODIFY k VARCHAR(9) NOT NULL"}},
		"a column behind the key":         {"(id INT PRIMARY KEY, k INT, n INT DEFAULT 1)", "SET id = k + n", "1", []string{"ALTER TABLE t ALTER n SET DEFAULT 2"}},
		"padded text":                     {"(k CHAR(8) PRIMARY KEY)", "", `"OSL  "`, []string{"ALTER TABLE t MODIFY k VARCHAR(9) NOT NULL"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t "+test.table)
			statement := fmt.Sprintf("IMPORT INTO t %s FROM '%s'", test.set, c.write("a.csv", "k\n"+test.value+"\n"))
			c.run(statement)
			c.run(test.between...)
			c.refused(statement, "already loaded", "reload")
		})
	}
}

func TestAFileIsKnownByItsContentWhateverKeysItsTableHad(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT NOT NULL, UNIQUE KEY u (id))")
	c.load(c.write("a.csv", "id\n1\n"), "")
	c.run("DROP INDEX u ON t")
	c.db.SetMaxOpenConns(1)
	name := clientFile(t, strings.NewReader("id\n1\n")) // it is known as an object is, by an ETag
	c.run("SEND LOCAL INFILE '" + name + "' AS 'b.csv' FOR TABLE t")
	c.refused(importOf("local://b.csv", ""), "under another name")
}

func TestACompactedLakeIsNotLoadedTwice(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	type row struct {
		ID int64 `parquet:"id"`
	}
	add := func(name string, rows ...row) string {
		data := parquetOf(t, rows)
		c.write("lake/"+name, data)
		return fmt.Sprintf(`{"add": {"path": %q, "size": %d}}`+"\n", name, len(data))
	}
	c.write("lake/_delta_log/00000000000000000000.json", `{"protocol": {"minReaderVersion": 1}}
		{"metaData": {"id": "7", "format": {"provider": "parquet"}, "schemaString": "{\"fields\": [{\"name\": \"id\", \"type\": \"long\"}]}"}}
		`+add("a.parquet", row{1})+add("b.parquet", row{2}))
	statement := importOf(c.url("lake"), "format = 'delta'")
	c.run(statement)
	c.write("lake/_delta_log/00000000000000000001.json", add("c.parquet", row{1}, row{2})+`{"remove": {"path": "a.parquet"}}
		{"remove": {"path": "b.parquet"}}`)
	c.refused(statement, "already loaded the table", "replace_where")
	c.refused(importOf("file://"+c.name+"/lake/", "format = 'delta'"), "already loaded the table")
	require.NoError(t, os.Symlink("lake", c.path("latest")))
	c.refused(importOf(c.url("latest"), "format = 'delta'"), "already loaded the table")
	require.NoError(t, os.Rename(c.path("lake"), c.path("moved")))
	c.refused(importOf(c.url("moved"), "format = 'delta'"), "already loaded the table")
}

func TestANightDoesNotComeTwiceThroughAStagingTable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ key, empty, folder string }{
		"with no ids":           {"", "TRUNCATE staging", "1"},
		"with the stage's ids":  {"AUTO_INCREMENT PRIMARY KEY", "DELETE FROM staging", "1"},
		"under other names too": {"", "TRUNCATE staging", "again"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT)", "CREATE TABLE staging (k INT "+test.key+", id INT)")
			for folder, id := range map[string]string{"1": "1", "2": "2", "again": "1"} {
				c.write(folder+"/a.csv", "id\n"+id+"\n")
				c.write(folder+"/none.csv", "id\n")
			}
			const publish = "IMPORT INTO t FROM TABLE staging"
			stage := func(folder string) string { return "IMPORT INTO staging FROM '" + c.url(folder+"/*.csv") + "'" }
			c.run(stage("1"), publish, test.empty, stage("2"), publish, test.empty, stage(test.folder)+" WITH reload")
			c.refused(publish, "loaded one of its files", "reload")
			c.requireCount(2)
		})
	}
}

func TestAClientsFileIsKnownByItsPathAndItsBytes(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	load := func(name, content, options string) string {
		c.write(name, content)
		mysql.RegisterLocalFile(c.path(name))
		return fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' INTO TABLE t (id) WITH %s", c.path(name), options)
	}
	t.Run("bytes", func(t *testing.T) {
		c.t = t
		c.run(load("a.txt", "1\n", "label = 'n'"), load("a.txt", "1\n", "label = 'n'"))
		c.refused(load("a.txt", "2\n", "label = 'n'"), "another source")
	})
	t.Run("refused bytes", func(t *testing.T) {
		c.t = t
		c.db.SetMaxOpenConns(1)
		send := func(content string) string {
			return "SEND LOCAL INFILE '" + clientFile(t, strings.NewReader(content)) + "' AS 'c.csv' FOR TABLE t"
		}
		statement := importOf("local://c.csv", "label = 'm'")
		c.run(send("id\n8\n"), statement, send("id\n9\n"))
		for range 2 {
			c.refused(statement, "another source")
		}
	})
	t.Run("long path", func(t *testing.T) {
		c.t = t
		c.run(load(strings.Repeat("folder/", 80)+"d.txt", "4\n", "skip_loaded"))
	})
	t.Run("path", func(t *testing.T) {
		c.t = t
		c.run(load("note=5/b.txt", "3\n", "skip_loaded"))
		c.refused(load("note=6/b.txt", "3\n", "skip_loaded"), "under another name")
		require.Equal(t, []string{null}, c.lines("SELECT note FROM t WHERE id = 3"))
	})
}

func TestSkipLoadedDoesNotTrustARerunOfAnUndoneImport(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", numbered(0, 2))
	first := c.load(url, "on_duplicate = 'skip'")["job_id"]
	c.load(url, "on_duplicate = 'skip'")
	c.run("UNDO IMPORT JOB " + first)
	for range 2 {
		c.refused(importOf(url, "skip_loaded"), "undone", "reload")
	}
	c.load(url, "on_duplicate = 'skip'")
	c.load(url, "skip_loaded")
	c.requireCount(2)
}

func TestSkipLoadedDoesNotTrustALoadThatReliedOnAnUndoneOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		second, options string
		then            []string
	}{
		"another file": {"b.csv", "on_duplicate = 'skip'", nil},
		"a marked one": {"b.csv", "mark_loaded", nil},
		"in a copy":    {"a.csv", "on_duplicate = 'skip'", []string{"CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh}},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), notes)
			c.write("b.csv", numbered(1, 2))
			first, unrelated := c.load(c.write("a.csv", numbered(0, 2)), "")["job_id"], c.write("c.csv", numbered(5, 6))
			c.run(importOf(c.url(test.second), test.options), importOf(unrelated, "on_duplicate = 'skip'"), "UNDO IMPORT JOB "+first)
			c.run(test.then...)
			c.refused(importOf(c.url(test.second), "skip_loaded"), "undone", "reload")
			require.Equal(t, "1", c.load(unrelated, "skip_loaded")["skipped_files"])
		})
	}
}

func TestALabelDoesNotVouchForWhatWasLeftOutAndUndone(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"skip_loaded", "on_duplicate = 'skip'"} {
		c := connect(t, shared.Get(t), notes)
		url := c.write("a.csv", numbered(0, 2))
		first, nightly := c.load(url, "")["job_id"], importOf(url, option+", label = 'n'")
		c.run(nightly)
		c.run("UNDO IMPORT JOB "+c.load(c.write("b.csv", numbered(2, 3)), "")["job_id"], nightly, "UNDO IMPORT JOB "+first)
		c.refused(nightly, "undone", "another label")
	}
}

func TestAFileDoesNotReplaceTheRowsThatHaveTakenItsKeys(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", numbered(2, 4))
	c.run(importOf(url, ""), "INSERT INTO t (id) VALUES (0), (1)", "UPDATE t SET id = id + 2 ORDER BY id DESC")
	c.refused(importOf(url, "on_duplicate = 'replace'"), "already loaded", "reload")
}

func TestAFileDoesNotReplaceRenumberedRowsUnderAGeneratedKey(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)")
	url := c.write("a.csv", numbered(3, 5))
	c.run(importOf(url, ""), "INSERT INTO t (id) VALUES (1), (2)", "UPDATE t SET id = id + 2 ORDER BY id DESC")
	c.refused(importOf(url, "on_duplicate = 'replace'"), "already loaded", "reload")
}

func TestAWhereIsAnotherOnceItsColumnsHaveChanged(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, mine INT DEFAULT 1)")
	statement := importOf(c.write("a.csv", "id\n1\n2\n"), "") + " WHERE id = mine WITH skip_loaded"
	c.run(statement, "ALTER TABLE t ADD note TEXT", statement, "ALTER TABLE t ALTER mine SET DEFAULT 2")
	c.refused(statement, "another WHERE")
}

func TestARestoredCopyKnowsItsSourceUnderALaterName(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE first (id INT)", "CREATE TABLE fresh LIKE first", "IMPORT INTO fresh FROM TABLE first")
	place := "'" + c.url("backups") + "'"
	c.run("RENAME TABLE first TO t", "INSERT INTO t VALUES (1)", "BACKUP TABLE fresh TO "+place, "DROP TABLE fresh",
		"RESTORE TABLE "+c.name+".fresh FROM "+place)
	c.refused(swapInFresh, "cannot tell")
}

func TestSkipLoadedDoesNotTrustAFilteredCopy(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE whole LIKE t")
	url := c.write("a.csv", numbered(0, 2))
	c.run("IMPORT INTO whole FROM '"+url+"'", "IMPORT INTO t FROM TABLE whole WHERE id > 0")
	c.refused(importOf(url, "skip_loaded"), "another WHERE", "mark_loaded")
	c.run(importOf(url, "mark_loaded"), importOf(url, "skip_loaded"))
	c.requireCount(1)
}

func TestARestoredTableRemembersWhatItHolds(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey, "CREATE TABLE staging (id INT)", "INSERT INTO staging VALUES (9)")
	const again = "IMPORT INTO t FROM TABLE staging"
	url, place := c.write("a.csv", numbered(0, 2)), "'"+c.url("backups")+"'"
	c.run(again, importOf(url, "")+" WHERE id > 5", "BACKUP DATABASE "+c.name+" TO "+place, "DROP TABLE t, staging",
		"RESTORE TABLE "+c.name+".t FROM "+place, "RESTORE TABLE "+c.name+".staging FROM "+place)
	c.refused(again, "already copied")
	require.Equal(t, "2", c.load(url, "skip_loaded")["rows"])
}

func TestARenameThatCannotTellIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	for name, between := range map[string]func(c *client){
		"undone": func(c *client) {
			c.run("UNDO IMPORT JOB " + c.job("%s WITH replace_where = 'id > 0'", copyToFresh)["job_id"])
		},
		"restored": func(c *client) {
			place := "'" + c.url("backups") + "'"
			c.run("BACKUP TABLE fresh TO "+place, "DROP TABLE fresh", "RESTORE TABLE "+c.name+".fresh FROM "+place)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, cluster, notes, "CREATE TABLE fresh LIKE t", "INSERT INTO t (id) VALUES (1)", copyToFresh, "INSERT INTO t (id) VALUES (2)")
			between(c)
			c.refused(swapInFresh, "cannot tell", "allow_stale_copy")
			c.run(copyToFresh+" WITH replace_where = 'id > 0'", swapInFresh)
			c.requireCount(2)
		})
	}
}

func (c *client) ended(id string) (job map[string]string) {
	require.Eventually(c.t, func() bool {
		job = c.job("SHOW IMPORT JOB %s", id)
		return job["state"] != "running"
	}, 2*time.Minute, 20*time.Millisecond)
	return job
}

func TestAVerdictOnFilesOutlastsNoWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	t.Run("for an undo", func(t *testing.T) {
		c := connect(t, cluster, notes)
		url := c.write("a.csv", numbered(0, 2))
		first := c.load(url, "")["job_id"]
		staged := cluster.Hook("before-publish")
		undo := c.job("UNDO IMPORT JOB %s WITH detached", first)["job_id"]
		staged.Reached()
		second := c.load(url, "skip_loaded, detached")["job_id"]
		require.Eventually(t, func() bool { return c.job("SHOW IMPORT JOB %s", second)["waiting_for"] == undo }, time.Minute, 20*time.Millisecond)
		staged.Release()
		require.Equal(t, "succeeded", c.ended(second)["state"])
		c.requireCount(2)
	})
	t.Run("for a rival", func(t *testing.T) {
		c := connect(t, cluster, notes)
		staged := cluster.Hook("before-publish")
		first := c.load(c.write("a.csv", numbered(0, 2)), "detached")["job_id"]
		staged.Reached()
		c.write("b.csv", numbered(2, 3))
		second := c.load(c.url("*.csv"), "skip_loaded, detached")["job_id"]
		require.Eventually(t, func() bool { return c.job("SHOW IMPORT JOB %s", second)["waiting_for"] == first }, time.Minute, 20*time.Millisecond)
		staged.Release()
		require.Equal(t, "1", c.ended(second)["rows"])
		c.run("UNDO IMPORT JOB "+first, importOf(c.url("*.csv"), "skip_loaded"))
		c.requireCount(3)
	})
	t.Run("for a tick", func(t *testing.T) {
		c := connect(t, cluster, notes)
		url := c.write("a.csv", numbered(1, 2))
		c.load(url, "")
		defer cluster.Hook("always-group").Release()
		queued := cluster.Hook("before-group")
		second := c.load(url, "detached")["job_id"]
		require.Eventually(t, func() bool {
			logs := cluster.Log("node-1") + cluster.Log("node-2") + cluster.Log("node-3")
			return strings.Contains(logs, "waiting for a tick") || c.job("SHOW IMPORT JOB %s", second)["state"] != "running"
		}, time.Minute, 20*time.Millisecond)
		c.run("UPDATE t SET id = -id")
		queued.Release()
		require.Equal(t, "failed", c.ended(second)["state"])
	})
	t.Run("for another coordinator", func(t *testing.T) {
		c := connect(t, cluster, "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, ref INT UNIQUE, id INT)", "CREATE TABLE staging (k INT, ref INT, id INT)")
		url := c.write("a.csv", "ref,id\n,1\n")
		c.run(importOf(url, ""), "IMPORT INTO staging FROM '"+url+"'")
		drafted := cluster.Hook("after-draft")
		id := c.job("IMPORT INTO t FROM TABLE staging WITH on_duplicate = 'skip', detached")["job_id"]
		cluster.Kill(drafted.Reached())
		drafted.Release()
		c.db = cluster.Open(2, c.name)
		require.Contains(t, c.ended(id)["error"], "already copied")
	})
}

func TestCopiesOfOneStatementBringTheFilesOfAllTheirRows(t *testing.T) {
	const rounds, partners = 4, 4
	c := connect(t, shared.Get(t), keyless)
	copying, done := context.WithCancel(t.Context())
	defer done()
	var batches errgroup.Group
	var last atomic.Int64
	for range 8 {
		batches.Go(func() (err error) {
			for copying.Err() == nil && err == nil {
				n := int(last.Add(1))
				_, err = c.query(importOf(c.write(fmt.Sprint(n, ".csv"), numbered(n, n+1)), ""))
			}
			return err
		})
	}
	for round := range rounds {
		var parts []string
		for i := round * partners; i < (round+1)*partners; i++ {
			c.lines("CREATE TABLE c%d LIKE t", i)
			parts = append(parts, fmt.Sprintf("INTO c%d FROM TABLE t", i))
		}
		c.run("IMPORT " + strings.Join(parts, " ALSO "))
	}
	done()
	require.NoError(t, batches.Wait())
	for i := range rounds * partners {
		c.lines("IMPORT INTO c%d FROM '%s' WITH skip_loaded", i, c.url("*.csv"))
		require.Equal(t, []string{fmt.Sprint(last.Load())}, c.lines("SELECT COUNT(*) FROM c%d", i))
	}
}

func TestATableThatIsNoLongerKeptMayHaveChanged(t *testing.T) {
	_, txns := connect(t, shared.Get(t)).asMember()
	changed, err := txns.ChangedSince(t.Context(), 1<<30, mvcc.Snapshot{})
	require.NoError(t, err)
	require.True(t, changed)
}

func TestARemovalIsNotUndoneOnceItsRowsHaveBeenLoadedAgain(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"", "reload", "replace_where = 'id < 2'"} {
		c := connect(t, shared.Get(t), generatedKey)
		url := c.write("a.csv", numbered(0, 2))
		c.load(url, "")
		undoRemoval := "UNDO IMPORT JOB " + c.load(c.write("wrong.csv", numbered(5, 6)), "replace_where = 'id < 9'")["job_id"]
		c.load(c.write("next.csv", numbered(10, 11)), "replace_where = 'id > 9'")
		again := c.load(url, option)["job_id"]
		c.refused(undoRemoval, "holds rows that the job removed again")
		c.run("UNDO IMPORT JOB "+again, undoRemoval)
		require.Equal(t, []string{"0", "1", "10"}, c.lines("SELECT id FROM t ORDER BY id"))
	}
}

func TestALabelDoesNotVouchForRowsThatWentWithAStatementsJob(t *testing.T) {
	c := connect(t, shared.Get(t), "CREATE TABLE source (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE t (id INT PRIMARY KEY, note MEDIUMTEXT)")
	c.run("IMPORT INTO source FROM '"+c.write("source.csv", numbered(1, 700))+"'", "INSERT INTO t SELECT id, REPEAT('x', 100000) FROM source")
	url := c.write("a.csv", numbered(0, 2))
	first := c.job("SHOW IMPORT JOBS WHERE table_name = 't' AND database_name = '%s'", c.name)["job_id"]
	nightly := importOf(url, "on_duplicate = 'skip', label = 'n'")
	c.run(nightly, "UNDO IMPORT JOB "+first)
	c.refused(nightly, "undone", "another label")
	c.refused(importOf(url, "skip_loaded, on_duplicate = 'skip'"), "undone", "reload")
}

func TestALabelDoesNotVouchForAFileThatWasOverwrittenOrCameLate(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	nightly := importOf(c.url("*.csv"), "label = 'n'")
	for _, attached := range []string{"0", "1"} {
		c.write("a.csv", numbered(0, 2))
		require.Equal(t, attached, c.job("%s", nightly)["attached"])
	}
	c.write("a.csv", numbered(2, 4))
	c.refused(nightly, "a.csv as it is now", "another label")
	c.write("a.csv", numbered(0, 2))
	c.write("b.csv", numbered(4, 5))
	c.refused(nightly, "b.csv as it is now", "skip_loaded")
	c.requireCount(2)
}

func TestALabelDoesNotVouchForALateFileThatAGapMayHide(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.db.SetMaxOpenConns(1)
	nightly := importOf(c.url("*.csv"), "label = 'n'")
	c.write("a.csv", numbered(1, 2))
	c.run("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET UNIQUE_CHECKS = 0", notes, ownRow, "SET UNIQUE_CHECKS = 1", nightly, nightly)
	c.write("b.csv", numbered(2, 3))
	require.NoError(t, os.Chtimes(c.path("b.csv"), time.Time{}, time.Unix(1, 0)))
	c.refused(nightly, "b.csv as it is now")
}

func TestALabelAttachesAfterItsFileWasRenamed(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	nightly := importOf(c.url("**/*.csv"), "label = 'n'")
	c.write("a.csv", "id\n1\n")
	c.run(nightly)
	c.write("a.done.csv", "id\n1\n")
	c.refused(nightly, "a.done.csv as it is now")
	require.NoError(t, os.Remove(c.path("a.csv")))
	require.Equal(t, "1", c.job("%s", nightly)["attached"])
	require.NoError(t, os.Remove(c.path("a.done.csv")))
	c.write("note=other/a.csv", "id\n1\n")
	c.refused(nightly, "as it is now")
}

func TestALabelDoesNotVouchForALakesLaterFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, price INT)")
	table := files{"a": parquetOf(t, []pricedRow{{1, 5}}), deltaCommit(0): deltaHead(t, "price", "long", "") + deltaAdd("a", "")}
	nightly := importOf(c.place("lake", table), "format = 'delta', label = 'n'")
	c.run(nightly, nightly)
	c.place("lake", files{"b": parquetOf(t, []pricedRow{{2, 6}}), deltaCommit(1): deltaAdd("b", "")})
	c.refused(nightly, "lake/b as it is now", "another label")
}

func TestALabelDoesNotVouchForTheNextNightOfAStagingTable(t *testing.T) {
	t.Parallel()
	const earlier, nightly = fromStaging + " WITH label = 'm'", fromStaging + " WITH label = 'n'"
	for _, empty := range []string{"TRUNCATE staging", "DELETE FROM staging"} {
		c := connect(t, shared.Get(t), notes, keyedStaging)
		stage := intoStaging(c.write("a.csv", numbered(1, 2)))
		c.run("INSERT INTO staging (id) VALUES (9)", empty, "INSERT INTO staging (id) VALUES (8)", earlier, earlier, empty)
		c.run(stage, nightly, "INSERT INTO staging (id) VALUES (7)", nightly, empty, nightly, stage, nightly)
		for _, next := range []string{intoStaging(c.write("b.csv", numbered(2, 3))), "INSERT INTO staging (id) VALUES (3)"} {
			c.run(empty, next)
			c.refused(nightly, "other rows since", "another label")
		}
	}
}

func TestALabelDoesNotVouchForOtherRowsOfItsSource(t *testing.T) {
	t.Parallel()
	const first, second = fromStaging + " WITH label = 'm'", fromStaging + " WITH label = 'n'"
	c := connect(t, shared.Get(t), notes, keyedStaging, "INSERT INTO staging (id) VALUES (8)", first)
	c.run("DELETE FROM staging WHERE id > 0", "INSERT INTO staging (id) VALUES (9)")
	c.refused(first, "other rows since")
	stage := intoStaging(c.write("a.csv", numbered(1, 3)))
	c.run("TRUNCATE staging", stage+" WHERE id = 1", second, second, "TRUNCATE staging", stage+" WHERE id = 2")
	c.refused(second, "other rows since")
}

func TestAPartitionsFileIsKnownElsewhereAfterAMigration(t *testing.T) {
	t.Parallel()
	for columns, migration := range map[string]string{"": "ADD day INT", ", hub INT": "ADD day INT", ", day INT": "DROP day"} {
		c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note TEXT"+columns+")")
		c.run(importOf(c.write("in/hub=1/day=5/a.csv", numbered(0, 2)), ""), "ALTER TABLE t "+migration)
		c.refused(importOf(c.write("kept/hub=1/day=5/a.csv", numbered(0, 2)), ""), "already loaded", "reload")
	}
}

func TestAFileWithNoHeaderIsRefusedOnceItsKeyComesFromAnotherField(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (legacy INT, id INT PRIMARY KEY, grams INT)")
	statement := importOf(c.write("a.csv", "1,101,500\n"), "header = false")
	c.run(statement, "ALTER TABLE t DROP legacy, ADD cents INT")
	c.refused(statement, "already loaded", "reload")
}

func TestARestoredTableWithNoKeyTakesAFileWhoseRowsWereDeleted(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, ownRow)
	load, place := importOf(c.write("a.csv", numbered(1, 3)), ""), "'"+c.url("backup")+"'"
	c.run(load, "DELETE FROM t WHERE id > 0", "BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
	c.run(load)
	c.requireCount(3)
}

func TestALabelAttachesAfterItsSourceGotAnotherKey(t *testing.T) {
	t.Parallel()
	const nightly = fromStaging + " WITH label = 'n'"
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging (id INT PRIMARY KEY, note INT)", "INSERT INTO staging VALUES (1, 100)", nightly)
	c.run("ALTER TABLE staging DROP PRIMARY KEY, ADD PRIMARY KEY (note, id)")
	require.Equal(t, "1", c.job(nightly)["attached"])
}

func TestALabelDoesNotVouchForAFileThatGotAnothersBytes(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	nightly := importOf(c.url("*.csv"), "label = 'n'")
	c.write("a.csv", numbered(1, 2))
	c.write("b.csv", numbered(2, 3))
	c.run(nightly)
	c.write("a.csv", numbered(2, 3))
	c.refused(nightly, "a.csv as it is now", "another label")
	require.NoError(t, os.Rename(c.path("b.csv"), c.path("b.done.csv")))
	c.refused(nightly, "as it is now")
	c.write("a.csv", numbered(1, 2))
	require.Equal(t, "1", c.job("%s", nightly)["attached"])
}

func TestRenamedPartsWithoutRowsKeepTheirLabel(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	nightly, parts := importOf(c.url("*.csv"), "label = 'n'"), map[string]int{"a.csv": 2, "b.csv": 0, "c.csv": 0}
	for name, rows := range parts {
		c.write(name, numbered(0, rows))
	}
	c.run(nightly)
	for name := range parts {
		require.NoError(t, os.Rename(c.path(name), c.path("done-"+name)))
	}
	require.Equal(t, "1", c.job("%s", nightly)["attached"])
	c.write("done-b.csv", numbered(0, 2))
	c.refused(nightly, "as it is now")
}

func TestEqualFilesAreEachKnownHoweverManyTheyAre(t *testing.T) {
	t.Parallel()
	const files = 1500 // more than one transaction enters
	c := connect(t, shared.Get(t), generatedKey)
	writeAll := func(offset time.Duration) {
		for n := range files {
			c.writeAt(offset, fmt.Sprintf("in/%04d.csv", n), numbered(0, 4))
		}
	}
	writeAll(-time.Hour)
	c.load(c.url("in/*"), "reload")
	writeAll(0)
	require.Equal(t, fmt.Sprint(files), c.load(c.url("in/*"), "skip_loaded")["skipped_files"])

	c.run(fmt.Sprint("DELETE FROM t WHERE k < ", 4*files)) // the last file keeps a row
	other := c.write("other.csv", numbered(0, 4))
	c.refused(importOf(other, ""), "under another name")
	c.run("DELETE FROM t")
	c.load(other, "")
	c.requireCount(4)
}
