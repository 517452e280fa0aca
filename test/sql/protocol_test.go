package sql_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

const keys = "CREATE TABLE t (id INT PRIMARY KEY)"

const pythonProgram = `
import os, sys, pymysql
host, port, user, database = sys.argv[1:]
def connect():
    return pymysql.connect(host=host, port=int(port), user=user, password=os.environ["MYSQL_PWD"], database=database)
def stored():
    with connect() as other, other.cursor() as cursor:
        cursor.execute("SELECT id FROM t ORDER BY id")
        print([id for id, in cursor])
conn = connect()
cursor = conn.cursor()
cursor.executemany("INSERT INTO t VALUES (%s)", [1, 2])
stored()
conn.commit()
stored()
cursor.execute("DELETE FROM t")
conn.rollback()
stored()
cursor.execute("INSERT INTO t VALUES (3)")
conn.close()
stored()
`

func TestPyMySQLCommitsAndRollsBackAtItsDefaults(t *testing.T) {
	const python = "/usr/bin/python3" // the one that has Debian's packages
	if exec.Command(python, "-c", "import pymysql").Run() != nil {
		unmet.Skip(t, "python3-pymysql is not installed")
	}
	c := connect(t, keys)
	config, err := mysql.ParseDSN(c.cluster.DSN(2, c.database))
	require.NoError(t, err)
	host, port, err := net.SplitHostPort(config.Addr)
	require.NoError(t, err)
	program := exec.CommandContext(t.Context(), python, "-c", pythonProgram, host, port, config.User, c.database)
	program.Env = append(os.Environ(), "MYSQL_PWD="+config.Passwd)
	output, err := program.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, "[]\n[1, 2]\n[1, 2]\n[1, 2]\n", string(output))
}

func TestEveryReplyTellsAutocommitAndTheTransaction(t *testing.T) {
	w := connect(t, keys).wire()
	require.EqualValues(t, vitess.ServerStatusAutocommit, w.status, "the greeting and the login")
	w.do("SET autocommit = 0", "INSERT INTO t VALUES (1)")
	w.is("", w.command(vitess.ComPing))
	require.EqualValues(t, vitess.ServerInTransaction, w.status)
	w.is("", w.command(vitess.ComResetConnection))
	require.EqualValues(t, vitess.ServerStatusAutocommit, w.status, "the reset")
	w.is("", w.query("SELECT * FROM t"))
}

func TestResetOutlivesTheDatabase(t *testing.T) {
	c := connect(t)
	w := c.wire()
	id := w.prepare("SELECT 1")
	c.do("DROP DATABASE " + c.database)
	w.is("", w.command(vitess.ComResetConnection))
	w.is("2", w.query("SELECT 2"))
	w.is("error 1243", w.execute(id))
}

func TestCommandsThatPoolsSend(t *testing.T) {
	const changeUser = 0x11
	w := connect(t, keys).wire()
	w.is("error 1235", w.command(changeUser, []byte("root\x00\x00\x00")))

	id, first := w.prepare("SELECT CONCAT(?)"), []byte{0, 0}
	w.send(vitess.ComStmtSendLongData, id, first, []byte("dropped"))
	w.is("", w.command(vitess.ComStmtReset, id))
	w.send(vitess.ComStmtSendLongData, id, first, []byte("ab"))
	w.send(vitess.ComStmtSendLongData, id, first, []byte("cd"))
	w.is("abcd", w.execute(id, parameter{kind: blobType}))
	w.is("e", w.command(vitess.ComStmtExecute, id, []byte{noCursor, 1, 0, 0, 0, 0, 0}, counted("e"))) // with the types of before
	w.send(vitess.ComStmtSendLongData, id, []byte{9, 0}, []byte("no such parameter"))
	w.is("error 1210", w.execute(id, text("f")))
	w.is("error 1210", w.command(vitess.ComStmtExecute, id))
	w.is("error 1243", w.command(vitess.ComStmtReset, []byte{99, 0, 0, 0}))

	w.send(vitess.ComFieldList, []byte("t\x00"))
	fields, _ := w.untilEnd()
	require.Len(t, fields, 1)
}

func TestResetForgetsTheWaitTimeout(t *testing.T) {
	c := connect(t)
	reset, other := c.wire(), c.wire()
	reset.send(vitess.ComQuery, []byte("SET wait_timeout = 1"))
	reset.send(vitess.ComResetConnection)
	reset.is("", reset.reply(false))
	reset.is("", reset.reply(false))
	other.do("SET wait_timeout = 2")
	_, err := io.ReadAll(other.from)
	require.NoError(t, err)
	reset.is("1", reset.query("SELECT 1"))
}

func TestParametersSentAheadCountUntilTheyAreDropped(t *testing.T) {
	c := connect(t)
	limit, err := strconv.Atoi(c.query("SELECT @@max_allowed_packet"))
	require.NoError(t, err)
	half := make([]byte, 2+limit/2)
	for name, test := range map[string]struct {
		between func(w *wire, id []byte)
		want    string
	}{
		"nothing":                   {func(*wire, []byte) {}, "error 1153"},
		"a ping":                    {func(w *wire, _ []byte) { w.command(vitess.ComPing) }, "error 1153"},
		"another statement's close": {func(w *wire, _ []byte) { w.send(vitess.ComStmtClose, w.prepare("SELECT 1")) }, "error 1153"},
		"its close":                 {func(w *wire, id []byte) { w.send(vitess.ComStmtClose, id) }, ""},
		"its reset":                 {func(w *wire, id []byte) { w.command(vitess.ComStmtReset, id) }, ""},
		"a faulty execution":        {func(w *wire, id []byte) { w.command(vitess.ComStmtExecute, id) }, ""},
		"the connection's reset":    {func(w *wire, _ []byte) { w.command(vitess.ComResetConnection) }, ""},
	} {
		w := c.wire()
		first := w.prepare("SELECT ?")
		w.send(vitess.ComStmtSendLongData, first, half)
		test.between(w, first)
		w.send(vitess.ComStmtSendLongData, w.prepare("SELECT ?"), half)
		w.send(vitess.ComStmtClose, first) // too late: what was dropped must not be missed in silence
		require.Equal(t, test.want, w.command(vitess.ComPing).String(), name)
	}
}

func TestStatementsSentAheadInterruptNothing(t *testing.T) {
	w := connect(t, keys).wire()
	for i := range 3 {
		w.send(vitess.ComQuery, fmt.Appendf(nil, "INSERT INTO t SELECT %d + SLEEP(0.2)", i))
	}
	for range 3 {
		w.is("", w.reply(false))
	}
	w.is("0 1 2", w.query("SELECT id FROM t ORDER BY id"))
}

func TestClientThatLeavesEndsItsStatementAndWhatItSentAhead(t *testing.T) {
	c := connect(t, keys)
	w, lock := c.wire(), "'"+c.database+"'"
	w.do("SELECT GET_LOCK("+lock+", 0)", "BEGIN", "INSERT INTO t VALUES (1)")
	w.send(vitess.ComQuery, []byte("INSERT INTO t SELECT 2 + SLEEP(1000)"))
	w.send(vitess.ComQuery, []byte("COMMIT"))
	require.NoError(t, w.conn.Close())
	c.gives("1", "SELECT GET_LOCK("+lock+", 100)")
	c.gives("", "SELECT id FROM t")
}

func TestClientThatStopsReadingIsDropped(t *testing.T) {
	c := connect(t, keys)
	c.fill("t", 1000, "n")
	w, lock := c.wire(), "'"+c.database+"'"
	w.do("SELECT GET_LOCK("+lock+", 0)", "SET net_write_timeout = 1")
	w.send(vitess.ComQuery, []byte("SELECT REPEAT('x', 1000) FROM t a, t b"))
	c.gives("1", "SELECT GET_LOCK("+lock+", 50)")
}

func TestConnectionOutlivesAnErrorAmongItsRows(t *testing.T) {
	c := connect(t)
	w := c.wire()
	w.is("error 1242", w.query(`WITH RECURSIVE d(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM d WHERE i < 2000)
		SELECT IF(i < 1500, i, (SELECT 1 UNION SELECT 2)) FROM d`))
	w.is("1", w.query("SELECT 1"))
}

func TestCursorHasNoPartInLaterStatements(t *testing.T) {
	const rows = 2000
	c := connect(t, keys, "CREATE TABLE bills (id INT PRIMARY KEY)")
	c.fill("t", rows, "n")
	w := c.wire()
	open := func(statement string) ([]byte, []column) {
		id := w.prepare(statement)
		opened := w.command(vitess.ComStmtExecute, id, execution(readOnlyCursor))
		w.is("", opened)
		require.NotZero(t, w.status&vitess.ServerCursorExists)
		return id, opened.columns
	}
	times, columns := open("SELECT id, FROM_UNIXTIME(0) FROM t ORDER BY id")
	c.do("INSERT INTO bills VALUES (1)", "DELETE FROM t WHERE id > 1000")
	w.is("1", w.query("SELECT id FROM bills"))

	w.do("BEGIN", "INSERT INTO bills VALUES (2)")
	second, secondColumns := open("SELECT id FROM t ORDER BY id")
	w.is("1 2", w.fetch(second, secondColumns, 2))
	w.do("INSERT INTO bills VALUES (3)")
	w.send(vitess.ComStmtClose, second)
	w.do("COMMIT")
	c.gives("1 2 3", "SELECT id FROM bills ORDER BY id")

	var fetched []string
	for w.status&vitess.ServerCursorLastRowSent == 0 {
		w.do("SET time_zone = '+05:00'")
		part := w.fetch(times, columns, 300)
		require.Zero(t, part.code, part.message)
		fetched = append(fetched, part.rows...)
	}
	require.Len(t, fetched, rows)
	for i, row := range fetched {
		require.Equal(t, fmt.Sprint(i+1, ",1970-01-01 00:00:00"), row)
	}
	w.is("error 1421", w.fetch(times, columns, 1))
	w.is("error 1242", w.command(vitess.ComStmtExecute, w.prepare("SELECT (SELECT id FROM t)"), execution(readOnlyCursor)))
}

func TestCursorsPastTheLimitGiveTheirRowsAtOnce(t *testing.T) {
	w := connect(t).wire()
	var answers []string
	for range 10 {
		answers = append(answers, w.command(vitess.ComStmtExecute, w.prepare("SELECT 7"), execution(readOnlyCursor)).String())
	}
	require.Equal(t, append(make([]string, 8), "7", "7"), answers)
}

func TestLoginsThatNeedCare(t *testing.T) {
	const compress, latin1, gbk = 1 << 5, 8, 28
	c := connect(t, "CREATE TABLE names (name CHAR(1))", "INSERT INTO names VALUES ('é')")
	w, refused := c.login(login{native: true})
	w.is("", refused)
	w, refused = c.login(login{flags: compress})
	w.is("error 1235", refused)

	w, _ = c.login(login{collation: latin1})
	for range 2 {
		w.is("\xe9", w.query("SELECT name FROM names"))
		w.is("error 1235", w.query("SELECT * FROM names WHERE name = '\xe9'"))
		w.is("error 1235", w.query("SELECT CHAR_LENGTH('\xc3\xa9')"))
		w.is("error 1235", w.execute(w.prepare("SELECT * FROM names WHERE name = ?"), text("\xe9")))
		w.is("", w.command(vitess.ComResetConnection))
	}
	w.is("error 1235", w.query("SELECT CONVERT(x'F09F9880' USING utf8mb4)"))
	other, _ := c.login(login{collation: gbk})
	other.is("a", other.query("SELECT 'a'"))
	other.is("error 1235", other.query("SELECT name FROM names"))
	w.do("SET NAMES utf8mb4")
	w.is("é", w.query("SELECT * FROM names WHERE name = 'é'"))
}

func TestEveryKindOfTextIsSentInTheClientsCharacterSet(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT, e ENUM('é', 'я'), v TEXT, j JSON, b BLOB)",
		`INSERT INTO t VALUES (1, 'é', 'é', '["é"]', 'é'), (2, 'я', 'sixteen bytes я', '["я"]', 'я')`)
	for column, want := range map[string]string{"e": "\xe9", "v": "\xe9", "j": "[\"\xe9\"]"} {
		t.Run(column, func(t *testing.T) {
			w := client{t: t, cluster: c.cluster, database: c.database}.wire()
			w.do("SET NAMES latin1")
			w.is(want+",é", w.query("SELECT "+column+", b FROM t WHERE id = 1"))
			w.is("error 1235", w.query("SELECT "+column+" FROM t WHERE id = 2"))
			w.is("1", w.query("SELECT 1"))
		})
	}
}

func TestBlobParameterHasNoCharacterSet(t *testing.T) {
	w := connect(t, "CREATE TABLE t (b BLOB)").wire()
	w.do("SET NAMES latin1")
	insert, blob := w.prepare("INSERT INTO t VALUES (?)"), parameter{kind: blobType, bytes: counted("\xff\x80")}
	require.Zero(t, w.execute(insert, blob).code)
	w.send(vitess.ComStmtSendLongData, insert, []byte{0, 0, 0xfe})
	require.Zero(t, w.execute(insert, parameter{kind: blobType}).code)
	w.is("FE FF80", w.query("SELECT HEX(b) FROM t ORDER BY 1"))
	w.is("FF80", w.execute(w.prepare("SELECT HEX(b) FROM t WHERE b = ?"), blob))
}

// The answers are those of MySQL 8.4.
func TestABlobParameterThatSpellsTextIsCutAsBytes(t *testing.T) {
	w := connect(t, "CREATE TABLE t (s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO t VALUES ('ÉA')").wire()
	blob := parameter{kind: blobType, bytes: counted("éa")}
	for expression, want := range map[string]string{
		"LEFT(?, 1)": "C3", "RIGHT(?, 2)": "A961", "SUBSTRING(?, 2, 1)": "A9", "MID(?, 2, 1)": "A9", "REVERSE(?)": "61A9C3",
		"LPAD(?, 4, 'x')": "78C3A961", "RPAD(?, 4, 'x')": "C3A96178", "INSERT(?, 2, 1, 'x')": "C37861", "ORD(?)": "C3",
		"CHAR_LENGTH((?))": "3", "CHAR_LENGTH(TRIM(?))": "3", "CHAR_LENGTH(COALESCE(NULL, ?))": "3", "CHAR_LENGTH(REPEAT(?, 2))": "6",
		"UPPER(LEFT(?, 2))": "C389", "LEFT(?, 2) COLLATE utf8mb4_bin": "C3A9", "s = LEFT(?, 3)": "1", "CHAR_LENGTH(LEFT(?, 2))": "2",
		"CHAR_LENGTH(CONCAT(?))": "2", "UPPER(?)": "C38941", "s = ?": "1", "UPPER(LEFT(?, LENGTH(s)))": "C38941", "CHAR_LENGTH(IFNULL(?, s))": "2",
	} {
		w.is(want, w.execute(w.prepare("SELECT HEX("+expression+") FROM t"), blob))
	}
	for _, expression := range []string{
		"CHAR_LENGTH(LOWER(?))", "LEFT(UPPER(TRIM(?)), 2)", "CHAR_LENGTH(IFNULL(?, NULL))", "UPPER(IF(s, ?, NULL))", "CHAR_LENGTH(COALESCE(?, s))",
		"CHAR_LENGTH((SELECT ?))", "LPAD('ÉA', 4, ?)", "RPAD(?, 4, 'é')", "ORD(MAX(?))", "REGEXP_SUBSTR(?, '.')", "s REGEXP ?",
		"(SELECT CHAR_LENGTH(y) FROM (SELECT x AS y FROM (SELECT ? AS x FROM t) a) b)", "LEFT(?, LENGTH(s) - 2)",
	} {
		w.is("error 1235", w.execute(w.prepare("SELECT HEX("+expression+") FROM t"), blob))
	}
	left := w.prepare("SELECT HEX(LEFT(?, 1))")
	for range 2 {
		w.is("C3A9", w.execute(left, text("éa")))
		w.is("C3", w.execute(left, blob))
	}
	require.Zero(t, w.execute(w.prepare("CREATE TABLE made SELECT CHAR_LENGTH(?) AS n"), blob).code)
	require.Zero(t, w.execute(w.prepare("SET @n = CHAR_LENGTH(?)"), blob).code)
	w.is("6", w.query("SELECT n + @n FROM made"))
	require.Zero(t, w.execute(w.prepare("SET @v = ?"), blob).code)
	w.is("3", w.query("SELECT CHAR_LENGTH(@v)"))
	ascii := parameter{kind: blobType, bytes: counted("a")}
	w.is("error 1235", w.execute(w.prepare("SELECT JSON_ARRAY(?)"), ascii))
	w.is(`["a"]`, w.execute(w.prepare("SELECT JSON_ARRAY(CAST(? AS CHAR))"), ascii))
}

func TestConnectionsAreLimitedByMemory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Memory: "200MiB"})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	most, err := strconv.Atoi(c.query("SELECT @@max_connections"))
	require.NoError(t, err)
	require.Greater(t, most, 500)
	var open []*wire
	for len(open) < most {
		w, refused := c.login(login{})
		if refused.code != 0 {
			w.is("error 1040", refused)
			break
		}
		open = append(open, w)
	}
	require.InDelta(t, most-3, len(open), 2, "the test's own pools have a few")
	require.NoError(t, open[0].conn.Close())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, refused := c.login(login{}); refused.code == 0 {
			return
		}
		require.True(t, time.Now().Before(deadline), "a closed connection keeps its place")
	}
}

func TestColumnsAreDescribedAsDriversExpect(t *testing.T) {
	const binaryFlag = 128
	w := connect(t, "CREATE TABLE c (f FLOAT, d DOUBLE, paid BOOLEAN, n TINYINT, b VARBINARY(4) NOT NULL)").wire()
	const statement = "SELECT f, d, SUM(f) OVER (), paid, n, n = 1, b FROM c"
	for _, a := range []answer{w.query(statement), w.execute(w.prepare(statement))} {
		c := a.columns
		require.Equal(t, []byte{31, 31, 31}, []byte{c[0].decimals, c[1].decimals, c[2].decimals})
		require.Equal(t, []string{"1 1", "1 4", "8 1"}, []string{c[3].definition(), c[4].definition(), c[5].definition()})
		require.NotZero(t, c[6].flags&binaryFlag)
	}
}

func TestDumpReadsFloatsWhole(t *testing.T) {
	c := connect(t, "CREATE TABLE f (id INT PRIMARY KEY, v FLOAT)", "CREATE TABLE restored LIKE f",
		"INSERT INTO f VALUES (1, 59.913868), (2, 1234567), (3, 3.4028234e38), (4, 1e-45), (5, NULL)")
	w := c.wire()
	w.send(vitess.ComQuery, []byte("SELECT /*!40001 SQL_NO_CACHE */ * FROM f"))
	w.read()
	w.untilEnd()
	for _, row := range w.rows(slices.Repeat([]column{{kind: textType}}, 2), false).rows {
		c.do("INSERT INTO restored VALUES (" + row + ")")
	}
	c.gives(c.query("SELECT v + 0 FROM f ORDER BY id"), "SELECT v + 0 FROM restored ORDER BY id")
}
