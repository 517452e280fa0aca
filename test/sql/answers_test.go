package sql_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

// TestAnswersAsMySQL runs scripts in which each statement is followed, on an indented line, by the rows or the error that MySQL 8.4 gave.
func TestAnswersAsMySQL(t *testing.T) {
	scripts, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			connect(t).follow(script)
		})
	}
}

func (c client) follow(script string) {
	text, err := os.ReadFile(script)
	require.NoError(c.t, err)
	for step := range strings.Lines(strings.ReplaceAll(string(text), "\n    ", "\t")) {
		statement, want, _ := strings.Cut(strings.TrimSuffix(step, "\n"), "\t")
		if code, err := strconv.ParseUint(strings.TrimPrefix(want, "ERROR "), 10, 16); err == nil && want[0] == 'E' {
			c.fails(uint16(code), statement)
		} else if got := c.query(statement); strings.Contains(statement, "order by") {
			assert.Equal(c.t, want, got, statement)
		} else {
			assert.Equal(c.t, slices.Sorted(strings.FieldsSeq(want)), slices.Sorted(strings.FieldsSeq(got)), statement)
		}
	}
}

func TestWhatWouldBeAnsweredWronglyIsRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT, t TIME, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO w VALUES (NULL, '08:30', 'a')")
	for statement, name := range map[string]string{
		"INSERT IGNORE INTO w (t) VALUES ('10:11:12 abc')":   "misspelt",
		"SELECT WEEKOFYEAR('0000-01-02')":                    "year 0",
		"SELECT DATE_FORMAT('0000-01-05', '%W')":             "year 0",
		"SELECT '0001-01-01' - INTERVAL 1 DAY":               "year 0",
		"SELECT EXTRACT(WEEK FROM '0000-01-05')":             "year 0",
		"SELECT YEAR('2026-00-00')":                          "month or day",
		"SELECT REGEXP_SUBSTR('a\\n', 'a$')":                 "line ends",
		"SELECT n FROM w GROUP BY n WITH ROLLUP":             "WITH ROLLUP",
		"SELECT 1 FROM w WHERE n > ALL (SELECT 1)":           "ALL",
		"WITH c AS (SELECT UUID()) SELECT 1 FROM c, c d":     "second use",
		"SELECT MAKETIME(1, 2, 3)":                           "MAKETIME",
		"DELETE IGNORE FROM w":                               "DELETE IGNORE",
		"DELETE FROM w WHERE s <> CONVERT('é' USING latin1)": "latin1",
		"SELECT CHAR(160 USING latin1)":                      "latin1",
		"SELECT CONVERT(s USING utf16) FROM w":               "utf16",
		"SELECT CONVERT(s USING gbk) FROM w":                 "gbk",
		"SELECT s COLLATE utf8mb4_danish_ci FROM w":          "utf8mb4_danish_ci",
		"SELECT t + 0 FROM w":                                "TIME",
	} {
		_, message := c.fails(1235, statement)
		require.Contains(t, message, name)
	}
	c.gives("REPEATABLE-READ", "SELECT @@transaction_isolation")
	c.do("SET SESSION TRANSACTION READ ONLY")
	c.fails(1792, "DELETE FROM w")
}

func TestWhatTheEngineCannotDoIsRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT PRIMARY KEY, at TIMESTAMP(3) NULL)", "SET time_zone = '+05:00'")
	for statement, name := range map[string]string{
		"SELECT CAST('10:00' AS TIME) + INTERVAL 1 DAY": "TIME",
		"SET auto_increment_increment = 10":             "auto_increment_increment",
		"SET div_precision_increment = 8":               "div_precision_increment",
		"SET sql_mode = 'TIME_TRUNCATE_FRACTIONAL'":     "TIME_TRUNCATE_FRACTIONAL",
		"SET explicit_defaults_for_timestamp = 0":       "explicit_defaults_for_timestamp",
		"SET timestamp = 1700000000":                    "timestamp",
		"SET sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES'":    "NO_BACKSLASH_ESCAPES",
	} {
		_, message := c.fails(1235, statement)
		require.Contains(t, message, name)
	}
	c.do("SET auto_increment_increment = 1, sql_auto_is_null = 0, timestamp = DEFAULT, sql_mode = 'TRADITIONAL'")
	c.do("SET explicit_defaults_for_timestamp = ON, completion_type = 'NO_CHAIN', sql_quote_show_create = 1, sql_require_primary_key = 0, last_insert_id = 0")
	c.gives("NULL", "SELECT DATE('0000-00-00')")
	c.do("SET sql_mode = ''", "SET NAMES latin1")
	c.fails(1235, "SELECT DATE('0000-00-00')")
	c.fails(1235, "SELECT STR_TO_DATE('2026', '%Y')")
	c.fails(1235, "SELECT 'caf\xe9'")
}

// MySQL moves the later of two such times an hour back when it copies it.
func TestCopyKeepsItsInstantInARepeatedHour(t *testing.T) {
	c := connect(t, "SET time_zone = 'Europe/Oslo'", "CREATE TABLE w (n INT PRIMARY KEY, at TIMESTAMP NULL)", "INSERT INTO w VALUES (1, '2026-10-25 02:15:00+01:00')")
	c.do("INSERT INTO w SELECT 2, at FROM (SELECT at FROM w LIMIT 1) copied", "INSERT INTO w SELECT 3, MAX(at) FROM w")
	c.gives("1792890900", "SELECT DISTINCT UNIX_TIMESTAMP(at) FROM w")
}

func TestLargeSumOfDoublesIsTheNearest(t *testing.T) {
	c := connect(t, "CREATE TABLE w (d DOUBLE)")
	c.do("IMPORT INTO w FROM '" + c.cluster.WriteFile(c.database+"/w.csv", []byte("d\n"+strings.Repeat("0.1\n", 120_000))) + "'")
	c.gives("12000", "SELECT SUM(d) FROM w")
	c.fails(1690, "SELECT SUM(d * 1e308) FROM w")
	c.fails(1690, "SELECT SUM(d * 1e308) FROM (SELECT d FROM w LIMIT 100) few")
}

func TestPreparedFloatKeepsItsBits(t *testing.T) {
	c := connect(t, "CREATE TABLE w (f FLOAT)", "INSERT INTO w VALUES (1.2345678)")
	var f float32
	prepared := c.with(func(config *mysql.Config) { config.InterpolateParams = false })
	require.NoError(t, prepared.QueryRowContext(t.Context(), "SELECT f FROM w WHERE f > ?", 1).Scan(&f))
	require.Equal(t, math.Float32bits(1.2345678), math.Float32bits(f))
}

func TestCheckMeansTheSameToImportsAndWrites(t *testing.T) {
	c := connect(t, `CREATE TABLE k (d DECIMAL(5,2) CHECK (d > 1.005), kg DECIMAL(6,3) CHECK (CEIL(kg) > 0),
		s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci CHECK (s IN ('strasse', 'b')))`)
	file := func(name, row string) string {
		return c.cluster.WriteFile(c.database+"/"+name, []byte("d,kg,s\n"+row+"\n"))
	}
	c.do("INSERT INTO k VALUES (1.01, 0.001, 'Straße')", "IMPORT INTO k FROM '"+file("good.csv", "1.01,0.001,Straße")+"'")
	c.fails(3819, "UPDATE k SET d = 1.00")
	_, err := c.ExecContext(t.Context(), "IMPORT INTO k FROM '"+file("bad.csv", "1.00,1,b")+"'")
	require.ErrorContains(t, err, "k_chk_1")
	c.gives("2", "SELECT COUNT(*) FROM k")
}

func TestOwnStatementsCanBePrepared(t *testing.T) {
	plain := connect(t, accounts)
	for n, tls := range []string{"false", "skip-verify"} {
		c := plain.with(func(config *mysql.Config) { config.InterpolateParams, config.TLS, config.TLSConfig = false, nil, tls })
		id, label := strconv.Itoa(n), `it's \_ ? '; --`+tls
		url := c.cluster.WriteFile(c.database+"/"+tls+".csv", []byte("id,v,u\n"+id+",7,"+id+"\n"))
		job, _, _ := strings.Cut(c.query("IMPORT INTO a /* ? */ FROM ? WITH label = ?, max_bad_rows = ?", url, label, 1), ",")
		number, err := strconv.Atoi(job)
		require.NoError(t, err)
		require.Contains(t, c.query("SHOW IMPORT JOB ?", number), ","+label+",")
		c.gives("7", "SELECT v FROM a FORCE INDEX (PRIMARY) WHERE id = ? FOR SHARE", n)
		c.gives("100000", "SELECT LENGTH(?)", strings.Repeat("x", 100000))
		c.fails(1064, "SELEKT ?", 1)
	}
}

// MySQL refuses such a CHECK, but a table of an earlier release may have one.
func TestCheckOfABitConstantIsTrue(t *testing.T) {
	c := connect(t, "CREATE TABLE k (n INT, CHECK ((b'1')))", "INSERT INTO k VALUES (1)")
	c.do("IMPORT INTO k FROM '" + c.cluster.WriteFile(c.database+"/k.csv", []byte("n\n2\n")) + "'")
	c.gives("2", "SELECT COUNT(*) FROM k")
}

func TestUniqueKeyKeepsApartWhatMySQLDoes(t *testing.T) {
	for collation, characters := range map[string]string{
		"utf8mb4_0900_ai_ci": "\u0f73\u0f75\u0f76\u0f77\u0f78\u0f79\u0f81\u32ff\U0001f16c",
		"utf8mb4_unicode_ci": "\u0f73\u0f75\u0f76\u0f77\u0f78\u0f79\u0f81\u32ff\u0e33\u0eb3\u2150\u2151\u2152\u2189\ufdfa",
	} {
		t.Run(collation, func(t *testing.T) {
			c := connect(t, "CREATE TABLE w (s VARCHAR(20) COLLATE "+collation+" PRIMARY KEY)")
			for _, r := range characters {
				c.do("REPLACE INTO w VALUES ('" + string(r) + "'), ('" + norm.NFKD.String(string(r)) + "')")
				c.gives(string(r), "SELECT s FROM w WHERE s = ?", string(r))
			}
		})
	}
}

func TestThaiVowelsSortAsInMySQL(t *testing.T) {
	c := connect(t, "CREATE TABLE w (s VARCHAR(9) COLLATE utf8mb4_unicode_ci PRIMARY KEY)", "INSERT INTO w VALUES ('กเ'), ('กำ'), ('กา')")
	c.gives("1", "SELECT 'กำ' COLLATE utf8mb4_unicode_ci < 'กเ'")
	c.gives("กา กำ กเ", "SELECT s FROM w ORDER BY s")
}

func TestAGroupKeepsTheLabelThatItsRowsDrew(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY)")
	c.fill("w", 2000, "n")
	for _, key := range []string{"lot", "1", "FLOOR(RAND() * 20)"} {
		c.gives("20,20,2000", "SELECT COUNT(*), COUNT(DISTINCT lot), SUM(n) FROM (SELECT FLOOR(RAND() * 20) lot, COUNT(*) n FROM w GROUP BY "+key+") g")
	}
	c.gives("a,0,1 b,1,2", "SELECT IF(RAND() < 0.1, 'a', 'b') lot, COUNT(*) > 1000, RANK() OVER (ORDER BY COUNT(*)) FROM w GROUP BY lot HAVING lot <> 'c' ORDER BY lot")
	c.gives("5,6 4,5 3,4 2,3 1,2 0,1", "SELECT FLOOR(RAND() * 6) lot, RANK() OVER (ORDER BY FLOOR(RAND() * 6)) FROM w GROUP BY lot ORDER BY FLOOR(RAND() * 6) DESC")
}

func TestADatabaseHasTheSessionsServerCollation(t *testing.T) {
	c := connect(t, "SET collation_server = utf8mb4_general_ci")
	c.do("DROP DATABASE "+c.database, "CREATE DATABASE "+c.database, "USE "+c.database, "CREATE TABLE w (s VARCHAR(9) PRIMARY KEY)")
	c.fails(1062, "INSERT INTO w VALUES ('a'), ('A')")
}

func TestAnUpsertFromAQueryTellsOnlyAnIDThatItMadeUp(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT AUTO_INCREMENT PRIMARY KEY, n INT)", "INSERT INTO w VALUES (2, 0)")
	for _, id := range []int{2, 3} {
		_, told := c.exec("INSERT INTO w SELECT ?, 1 ON DUPLICATE KEY UPDATE n = w.n + 1", id)
		assert.Zero(t, told)
	}
	_, told := c.exec("INSERT INTO w SELECT NULL, 1 ON DUPLICATE KEY UPDATE n = w.n + 1")
	assert.Greater(t, told, int64(3))
}

// JDBC takes HY000 for a lost connection.
func TestADivisionByZeroHasItsState(t *testing.T) {
	state, _ := connect(t, "CREATE TABLE w (n INT)").fails(1365, "INSERT INTO w VALUES (1 / 0)")
	require.Equal(t, "22012", state)
}

func TestOverflowAndGroupingHaveTheirStates(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT, m INT)")
	overflow, _ := c.fails(1690, "SELECT 18446744073709551615 + 1")
	ungrouped, _ := c.fails(1055, "SELECT n FROM w GROUP BY m")
	mixed, _ := c.fails(1140, "SELECT n, COUNT(*) FROM w")
	require.Equal(t, []string{"22003", "42000", "42000"}, []string{overflow, ungrouped, mixed})
}
