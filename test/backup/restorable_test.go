package backup_test

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestALongChainRestoresRowsThatWereMendedForAGeneratedColumn(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	const backUp = "BACKUP TABLE t TO 'file://$db'"
	c.do("CREATE TABLE t (id INT PRIMARY KEY, kg INT)", "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)", backUp,
		"UPDATE t SET kg = IF(id = 3, 4, 1000)", backUp, "UPDATE t SET kg = 1 WHERE id = 1", "DELETE FROM t WHERE id = 2",
		"ALTER TABLE t ADD grams SMALLINT AS (kg * 1000), ADD hub CHAR(3) DEFAULT 'osl'")
	c.do(backUp)
	for range 9 {
		c.do("UPDATE t SET kg = kg + 1 WHERE id = 1", backUp)
	}
	c.do("RESTORE TABLE t AS first FROM 'file://$db'")
	require.Equal(t, c.rowsOf("t"), c.rowsOf("first"))

	c.do("ALTER TABLE t DROP grams")
	for range 9 {
		c.do("UPDATE t SET kg = kg + 1000", backUp)
	}
	c.do("UPDATE t SET kg = id", "ALTER TABLE t ADD grams SMALLINT AS (kg * 1000)", backUp, "RESTORE TABLE t AS second FROM 'file://$db'")
	require.Equal(t, c.rowsOf("t"), c.rowsOf("second"))
}

func TestAWiderSourceHasItsGeneratedColumnsWorkedOutAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT PRIMARY KEY, f FLOAT, n SMALLINT, shown VARCHAR(40) AS (CONCAT(COALESCE(f, n))) STORED)",
		"INSERT INTO t (id, f, n) VALUES (1, 2.3, 2)", "ALTER TABLE t MODIFY n INT",
		"BACKUP DATABASE $db TO 'file://$db'", "RESTORE DATABASE $db AS $db_back FROM 'file://$db'")
	require.Equal(t, c.contents(), c.in(1, c.database+"_back").contents())
}

func TestAnIndexOnAnExpressionFollowsItsSourcesType(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT PRIMARY KEY, n INT, UNIQUE above ((n + 1)), KEY plain (n))", "INSERT INTO t VALUES (1, 1)")
	before := c.lines("SHOW CREATE TABLE t")[0]
	c.do("ALTER TABLE t MODIFY n BIGINT")
	require.Equal(t, strings.Replace(before, "`n` int", "`n` bigint", 1), c.lines("SHOW CREATE TABLE t")[0])
	c.do("ALTER TABLE t MODIFY n DECIMAL(30,2), RENAME INDEX above TO finer", "INSERT INTO t VALUES (2, 1.25)")
	c.refuses("INSERT INTO t VALUES (3, 1)", "finer")
	require.Equal(t, []string{"2"}, c.lines("SELECT id FROM t WHERE n + 1 = 2.25"))
	require.Len(t, c.contents(), 1)
}

func TestABackupIsFullOnceItsChainHasLostAnyFile(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t " + parcels)
	cut := func(path string) error { return os.Truncate(path, 3) }
	for i, damage := range []struct {
		file string
		do   func(string) error
	}{{"/shard-", os.Remove}, {"/shard-", cut}, {"/table-", os.Remove}, {"/labels-", cut}, {"/history-", os.Remove}} {
		folder := fmt.Sprint("$db/", i)
		backUp := "BACKUP TABLE t TO 'file://" + folder + "'"
		c.do(backUp)
		ofRoot := c.files(folder)
		url := c.WriteFile(fmt.Sprint(c.database, i, ".csv"), night(10*i, 10*i+10))
		c.do(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = '%d'", url, i), backUp)
		files := slices.DeleteFunc(c.files(folder), func(path string) bool {
			return slices.Contains(ofRoot, path) || !strings.Contains(path, damage.file)
		})
		c.do(backUp, backUp)
		require.NoError(t, damage.do(files[0]))
		c.do(backUp, backUp, "RESTORE TABLE t FROM 'file://"+folder+"' WITH dry_run")
		require.Equal(t, []string{"full", "incremental", "incremental", "incremental", "full", "incremental"}, c.kinds(folder))
	}
}

func TestAFullBackupBeginsAChainThoughAnIncrementalOneOvertakesIt(t *testing.T) {
	c := withHooks(t)
	const backUp = "BACKUP TABLE keyed TO 'file://b'"
	c.do(backUp)
	publish := c.Hook("before-publish", "node-1")
	full := c.row(backUp + " WITH full, detached")
	publish.Reached()
	c.in(2, c.database).do(backUp)
	publish.Release()
	c.succeeds(full)
	for _, path := range c.files("b") {
		if strings.Contains(path, "backup-000001-") {
			require.NoError(t, os.Remove(path))
		}
	}
	c.do(backUp)
	require.Equal(t, []string{"full", "incremental", "incremental"}, c.kinds("b"))
}

func TestARestoreTakesTheLatestSnapshotThoughAnEarlierOneEndedLast(t *testing.T) {
	c := withHooks(t)
	const backUp = "BACKUP TABLE keyed TO 'file://b'"
	publish := c.Hook("before-publish", "node-1")
	slow := c.row(backUp + " WITH detached")
	publish.Reached()
	c.in(2, c.database).do("DELETE FROM keyed WHERE id < 10", backUp, "BACKUP TABLE keyless TO 'file://b'")
	publish.Release()
	c.succeeds(slow)
	c.do("RESTORE TABLE keyed AS latest FROM 'file://b'", "RESTORE TABLE keyed AS named FROM 'file://b' WITH backup = 3")
	require.Equal(t, []string{"4990|5000"}, c.lines("SELECT (SELECT COUNT(*) FROM latest), (SELECT COUNT(*) FROM named)"))
}

// An interrupted drop has removed a manifest that a later backup needed, and has not put it back.
func TestADropKeepsWhatIsNeededBeyondAGap(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT PRIMARY KEY)")
	for id := range 4 {
		c.do(fmt.Sprintf("INSERT INTO t VALUES (%d)", id), "BACKUP TABLE t TO 'file://$db'")
	}
	last := c.do("SHOW BACKUPS IN 'file://$db'").Records("")[3]["taken_at"]
	require.NoError(t, os.Remove(c.files("$db")[2]))
	c.do("DROP BACKUPS IN 'file://$db' BEFORE '"+last+"'", "RESTORE TABLE t AS back FROM 'file://$db'")
	require.Equal(t, c.rowsOf("t"), c.rowsOf("back"))
}

func TestAClusterWithDotsInItsNamesAndANamesakeOfARoleRestores(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}))
	c.do("CREATE DATABASE `a.b`", "CREATE DATABASE a", "CREATE TABLE `a.b`.c SELECT 1 AS n", "CREATE TABLE a.`b.c` SELECT 2 AS n",
		"CREATE ROLE ops", "GRANT SELECT ON a.* TO ops", "CREATE USER app IDENTIFIED BY 'app'", "GRANT ops TO app",
		"BACKUP CLUSTER TO 'file://b'", "DROP DATABASE `a.b`", "DROP DATABASE a", "DROP USER app", "DROP ROLE ops",
		"CREATE USER ops IDENTIFIED BY 'ops'", "GRANT ALL ON *.* TO ops", "RESTORE CLUSTER FROM 'file://b'")
	require.Equal(t, []string{"1"}, c.rowsOf("`a.b`.c"))
	app := c.in(1, "a").as("app", "app")
	require.Equal(t, []string{"2"}, app.rowsOf("`b.c`"))
	app.refuses("DROP DATABASE a", "denied")
}

func TestARestoreNeedsSelectOnTheNameInTheBackup(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE wages (n INT)", "BACKUP TABLE wages TO 'file://$db'", "CREATE USER $db IDENTIFIED BY 'secret'",
		"GRANT FILE ON *.* TO $db", "GRANT CREATE, INSERT ON $db.* TO $db")
	const restore = "RESTORE TABLE wages AS mine FROM 'file://$db'"
	clerk := c.as(c.database, "secret")
	clerk.refuses(restore, "SELECT")
	c.do("GRANT SELECT ON $db.wages TO $db")
	clerk.do(restore)
}

func TestAClustersRestoreSetsItsReplicasOrWarns(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 1, Memory: "256MiB"}))
	const restore = "RESTORE CLUSTER FROM 'file://b'"
	c.do("SET GLOBAL shards = 2", "SET GLOBAL replicas = 5", "BACKUP CLUSTER TO 'file://b'", "SET GLOBAL replicas = 3", restore)
	require.Eventually(t, func() bool { return c.lines("SELECT @@global.replicas")[0] == "5" }, patience, 20*time.Millisecond)

	small := connect(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, FileRoot: c.Local.FileRoot}))
	small.db.SetMaxOpenConns(1) // for the session's warnings
	small.do(restore)
	require.Regexp(t, "had 5 replicas.*had 2 shards", strings.Join(small.lines("SHOW WARNINGS"), " "))
	require.Contains(t, small.row("SHOW IMPORT JOBS WHERE kind = 'restore'")["warning"], "had 5 replicas")
}

// 0.6.0 wrote these backups, and could not restore them.
func TestTheChainsThatAnEarlierReleaseCouldNotReadRestore(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	archive, err := zip.OpenReader("testdata/generated-0.6.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(filepath.Join(c.Local.FileRoot, c.database), archive))
	c.do("RESTORE DATABASE d AS $db FROM 'file://$db'")
	require.Equal(t, []string{"1|1|1000"}, c.rowsOf("mended"))
	require.Equal(t, []string{"1|2.3|2|2.3"}, c.rowsOf("widened"))
	c.do("ALTER TABLE widened FORCE")
	require.Len(t, c.contents(), 2)
}

func TestARestoredTableTakesAFileWhoseRowsWereDeleted(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	from := " FROM '" + c.WriteFile(c.database+".csv", []byte("n\n1\n2\n")) + "'"
	c.do("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (-1, 0)", "IMPORT INTO t"+from,
		"DELETE FROM t WHERE n > 0", "BACKUP TABLE t TO 'file://$db'", "RESTORE TABLE t AS back FROM 'file://$db'", "IMPORT INTO t"+from)
	c.do("BACKUP TABLE back TO 'file://$db-2'", "RESTORE TABLE back AS twice FROM 'file://$db-2'", "IMPORT INTO back"+from, "IMPORT INTO twice"+from)
	c.do("BACKUP TABLE t TO 'file://$db'", "RESTORE TABLE t AS loaded FROM 'file://$db'")
	c.do("UPDATE t SET id = id + 100 WHERE n > 0", "BACKUP TABLE t TO 'file://$db'", "RESTORE TABLE t AS moved FROM 'file://$db'")
	for _, table := range []string{"loaded", "moved"} {
		_, err := c.db.Exec("IMPORT INTO " + table + from)
		require.ErrorContains(t, err, "already loaded")
	}
}

func TestARestoredLabelAttachesOnlyIfItsOriginalDoes(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	load := func(name, rows string) string {
		return "IMPORT INTO t FROM '" + c.WriteFile(c.database+name, []byte("id\n"+rows)) + "'"
	}
	c.do("CREATE TABLE t (id INT PRIMARY KEY)")
	partial := c.row(load("-partial.csv", "1\n2\n"))
	whole := load("-whole.csv", "1\n2\n3\n") + " WITH label = 'whole', on_duplicate = 'skip'"
	fruitless := load("-other.csv", "4\n") + " WHERE id > 9 WITH label = 'fruitless'"
	const backUp, restore = "BACKUP TABLE t TO 'file://$db'", "RESTORE TABLE $db.t FROM 'file://$db'"
	c.do(whole, fruitless, backUp, "UNDO IMPORT JOB "+partial["job_id"])
	for range 2 {
		c.do(backUp, "DROP TABLE t", restore, fruitless)
		c.refuses(whole, "label 'whole'")
	}
	c.do(load("-other.csv", "4\n"))
	require.Equal(t, []string{"3", "4"}, c.lines("SELECT id FROM t ORDER BY id"))
	c.do("DROP TABLE t", restore+" WITH backup = 1", whole)
}
