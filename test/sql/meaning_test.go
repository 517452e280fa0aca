package sql_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestTrueIsAJSONBooleanOnTheNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, flag BOOLEAN, doc JSON)",
		`INSERT INTO w VALUES (1, 1, '{"b": true}'), (2, 0, '{"b": false}'), (4, 1, '{"b": 1}'), (8, 0, '{"b": 0}')`)
	for condition, want := range map[string]string{
		"doc->'$.b' = TRUE":                         "1",
		"doc->'$.b' = FALSE":                        "2",
		"doc->'$.b' <> TRUE":                        "14",
		"doc->'$.b' = (1 = 1)":                      "1",
		"doc->'$.b' = flag":                         "12",
		"doc->'$.b' = (EXISTS (SELECT * FROM w))":   "1",
		"doc = JSON_OBJECT('b', TRUE)":              "1",
		"doc->'$.b' = (SELECT COUNT(*) > 0 FROM w)": "4",
		"flag = TRUE":                               "5",
	} {
		c.gives(want, "SELECT SUM(id) FROM w WHERE "+condition)
	}
	c.do("SET @number = TRUE")
	c.gives("4", "SELECT id FROM w WHERE doc->'$.b' = @number")
	c.affects(3, "DELETE FROM w WHERE doc->'$.b' <> TRUE")
}

func TestASystemVariableGoesToTheNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (at DATETIME)", "INSERT INTO w VALUES ('2027-01-04 22:30'), ('2027-01-04 23:30')", "SET time_zone = '+01:00'")
	const days = "SELECT DATE(CONVERT_TZ(at, '+00:00', @@session.time_zone)) day, COUNT(*) FROM w GROUP BY day ORDER BY day"
	c.gives("2027-01-04,1 2027-01-05,1", days)
	require.Contains(t, c.query("EXPLAIN ANALYZE "+days), "Stage: scan w")
	c.gives("2", "SELECT COUNT(*) FROM w WHERE @@transaction_isolation = 'repeatable-read'")
	for _, name := range []string{"sql_mode", "version", "autocommit", "transaction_isolation", "max_allowed_packet", "collation_connection"} {
		c.gives(c.query("SELECT CONCAT(2027, @@"+name+")"), "SELECT MAX(CONCAT(YEAR(at), @@"+name+")) FROM w")
	}
}

func TestEverySpellingOfUTCLetsTimestampsGoToTheNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (at TIMESTAMP)", "INSERT INTO w VALUES ('2027-01-04 22:30')")
	for _, zone := range []string{"UTC", "+00:00", "-0:00", "Etc/UTC", "GMT"} {
		c.do("SET time_zone = '" + zone + "'")
		require.Contains(t, c.query("EXPLAIN ANALYZE SELECT at, COUNT(*) FROM w GROUP BY at"), "Stage: scan w", zone)
	}
}

func TestAWriteThatReadsItsOwnPastFindsItsRows(t *testing.T) {
	c := connect(t, "CREATE TABLE w (lane INT, price INT)")
	c.fill("w", 100, "n, 10")
	c.do("SELECT SLEEP(0.1)", "SET @earlier = NOW(6)", "SELECT SLEEP(0.1)", "UPDATE w SET price = 0")
	c.affects(100, "UPDATE w JOIN w AS OF TIMESTAMP @earlier old USING (lane) SET w.price = old.price")
	c.gives("1000", "SELECT SUM(price) FROM w")
}

func TestWhatHasNoKernelIsStillGenerated(t *testing.T) {
	for expression, want := range map[string]string{
		"ROUND(price, 2)": "1.24 -1.56",
		"NULLIF(NULLIF(NULLIF(NULLIF(NULLIF(v, ''), 'NA'), '-'), '?'), 'null')": "a NULL",
	} {
		t.Run(expression, func(t *testing.T) {
			c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, price DECIMAL(65, 30), v VARCHAR(9), made VARCHAR(9) AS ("+expression+"))",
				"INSERT INTO w (id, price, v) VALUES (1, 1.235, 'a'), (2, -1.555, 'NA')")
			c.gives(want, "SELECT made FROM w ORDER BY id")
		})
	}
}

func TestADoubleKeepsItsValueAsAnInteger(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, d DOUBLE, f FLOAT, n BIGINT)", "INSERT INTO w VALUES (1, POW(2, 60), POW(2, 63), NULL)",
		"UPDATE w SET n = d", "ALTER TABLE w MODIFY d BIGINT, MODIFY f BIGINT UNSIGNED")
	c.gives("1152921504606846976,9223372036854775808,1152921504606846976", "SELECT d, f, n FROM w")
	c.fails(1264, "UPDATE w SET n = 1e300")
}

func TestAnIndexOnAnExpressionGivesWhatAScanGives(t *testing.T) {
	const folds = "NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci"
	for _, test := range []struct{ setting, expression, comparison string }{
		{"time_zone = '+02:00'", "DATE(raw)", "= '2027-01-05'"},
		{"time_zone = '+02:00'", "HOUR(raw)", "= 0"},
		{"time_zone = '+02:00'", "EXTRACT(DAY FROM raw)", "= 5"},
		{"time_zone = '+02:00'", "raw + INTERVAL 1 DAY", "= '2027-01-06 00:30:00'"},
		{"time_zone = '+02:00'", "raw > day", "= 1"},
		{"time_zone = '+02:00'", "CAST(doc->>'$.at' AS DATETIME)", ">= '2027-01-05'"},
		{folds, "CAST(raw AS CHAR) = LOWER(CAST(raw AS CHAR))", "= 1"},
		{folds, "LOCATE(LOWER(CAST(raw AS CHAR)), CAST(raw AS CHAR))", "= 1"},
		{folds, "STRCMP(LOWER(DAYNAME(day)), DAYNAME(day))", "= 0"},
		{folds, "DAYNAME(day)", "= 'tuesday'"},
	} {
		t.Run(test.expression, func(t *testing.T) {
			c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, raw VARCHAR(40), doc JSON, day DATE)",
				`INSERT INTO w VALUES (1, '2027-01-05T00:30:00+02:00', '{"at": "2027-01-05T00:30:00+02:00"}', '2027-01-05')`)
			reader, rows := c.on(1), "FROM w WHERE ("+test.expression+") "+test.comparison
			reader.do("SET " + test.setting)
			reader.gives("1", "SELECT id "+rows)
			c.do("CREATE INDEX i ON w ((" + test.expression + "))")
			reader.gives("1", "SELECT id "+rows)
			reader.affects(1, "DELETE "+rows)
		})
	}
}

func TestAnIndexOnAnExpressionServesEverySessionThatItSuits(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, s VARCHAR(40), at DATETIME, doc JSON, "+
		"KEY ((LOWER(s))), KEY ((HOUR(at))), KEY ((DATE(s))), KEY ((CAST(doc->>'$.n' AS SIGNED))))")
	require.Contains(t, c.query("EXPLAIN SELECT id FROM w WHERE DATE(s) = '2027-01-05'"), "in ranges")
	c.do("SET time_zone = '+02:00'")
	for _, condition := range []string{"LOWER(s) = 'a'", "HOUR(at) = 5", "CAST(doc->>'$.n' AS SIGNED) = 1"} {
		require.Contains(t, c.query("EXPLAIN SELECT id FROM w WHERE "+condition), "in ranges")
	}
}

func TestNothingIsGeneratedFromTheDateOfATime(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, t TIME, at DATETIME)", "INSERT INTO w VALUES (1, '10:00', '2000-01-01')")
	for _, expression := range []string{"YEAR(t)", "CAST(t AS DATETIME)", "CAST(t AS DATE)", "t > at", "COALESCE(t, at)", "GREATEST(t, at)", "DATEDIFF(t, at)", "LAST_DAY(t)"} {
		c.fails(1235, "CREATE INDEX i ON w (("+expression+"))")
	}
	c.fails(1235, "ALTER TABLE w ADD due DATETIME AS (t)")
	c.do("ALTER TABLE w ADD KEY ((HOUR(t))), ADD KEY ((TIME_TO_SEC(t))), ADD due DATETIME AS (TIMESTAMP(at, t))")
	c.gives("2000-01-01 10:00:00", "SELECT due FROM w WHERE HOUR(t) = 10")
	c.do("SET @old_time_zone = 'UTC', unique_checks = 0", // as in a dump, which may have such an index of 0.6.0
		"CREATE TABLE old (t TIME, KEY ((YEAR(t))))", "SET unique_checks = 1", "INSERT INTO old VALUES ('10:00')", "ALTER TABLE old ADD n INT")
	c.gives("10:00:00", "SELECT t FROM old WHERE YEAR(t) > 2000")
}

func TestAGeneratedValueKeepsTheCollationOfItsDefinition(t *testing.T) {
	c := connect(t, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci",
		`CREATE TABLE w (id INT PRIMARY KEY, doc JSON, s VARCHAR(9), UNIQUE KEY i ((CAST(doc->>'$.n' AS CHAR(20)))))`,
		`INSERT INTO w VALUES (171, '{"n": "LF1"}', 'ab')`)
	for _, expression := range []string{
		"CAST(s AS CHAR) = 'AB'", "HEX(id) = s", "HEX(id) IN ('ab', 'cd')", "s = 'AB'", "LOCATE('a', HEX(id))", "IF(id, 'a', 'b') = 'A'",
		"CASE HEX(id) WHEN 'ab' THEN s END", "HEX(id) LIKE 'a%'", "doc->>'$.n' = 'lf1'", "CONCAT(HEX(id), s) = 'abab'",
	} {
		c.do("ALTER TABLE w ADD made VARCHAR(9) AS (" + expression + ")")
		require.Equal(t, c.query("SELECT "+expression+" FROM w"), c.query("SELECT made FROM w"), expression)
		c.do("ALTER TABLE w DROP made")
	}
	const repeat = `INSERT INTO w VALUES (2, '{"n": "lf2"}', ''), (3, '{"n": "Lf2"}', '')`
	c.fails(1062, repeat)
	require.Contains(t, c.query("EXPLAIN SELECT id FROM w WHERE CAST(doc->>'$.n' AS CHAR(20)) = 'lf1'"), "in ranges")
	c.gives("171", "SELECT id FROM w WHERE CAST(doc->>'$.n' AS CHAR(20)) = 'lf1'")
	plain := c.on(1)
	plain.gives("", "SELECT id FROM w WHERE CAST(doc->>'$.n' AS CHAR(20)) = 'lf1'")
	plain.gives("171", "SELECT id FROM w WHERE CAST(doc->>'$.n' AS CHAR(20)) < 'a'")
	plain.do("DROP TABLE w", plain.query("SHOW CREATE TABLE w")[len("w,"):])
	plain.fails(1062, repeat)
}

func TestAColumnWithACheckCannotBecomeAutoIncrement(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, CHECK (id > 0))")
	c.fails(3818, "ALTER TABLE w MODIFY id INT AUTO_INCREMENT")
	c.do("ALTER TABLE w MODIFY id INT AUTO_INCREMENT, DROP CHECK w_chk_1")
}

func TestAGeneratedDateIsAddedAsNotNull(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, seen DATETIME, paid DATETIME)", "INSERT INTO w VALUES (1, '2027-01-05 10:00', NULL)",
		"ALTER TABLE w ADD day DATE AS (DATE(seen)) STORED NOT NULL")
	c.gives("2027-01-05", "SELECT day FROM w")
	c.fails(1048, "ALTER TABLE w ADD payday DATE AS (DATE(paid)) NOT NULL")
}

func TestAnEmptyRowIsRefusedAmongOthers(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT AUTO_INCREMENT PRIMARY KEY, x INT)")
	for _, statement := range []string{
		"INSERT INTO w (x) VALUES (1), ()", "INSERT IGNORE INTO w VALUES (5, 1), ()", "REPLACE INTO w VALUES (), (9, 1)",
		"INSERT INTO w (x) VALUES ()", "INSERT INTO w VALUES (5, 1), () ON DUPLICATE KEY UPDATE x = 2",
	} {
		c.fails(1136, statement)
	}
	c.affects(2, "INSERT INTO w VALUES (), ()")
	c.affects(1, "INSERT INTO w () VALUES ()")
}

func TestChecksAreNamedAfterTheirTable(t *testing.T) {
	c := connect(t, "CREATE TABLE a (kg INT, CONSTRAINT light CHECK (kg < 9), CHECK (kg > 0))", "CREATE TABLE b LIKE a", "RENAME TABLE a TO c")
	c.do("ALTER TABLE b DROP CHECK b_chk_1", "INSERT INTO b VALUES (0)", "ALTER TABLE c DROP CHECK c_chk_1, DROP CHECK light")
}

func TestAConstantMeansTheSameOnTheNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, b VARBINARY(9), d DATE, t TIME(1), n INT UNSIGNED, f FLOAT, e ENUM('b', 'a'), doc JSON)",
		`INSERT INTO w VALUES ('A', 'a', '2027-01-01', '1:02:03.5', 3, 0.1, 'a', 'true')`).with(func(config *mysql.Config) { config.InterpolateParams = false })
	c.do("SET @bytes = x'61', @text = '7', @number = 1.50")
	answer := func(query string) string {
		result, err := testcluster.Query(t.Context(), c.Conn, query, slices.Repeat([]any{"7"}, strings.Count(query, "?"))...)
		return fmt.Sprint(result.Lines(",", "NULL"), testcluster.ErrorCode(err))
	}
	for _, form := range []string{"%s = %s", "%s / %s", "%s - %s", "IFNULL(%s, %s)", "CONCAT(%s, %s) = 'aa'", "STRCMP(%s, %s)", "GREATEST(%s, %s)"} {
		for _, column := range []string{"s", "b", "d", "t", "n", "f", "e", "doc"} {
			for _, constant := range []string{"?", "@bytes", "@text", "@number", "TRUE", "x'61'", "1 / 3", "(SELECT " + column + " FROM w)"} {
				query := "SELECT MAX(CONCAT(" + fmt.Sprintf(form, column, "("+constant+")") + ")) FROM w"
				assert.Equal(t, answer(query+" WHERE RAND() < 2"), answer(query), query)
			}
		}
	}
}

func TestAnAddressMayBeBytes(t *testing.T) {
	c := connect(t, "CREATE TABLE w (b VARBINARY(9))", "INSERT INTO w VALUES ('1.2.3.4')")
	c.gives("01020304,1,0", "SELECT HEX(INET6_ATON(b)), IS_IPV4(b), IS_IPV6(b) FROM w")
}

func TestADateDividedByATextParameterIsADecimal(t *testing.T) {
	c := connect(t, "CREATE TABLE w (d DATE)", "INSERT INTO w VALUES ('2027-01-01')")
	got := c.with(func(config *mysql.Config) { config.InterpolateParams = false }).query("SELECT CONCAT(d / ?) FROM w", "7")
	require.Equal(t, "2895728.7143", got)
}

// The answers are those of MySQL 8.4.
func TestAParameterBesideADateHasMySQLsValueOrIsRefused(t *testing.T) {
	w := connect(t, "CREATE TABLE w (d DATE, at DATETIME, n DECIMAL(20, 1))", "INSERT INTO w VALUES ('2027-01-01', '2027-01-01', 0)").wire()
	with := func(expression string, value parameter) answer {
		return w.execute(w.prepare("SELECT CONCAT("+expression+") FROM w"), slices.Repeat([]parameter{value}, strings.Count(expression, "?"))...)
	}
	for expression, want := range map[string]string{
		"d + CEIL(?)": "20270109", "d / ?": "2702680.1333", "d DIV ?": "2702680", "at + ? = 20270101000007.5": "1", "d + 1 + ?": "20270109.5",
		"d + CAST(? AS DECIMAL(3,1))": "20270108.5", "d + INTERVAL ? DAY": "2027-01-09", "ADDDATE(d, ?)": "2027-01-09",
		"at + INTERVAL ? HOUR": "2027-01-01 08:00:00", "LEFT('123456789', ?)": "12345678", "? | 0": "8", "CAST(? AS SIGNED)": "8",
	} {
		w.is(want, with(expression, text("7.5")))
	}
	for expression, whole := range map[string]string{
		"d + ?": "20270108", "? - d": "-20270094", "d * ?": "141890707", "d % ?": "5", "d + -?": "20270094", "d + ABS(?)": "20270108",
		"d + (? + ?)": "20270115", "? + ? + d": "20270115", "d + ? + ?": "20270115", "d + IF(n, ?, ?)": "20270108", "MOD(d, ?)": "5",
	} {
		w.is(whole, with(expression, text("7")))
		w.is("error 1235", with(expression, text("7.5")))
		w.is("error 1235", with(expression, parameter{kind: decimalType, bytes: counted("7.5")}))
	}
	for _, expression := range []string{"d + (? / ?)", "d + COALESCE(?, ?)"} { // which MySQL rounds, and reads as dates
		_, _, refused := w.tryPrepare("SELECT " + expression + " FROM w")
		w.is("error 1235", refused)
	}
	w.is("error 1235", w.execute(w.prepare("UPDATE w SET n = d + (? * ?)"), text("1.5"), text("3")))
	require.Zero(t, w.execute(w.prepare("UPDATE w SET n = d + ABS(?)"), text("7.0")).code)
}

func TestEveryConnectionDefinesExpressionsThatWork(t *testing.T) {
	for _, names := range []string{"utf8", "latin1", "utf8mb4 COLLATE utf8mb4_0900_ai_ci", "utf8mb4 COLLATE utf8mb4_unicode_520_ci"} {
		t.Run(names, func(t *testing.T) {
			const paid = " INT AS (CAST(s AS CHAR) = 'paid')"
			c := connect(t, "SET NAMES "+names,
				"CREATE TABLE w (s VARCHAR(9), doc JSON, created"+paid+", KEY ((CAST(doc->>'$.a' AS CHAR(30)))))",
				"ALTER TABLE w ADD added"+paid+", ADD code VARCHAR(20) AS (CONCAT('x', CAST(s AS CHAR)))",
				`INSERT INTO w (s, doc) VALUES ('PAID', '{"a": "x"}')`)
			c.gives("1,1,xPAID", "SELECT created, added, code FROM w WHERE CAST(doc->>'$.a' AS CHAR(30)) = 'X'")
		})
	}
}

func TestAModifyThatRepeatsAGeneratedColumnKeepsItsValues(t *testing.T) {
	const paid = " INT AS (CAST(s AS CHAR) = 'paid') STORED"
	c := connect(t, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_bin", "CREATE TABLE w (s VARCHAR(9), paid"+paid+")", // as 0.6.0 stored it on any connection
		"INSERT INTO w (s) VALUES ('PAID')", "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
	c.do("ALTER TABLE w MODIFY paid"+paid+" COMMENT 'billed'", "ALTER TABLE w CHANGE paid settled"+paid, "INSERT INTO w (s) VALUES ('Paid')")
	shown := c.query("SELECT generation_expression FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = 'settled'")
	c.do("ALTER TABLE w MODIFY settled INT AS (" + shown + ") STORED")
	c.gives("0", "SELECT SUM(settled) FROM w")
}

func TestTheTextTrueIsNoDigitInAnEnum(t *testing.T) {
	c := connect(t, "CREATE TABLE w (s VARCHAR(9), kept ENUM('0', '1') AS (CONCAT(s)))", "INSERT INTO w (s) VALUES ('true')")
	c.fails(1265, "ALTER TABLE w MODIFY s ENUM('0', '1')")
	c.gives("true,1", "SELECT * FROM w")
}

func TestACheckThatSeesASignIsProvedAgain(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT UNSIGNED, CHECK (JSON_TYPE(CAST(n AS JSON)) = 'UNSIGNED INTEGER'))", "INSERT INTO w VALUES (1)")
	c.fails(3819, "ALTER TABLE w MODIFY n BIGINT")
}
