package sql_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The answers in this file are those of MySQL 8.4, unless they are refusals.

const unsupported = "error 1235"

// oneRow gives what evaluates an expression over a table's only row, with one value for all of its parameters.
func oneRow(t *testing.T) (*wire, func(expression string, value parameter) answer) {
	w := connect(t, "CREATE TABLE t (n INT, s VARCHAR(9), d DATE, x DECIMAL(10, 4), j JSON)",
		`INSERT INTO t VALUES (1, 'abcdef', '2027-01-10', 1.2345, '"ab"')`).wire()
	return w, func(expression string, value parameter) answer {
		return w.execute(w.prepare("SELECT CONCAT("+expression+") FROM t"), slices.Repeat([]parameter{value}, strings.Count(expression, "?"))...)
	}
}

func exact(digits string) parameter { return parameter{kind: decimalType, bytes: counted(digits)} }

func TestAParameterForAnIntegerHasMySQLsValueOrIsRefused(t *testing.T) {
	w, with := oneRow(t)
	for expression, want := range map[string]string{
		"LEFT(s, (SELECT ?))": "ab", "LEFT(s, IFNULL(?, 1))": "abc", "RAND(?)": "0.6555866465490187", "n << ?": "8", "n | ?": "3",
		"LEFT(s, IFNULL(?, NULL))": unsupported, "CAST(IF(n, ?, NULL) AS SIGNED)": unsupported, "CAST(? AS YEAR)": unsupported, "RAND(COALESCE(?))": unsupported,
		"BIT_COUNT(?)": unsupported, "BIT_OR(?)": unsupported, "? | ?": unsupported, "? << 1": unsupported, "YEAR(d) * ?": unsupported, "(d + 1 * ?) / ?": unsupported,
	} {
		w.is(want, with(expression, text("2.5")))
	}
	for expression, want := range map[string]string{"LEFT(s, IFNULL(?, NULL))": "abc", "CAST(? AS YEAR)": "2003", "BIT_COUNT(CAST(? AS UNSIGNED))": "2"} {
		w.is(want, with(expression, text("3")))
	}
	w.is(unsupported, with("BIT_COUNT(?)", text("ab")))
	w.is("2", with("BIT_COUNT(?)", exact("3")))
	w.is("1", with("YEAR(d) * ? = 3040.5", exact("1.5")))
	w.is(unsupported, with("d / ?", parameter{kind: doubleType, bytes: []byte{6: 0x08, 7: 0x40}})) // 3.0
}

func TestRoundingByAParameterKeepsTheNumbersPlaces(t *testing.T) {
	w, with := oneRow(t)
	for expression, want := range map[string]string{
		"ROUND(x, ?)": "1.2300", "ROUND(x, ? + 1)": "1.2350", "TRUNCATE(x, ?)": "1.2300", "JSON_ARRAY(ROUND(x, ?))": "[1.23]", "ROUND(x, 2), ?": "1.232",
	} {
		w.is(want, with(expression, exact("2")))
	}
	require.Zero(t, w.execute(w.prepare("CREATE TABLE made SELECT ROUND(x, ?) AS r, CONCAT(ROUND(x, ?)) AS s FROM t"), exact("2"), exact("2")).code)
	w.is("1.2300", w.query("SELECT s FROM made")) // which a job has filled
	w.is("decimal(10,4)", w.query("SELECT column_type FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'made' AND column_name = 'r'"))
}

func TestABlobParameterIsRefusedWhereMySQLKeepsItsBytes(t *testing.T) {
	w, with := oneRow(t)
	blob := parameter{kind: blobType, bytes: counted("ab")}
	for _, expression := range []string{
		"CAST(? AS JSON)", "JSON_VALID(?)", "JSON_TYPE(COALESCE(?))", "j = ?", "(SELECT ?) <> j", "j IN (1, ?)", "(n, j) = (1, ?)",
		"(SELECT j = v FROM (SELECT ? AS v FROM t) given)",
		"UPPER(IFNULL(?, NULL))", "LOCATE('A', COALESCE(NULL, ?))", "FIELD(NULLIF(?, NULL), 'AB')", "CASE WHEN n THEN ? END LIKE 'A_'",
	} {
		w.is(unsupported, with(expression, blob))
	}
	for expression, want := range map[string]string{
		"j = CAST(? AS CHAR)": "1", "j->>'$' = ?": "1", "UPPER(NULLIF(?, ''))": "AB", "s LIKE CONCAT(?, '%')": "1", "CASE WHEN n THEN ? END": "ab", "j = 'ab', ?": "1ab",
	} {
		w.is(want, with(expression, blob))
	}
	w.is(unsupported, with("HEX(UPPER(LEFT(?, 1)))", parameter{kind: blobType, bytes: counted("é")}))

	require.Zero(t, w.query("CREATE TABLE checked (j JSON, b BLOB, same INT AS (j = 'ab'), CHECK (j <> 'ab'))").code)
	require.Zero(t, w.execute(w.prepare("INSERT INTO checked (j, b) VALUES ('1', ?)"), blob).code)
}

func TestAParameterThatIsNoDateComparesWithNone(t *testing.T) {
	w, with := oneRow(t)
	seconds := exact("1799000000")
	for _, condition := range []string{"d < ?", "? > d", "d NOT IN (?, ?)", "d BETWEEN d AND ?", "(d, n) < (?, 0)"} {
		w.is("1", with("("+condition+") IS NULL", seconds))
	}
	w.is("1", with("d < ?", exact("20270111")))
	w.is("1", with("d > ?", exact("0")))
	w.is("1", with("d > 1 AND n = ?", exact("1")))
	w.is("error 1292", w.execute(w.prepare("DELETE FROM t WHERE d < ?"), seconds))
}

func TestAParameterIsToldFromAConstantOfItsValue(t *testing.T) {
	w, with := oneRow(t)
	blob, seconds := parameter{kind: blobType, bytes: counted("ab")}, exact("1799000000")
	for _, expression := range []string{"j = ?, 'ab'", "j IN ('ab', ?)", "(SELECT j = v FROM (SELECT ? AS v FROM t) given), 'ab'", "j = COALESCE(?, 'ab')"} {
		w.is(unsupported, with(expression, blob))
	}
	w.is(unsupported, with("j = ?, '12'", parameter{kind: blobType, bytes: counted("12")}))
	for _, condition := range []string{"d < ?", "? > d", "d NOT IN (?, ?)", "d BETWEEN d AND ?", "(d, n) < (?, 0)"} {
		w.is("10", with("("+condition+") IS NULL, (d < 1799000000) IS NULL", seconds))
	}
	w.is("1ab", w.execute(w.prepare("SELECT CONCAT(j = ?, ?) FROM t"), text("ab"), blob))
	w.is("error 1292", w.execute(w.prepare("DELETE FROM t WHERE DATE(d) < ? AND n < 1799000000"), seconds))
	w.is(unsupported, w.execute(w.prepare("UPDATE t SET s = 'ab' WHERE j = ?"), blob))
	require.Zero(t, w.execute(w.prepare("UPDATE t SET s = ? WHERE j = 'ab'"), blob).code)
	w.is(unsupported, w.execute(w.prepare("INSERT INTO t (n, x) VALUES (1799000000, CURDATE() < ?)"), seconds))
}

func TestRareFormsThatMySQLReadsOtherwiseAreRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE t (d DATE, s VARCHAR(20), took TIME, u BIGINT UNSIGNED)", "INSERT INTO t VALUES ('2027-01-10', 'zzz', '-33:00:00', 18446744073709551615)")
	for _, expression := range []string{
		"s IN (d, 'abc')", "s NOT IN ('abc', d)", "GREATEST(d, s) + 0", "LEAST(d, '2028-01-01') > 3000", "CAST(GREATEST(d, s) AS SIGNED)",
		"JSON_ARRAY(took)", "CAST(took AS JSON)", "JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(d), '$[0]'))",
		"d + INTERVAL u DAY", "d - INTERVAL u SECOND", "d + INTERVAL '18446744073709551615' MONTH",
	} {
		c.fails(1235, "SELECT "+expression+" FROM t")
	}
	c.gives("2027-01-10,1,ARRAY,DATE", "SELECT GREATEST(d, s), d IN (s, d), JSON_TYPE(JSON_ARRAY(d)), JSON_TYPE(CAST(d AS JSON)) FROM t")
}

func TestARecursiveQuerySendsIntegersThatOutgrowItsFirstRow(t *testing.T) {
	w := connect(t, "CREATE TABLE t (n TINYINT)", "INSERT INTO t VALUES (100)").wire()
	w.is("300", w.execute(w.prepare(
		"WITH RECURSIVE c (a, b) AS (SELECT n, n FROM t UNION ALL SELECT b, a + b FROM c WHERE a < 300) SELECT a FROM c ORDER BY a DESC LIMIT 1")))
}

func TestATimeMergedWithADateKeepsBoth(t *testing.T) {
	c := connect(t, "CREATE TABLE t (d DATE, at TIME(3))", "INSERT INTO t VALUES ('2020-01-10', '10:00:00.750')")
	c.gives("2020-01-10 00:00:00.000", "SELECT d FROM t UNION ALL SELECT at FROM t ORDER BY 1 LIMIT 1")
	c.gives("10:00:00.750", "SELECT RIGHT(MAX(d), 12) FROM (SELECT d FROM t UNION SELECT at FROM t) u")
	c.gives("10:00:00.750,.750", "SELECT RIGHT(IF(d IS NULL, d, at), 12), RIGHT(UNIX_TIMESTAMP(at), 4) FROM t")
}

func TestBytesThatSpellNoTextAreNoJSONString(t *testing.T) {
	c := connect(t, "CREATE TABLE t (b VARBINARY(2))", "INSERT INTO t VALUES (x'ff')")
	c.fails(3144, "SELECT JSON_QUOTE(b) FROM t")
	c.fails(3144, "SELECT JSON_UNQUOTE(CONCAT(b)) FROM t")
}
