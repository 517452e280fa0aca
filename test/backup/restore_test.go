package backup_test

import (
	"database/sql"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source/flaky"
	"bulkhead/test/testcluster"
)

func (c client) as(user, password string) client {
	config, err := mysql.ParseDSN(c.DSN(1, c.database))
	require.NoError(c.t, err)
	config.User, config.Passwd = user, password
	c.db, err = sql.Open("mysql", config.FormatDSN())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = c.db.Close() })
	return c
}

func TestAnotherClusterGoesOnFromABackup(t *testing.T) {
	t.Parallel()
	server := testcluster.S3(t)
	proxy := flaky.Start(t, server.Addr)
	env := testcluster.S3Env(proxy.URL)
	old := connect(t, testcluster.Start(t, testcluster.Options{Env: env}))
	server.WriteFile("bucket/in/1.csv", night(1, 3000))
	const first = "IMPORT INTO parcels FROM 's3://bucket/in/1.csv' WITH label = 'night-1'"
	const standing = "IMPORT INTO scans FROM 's3://bucket/in/*.csv' WITH skip_loaded"
	old.do("CREATE TABLE parcels "+parcels, first, "CREATE TABLE scans (id INT, code TEXT, kg DOUBLE)", standing,
		"CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO notes VALUES (), (), ()", "DELETE FROM notes WHERE id > 1",
		"CREATE TABLE nothing (id INT)", "CREATE DATABASE unused COLLATE utf8mb4_0900_ai_ci",
		"CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT SELECT ON $db.* TO clerk", "SET GLOBAL version_retention_seconds = 777")
	want := old.contents()
	proxy.Set(flaky.Faults{SlowDownEvery: 7, CutEvery: 5})
	require.Equal(t, "5999", old.row("BACKUP CLUSTER TO 's3://bucket/all'")["rows"])
	old.Kill("meta-1", "node-1", "node-2", "node-3")

	c := client{t: t, Cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 5, Env: env})}.in(1, testcluster.Database)
	listed := c.row("SHOW BACKUPS IN 's3://bucket/all/'")
	require.Equal(t, []string{"1", "full", "5999"}, []string{listed["backup_id"], listed["kind"], listed["rows"]})
	require.Equal(t, "5999", c.row("RESTORE CLUSTER FROM 's3://bucket/all'")["rows"])
	c = c.in(1, old.database)
	require.Equal(t, want, c.contents())
	require.Len(t, c.lines("SHOW IMPORT JOBS"), 1)
	require.Contains(t, c.lines("SHOW CREATE DATABASE unused")[0], "0900_ai_ci")
	require.Equal(t, []string{"2999"}, c.as("clerk", "secret").lines("SELECT COUNT(*) FROM parcels"))
	require.Equal(t, []string{"777"}, c.lines("SELECT @@global.version_retention_seconds"))

	require.Equal(t, "1", c.row(first)["attached"])
	server.WriteFile("bucket/in/2.csv", night(3000, 3010))
	require.Equal(t, "10", c.row(standing)["rows"])
	c.do("INSERT INTO notes VALUES ()", "INSERT INTO scans VALUES ()")
	require.Equal(t, []string{"1", "4"}, c.rowsOf("notes"))
	require.Equal(t, []string{"3010"}, c.lines("SELECT COUNT(*) FROM scans"))

	c.do("EXPORT INTO 's3://bucket/out' FROM TABLE parcels", "TRUNCATE parcels", "IMPORT INTO parcels FROM 's3://bucket/out/*'",
		"DROP BACKUPS IN 's3://bucket/all' BEFORE '2999-01-01' WITH drop_last")
	require.Equal(t, want["parcels"], c.contents()["parcels"])
	require.NoDirExists(t, server.Dir+"/bucket/all/data")
}

func TestAMissingCutOrChangedFileFailsTheRestoreByName(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	url := c.WriteFile(c.database+".csv", night(1, 3))
	c.do("CREATE TABLE a (id INT)", "INSERT INTO a VALUES (1)", "CREATE TABLE b "+parcels, "IMPORT INTO b FROM '"+url+"' WITH label = 'x'",
		"BACKUP DATABASE $db TO 'file://$db'")
	const restore = "RESTORE DATABASE $db AS $db_again FROM 'file://$db'"
	files := slices.DeleteFunc(c.files("$db"), func(path string) bool { // a restore reads neither
		return slices.Contains([]string{"ids", "marks"}, filepath.Base(filepath.Dir(path)))
	})
	require.GreaterOrEqual(t, len(files), 8)
	for _, path := range files {
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		changed := slices.Clone(whole)
		changed[len(changed)-8] ^= 1
		for _, content := range [][]byte{nil, whole[:len(whole)-2], changed} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			message := filepath.Base(path)
			if content == nil {
				require.NoError(t, os.Remove(path))
				if filepath.Ext(path) == ".json" {
					message = "there is no backup"
				}
			}
			c.refuses(restore, message)
			c.refuses(restore+" WITH dry_run", message)
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
	require.Equal(t, "3", c.row(restore + " WITH dry_run")["rows"])
	require.Empty(t, c.lines("SHOW DATABASES LIKE '$db_again'"))
	c.do(restore)
	require.Equal(t, c.contents(), c.in(2, c.database+"_again").contents())
}

func TestBackupsAtOnceEachGetAnID(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "BACKUP TABLE t TO 'file://$db'", "INSERT INTO t VALUES (2)")
	var jobs []map[string]string
	for node := 1; node <= 3; node++ {
		jobs = append(jobs, c.in(node, c.database).row("BACKUP TABLE t TO 'file://$db' WITH full, detached"))
	}
	for _, job := range jobs {
		c.succeeds(job)
	}
	var ids []string
	for _, listed := range c.do("SHOW BACKUPS IN 'file://$db'").Records("") {
		ids = append(ids, listed["backup_id"])
	}
	require.ElementsMatch(t, []string{"1", "2", "3", "4"}, ids)
	c.do("RESTORE TABLE t AS early FROM 'file://$db' WITH backup = 1", "RESTORE TABLE $db.T AS late FROM 'file://$db'")
	require.Equal(t, [][]string{{"1"}, {"1", "2"}}, [][]string{c.rowsOf("early"), c.rowsOf("late")})

	second := c.do("SHOW BACKUPS IN 'file://$db'").Records("")[1]["taken_at"]
	require.Len(t, c.lines("DROP BACKUPS IN 'file://$db' BEFORE '"+second+"'"), 1)
	c.refuses("RESTORE TABLE t AS gone FROM 'file://$db' WITH backup = 1", "no backup 1")
	c.do("RESTORE TABLE t FROM 'file://$db' WITH dry_run, backup = 2", "DROP BACKUPS IN 'file://$db' BEFORE '2999-01-01' WITH drop_last")
	require.Empty(t, c.files("$db/data"))
	c.do("BACKUP TABLE t TO 'file://$db'")
	require.Equal(t, "5", c.row("SHOW BACKUPS IN 'file://$db'")["backup_id"])
}

func TestMistakesAndMissingPrivilegesAreRefused(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t (id INT)", "CREATE TABLE own (id INT)", "BACKUP TABLE t TO 'file://$db'",
		"CREATE USER $db IDENTIFIED BY 'secret'", "GRANT SELECT ON $db.own TO $db")
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(c.Local.FileRoot, c.database+"-out")))
	for statement, message := range map[string]string{
		"BACKUP TABLE absent TO 'file://$db'":                         "doesn't exist",
		"BACKUP DATABASE absent TO 'file://$db'":                      "1049",
		"BACKUP DATABASE `` TO 'file://$db'":                          "1064",
		"BACKUP TABLE t TO 'file://../elsewhere'":                     "outside --file-root",
		"BACKUP TABLE t TO 'file://$db-out/x'":                        "outside --file-root",
		"BACKUP TABLE t TO 'file://$db/*'":                            "must name one folder",
		"BACKUP TABLE t TO 'file://$db' WITH ful":                     "no option ful",
		"RESTORE TABLE t FROM 'file://$db'":                           "never overwrites",
		"RESTORE TABLE own AS u FROM 'file://$db'":                    "does not hold",
		"RESTORE DATABASE $db AS other FROM 'file://$db'":             "does not hold",
		"RESTORE CLUSTER FROM 'file://$db'":                           "does not hold",
		"RESTORE TABLE t AS mysql.t FROM 'file://$db'":                "mysql",
		"RESTORE TABLE t AS `u ` FROM 'file://$db'":                   "Incorrect name",
		"RESTORE TABLE t AS u FROM 'file://$db' WITH backup = 2":      "no backup 2",
		"RESTORE TABLE t AS u FROM 'file://$db' WITH backup":          "backup_id",
		"EXPORT INTO 'file://$db' FROM TABLE t":                       "empty folder",
		"EXPORT INTO 'file://$db/e' FROM TABLE t WHERE nothing = 1":   "nothing",
		"EXPORT INTO 'file://$db/e' FROM TABLE t WITH format = 'xml'": "csv, jsonl or parquet",
	} {
		c.refuses(statement, message)
	}
	clerk := c.as(c.database, "secret")
	clerk.refuses("BACKUP TABLE own TO 'file://$db'", "denied")
	clerk.refuses("SHOW BACKUPS IN 'file://$db'", "denied")
	c.do("GRANT FILE ON *.* TO $db")
	for _, statement := range []string{
		"BACKUP TABLE t TO 'file://$db'", "BACKUP DATABASE $db TO 'file://$db'", "BACKUP CLUSTER TO 'file://$db'",
		"RESTORE TABLE t AS u FROM 'file://$db'", "RESTORE CLUSTER FROM 'file://$db'", "EXPORT INTO 'file://$db/e' FROM TABLE t",
		"DROP BACKUPS IN 'file://$db' BEFORE '2999-01-01' WITH drop_last",
	} {
		clerk.refuses(statement, "denied")
	}
	clerk.do("BACKUP TABLE own TO 'file://$db'")
}

var record = flag.String("record", "", "write the backup of a new format to this `folder`, which goes into testdata")

func TestBackupsOfEveryFormatStillRestore(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do(everyType, oddRows, "ALTER TABLE t DROP COLUMN y, ADD COLUMN later INT DEFAULT 7, ADD UNIQUE (id)")
	if *record != "" {
		const backUp = "BACKUP TABLE recorded.t TO 'file://recorded'"
		c.do("BACKUP TABLE t TO 'file://$db'", "RESTORE TABLE t AS recorded.t FROM 'file://$db'",
			"UPDATE recorded.t SET id = -id WHERE id = 2", "INSERT INTO recorded.t (id) VALUES (99)", backUp,
			"UPDATE recorded.t SET id = -id WHERE id = -2", "DELETE FROM recorded.t WHERE id = 99", backUp)
		require.NoError(t, os.CopyFS(*record, os.DirFS(filepath.Join(c.Local.FileRoot, "recorded"))))
	}
	require.NoError(t, os.CopyFS(filepath.Join(c.Local.FileRoot, c.database+"-formats"), os.DirFS("testdata")))
	for _, format := range []string{"format1", "format2", "format3", "format4"} {
		c.do("RESTORE TABLE recorded.t AS " + format + " FROM 'file://$db-formats/" + format + "'")
		require.Equal(t, c.rowsOf("t"), c.rowsOf(format))
		// Two tables that come from one backup have the same rows, whatever their hidden keys are now.
		c.do("RESTORE TABLE recorded.t AS twin FROM 'file://$db-formats/"+format+"'", "ALTER TABLE twin DROP INDEX id")
		c.refuses("IMPORT INTO twin SET id = id + 1000 FROM TABLE "+format, "reload")
		c.do("DROP TABLE twin")
	}
}
