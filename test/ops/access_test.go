package ops

import (
	"database/sql"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/sql/statement"
	"bulkhead/test/testcluster"
)

// newAccount creates one with some grants, and connects as it.
func newAccount(t *testing.T, cluster *testcluster.Cluster, user, database string, grants ...string) *sql.DB {
	resultOf(t, cluster.DB(1), "CREATE USER "+user+" IDENTIFIED BY 'pw'")
	for _, grant := range grants {
		resultOf(t, cluster.DB(1), "GRANT "+grant+" TO "+user)
	}
	config, err := mysql.ParseDSN(cluster.DSN(1, database))
	require.NoError(t, err)
	config.User, config.Passwd = user, "pw"
	db, err := sql.Open("mysql", config.FormatDSN())
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	db.SetMaxOpenConns(1)
	return db
}

func resultOf(t *testing.T, db *sql.DB, statements ...string) (last testcluster.Result) {
	t.Helper()
	for _, text := range statements {
		var err error
		last, err = testcluster.Query(t.Context(), db, text)
		require.NoError(t, err, text)
	}
	return last
}

func refusal(t *testing.T, db *sql.DB, text string) string {
	t.Helper()
	_, err := testcluster.Query(t.Context(), db, text)
	require.Error(t, err, text)
	return err.Error()
}

var examples = map[string]string{
	"schema change": "ALTER TABLE d.t ADD m INT", "UNDROP TABLE": "UNDROP TABLE d.u", "account change": "CREATE USER u",
	"member change": "DRAIN NODE 'node-1'", "SET GLOBAL": "SET GLOBAL replicas = 3", "ACCEPT LOSS": "ACCEPT LOSS",
	"FINISH UPGRADE": "FINISH UPGRADE", "GIVE UP META": "GIVE UP META 'meta-1'",
	"IMPORT INTO": "IMPORT INTO d.t FROM 'file://a.csv'", "LOAD DATA": "LOAD DATA LOCAL INFILE 'a.csv' INTO TABLE d.t",
	"SEND LOCAL INFILE": "SEND LOCAL INFILE 'a.csv' FOR TABLE d.t",
	"CREATE PIPELINE":   "CREATE PIPELINE d.p AS IMPORT INTO d.t FROM 'file://*.csv'", "RETRY PIPELINE": "RETRY PIPELINE d.p",
	"CANCEL IMPORT JOB": "CANCEL IMPORT JOB 1", "PAUSE IMPORT JOB": "PAUSE IMPORT JOB 1",
	"RESUME IMPORT JOB": "RESUME IMPORT JOB 1", "UNDO IMPORT JOB": "UNDO IMPORT JOB 1",
	"BACKUP": "BACKUP TABLE d.t TO 'file://b'", "RESTORE": "RESTORE TABLE d.t FROM 'file://b'",
	"EXPORT": "EXPORT INTO 'file://e' FROM TABLE d.t", "DROP BACKUPS": "DROP BACKUPS IN 'file://b' BEFORE '2020-01-01'",
	"CREATE CHANGEFEED": "CREATE CHANGEFEED f FOR TABLE d.t INTO 'file://f'",

	"CHECK TABLE": "CHECK TABLE d.t", "SHOW BACKUPS": "SHOW BACKUPS IN 'file://b'", "SHOW CLUSTER STATUS": "SHOW CLUSTER STATUS",
	"SHOW CLUSTER REVISION": "SHOW CLUSTER REVISION", "SHOW GRANTS": "SHOW GRANTS FOR root", "SHOW IMPORT ERRORS": "SHOW IMPORT ERRORS 1", "SHOW IMPORT JOB": "SHOW IMPORT JOB 1",
	"SHOW IMPORT JOBS": "SHOW IMPORT JOBS", "SHOW IMPORT QUEUE": "SHOW IMPORT QUEUE",
	"SHOW INDEX": "SHOW INDEX FROM d.t WHERE Key_name <> ''", "SHOW LOSSES": "SHOW LOSSES", "SHOW CREATE VIEW": "SHOW CREATE VIEW d.v",
	"CREATE EVENT": "CREATE EVENT d.e ON SCHEDULE EVERY 1 DAY DO SELECT 1", "ALTER EVENT": "ALTER EVENT d.e DISABLE",
	"PAUSE task": "PAUSE EVENT d.e", "RESUME task": "RESUME EVENT d.e", "DROP task": "DROP EVENT d.e",
	"SHOW CREATE task": "SHOW CREATE EVENT d.e", "SHOW tasks": "SHOW EVENTS", "step of a task": "",
	"INSERT": "INSERT INTO d.t SELECT n + 1 FROM d.t", "UPDATE": "UPDATE d.t SET n = 2", "DELETE": "DELETE FROM d.t",
	"SET": "", "refusal": "", // which do nothing
}

func TestEachStatementIsDeniedAndAuditedAsItDeclares(t *testing.T) {
	t.Parallel()
	require.ElementsMatch(t, slices.Collect(maps.Keys(statement.Declarations)), slices.Collect(maps.Keys(examples)))
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	resultOf(t, cluster.DB(1), "CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "CREATE EVENT d.e ON SCHEDULE AT '2037-01-01' DO SELECT 1",
		"CREATE PIPELINE d.p AS IMPORT INTO d.t FROM 'file://none/*.csv'", "CREATE VIEW d.v AS SELECT n FROM d.t",
		"IMPORT INTO d.t FROM '"+cluster.WriteFile("a.csv", []byte("n\n1\n"))+"'")
	nobody, filer := newAccount(t, cluster, "nobody", ""), newAccount(t, cluster, "filer", "", "FILE ON *.*")
	began := func() int { return strings.Count(cluster.Log("node-1"), `"statement began"`) }
	for name, declared := range statement.Declarations {
		text, before := examples[name], began()
		switch {
		case text == "":
			continue
		case name == "SHOW CLUSTER REVISION": // a counter, which any account's import command needs
			require.Len(t, resultOf(t, nobody, text).Lines("", ""), 1)
		case declared.Global == nil && !declared.ByTarget:
			require.Empty(t, resultOf(t, nobody, text).Lines("", ""), text)
		default:
			require.Contains(t, refusal(t, nobody, text), "denied", text)
		}
		require.Equal(t, declared.Unaudited, began() == before, text)
		if declared.ByTarget {
			require.Contains(t, refusal(t, filer, text), "denied", text)
		}
	}
}

func TestDenialsAreAuditedHoweverTheyArrive(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	resultOf(t, cluster.DB(1), "CREATE DATABASE d", "CREATE TABLE d.t (n INT)")
	ann := newAccount(t, cluster, "ann", "", "SELECT ON d.t")
	_, err := ann.PrepareContext(t.Context(), "DELETE FROM d.t WHERE n = ?") //nolint:sqlclosecheck // it fails
	require.Error(t, err)
	refusal(t, ann, "PREPARE s FROM 'UPDATE d.t SET n = 5'")
	require.Error(t, newAccount(t, cluster, "bob", "d").PingContext(t.Context()))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Subset(t, clientLines(cluster, "node-1"), []string{
			"statement denied|ann@%|DELETE FROM d.t WHERE n = ?|1142",
			"statement denied|ann@%|UPDATE d.t SET n = ?|1142",
			"statement denied|bob@%|USE d|1044",
		})
	}, time.Minute, 50*time.Millisecond)
}

func TestUndoTellsAStrangerNothingOfAJob(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	resultOf(t, cluster.DB(1), "CREATE DATABASE d", "CREATE TABLE d.layoffs (n INT)",
		"IMPORT INTO d.layoffs FROM '"+cluster.WriteFile("a.csv", []byte("n\n1\n"))+"'", "BACKUP DATABASE d TO 'file://b'")
	nobody := newAccount(t, cluster, "nobody", "")
	for _, job := range []string{"1", "2"} {
		require.Equal(t, refusal(t, nobody, "SHOW IMPORT JOB "+job), refusal(t, nobody, "UNDO IMPORT JOB "+job))
	}
	loader := newAccount(t, cluster, "loader", "", "INSERT, DELETE, LOCK TABLES ON d.*")
	resultOf(t, loader, "UNDO IMPORT JOB 1")
	require.Contains(t, refusal(t, loader, "UNDO IMPORT JOB 1"), "already undone")
	resultOf(t, cluster.DB(1), "TRUNCATE d.layoffs")
	require.Contains(t, refusal(t, loader, "UNDO IMPORT JOB 1"), "truncated")
}

func TestTheOwnerOfACreateSelectSeesItsBadRows(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	resultOf(t, cluster.DB(1), "CREATE DATABASE d", "CREATE TABLE d.t (code CHAR(3) NOT NULL)", "INSERT INTO d.t VALUES ('AB1'), ('AB1')")
	owner, other := newAccount(t, cluster, "ann", "d", "ALL ON d.*"), newAccount(t, cluster, "bob", "d", "ALL ON d.*")
	show := regexp.MustCompile(`SHOW IMPORT ERRORS \d+`).FindString(refusal(t, owner, "CREATE TABLE u (PRIMARY KEY (code)) SELECT * FROM t"))
	require.Contains(t, resultOf(t, owner, show).Lines("|", "")[0], "AB1")
	require.Contains(t, refusal(t, other, show), "PROCESS")
}
