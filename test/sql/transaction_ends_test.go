package sql_test

import (
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const numbers = "CREATE TABLE n (id INT PRIMARY KEY)"

func TestStatementsThatCommitFirst(t *testing.T) {
	c := connect(t, numbers)
	for statement, want := range map[string]string{
		"SET autocommit = 0, autocommit = 1": "1", "ANALYZE TABLE n": "1", "FLUSH TABLES": "1", "FLUSH PRIVILEGES": "1", "CHECK TABLE n": "1",
		"DROP VIEW IF EXISTS v": "1", "DROP TRIGGER IF EXISTS g": "1", "DROP PROCEDURE IF EXISTS p": "1", "DROP EVENT IF EXISTS e": "1",
		"DROP USER IF EXISTS nobody": "1", numbers: "1",
		"SET autocommit = 1": "", "DROP TEMPORARY TABLE IF EXISTS x": "", "UNLOCK TABLES": "", "SHOW IMPORT JOBS": "",
		"FLUSH TABLES WITH READ LOCK": "", "COMMIT AND CHAIN": "",
	} {
		c.do("DELETE FROM n", "BEGIN", "INSERT INTO n VALUES (1)")
		c.attempt(statement)
		c.do("ROLLBACK")
		require.Equal(t, want, c.query("SELECT id FROM n"), statement)
	}
}

func TestTurningAutocommitOnEndsAnExplicitTransaction(t *testing.T) {
	c := connect(t, numbers, "SET autocommit = 0", "BEGIN", "INSERT INTO n VALUES (1)", "SET autocommit = 1", "INSERT INTO n VALUES (2)")
	c.on(2).gives("1 2", "SELECT id FROM n ORDER BY id")
}

func TestSetAssignsAllOrNothing(t *testing.T) {
	c := connect(t, numbers, "INSERT INTO n VALUES (1), (2)", "SET @x = 1, @y = 2", "SET @x = @y, @y = @x")
	c.gives("2,1", "SELECT @x, @y")
	c.fails(1242, "SET @x = 5, autocommit = 0, @y = (SELECT id FROM n)")
	c.gives("2,1", "SELECT @x, @@autocommit")
	c.do("SET autocommit = 0", "INSERT INTO n VALUES (3)")
	c.fails(1235, "SET autocommit = 1, sql_auto_is_null = 1")
	c.do("COMMIT")
	c.on(2).gives("3", "SELECT COUNT(*) FROM n")
}

func TestSetTransactionLastsForOneTransaction(t *testing.T) {
	c := connect(t, numbers)
	for _, set := range []string{"SET TRANSACTION READ ONLY", "SET @@transaction_read_only = 1", "SET @a = 1, @@tx_read_only = ON"} {
		c.do(set, "SELECT 1", "SHOW WARNINGS", "USE "+c.database, "BEGIN")
		c.fails(1792, "DELETE FROM n")
		c.fails(1568, set)
		c.do("COMMIT", "DELETE FROM n", set, "SELECT * FROM n", "DELETE FROM n", set, "ROLLBACK", "DELETE FROM n")
	}
	c.do("SET @@session.transaction_read_only = 1", "SELECT * FROM n")
	c.fails(1792, "DELETE FROM n")
}

func TestReadOnlySessionChangesNothing(t *testing.T) {
	c := connect(t, numbers, "INSERT INTO n VALUES (1)", "SET SESSION TRANSACTION READ ONLY")
	for _, statement := range []string{
		"TRUNCATE n", "DROP TABLE n", "ALTER TABLE n ADD v INT", "CREATE INDEX i ON n (id)", "RENAME TABLE n TO m", "DROP DATABASE " + c.database,
		"IMPORT INTO n FROM TABLE n WITH replace_where = 'TRUE'", "CREATE USER read_only", "GRANT SELECT ON *.* TO root",
	} {
		c.fails(1792, statement)
	}
	c.gives("1", "SELECT * FROM n")
	c.checks("n")
}

func TestStartTransactionTakesSeveralOptions(t *testing.T) {
	c := connect(t, numbers, "SET SESSION TRANSACTION READ ONLY", "START TRANSACTION READ WRITE, /*!40100 WITH CONSISTENT SNAPSHOT */")
	c.on(2).do("INSERT INTO n VALUES (1)")
	c.do("INSERT INTO n VALUES (2)")
	c.gives("2", "SELECT id FROM n")
	c.do("ROLLBACK", "SET SESSION TRANSACTION READ WRITE", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY /* not read write */")
	c.fails(1792, "DELETE FROM n")
	c.fails(1064, "START TRANSACTION READ ONLY, READ WRITE")
	c.with(func(config *mysql.Config) { config.MultiStatements = true }).do("START TRANSACTION READ WRITE, READ WRITE; DELETE FROM n; ROLLBACK")
	c.on(2).gives("1", "SELECT id FROM n")
}

func TestReleaseClosesTheConnection(t *testing.T) {
	c := connect(t, numbers)
	for _, end := range []string{"COMMIT RELEASE", "ROLLBACK WORK AND NO CHAIN RELEASE"} {
		leaving := c.on(1)
		leaving.do("COMMIT NO RELEASE /* AND CHAIN */", "BEGIN", "REPLACE INTO n VALUES (LENGTH('"+end+"'))", end)
		require.Error(t, leaving.PingContext(t.Context()), end)
	}
	c.gives("14", "SELECT id FROM n")
}

func TestStatementsThatWouldDoNothingAreRefused(t *testing.T) {
	c := connect(t, numbers)
	for _, statement := range []string{"FLUSH TABLES WITH READ LOCK", "FLUSH TABLES n WITH READ LOCK", "LOCK TABLES n READ", "STOP REPLICA"} {
		c.fails(1235, statement)
	}
}

func TestRetrySeesNoTraceOfItsLostTry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3, Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	other := c.on(2)
	c.do("CREATE TABLE jobs (id INT PRIMARY KEY, owner INT)", "INSERT INTO jobs VALUES (7, NULL), (8, 0), (9, 0)")
	other.do(numbers) // which fails the blind try
	c.do("INSERT INTO jobs VALUES (1, ROW_COUNT())")
	c.gives("3", "SELECT owner FROM jobs WHERE id = 1")

	// The statement has matched its row by the time that it takes the first lock. It then waits for the second.
	other.gives("1", "SELECT GET_LOCK('second', 0)")
	done := make(chan uint16)
	go func() {
		code, _ := c.attempt("UPDATE jobs SET id = LAST_INSERT_ID(id), owner = GET_LOCK('first', 0) + GET_LOCK('second', -1) WHERE owner IS NULL")
		done <- code
	}()
	other.awaits("0", "SELECT IS_FREE_LOCK('first')")
	other.do("UPDATE jobs SET owner = 5 WHERE id = 7", "SELECT RELEASE_LOCK('second')")
	require.Zero(t, <-done)
	c.gives("0,0", "SELECT LAST_INSERT_ID(), RELEASE_ALL_LOCKS()")

	t.Log("a statement whose implicit commit is killed says that the transaction is gone")
	id := c.query("SELECT CONNECTION_ID()")
	for _, statement := range []string{"BEGIN", "SET autocommit = 1", "ANALYZE TABLE n"} {
		c.do("SET autocommit = 0", "INSERT INTO n VALUES (1)")
		held := cluster.Hook("after-prewrite", "node-1")
		go func() {
			code, _ := c.attempt(statement)
			done <- code
		}()
		held.Reached()
		other.do("KILL QUERY " + id)
		require.EqualValues(t, 1213, <-done, statement)
		held.Release()
		c.gives("0,0", "SELECT COUNT(*), @@autocommit FROM n")
	}
}

func TestCatalogReadOutlivesADroppedCounter(t *testing.T) {
	c := connect(t, numbers, "CREATE TABLE gone (id INT AUTO_INCREMENT PRIMARY KEY)", "BEGIN", "INSERT INTO n VALUES (1)")
	c.on(2).do("DROP TABLE gone")
	c.gives("gone n", "SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE() ORDER BY 1")
	c.do("SHOW CREATE TABLE gone", "COMMIT")
	c.gives("1", "SELECT * FROM n")
}

func TestAnalyzeTableTakesAnyTable(t *testing.T) {
	c := connect(t, numbers, "CREATE TABLE b (k VARBINARY(9) PRIMARY KEY)", "INSERT INTO b VALUES ('a'), ('b')")
	c.gives("n,analyze,status,OK b,analyze,status,OK", "ANALYZE TABLE n, b")
	c.fails(1146, "ANALYZE TABLE absent")
	c.fails(1235, "ANALYZE TABLE n UPDATE HISTOGRAM ON (id) USING DATA '{}'")
}

func TestCommentInAnotherEncodingDoesNotKeepATransactionOpen(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT)").wire()
	w.do("SET NAMES latin1", "BEGIN", "INSERT INTO t VALUES (1)", "/* annul\xe9 */ ROLLBACK", "BEGIN", "INSERT INTO t VALUES (2)")
	w.is("error 1235", w.query("ROLLBACK TO \xe9"))
	w.do("COMMIT -- valid\xe9", "ROLLBACK")
	w.is("2", w.query("SELECT * FROM t"))
}
