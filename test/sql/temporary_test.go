package sql_test

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestNoOtherSessionSeesATemporaryTable(t *testing.T) {
	c := connect(t, "CREATE TEMPORARY TABLE t (n INT)", "INSERT INTO t VALUES (1)")
	for node := range 2 {
		other := c.on(1 + node)
		other.fails(1146, "SELECT * FROM t")
		other.fails(1051, "DROP TABLE t")
		other.do("CREATE TEMPORARY TABLE t SELECT 2 n")
		other.gives("2", "SELECT * FROM t")
	}
	c.gives("1", "SELECT * FROM t")
	c.gives("n,int,YES,,NULL,", "SHOW COLUMNS FROM t")
	_, shown, _ := strings.Cut(c.query("SHOW CREATE TABLE t"), ",")
	require.True(t, strings.HasPrefix(shown, "CREATE TEMPORARY TABLE `t`"), shown)

	c.do("IMPORT INTO t FROM '" + c.cluster.WriteFile(c.database+"/t.csv", []byte("n\n3\n")) + "'")
	c.gives("4", c.own("SELECT SUM($.t.n) FROM $.t"))
}

func TestResetDropsTemporaryTables(t *testing.T) {
	w := connect(t, "CREATE TABLE t SELECT 1 n").wire()
	w.do("CREATE TEMPORARY TABLE t SELECT 2 n")
	w.is("2", w.query("SELECT n FROM t"))
	w.command(mysql.ComResetConnection)
	w.is("1", w.query("SELECT n FROM t"))
}

func TestATemporaryTableNeedsOnePrivilegeAndOpensNoOtherTable(t *testing.T) {
	c := connect(t, "CREATE TABLE secret (id INT PRIMARY KEY, salary INT)", "INSERT INTO secret VALUES (1, 9)", "CREATE TABLE open SELECT 5 n")
	c.runs("CREATE USER $ IDENTIFIED BY 'p'", "GRANT SELECT ON $.open TO $",
		"CREATE SQL SECURITY INVOKER VIEW invoked AS SELECT * FROM secret", "GRANT SELECT ON $.invoked TO $")
	user := c.as("$")
	user.runs("USE $")
	user.fails(1044, "CREATE TEMPORARY TABLE t (n INT)")
	c.runs("GRANT CREATE TEMPORARY TABLES ON $.* TO $")
	user.fails(1142, "CREATE TEMPORARY TABLE secret SELECT * FROM secret")
	user.fails(1142, "CREATE TEMPORARY TABLE secret LIKE secret")
	user.do("CREATE TEMPORARY TABLE secret SELECT n FROM open", "INSERT INTO secret VALUES (6), (7)", "UPDATE secret SET n = n + 1",
		"DELETE FROM secret WHERE n = 8", "ALTER TABLE secret ADD UNIQUE (n)")
	user.gives("6 7", "SELECT n FROM secret ORDER BY n")
	user.fails(1356, "SELECT * FROM invoked")
	user.fails(1235, "SELECT * FROM secret AS OF TIMESTAMP '2027-01-01 00:00:00'")
	user.fails(1235, "RENAME TABLE secret TO taken")
	user.do("TRUNCATE secret", "DROP TABLE secret")
	user.fails(1142, "SELECT * FROM secret")
	user.fails(1142, "DROP TABLE secret")
	c.gives("1,9", "SELECT * FROM secret")
}

func TestOnlyItsOwnerSeesTheRowsThatATemporaryTablesJobQuotes(t *testing.T) {
	c := connect(t)
	c.runs("CREATE USER $ IDENTIFIED BY 'p'", "GRANT CREATE TEMPORARY TABLES ON $.* TO $",
		"CREATE USER $_other IDENTIFIED BY 'p'", "GRANT SELECT ON $.* TO $_other", "GRANT PROCESS ON *.* TO $_other")
	user := c.as("$")
	user.runs("USE $", "CREATE TEMPORARY TABLE $ (s VARCHAR(9))", "INSERT INTO $ VALUES ('twice'), ('twice')", "CREATE TEMPORARY TABLE u (s VARCHAR(9) PRIMARY KEY)")
	for _, statement := range []string{"ALTER TABLE $ ADD UNIQUE (s)", "IMPORT INTO u FROM TABLE $"} {
		_, message := user.fails(1062, c.own(statement))
		require.Contains(t, message, "'twice'")
	}
	listed := c.as("$_other").query(c.own("SHOW IMPORT JOBS WHERE table_name = '$'"))
	require.Contains(t, listed, "duplicate key")
	require.NotContains(t, listed, "twice")
}

func TestNothingThatOutlastsASessionNamesItsTemporaryTable(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)",
		"CREATE TEMPORARY TABLE t (id INT PRIMARY KEY)", "CREATE TEMPORARY TABLE scratch SELECT 2 n")
	folder := strings.TrimSuffix(c.cluster.WriteFile(c.database+"/t.csv", []byte("id\n3\n")), "t.csv")
	c.refuses(1235,
		"CREATE PIPELINE p AS IMPORT INTO t FROM '"+folder+"*.csv'",
		"CREATE CHANGEFEED f FOR TABLE t INTO '"+folder+"feed'",
		"CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DELETE FROM `t`",
		"BACKUP TABLE t TO '"+folder+"table'",
		"EXPORT INTO '"+folder+"export' FROM TABLE t",
		"ALTER TABLE scratch RENAME TO other",
		"CREATE TABLE scratch SELECT * FROM scratch")
	c.runs("BACKUP DATABASE $ TO '"+folder+"backup'", "DROP TEMPORARY TABLE t, scratch", "DROP TABLE t", "RESTORE DATABASE $ FROM '"+folder+"backup'")
	c.gives("t", "SHOW TABLES")
	c.gives("1", "SELECT * FROM t")
}
