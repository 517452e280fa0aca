package sql_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func decimal(digits string) parameter {
	return parameter{kind: decimalType, bytes: counted(digits), spelled: digits}
}

// randomParameters has one of each type. A DECIMAL and the times also come in each of their lengths. A TIME is negative if that is 1.
func randomParameters(r *rand.Rand, negative int) []parameter {
	all := []parameter{
		{kind: nullType, spelled: "NULL"}, text(""), text(`it's \% ? é` + "\x00"), decimal(fmt.Sprint(r.Int64())), decimal("-0.00000001"),
		decimal(fmt.Sprintf("%d.%04d", r.Int64N(1e17), r.IntN(1e4))), {kind: blobType, bytes: counted("b\\"), spelled: `'b\\'`},
	}
	for _, kind := range []byte{tinyType, shortType, yearType, longType, int24Type, longLongType} {
		size := integerSizes[kind]
		signed, unsigned := int64(r.Uint64())>>(64-8*size), r.Uint64()>>(64-8*size)
		all = append(all, parameter{kind, 0, little.AppendUint64(nil, uint64(signed))[:size], fmt.Sprint(signed)},
			parameter{kind, 0x80, little.AppendUint64(nil, unsigned)[:size], fmt.Sprint(unsigned)})
	}
	single, double := float32(r.NormFloat64()*100), r.NormFloat64()*100
	all = append(all, parameter{floatType, 0, little.AppendUint32(nil, math.Float32bits(single)), fmt.Sprintf("%.17e", single)},
		parameter{doubleType, 0, little.AppendUint64(nil, math.Float64bits(double)), fmt.Sprintf("%.17e", double)})

	year, month, day, hour, minute, second := []int{27, 1999, 2027}[r.IntN(3)], 1+r.IntN(12), 1+r.IntN(28), r.IntN(24), r.IntN(60), r.IntN(60)
	micros, days := 1+r.IntN([]int{999, 99_999, 999_999}[r.IntN(3)]), r.IntN(30)
	clock := little.AppendUint32([]byte{byte(hour), byte(minute), byte(second)}, uint32(micros))
	instant := slices.Concat(little.AppendUint16(nil, uint16(year)), []byte{byte(month), byte(day)}, clock)
	duration := slices.Concat(little.AppendUint32([]byte{byte(negative)}, uint32(days)), clock)
	date, fraction := fmt.Sprintf("%04d-%02d-%02d", year, month, day), fmt.Sprintf(".%06d", micros)
	at := fmt.Sprintf("%s %02d:%02d:%02d", date, hour, minute, second)
	long := fmt.Sprintf("%s%02d:%02d:%02d", "-"[:negative], 24*days+hour, minute, second)
	temporal := func(kind byte, fields []byte, keyword, spelled string) parameter {
		return parameter{kind: kind, bytes: counted(string(fields)), spelled: keyword + " '" + spelled + "'"}
	}
	return append(all, temporal(dateType, instant[:4], "DATE", date), temporal(datetimeType, instant[:4], "TIMESTAMP", date+" 00:00:00"),
		temporal(datetimeType, instant[:7], "TIMESTAMP", at), temporal(datetimeType, instant, "TIMESTAMP", at+fraction),
		temporal(timestampType, instant, "TIMESTAMP", at+fraction),
		temporal(timeType, nil, "TIME", "00:00:00"), temporal(timeType, duration[:8], "TIME", long), temporal(timeType, duration, "TIME", long+fraction))
}

func TestStatementGivesTheSameAsTextPreparedAndPipelined(t *testing.T) {
	columns := []string{"BIGINT", "BIGINT UNSIGNED", "DECIMAL(30,8)", "FLOAT", "DOUBLE", "VARCHAR(60)", "VARBINARY(60)", "DATE", "DATETIME",
		"DATETIME(6)", "TIMESTAMP(3)", "TIME(6)", "YEAR"}
	statements := []string{
		"SELECT ?", "SELECT CONCAT('<', ?), ? = ?, COALESCE(NULL, ?)", "SELECT 12345678901234567.0001 + ?, ROUND(1.15 * ?, 2)",
		"SELECT GREATEST(9.00, ?)", "SELECT ? UNION SELECT ? LIMIT 5", "SET @v = ?", "SELECT CONCAT(@v)", "INSERT INTO t (id) VALUES (1)",
	}
	table := "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY"
	for i, typ := range columns {
		table += fmt.Sprintf(", c%d %s, KEY (c%[1]d)", i, typ)
		for _, statement := range []string{"INSERT INTO t (id, $) VALUES (2, ?)", "UPDATE t SET $ = ? WHERE id = 1", "SELECT $ FROM t ORDER BY id",
			"SELECT COUNT(*) FROM t WHERE $ = ?", "DELETE FROM t WHERE id = 2 AND $ >= ?", "SELECT COUNT(*) FROM t", "DELETE FROM t WHERE id = 2"} {
			statements = append(statements, strings.ReplaceAll(statement, "$", fmt.Sprint("c", i)))
		}
	}
	statements = slices.Concat([]string{"BEGIN"}, statements, []string{"ROLLBACK"})
	w := connect(t, table+")").wire()
	w.do("SET time_zone = '+02:00'")
	ids := make([][]byte, len(statements))
	for i, statement := range statements {
		ids[i] = w.prepare(statement)
	}
	for seed := range uint64(2) {
		for _, value := range randomParameters(rand.New(rand.NewPCG(seed, 0)), int(seed%2)) {
			run := func(prepared, pipelined bool) (answers []string) {
				for i, statement := range statements {
					if prepared {
						w.send(vitess.ComStmtExecute, ids[i], execution(noCursor, slices.Repeat([]parameter{value}, strings.Count(statement, "?"))...))
					} else {
						w.send(vitess.ComQuery, []byte(strings.ReplaceAll(statement, "?", value.spelled)))
					}
					for (!pipelined || i == len(statements)-1) && len(answers) <= i {
						answers = append(answers, statements[len(answers)]+": "+w.reply(prepared).String())
					}
				}
				return answers
			}
			want := run(false, false)
			require.Contains(t, want, "ROLLBACK: ")
			require.Equal(t, want, run(false, true), "pipelined, with %s", value.spelled)
			number, err := strconv.ParseFloat(value.spelled, 64)
			if err == nil && number != 0 && w.query("SELECT CAST("+value.spelled+" AS DATETIME) IS NULL").String() == "1" {
				for column := 7; column <= 10; column++ { // unlike a constant, a parameter that is no date fails a write that compares it with one
					want[slices.Index(want, fmt.Sprintf("DELETE FROM t WHERE id = 2 AND c%d >= ?: ", column))] += "error 1292"
				}
			}
			require.Equal(t, want, run(true, false), "prepared, with %s", value.spelled)
			require.Equal(t, want, run(true, true), "prepared and pipelined, with %s", value.spelled)
		}
	}
}

func TestImpossibleTimeParameterIsNotStored(t *testing.T) {
	w := connect(t, "CREATE TABLE t (at DATETIME, took TIME)").wire()
	february30 := parameter{kind: datetimeType, bytes: counted("\xeb\x07\x02\x1e")}
	w.is("error 1292", w.execute(w.prepare("INSERT INTO t (at) VALUES (?)"), february30))
	hundredDays := parameter{kind: timeType, bytes: counted("\x00\x64\x00\x00\x00\x00\x00\x00")}
	require.NotZero(t, w.execute(w.prepare("INSERT INTO t (took) VALUES (?)"), hundredDays).code)
	w.is("", w.query("SELECT * FROM t"))
}

func TestPreparedStatementKeepsItsDatabaseAndMode(t *testing.T) {
	c := connect(t, keys, "INSERT INTO t VALUES (1), (2), (3)")
	other := c.cluster.NewDatabase()
	w := c.wire()
	id, quoted := w.prepare("DELETE FROM t WHERE id = ?"), w.prepare(`SELECT "id" FROM t`)
	w.do("PREPARE named FROM 'DELETE FROM t WHERE id = 2'", "PREPARE widen FROM 'ALTER TABLE t ADD v INT'",
		"USE "+other, keys, "INSERT INTO t VALUES (1), (2), (3)", "SET sql_mode = 'ANSI_QUOTES'")
	w.is("", w.execute(id, integer(1)))
	w.do("EXECUTE named", "EXECUTE widen")
	w.is("id", w.execute(quoted))
	w.is("1 2 3", w.query(`SELECT * FROM t ORDER BY "id"`))
	c.gives("3,NULL", "SELECT * FROM t")
}

func TestNamedStatements(t *testing.T) {
	c := connect(t, "PREPARE s FROM 'SELECT 1'", "PREPARE S FROM 'SELECT ?, 2'", "SET @v = 5")
	c.gives("5,2", "EXECUTE s USING @v")
	c.do("PREPARE other FROM 'SELECT 1'")
	c.gives("", "SHOW WARNINGS")
	c.fails(1210, "EXECUTE s USING @v, @v")
	c.fails(1210, "EXECUTE s")
	c.fails(1064, "PREPARE s FROM 'UPDATE t SET'")
	c.fails(1243, "EXECUTE s USING @v")
	c.fails(1243, "DEALLOCATE PREPARE s")
	c.fails(1295, "PREPARE s FROM 'EXECUTE s'")
	c.fails(1146, "PREPARE s FROM 'INSERT INTO nothing VALUES (?)'")

	c.do("SET @long = CONCAT('SELECT /*', REPEAT('x', @@max_allowed_packet DIV 3), '*/ 1')", "PREPARE a FROM @long", "PREPARE b FROM @long")
	c.fails(1461, "PREPARE c FROM @long")
	c.do("DEALLOCATE PREPARE A", "PREPARE c FROM @long")
}

func TestPlaceholdersAreCountedWhereverTheyStand(t *testing.T) {
	w := connect(t, keys, "INSERT INTO t VALUES (1), (2)").wire()
	for statement, want := range map[string]string{
		"SELECT id FROM t UNION SELECT 9 ORDER BY 1 LIMIT ?":                            "1",
		"WITH c AS (SELECT id FROM t WHERE id > ?) SELECT id FROM c UNION SELECT ?":     "2 1",
		"SELECT SUM(id) OVER w FROM t WINDOW w AS (PARTITION BY id > ?) ORDER BY id":    "1 2",
		"SELECT ':vip', id FROM t WHERE id = ?":                                         ":vip,1",
		"SELECT -id FROM t ORDER BY ?, id":                                              "-1 -2",
		"SELECT 1--?":                                                                   "2",
		"SELECT id FROM t WHERE id IN (?" + strings.Repeat(", ?", 6000) + ") FOR SHARE": "1",
	} {
		id, count, failure := w.tryPrepare(statement)
		require.Equal(t, strings.Count(statement, "?"), count, "%.100s: %s", statement, failure.message)
		w.is(want, w.execute(id, slices.Repeat([]parameter{integer(1)}, count)...))
	}
	w.is("1", w.execute(w.prepare("SELECT id FROM t ORDER BY id LIMIT ? FOR SHARE"), text("1")))
	require.NotEmpty(t, w.execute(w.prepare("EXPLAIN SELECT * FROM t WHERE id = ?"), integer(1)).rows)
	_, _, failure := w.tryPrepare("SELECT 1 IN (?" + strings.Repeat(",?", 1<<16) + ")")
	w.is("error 1390", failure)
	_, _, failure = w.tryPrepare("SELECT ? /*!80000 , ? */, ?")
	w.is("error 1235", failure)
	w.is("1,2", w.execute(w.prepare("SELECT /*!80000 ?, ? */"), integer(1), integer(2)))
}

// The answers are MySQL 8.4's, less the zeros with which it fills a parameter's 30 places.
func TestTextParameterTakesTheTypeBesideIt(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id BIGINT PRIMARY KEY, n INT, p DECIMAL(20,6), day DATE, at DATETIME, s VARCHAR(9))",
		"INSERT INTO t VALUES (9007199254740993, 3, 98765432109.123456, '2026-01-31', '2026-01-31 12:30:00', '10')")
	w := c.wire()
	for _, test := range []struct{ expression, value, want string }{
		{"p + ?", "0.000001", "98765432109.123457"},
		{"p + -?", "0.000001", "98765432109.123455"},
		{"p + ? * ?", "0.001", "98765432109.123457"},
		{"p + CASE n WHEN 3 THEN ? WHEN 4 THEN ? END", "0.000001", "98765432109.123457"},
		{"p + IF(n, ?, ?) + COALESCE(?, NULL)", "0.000001", "98765432109.123458"},
		{"p + ABS(?), p - ABS(-?)", "-0.000001", "98765432109.123457,98765432109.123455"},
		{"p + ROUND(?, 6), p + TRUNCATE(?, 6)", "0.0000015", "98765432109.123458,98765432109.123457"},
		{"p + GREATEST(?, ?), p + LEAST(?, ?), p + NULLIF(?, 0)", "0.000001", "98765432109.123457,98765432109.123457,98765432109.123457"},
		{"p + ANY_VALUE(?), p + LAG(p, 1, ?) OVER (), p + LEAD(?, 0, p) OVER ()", "0.000001", "98765432109.123457,98765432109.123457,98765432109.123457"},
		{"p + GREATEST(? + ?, ?), p + COALESCE(-?, ?), p + IF(n, ? + ?, ?)", "0.000001", "98765432109.123458,98765432109.123455,98765432109.123458"},
		{"id - FLOOR(?), id - CEIL(?), id = ABS(?)", "9007199254740992", "1,1,0"},
		{"ROUND(?, 1), ROUND(?), ABS(?)", "0.25", "0.3,0,0.25"},
		{"FORMAT(?, 1)", "0.25", "0.3"},
		{"ROUND(20.50 * ?, 2)", "1.21", "24.81"},
		{"id + ?", "1e1", "9007199254741003"},
		{"? + ? + ?", "0.1", "0.30000000000000004"},
		{"GREATEST(n, ?), LEAST(n, ?)", "20", "20,3"},
		{"COALESCE(?, n), IFNULL(?, 0), IF(n, ?, 0)", "007", "7,7,7"},
		{"COALESCE(?, s), CONCAT(?), ?, s < ?", "007", "007,007,007,0"},
		{"COALESCE(?, day), GREATEST(day, ?)", "2026-2-1", "2026-02-01,2026-02-01"},
		{"TIME(at) > ?, TIME(at) BETWEEN ? AND TIME(at)", "9:00", "1,1"},
		{"id + 0 = ?, id + 0 IN (?, ?), id + 0 BETWEEN ? AND ?", "9007199254740992", "0,0,0"},
	} {
		statement, count := "SELECT "+test.expression+" FROM t", strings.Count(test.expression, "?")
		require.Equal(t, test.want, w.execute(w.prepare(statement), slices.Repeat([]parameter{text(test.value)}, count)...).String(), statement)
		c.do("PREPARE s FROM '"+statement+"'", "SET @v = '"+test.value+"'")
		c.gives(test.want, "EXECUTE s USING @v"+strings.Repeat(", @v", count-1))
	}
	w.is("9007199254740992", w.query("SELECT CAST(id + '0' AS SIGNED) FROM t")) // text in a statement stays a DOUBLE
}

// The answers are MySQL 8.4's.
func TestTextParametersTakeTheTypeOfTheirColumnOrCast(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, p DECIMAL(20,2), n BIGINT, f DOUBLE, day DATE, s VARCHAR(9))").wire()
	for _, test := range []struct{ column, value, first, second, want string }{
		{"p", "? * ?", "1.15", "0.7", "0.81"},
		{"p", "LEAST(?, ?)", "7", "10.25", "7.00"},
		{"n", "-? + ABS(?)", "1234567890123456789", "1", "-1234567890123456788"},
		{"f", "LEAST(?, ?)", "7", "10.25", "7"},
		{"f", "? * ?", "0.1", "3", "0.30000000000000004"},
		{"day", "LEAST(?, ?)", "2026-2-1", "2026-10-01", "2026-02-01"},
		{"s", "LEAST(?, ?)", "7", "10.25", "10.25"},
		{"s", "CAST(? * ? AS DECIMAL(9,2))", "1.15", "0.7", "0.81"},
	} {
		for _, form := range []string{
			"REPLACE INTO t (id, %s) VALUES (1, %s)", "REPLACE INTO t (id, %s) SELECT 1, %s", "UPDATE t SET %s = %s",
			"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE %s = %s",
		} {
			statement := fmt.Sprintf(form, test.column, test.value)
			w.do("REPLACE INTO t (id) VALUES (1)")
			require.Zero(t, w.execute(w.prepare(statement), text(test.first), text(test.second)).code, statement)
			assert.Equal(t, test.want, w.query("SELECT "+test.column+" FROM t").String(), statement)
		}
	}
}

// JDBC's setTimestamp sends a time of day so. The answers are MySQL 8.4's.
func TestDatetimeParameterBesideATimeIsItsTimeOfDay(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, tm TIME, KEY (tm))", "INSERT INTO t VALUES (1, '01:00:00'), (2, '01:02:03'), (3, '25:02:03')").wire()
	at := parameter{kind: datetimeType, bytes: counted("\xb2\x07\x01\x01\x01\x02\x03")} // 1970-01-01 01:02:03
	for condition, want := range map[string]string{
		"tm = ?": "2", "? = tm": "2", "tm <=> ?": "2", "tm < ?": "1", "tm > ?": "3", "tm BETWEEN ? AND ?": "2", "COALESCE(tm) = ?": "2",
		"tm < NOW() + INTERVAL 9 DAY": "1 2 3", "tm IN (?, ?)": "", "tm IN (?)": "2", "CASE tm WHEN ? THEN 1 END": "2",
		"tm = TIMESTAMP '1970-01-01 01:02:03'": "2", "tm < CAST('1970-01-01 01:02:03' AS DATETIME)": "1", "COALESCE(tm) = TIMESTAMP '1970-01-01 01:02:03'": "",
	} {
		values := slices.Repeat([]parameter{at}, strings.Count(condition, "?"))
		assert.Equal(t, want, w.execute(w.prepare("SELECT id FROM t WHERE "+condition+" ORDER BY id"), values...).String(), condition)
	}
	require.Zero(t, w.execute(w.prepare("DELETE FROM t WHERE tm > ?"), at).code)
	w.is("1 2", w.query("SELECT id FROM t ORDER BY id"))
}

func TestTextParameterFindsItsRowByAnIndex(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, day DATE, KEY (code), KEY (day))").wire()
	for column, value := range map[string]string{"id": "12", "code": "0012", "day": "2026-01-31"} {
		statement := "EXPLAIN SELECT * FROM t WHERE " + column + " = "
		want := w.query(statement + text(value).spelled).String()
		require.Equal(t, want, w.execute(w.prepare(statement+"?"), text(value)).String())
	}
}

func TestWholeDoubleServesAsACountOrAnID(t *testing.T) {
	w := connect(t, keys, "INSERT INTO t VALUES (1), (2)").wire()
	double := func(n float64) parameter {
		return parameter{kind: doubleType, bytes: little.AppendUint64(nil, math.Float64bits(n))}
	}
	w.is("2", w.execute(w.prepare("SELECT id FROM t ORDER BY id LIMIT ? OFFSET ?"), double(10), double(1)))
	w.is(w.query("SHOW IMPORT JOB 999999").String(), w.execute(w.prepare("SHOW IMPORT JOB ?"), double(999999)))
}

func TestAChosenTextParameterIsStoredInAYearAsText(t *testing.T) {
	c := connect(t, "CREATE TABLE t (y YEAR)").with(func(config *mysql.Config) { config.InterpolateParams = false })
	c.exec("INSERT INTO t VALUES (IF(? = '', NULL, ?))", "0", "0")
	c.gives("2000", "SELECT y FROM t")
	c.do("UPDATE t SET y = 1999")
	c.exec("UPDATE t SET y = IF(? = '', NULL, ?)", "0", "0")
	c.gives("2000", "SELECT y FROM t")
}

func TestParametersInAnInsertsUnionHaveTheirColumnsKind(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT, p DECIMAL(20,2))").with(func(config *mysql.Config) { config.InterpolateParams = false })
	c.exec("INSERT INTO t SELECT 1, ? * ? UNION ALL SELECT 2, ? * ? UNION (SELECT 3, ? * ?)", "1.15", "0.7", "1.15", "0.7", "1.15", "0.7")
	c.gives("0.81 0.81 0.81", "SELECT p FROM t")
}

// The rows are MySQL 8.4's.
func TestParametersThatMeetBeforeTheyAreStoredHaveTheirColumnsKind(t *testing.T) {
	c := connect(t).with(func(config *mysql.Config) { config.InterpolateParams = false })
	for _, each := range []struct{ column, rows, a, b, want string }{
		{"DECIMAL(9,2)", "SELECT ? a UNION ALL SELECT ? ORDER BY a LIMIT 1", "10", "9", "9.00"},
		{"BIGINT", "SELECT ? UNION (SELECT ?)", "7", "07", "7"},
		{"DOUBLE", "SELECT ? EXCEPT SELECT ?", "1.0", "1", ""},
		{"DATE", "SELECT ? INTERSECT SELECT ?", "2027-1-5", "2027-01-05", "2027-01-05"},
		{"TIME", "SELECT ? a UNION SELECT ? ORDER BY a LIMIT 1", "9:00", "10:00", "09:00:00"},
		{"VARCHAR(9)", "SELECT ? UNION SELECT ?", "7", "07", "07 7"},
		{"YEAR", "SELECT ? UNION SELECT ?", "2005", "5", "2005"},
		{"YEAR", "SELECT ? UNION SELECT '7' UNION SELECT ?", "0000", "0", "0000 2000 2007"},
		{"YEAR", "VALUES (COALESCE(?, ?))", "0", "0", "0000"},
		{"YEAR", "VALUES (GREATEST(?, ?))", "2020", "999", "2020"},
		{"YEAR", "VALUES (NULLIF(?, ?))", "0", "5", "2000"},
		{"BIGINT", "VALUES (NULLIF(?, ?))", "007", "7", "NULL"},
	} {
		c.do("DROP TABLE IF EXISTS t", "CREATE TABLE t (v "+each.column+")")
		c.exec("INSERT INTO t "+each.rows, each.a, each.b)
		assert.Equal(t, each.want, c.query("SELECT CONCAT(v) FROM t ORDER BY v"), each)
	}
}

func TestATextParameterThatIsChosenBesideAYearIsANumber(t *testing.T) {
	c := connect(t, "CREATE TABLE t (y YEAR)", "INSERT INTO t VALUES (2001)").with(func(config *mysql.Config) { config.InterpolateParams = false })
	c.gives("2001,0", "SELECT GREATEST(y, ?), CAST(? AS YEAR) + 0 FROM t", "5", "0")
	c.exec("UPDATE t SET y = COALESCE(?, y)", "0")
	c.gives("0000", "SELECT CONCAT(y) FROM t")
}

func TestAParameterIsNoColumnsPosition(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, x INT)", "INSERT INTO t VALUES (1, 5), (2, 4), (3, 4)").wire()
	w.is("1,5", w.execute(w.prepare("SELECT id, x FROM t ORDER BY ?, id LIMIT 1"), integer(2)))
	w.is("7,4,2 7,5,1", w.execute(w.prepare("SELECT ?, x, COUNT(*) FROM t GROUP BY ?, x ORDER BY x"), integer(7), integer(7)))
}

func TestAParameterThatIsTheLastSortKeyOrdersTies(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, x INT)", "INSERT INTO t VALUES (1, 5), (2, 4), (3, 3)").wire()
	sorted := w.prepare("SELECT id, x FROM t ORDER BY id > 2, ?")
	w.is("2,4 1,5 3,3", w.execute(sorted, integer(2)))
	w.is("1,5 2,4 3,3", w.execute(sorted, integer(1)))
	w.is("3,3", w.execute(w.prepare("SELECT id, x FROM t WHERE id = 3 ORDER BY ?"), integer(-7)))
}

func TestAWordAmongTheNumbersOfGreatestFailsAWrite(t *testing.T) {
	c := connect(t, "CREATE TABLE t (n INT, s VARCHAR(9))", "INSERT INTO t VALUES (10, 'a')").with(func(config *mysql.Config) { config.InterpolateParams = false })
	for _, statement := range []string{"UPDATE t SET n = GREATEST(?, ?)", "UPDATE t SET n = GREATEST(n, ?, ?)", "INSERT INTO t (n) VALUES (GREATEST(?, ?))", "INSERT INTO t (n) SELECT GREATEST(?, ?)"} {
		for _, word := range []string{"!", "", "2027-01-05"} {
			c.fails(1292, statement, "5", word)
		}
	}
	c.exec("UPDATE t SET n = GREATEST(?, ?), s = GREATEST(?, ?)", "5", "12", "5", "x")
	c.gives("12,x", "SELECT * FROM t")
}

func TestTextThatIsNoTimeAmongTheTimesOfLeastFailsAWrite(t *testing.T) {
	c := connect(t, "CREATE TABLE t (d TIME)", "INSERT INTO t VALUES ('10:00:00')").with(func(config *mysql.Config) { config.InterpolateParams = false })
	for _, statement := range []string{"UPDATE t SET d = LEAST(?, ?)", "UPDATE t SET d = LEAST(d, ?, ?)", "INSERT INTO t VALUES (LEAST(?, ?))"} {
		for _, text := range []string{"2021-02-03", "11:70:00", "1e1", "abc"} {
			c.fails(1292, statement, text, "3")
		}
	}
	c.exec("UPDATE t SET d = LEAST(d, ?, ?)", "2021-02-03 04:05:06", "11:00")
	c.gives("04:05:06", "SELECT * FROM t")
}

// MySQL reads it so through an index, and as it is written in a scan.
func TestATwoDigitParameterIsOneYearUnderAnyPlan(t *testing.T) {
	c := connect(t, "CREATE TABLE t (y YEAR, INDEX i (y))", "INSERT INTO t VALUES (2027), (2000), (0)").with(func(config *mysql.Config) { config.InterpolateParams = false })
	for _, hint := range []string{"FORCE", "IGNORE"} {
		c.gives("2027", "SELECT y FROM t "+hint+" INDEX (i) WHERE y = ?", 27)
		c.gives("2000", "SELECT y FROM t "+hint+" INDEX (i) WHERE y = ?", "0")
	}
}
