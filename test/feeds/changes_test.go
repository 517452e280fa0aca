//go:build testhooks

package feeds_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

func TestAStepIsTheNetChangeOfWrites(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		t := c.t
		c.do("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2), (3, NULL)")
		f := c.create("f", "t", "")
		require.Equal(t, []string{"upsert id=1 v=1", "upsert id=2 v=2", "upsert id=3"}, f.changes())
		require.Empty(t, f.after("UPDATE t SET v = v + 1", "UPDATE t SET v = v - 1", "INSERT INTO t VALUES (4, 4)", "DELETE FROM t WHERE id = 4",
			"DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 1)"))
		require.NoDirExists(t, filepath.Join(f.Dir, "0000000002"))
		require.Equal(t, []string{"delete id=1", "delete id=2", "upsert id=3 v=9", "upsert id=5 v=1"},
			f.after("UPDATE t SET id = 5 WHERE id = 1", "DELETE FROM t WHERE id = 2", "UPDATE t SET v = 8 WHERE id = 3", "UPDATE t SET v = 9 WHERE id = 3"))
		require.Len(t, f.Steps[1], 2, "a small step is one file and its marker")

		status := f.status()
		require.Equal(t, "2", status["last_step"])
		c.do("PAUSE CHANGEFEED f", "DELETE FROM t")
		f.gives("SELECT * FROM t AS OF TIMESTAMP '" + status["snapshot_at"] + "'")
		require.Empty(t, c.do("SHOW IMPORT JOBS").Rows)
	})
}

func TestAStepIsTheNetChangeOfJobs(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		t := c.t
		for _, hook := range []string{"few-inline-loads", "retire-any-rows", "delete-as-job", "write-as-job"} {
			testhook.Set(hook)
		}
		cluster.WriteFile("1.csv", night(1, 0, 3000, 4))
		cluster.WriteFile("2.csv", night(2, 3000, 6000, 4))
		cluster.WriteFile("again.csv", night(2, 3010, 6005, 4))
		cluster.WriteFile("fixes.csv", night(1, 0, 100, 4)+"100,1,other\n7000,3,new\n")
		c.do(parcels)
		f, kept := c.create("f", "t", ""), c.create("kept", "t", ", ignore_deletes")
		require.Empty(t, f.changes())
		require.Len(t, f.Steps, 1, "the first step has the whole table, even if that is empty")

		for _, step := range []struct {
			statement string
			changes   int
			undone    bool
		}{
			{"IMPORT INTO t FROM '$1.csv'", 3000, false},
			{"IMPORT INTO t FROM '$2.csv'", 3000, false},
			{"IMPORT INTO t FROM '$fixes.csv' WITH on_duplicate = 'replace'", 2, true},
			{"IMPORT INTO t FROM '$again.csv' WITH replace_where = 'night = 2'", 15, true},
			{"UPDATE t SET code = IF(id < 7, 'x', code) WHERE id < 500", 7, false},
			{"INSERT INTO t VALUES (-1, 1, 'plain')", 1, false},
			{"DELETE FROM t WHERE night = 1", 3001, true},
			{"DELETE FROM t WHERE id % 7 = 0", 858, false},
		} {
			c.do(step.statement)
			require.Len(t, f.changes(), step.changes, step.statement)
			f.gives("SELECT * FROM t")
			if step.undone {
				c.do("UNDO IMPORT JOB " + c.row("SHOW IMPORT JOBS ORDER BY job_id DESC LIMIT 1")["job_id"])
				require.Len(t, f.changes(), step.changes, "the undo of %s", step.statement)
				f.gives("SELECT * FROM t")
			}
		}
		for _, change := range kept.changes() {
			require.NotContains(t, change, "delete")
		}
		require.GreaterOrEqual(t, len(kept.Rows), 6001)

		cluster.WriteFile("3.csv", night(3, 9000, 9500, 4))
		require.Empty(t, f.after("IMPORT INTO t FROM '$3.csv'", "DELETE FROM t WHERE night = 3"), "a night that came and went")
	})
}

func TestADeletionSpellsItsKeyAsTheRowDid(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		testhook.Set("delete-as-job")
		testhook.Set("retire-any-rows")
		c.do("CREATE TABLE t (v INT, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, id INT, twice INT AS (id * 2), PRIMARY KEY (id, name))",
			"INSERT INTO t (v, name, id) VALUES (1, 'Åsa', 1), (2, 'bO', 2), (3, 'Cé', 3)")
		f := c.create("f", "t", "")
		f.Key = []string{"id", "name"}
		f.changes()
		require.Equal(c.t, []string{`delete id=1 name="Åsa"`, `delete id=2 name="bO"`}, f.after("DELETE FROM t WHERE id < 3"))
		require.Equal(c.t, []string{`delete id=3 name="Cé"`}, f.after("ALTER TABLE t FORCE", "DELETE FROM t"))
	})
}

func TestAMigrationChangesTheRowsWhoseValuesItChanges(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		t := c.t
		c.do("CREATE TABLE t (id INT PRIMARY KEY, v DECIMAL(6,1), s VARCHAR(5))", "INSERT INTO t VALUES (1, 1.5, 'a'), (2, NULL, NULL)")
		f, ignoring := c.create("f", "t", ""), c.create("ignoring", "t", ", ignore_migrations")
		f.changes()
		ignoring.changes()
		for _, m := range []struct {
			change  string
			changes []string
		}{
			{"ADD UNIQUE (s), ADD n INT", nil},
			{"MODIFY id BIGINT, MODIFY s VARCHAR(9)", nil},
			{"FORCE", nil},
			{"ADD d INT DEFAULT 7", []string{`upsert d=7 id=1 s="a" v=1.5`, "upsert d=7 id=2"}},
			{"DROP d", []string{`upsert id=1 s="a" v=1.5`, "upsert id=2"}},
			{"MODIFY v DECIMAL(6,0)", []string{`upsert id=1 s="a" v=2`}},
			{"MODIFY v INT", nil},
			{"RENAME COLUMN s TO r", []string{`upsert id=1 r="a" v=2`}},
			{"ADD g INT AS (v + 1)", []string{`upsert g=3 id=1 r="a" v=2`}},
		} {
			c.do("ALTER TABLE t " + m.change)
			require.Equal(t, m.changes, f.changes(), m.change)
			require.Empty(t, ignoring.changes(), m.change)
		}

		// What is written before, between and after migrations is no less a change.
		c.do("PAUSE CHANGEFEED f", "PAUSE CHANGEFEED ignoring", "INSERT INTO t (id) VALUES (3), (4)", "ALTER TABLE t ADD z INT DEFAULT 1, FORCE",
			"DELETE FROM t WHERE id = 2", "ALTER TABLE t MODIFY z VARCHAR(4)")
		testhook.Set("write-as-job")
		testhook.Set("backfill-any-rows")
		c.do("ALTER TABLE t ADD y INT DEFAULT 5", "UPDATE t SET n = 6 WHERE id = 4", "RESUME CHANGEFEED f", "RESUME CHANGEFEED ignoring")
		require.Equal(t, "rewrite", c.row("SHOW IMPORT JOBS WHERE kind <> 'rewrite_pass' ORDER BY job_id DESC LIMIT 1")["kind"])
		require.Len(t, f.changes(), 4)
		f.gives("SELECT * FROM t")
		require.Equal(t, []string{"upsert id=3", "upsert id=4", "delete id=2", `upsert id=4 n=6 y=5 z="1"`}, ignoring.changes())
	})
}

func TestAFeedFollowsItsTableToMoreShards(t *testing.T) {
	onVirtual(t, virtual.Config{Shards: 3}, func(c client, cluster *virtual.Cluster) {
		cluster.WriteFile("1.csv", night(1, 0, 2000, 4))
		c.do(parcels, "IMPORT INTO t FROM '$1.csv'")
		f := c.create("f", "t", "")
		f.changes()
		c.do("SET GLOBAL shards = 8")
		time.Sleep(30 * time.Second)
		require.Len(c.t, f.after("DELETE FROM t WHERE id < 50", "ALTER TABLE t FORCE", "UPDATE t SET night = 2 WHERE id >= 1950"), 100)
		f.gives("SELECT * FROM t")
		require.Equal(c.t, "8", c.row("EXPORT INTO '$e' FROM TABLE t")["files"], "one for each shard")
	})
}

func TestAFeedDeliversAllBeforeItsTablesEndAndThenFails(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		const lostName = "truncated, dropped or renamed"
		for i, end := range []struct {
			cause      string
			statements []string
		}{
			{lostName, []string{"TRUNCATE t"}},
			{lostName, []string{"DROP TABLE t", "UNDROP TABLE t"}},
			{lostName, []string{"RENAME TABLE t TO away", "RENAME TABLE away TO t"}},
			{lostName, []string{"ALTER TABLE t FORCE", "TRUNCATE t"}},
			{"primary key", []string{"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (v, id)"}},
			{"primary key", []string{"ALTER TABLE t MODIFY id VARCHAR(9)"}},
			{"primary key", []string{"ALTER TABLE t DROP PRIMARY KEY"}},
			{"_op", []string{"ALTER TABLE t ADD _OP INT"}},
		} {
			c.do("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL)")
			f := c.create(fmt.Sprint("f", i), "t", ", initial_scan = false")
			c.do("PAUSE CHANGEFEED "+f.name, "INSERT INTO t VALUES (1, 1)")
			c.do(end.statements...)
			c.do("INSERT INTO t (id, v) VALUES (2, 2)", "RESUME CHANGEFEED "+f.name)
			f.fails(end.cause)
			require.Equal(c.t, []string{"upsert id=1 v=1"}, f.read(), end.statements)
			f.gives("SELECT id, v FROM t AS OF TIMESTAMP '" + f.status()["snapshot_at"] + "'")
			c.refuses("RESUME CHANGEFEED "+f.name, "failed for good")
		}
	})
}

func TestAPausedFeedKeepsThePastThatItNeeds(t *testing.T) {
	onVirtual(t, virtual.Config{Limit: time.Hour}, func(c client, _ *virtual.Cluster) {
		c.do("SET GLOBAL version_retention_seconds = 60", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
		f := c.create("f", "t", ", ignore_migrations")
		f.changes()
		c.do("PAUSE CHANGEFEED f", "DELETE FROM t WHERE id = 1", "ALTER TABLE t FORCE", "DELETE FROM t WHERE id = 2")
		time.Sleep(5 * time.Minute)
		c.do("RESUME CHANGEFEED f")
		require.Equal(c.t, []string{"delete id=1", "delete id=2"}, f.changes())
	})
}

func TestAValueThatNoFileCanHoldStopsTheFeedUntilItIsMended(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY, j JSON)")
		f := c.create("f", "t", ", initial_scan = false")
		c.do("INSERT INTO t VALUES (1, 'null'), (2, '2')")
		f.await("say why it is stuck", func(status map[string]string, _ time.Time) bool {
			return strings.Contains(status["error"], "JSON's null")
		})
		c.do("UPDATE t SET j = NULL WHERE id = 1")
		require.Equal(c.t, []string{"upsert id=1", "upsert id=2 j=2"}, f.changes())
		require.Empty(c.t, f.status()["error"])

		c.do("PAUSE CHANGEFEED f", "UPDATE t SET j = 'null'", "TRUNCATE t", "RESUME CHANGEFEED f")
		f.fails("JSON's null")
	})
}

func TestAnIdleFeedAsksTheStoreNothingAndSyncsLittle(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY)")
		const idle = 3 * time.Minute
		packets := func() (n int64) {
			for _, node := range cluster.Nodes {
				n -= node.Packets()
			}
			time.Sleep(idle)
			for _, node := range cluster.Nodes {
				n += node.Packets()
			}
			return n
		}
		without := packets()
		f := c.create("f", "t", "")
		f.changes()
		before, _ := cluster.Served()
		with := packets()
		after, _ := cluster.Served()
		require.Equal(c.t, before, after)
		c.t.Logf("packets in %v: %d without the feed, %d with it", idle, without, with)
		require.Less(c.t, with-without, 5*int64(idle.Seconds()), "each second's look should cost one timestamp")
	})
}

func TestWhatCreateChangefeedRefuses(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		cluster.WriteFile("full/x", "")
		c.do("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE keyless (id INT)", "CREATE TABLE op (_op INT PRIMARY KEY)")
		c.create("f", "t", ", initial_scan = false")
		for rest, message := range map[string]string{
			"keyless INTO '$g'": "needs a primary key", "op INTO '$g'": "has a column _op", "absent INTO '$g'": "1146",
			"t INTO '$full'": "empty folder", "t INTO '$f/'": "another one writes", "t INTO '$f/below'": "another one writes",
			"t INTO '$g/*'": "one folder", "t INTO 's3://absent/g'": "absent", "t INTO '$g' WITH format = 'avro'": "csv, jsonl or parquet",
			"t INTO '$g' WITH every_seconds = 0": "every_seconds", "t INTO '$g' WITH initial_scan = maybe": "true or false",
			"t INTO '$g' WITH detached": "has no option detached",
		} {
			c.refuses("CREATE CHANGEFEED g FOR TABLE "+rest, message)
		}
		c.refuses("CREATE CHANGEFEED f FOR TABLE t INTO '$g'", "already exists")
		c.do("CREATE CHANGEFEED IF NOT EXISTS f FOR TABLE t INTO '$f'")
		require.Len(c.t, c.do("SHOW CHANGEFEEDS").Rows, 1)

		text := c.row("SHOW CREATE CHANGEFEED f")["Create Changefeed"]
		c.do("DROP CHANGEFEED f", text+";")
		require.Equal(c.t, text, c.row("SHOW CREATE CHANGEFEED f")["Create Changefeed"])
	})
}

func TestAFeedWritesNothingThatItsCreatorMayNotRead(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE USER u IDENTIFIED BY 'a-long-password'", "GRANT SELECT ON d.t TO u")
		user := c
		user.db = cluster.Nodes[1].DBAs("u", "a-long-password", "d")
		user.refuses("CREATE CHANGEFEED f FOR TABLE t INTO '$f'", "FILE")
		c.do("GRANT FILE ON *.* TO u")
		f := user.create("f", "t", "")
		f.changes()
		f.client = c
		c.do("REVOKE SELECT ON d.t FROM u", "INSERT INTO t VALUES (1)")
		time.Sleep(15 * time.Second)
		require.Empty(c.t, f.read())
		require.Contains(c.t, f.status()["error"], "SELECT")
		c.do("GRANT SELECT ON d.t TO u")
		require.Equal(c.t, []string{"upsert id=1"}, f.changes())
	})
}

func TestAFeedWaitsForAFolderThatItDoesNotFindOrThatAnotherUses(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.store = "file://"
		c.do("CREATE TABLE t (id INT PRIMARY KEY)")
		f := c.create("f", "t", ", initial_scan = false")
		isStuck := func(cause string) {
			time.Sleep(15 * time.Second)
			require.Contains(c.t, f.status()["error"], cause)
			require.Equal(c.t, "0", f.status()["last_step"])
		}
		require.NoError(c.t, os.Remove(filepath.Join(f.Dir, "_changefeed")))
		c.do("PAUSE CHANGEFEED f", "INSERT INTO t VALUES (1)", "RESUME CHANGEFEED f")
		isStuck("share the folder")
		const foreign = "f/0000000001/changes-1-00000-0000-tid-7-bulkhead.jsonl"
		cluster.WriteFile(foreign, "")
		cluster.WriteFile("f/_changefeed", "")
		isStuck("not this changefeed's")
		require.NoError(c.t, os.Remove(filepath.Join(c.dir, foreign)))
		require.Equal(c.t, []string{"upsert id=1"}, f.changes())
		f.awaitTidy()
	})
}

func TestExportAsOf(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2)", "CREATE TABLE other LIKE t")
		time.Sleep(time.Second)
		then := " AS OF TIMESTAMP '" + c.row("SELECT NOW(6) AS t0")["t0"] + "'"
		time.Sleep(time.Second)
		c.do("DELETE FROM t WHERE id = 1", "ALTER TABLE t DROP v", "TRUNCATE t")
		c.do("EXPORT INTO '$then' FROM TABLE t"+then+" WHERE v < 2 WITH format = 'jsonl'", "IMPORT INTO other FROM '$then/*'")
		require.Equal(c.t, []string{"1|1"}, c.do("SELECT * FROM other").Lines("|", ""))
		require.Equal(c.t, "2", c.row("EXPORT INTO '$all' FROM TABLE t" + then)["rows"])
		require.Equal(c.t, "0", c.row("EXPORT INTO '$now' FROM TABLE t AS OF TIMESTAMP NOW(6) - INTERVAL 1 MICROSECOND")["rows"])
		c.refuses("EXPORT INTO '$x' FROM TABLE t AS OF TIMESTAMP '2001-01-01'", "earliest")
		c.refuses("EXPORT INTO '$x' FROM TABLE t AS OF TIMESTAMP NOW() + INTERVAL 1 DAY", "future")
		c.refuses("EXPORT INTO '$x' FROM TABLE t AS OF TIMESTAMP 'noon'", "a date and a time")

		c.do("CREATE USER u IDENTIFIED BY 'a-long-password'", "GRANT SELECT ON d.t TO u", "GRANT FILE ON *.* TO u")
		c.db = cluster.Nodes[1].DBAs("u", "a-long-password", "d")
		c.refuses("EXPORT INTO '$x' FROM TABLE t"+then, "DROP")
	})
}

// A dropped table can be brought back for just as long as its past is kept.
func TestAFeedLetsGoOfThePastOnceItFailsOrIsDropped(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		c.do("SET GLOBAL version_retention_seconds = 60")
		for _, name := range []string{"paused", "failing", "dropped"} {
			c.do("CREATE TABLE " + name + "_t (id INT PRIMARY KEY)")
			c.create(name+"_f", name+"_t", "").changes()
		}
		c.do("PAUSE CHANGEFEED paused_f", "DROP CHANGEFEED dropped_f", "INSERT INTO paused_t VALUES (1)", "DROP TABLE paused_t, failing_t, dropped_t")
		for i := range 3 { // later moments let the earlier ones go
			time.Sleep(5 * time.Second)
			c.do(fmt.Sprintf("CREATE TABLE later%d (id INT)", i))
		}
		time.Sleep(5 * time.Minute)
		c.do("UNDROP TABLE paused_t")
		c.refuses("UNDROP TABLE failing_t", "is kept")
		c.refuses("UNDROP TABLE dropped_t", "is kept")

		c.do("RESUME CHANGEFEED paused_f")
		f := feed{client: c, name: "paused_f"}
		f.fails("dropped")
		require.Equal(c.t, "2", f.status()["last_step"])
		require.Empty(c.t, f.status()["snapshot_at"], "nobody knows any more when the table was dropped")
	})
}

// The shards unpack and merge small loads meanwhile, which must not make a stored row pass for a new one.
func TestBatchesThatSendRowsAgainChangeOnlyWhatDiffers(t *testing.T) {
	onVirtual(t, virtual.Config{Shards: 2}, func(c client, cluster *virtual.Cluster) {
		testhook.Set("always-group")
		cluster.WriteFile("0.csv", night(1, 0, 1000, 4))
		c.do(parcels, "IMPORT INTO t FROM '$0.csv'")
		f := c.create("f", "t", "")
		f.changes()
		c.do("PAUSE CHANGEFEED f")
		const batches = 100
		for i := 1; i <= batches; i++ {
			cluster.WriteFile(fmt.Sprint(i, ".csv"), night(1, 7*i, 7*i+10, 4)+night(2, 1000+i, 1001+i, 4)[len("id,night,code\n"):])
			c.do(fmt.Sprintf("IMPORT INTO t FROM '$%d.csv' WITH on_duplicate = 'replace'", i))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		c.do("RESUME CHANGEFEED f")
		require.Len(c.t, f.changes(), batches)
		f.gives("SELECT * FROM t")
	})
}

// A reader could not tell which of its rows such a key stands for, and would keep the old ones for ever.
func TestAFeedFailsIfAReaderWouldSeeOtherKeys(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		for i, m := range []struct{ columns, change string }{
			{"id FLOAT PRIMARY KEY", "MODIFY id DOUBLE"},
			{"id INT PRIMARY KEY", "RENAME COLUMN id TO k"},
			{"id INT PRIMARY KEY", "RENAME COLUMN id TO ID"},
			{"id INT, b INT, PRIMARY KEY (id, b)", "RENAME COLUMN id TO b, RENAME COLUMN b TO id"},
			{"id BINARY(2) PRIMARY KEY", "MODIFY id BINARY(3)"},
			{"id VARCHAR(5) PRIMARY KEY", "MODIFY id VARCHAR(3)"},
			{"id TIME PRIMARY KEY", "MODIFY id TIME(3)"},
			{"id DECIMAL(5,1) PRIMARY KEY", "MODIFY id DECIMAL(6,2)"},
			{"id ENUM('a', 'b') PRIMARY KEY", "MODIFY id ENUM('b', 'a')"},
			{"v INT, id INT AS (v + 1) STORED PRIMARY KEY", "MODIFY id INT AS (v + 2) STORED"},
			{"v DECIMAL(5,1), id INT AS (v * 10) STORED PRIMARY KEY", "MODIFY v DECIMAL(5,0)"},
		} {
			c.do("DROP TABLE IF EXISTS t", "CREATE TABLE t ("+m.columns+")")
			plain, ignoring := c.create(fmt.Sprint("f", i), "t", ""), c.create(fmt.Sprint("g", i), "t", ", ignore_migrations")
			c.do("ALTER TABLE t " + m.change)
			plain.fails("primary key")
			ignoring.fails("primary key")
		}
	})
}

func TestAValueThatIsMendedAfterARewriteDoesNotFailAFeedThatIgnoresMigrations(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY, j JSON)", "INSERT INTO t VALUES (1, '1'), (2, '2')")
		f := c.create("f", "t", ", ignore_migrations")
		f.changes()
		require.Equal(c.t, []string{"delete id=1", "upsert id=4 j=4"},
			f.after("INSERT INTO t VALUES (3, 'null'), (4, '4')", "ALTER TABLE t FORCE", "DELETE FROM t WHERE id IN (1, 3)"))
		require.Empty(c.t, f.after("ALTER TABLE t ADD d INT DEFAULT 1, FORCE"))
	})
}
