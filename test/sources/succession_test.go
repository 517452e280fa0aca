package sources_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// expiredFeed has loaded two nights into t, and deleted the first.
func expiredFeed(t *testing.T, table string) (_ *client, standing string) {
	c := connect(t, shared.Get(t), table)
	c.writeAt(-time.Hour, "in/1.csv", numbered(0, 5))
	c.writeAt(-time.Hour, "in/2.csv", numbered(10, 15))
	standing = importOf(c.url("in/*.csv"), "skip_loaded")
	c.run(standing, "DELETE FROM t WHERE id < 10")
	return c, standing
}

func TestACopyUnderItsSourcesNameKeepsItsFiles(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string][]string{
		"renamed first": {"RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "IMPORT INTO t FROM TABLE old"},
		"written meanwhile": {
			"RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "INSERT INTO t VALUES (99, '')", "IMPORT INTO t FROM TABLE old", "DELETE FROM t WHERE id = 99",
		},
		"a row copied back": {
			"CREATE TABLE fresh LIKE t", "IMPORT INTO fresh FROM TABLE t", "RENAME TABLE t TO old, fresh TO t",
			"DELETE FROM t WHERE id = 12", "IMPORT INTO t FROM TABLE old WHERE id = 12",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, standing := expiredFeed(t, notes)
			c.run(statements...)
			require.Equal(t, "2", c.job("%s", standing)["skipped_files"])
			c.requireCount(5)
		})
	}
}

func TestARestoredTableInItsOriginalsPlaceAsksOnlyAboutLaterQueries(t *testing.T) {
	t.Parallel()
	for _, catchesUp := range []bool{false, true} {
		c, standing := expiredFeed(t, generatedKey)
		place := "'" + c.url("backups") + "'"
		c.run("INSERT INTO t (id) SELECT 99", "BACKUP TABLE t TO "+place, "TRUNCATE t")
		c.load(c.write("in/3.csv", numbered(20, 25)), "")
		c.run("RESTORE TABLE " + c.name + ".t AS " + c.name + ".restored FROM " + place)
		if catchesUp {
			c.run("INSERT INTO restored (id, note) SELECT id, note FROM t")
		}
		if c.run("RENAME TABLE t TO damaged, restored TO t"); catchesUp {
			c.refused(standing, "took the name")
		} else {
			c.run(standing)
		}
		c.requireCount(11)
	}
}

func TestNightlySwapsAreNotRefused(t *testing.T) {
	t.Parallel()
	night := func(c *client, into string, n int) string {
		return fmt.Sprintf("IMPORT INTO %s FROM '%s'", into, c.write(fmt.Sprint(n, ".csv"), numbered(10*n, 10*n+5)))
	}
	t.Run("the old rows and a new file", func(t *testing.T) {
		c := connect(t, shared.Get(t), keyless)
		for n := range 3 {
			c.run("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", night(c, "fresh", n), "RENAME TABLE t TO old, fresh TO t", "DROP TABLE old")
		}
		c.requireCount(15)
	})
	t.Run("a copy of a table with a key", func(t *testing.T) {
		c := connect(t, shared.Get(t), notes, "CREATE TABLE fresh LIKE t", "CREATE TABLE archive (id INT, note TEXT)")
		c.run(night(c, "t", 0), night(c, "fresh", 1), "RENAME TABLE t TO old, fresh TO t", "INSERT INTO archive SELECT * FROM old")
		c.run("IMPORT INTO archive FROM TABLE t", night(c, "archive", 2))
		c.run(night(c, "t", 3), "INSERT INTO t SELECT 999, ''", "IMPORT INTO archive FROM TABLE t WHERE id = 999", night(c, "archive", 4))
	})
	t.Run("a new file, and then more", func(t *testing.T) {
		c := connect(t, shared.Get(t), keyless)
		for n := 0; n < 9; n += 3 {
			c.run("CREATE TABLE fresh LIKE t", night(c, "fresh", n), "RENAME TABLE t TO old, fresh TO t", "INSERT INTO t VALUES (1, '')",
				night(c, "t", n+1), "INSERT INTO t SELECT * FROM old", "DROP TABLE old", night(c, "t", n+2))
		}
	})
}

func TestAnUndoReopensTheDoubtOfARestoredDump(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	old := importOf(c.writeAt(-time.Hour, "old.csv", numbered(0, 5)), "")
	c.restore(generatedKey, "INSERT INTO t (id) VALUES (0), (1), (2), (3), (4)")
	removal := c.load(c.write("none.csv", "id\n"), "replace_where = 'id < 10'")["job_id"]
	c.run(importOf(c.write("new.csv", numbered(10, 12)), ""), "UNDO IMPORT JOB "+removal)
	c.refused(old, "does not know which files")
}

func TestARestoredDumpTakesUploadsOnceItsFilesAreMarked(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.restore(generatedKey, "INSERT INTO t (id) VALUES (0)")
	c.load(c.write("old.csv", numbered(0, 1)), "mark_loaded")
	c.write("new.csv", numbered(1, 2))
	mysql.RegisterLocalFile(c.path("new.csv"))
	c.run("SEND LOCAL INFILE '"+c.path("new.csv")+"' AS 'new.csv' FOR TABLE t", importOf("local://new.csv", ""))
}

func TestRowsThatAQueryCopiedWithinTheirTableCountAgainstTheirFile(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE other LIKE t", "INSERT INTO other VALUES (500, '')")
	night := importOf(c.write("a.csv", numbered(0, 5)), "")
	c.run(night, "INSERT INTO t SELECT * FROM other", "DELETE FROM t WHERE id < 5", night)
	c.run("INSERT INTO t SELECT id + 100, note FROM t WHERE id < 5", "DELETE FROM t WHERE id < 5")
	c.refused(night, "a query has since inserted")
}

func TestAStagedCorrectionIsNotCopiedTwiceAfterARenumbering(t *testing.T) {
	t.Parallel()
	const correct = "IMPORT INTO t FROM TABLE staging WITH on_duplicate = 'replace'"
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
	c.run(importOf(c.write("a.csv", numbered(0, 2)), ""), "IMPORT INTO staging FROM '"+c.write("fix.csv", "id,note\n1,fixed\n")+"'", correct, correct)
	c.run("UPDATE t SET id = id + 100")
	c.refused(correct, "already copied")
}

func TestARefusalKeepsOthersKeysAndFilesToItself(t *testing.T) {
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging (id INT, note TEXT)", "CREATE TABLE archive LIKE staging")
	c.run("CREATE USER "+c.name, "GRANT LOCK TABLES, INSERT ON "+c.name+".* TO "+c.name, "GRANT SELECT ON staging TO "+c.name, "GRANT FILE ON *.* TO "+c.name)
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.name))
	require.NoError(t, err)
	config.User, config.Passwd = c.name, ""
	user := *c
	user.db = openWith(t, config)

	night := importOf(c.write("a.csv", numbered(0, 1)), "")
	c.run(night, "UPDATE t SET id = 778899")
	c.refused(night, "778899")
	require.NotContains(t, user.refused(night).Message, "778899")

	const publish = "IMPORT INTO archive FROM TABLE staging"
	c.run("IMPORT INTO staging FROM '"+c.write("secret/today.csv", numbered(0, 2))+"'", publish, "TRUNCATE staging")
	c.run("IMPORT INTO staging FROM '" + c.write("secret/today.csv", numbered(2, 4)) + "'")
	require.NotContains(t, user.refused(publish, "reused_names").Message, "secret")
}

func TestACorrectionCountsTheRowsOfALaterJobThatItMet(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	c := connect(t, cluster, notes)
	correction := importOf(c.write("fix.csv", "id,note\n1,fixed\n"), "on_duplicate = 'skip'")
	held := cluster.Hook("before-claim", "node-1")
	id := c.job("%s, detached", correction)["job_id"]
	held.Reached()
	c.on(2).load(c.write("a.csv", numbered(0, 2)), "")
	held.Release()
	require.Equal(t, "1", c.ended(id)["duplicate_rows"])
	c.run("UPDATE t SET id = id + 100")
	c.refused(correction, "already loaded")
}

func TestAnUndoDoesNotDoubleAFileOfAnEmptiedDump(t *testing.T) {
	t.Parallel()
	for _, before := range [][]int{nil, {10}} {
		c := connect(t, shared.Get(t))
		old := importOf(c.writeAt(-time.Hour, "old.csv", numbered(0, 1)), "")
		c.restore(generatedKey, "INSERT INTO t (id, note) VALUES (0, 'parcel 0')")
		undo := "UNDO IMPORT JOB " + c.load(c.write("none.csv", "id\n"), "replace_where = 'id < 10'")["job_id"]
		for _, id := range before {
			c.load(c.writeAt(time.Hour, "new.csv", numbered(id, id+1)), "")
		}
		c.run(old)
		c.refused(undo, "cannot be undone", "reload")
		c.run("DELETE FROM t WHERE id = 0", undo)
		c.requireCount(1 + len(before))
	}
}

func TestARenumberedNightIsKnownInAnotherOrder(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	night := func(rows ...[]string) string {
		return importOf(c.write("a.csv", "id,note\n"+strings.Join(slices.Concat(rows...), "")), "")
	}
	rows := linesOf(1000, 2000, "%d,parcel")
	c.run(night(rows), "UPDATE t SET id = id + 5000", "INSERT INTO t SELECT 1, note FROM t LIMIT 1")
	c.refused(night(rows[70:], rows[:70]), "already loaded")
	c.run(night(linesOf(2000, 3000, "%d,parcel")))
}

func TestACorrectionOfARowThatIsRenumberedTwiceLoadsOnce(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"update", "replace", "skip"} {
		c := connect(t, shared.Get(t), notes)
		correction := importOf(c.write("b.csv", "id,note\n100,mended\n"), "on_duplicate = '"+mode+"'")
		c.run(importOf(c.write("a.csv", numbered(0, 1)), ""), "UPDATE t SET id = 100", correction, correction, "UPDATE t SET id = 200")
		c.refused(correction, "already loaded")
		c.run("DELETE FROM t", correction)
	}
}
