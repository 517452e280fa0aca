package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADumpsModeTakesBackWhatIgnoreStored(t *testing.T) {
	const columns = "(id INT PRIMARY KEY, e ENUM('new') NOT NULL, d DATE NOT NULL, m DATETIME(3) NOT NULL, s TIMESTAMP NOT NULL)"
	const dumped = "INSERT INTO restored VALUES (1,'','0000-00-00','0000-00-00 00:00:00.000','0000-00-00 00:00:00')"
	c := connect(t, "CREATE TABLE t "+columns, "CREATE TABLE restored "+columns, "INSERT IGNORE INTO t (id, e) VALUES (1, 'lost')")
	c.fails(1265, dumped)
	c.do("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", dumped)
	c.gives(c.query("SELECT *, e + 0 FROM t"), "SELECT *, e + 0 FROM restored")
	c.checks("restored")

	c.fails(1265, "UPDATE restored SET e = 'lost'")
	c.fails(1292, "UPDATE restored SET d = '2027-02-30'")
	c.do("SET sql_mode = 'NO_ZERO_DATE'")
	c.fails(1292, "UPDATE restored SET d = '0000-00-00'")
}

// restoring are those of a dump's first lines that tell a restore.
const restoring = "SET @OLD_TIME_ZONE = @@TIME_ZONE, @OLD_UNIQUE_CHECKS = @@UNIQUE_CHECKS, UNIQUE_CHECKS = 0"

func TestARestoreTakesBackRowsOnWhichACheckWarns(t *testing.T) {
	c := connect(t, "CREATE TABLE t (total INT, qty INT, code VARCHAR(9), CHECK (total / qty < 1000), CHECK (CAST(code AS UNSIGNED) < 9000))")
	const dumped = "INSERT INTO t VALUES (5,0,'1'),(5,1,'12A')"
	c.fails(1365, dumped)
	c.do(restoring, dumped)
	c.gives("2", "SELECT COUNT(*) FROM t")
	c.fails(3819, "INSERT INTO t VALUES (5000,1,'1')")
	c.fails(1406, "INSERT INTO t VALUES (5,1,'0000000001')")
	c.fails(1365, "UPDATE t SET qty = 0, code = '1'")
	c.fails(1365, "INSERT INTO t VALUES (1 / 0, 1, '1')")
}

func TestARestoreExcusesOnlyChecksThatAZoneCanChange(t *testing.T) {
	const early, late = "'2027-01-01 10:00:00'", "'2027-01-01 11:00:00'"
	for condition, excused := range map[string]bool{
		"b >= a":                       false,
		"a BETWEEN b AND b":            false,
		"a IS NULL OR b > a":           false,
		"b >= a OR n = 1":              false,
		"b >= a OR HOUR(a) = 3":        true,
		"d = b":                        true,
		"a IN (d, b)":                  true,
		"d = FROM_UNIXTIME(n)":         true,
		"SUBSTR(a, 12, 2) = '03'":      true,
		"CAST(a AS TIME) < '03:00:00'": true,
	} {
		t.Run(condition, func(t *testing.T) {
			c := connect(t, "CREATE TABLE t (a TIMESTAMP, b TIMESTAMP, d DATETIME, n INT, CHECK ("+condition+"))", restoring)
			dumped := "INSERT INTO t VALUES (" + late + ", " + early + ", '2027-01-01 12:00:00', 1798797600)" // n stands for early
			if excused {
				c.do(dumped)
				c.fails(3819, "UPDATE t SET n = 2")
			} else {
				c.fails(3819, dumped)
			}
		})
	}
}

func TestARestoreKeepsTheDecimalsOfJSON(t *testing.T) {
	c := connect(t, "CREATE TABLE t (j JSON)", "CREATE TABLE restored (j JSON)",
		"INSERT INTO t VALUES (JSON_OBJECT('a', JSON_ARRAY(12345678901234567890.123, 10.50, 1e0, 0.1e0, 1e300, 18446744073709551615, 'x')))")
	dumped := c.query("SELECT SQL_NO_CACHE j FROM t")
	c.do(restoring, "INSERT INTO restored VALUES ('"+dumped+"')")
	c.gives(dumped, "SELECT j FROM restored")
	c.fails(3140, "INSERT INTO restored VALUES ('[1.50')")
}

func TestARestoreTakesBackRowsThatItsChecksOnceTook(t *testing.T) {
	const (
		ordered = "a TIMESTAMP NULL, b TIMESTAMP NULL, CHECK (b >= a)"
		offset  = "d DATETIME, s VARCHAR(30), CHECK (d = CAST(s AS DATETIME))"
		folded  = "c VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, "
		thai    = "c VARCHAR(9) COLLATE utf8mb4_unicode_ci, CHECK (c = '\u0e17\u0e33')"
	)
	for _, r := range []struct {
		name, table, row string
		excused          bool
	}{
		{"an offset in the condition", "d DATETIME, CHECK (d < '2027-01-01 00:00:00+00:00')", "'2027-01-01 01:00:00'", true},
		{"an offset in the row", offset, "'2027-01-01 02:00:00', '2027-01-01 00:00:00+00:00'", true},
		{"no offset", offset, "'2027-01-01 02:00:00', '2027-01-01 00:00:00'", false},
		{"equal by the old weights", thai, "'\u0e17\u0e4d\u0e32'", true},
		{"equal by no weights", thai, "'\u0e17'", false},
		{"equal without BINARY", folded + "CHECK (c = BINARY 'a')", "'A'", true},
		{"equal without a CAST to it", folded + "CHECK (c = CAST('a' AS BINARY))", "'A'", true},
		{"alike without BINARY", folded + "CHECK (c LIKE BINARY('a%'))", "'Ab'", true},
		{"unequal without it too", folded + "CHECK (c = BINARY 'a')", "'b'", false},
		{"BINARY before the column", folded + "CHECK (BINARY c = 'a')", "'A'", false},
		{"a repeated hour", ordered, "'2026-10-25 01:30:00', '2026-10-25 00:30:00'", true},
		{"more than an hour", ordered, "'2026-10-25 01:30:01', '2026-10-25 00:30:00'", false},
	} {
		t.Run(r.name, func(t *testing.T) {
			c, dumped := connect(t, "CREATE TABLE plain ("+r.table+")"), " VALUES ("+r.row+")"
			c.do("SET time_zone = '+00:00'")
			c.fails(3819, "INSERT INTO plain"+dumped)
			if c.do(restoring, "CREATE TABLE t ("+r.table+")"); r.excused {
				c.do("INSERT INTO t" + dumped)
				c.gives("1", "SELECT COUNT(*) FROM t")
			} else {
				c.fails(3819, "INSERT INTO t"+dumped)
			}
		})
	}
}

func TestInsertKeepsTheSignOfADoublesZero(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, d DOUBLE DEFAULT -0e0, s VARCHAR(9))",
		"INSERT INTO t VALUES (1, -0e0, -0e0), (2, 0.0 * -1, ''), (3, DEFAULT, '')", "INSERT INTO t SELECT 4, d, '' FROM t WHERE id = 1")
	c.gives("-0,-0 0, -0, -0,", "SELECT d, s FROM t ORDER BY id")
}

func TestARestoreTakesADefaultThatFitsInAnotherZone(t *testing.T) {
	c := connect(t, "SET time_zone = '+05:00'", "CREATE TABLE t (id INT, s TIMESTAMP DEFAULT ('2038-01-19 04:14:07'))", "SET time_zone = '+00:00'")
	dumped := strings.TrimPrefix(c.query("SHOW CREATE TABLE t"), "t,")
	c.do("DROP TABLE t")
	c.fails(1067, dumped)
	c.do(restoring, dumped, "SET time_zone = '+05:00'", "INSERT INTO t (id) VALUES (1)")
	c.gives("2038-01-19 04:14:07", "SELECT s FROM t")
	c.fails(1067, "CREATE TABLE u (s TIMESTAMP DEFAULT ('never'))")
	c.fails(1067, "CREATE TABLE u (s TIMESTAMP DEFAULT '2039-01-01')")
}

func TestQuotesHideTheEndOfARunningComment(t *testing.T) {
	c := connect(t, "CREATE TABLE `a*/b` (id INT)", "/*!40000 ALTER TABLE `a*/b` DISABLE KEYS */", "INSERT INTO `a*/b` VALUES (1)")
	c.gives("*/,3,2", "SELECT /*!40000 '*/', */ /* it's */ 1--2 /*! , 1 /* */ + 1 */ /*!99999 it's */")
	c.fails(1064, "/*! DELETE FROM `a*/b` # */ WHERE id = 2")
	c.fails(1064, "SELECT /*! 'a */")
	c.gives("1", "SELECT COUNT(*) FROM `a*/b`")
}

func TestARestoreTakesADefaultThatAnEarlierReleaseTook(t *testing.T) {
	const dumped = "CREATE TABLE t (id INT, j JSON DEFAULT (NOW()), n INT DEFAULT (NOW()))"
	c := connect(t)
	c.fails(1067, dumped)
	c.do(restoring, dumped, "INSERT INTO t VALUES (1, '[]', 2)")
	c.gives("1,[],2", "SELECT * FROM t")
	c.fails(1067, "CREATE TABLE u (a TINYINT DEFAULT 300)")
	c.fails(1067, "CREATE TABLE u (a INT DEFAULT (no_such_function()))")
}

func TestARestoreHoldsRowsToBinaryInATableThatItDidNotMake(t *testing.T) {
	c := connect(t, "CREATE TABLE t (d VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, CHECK (d = BINARY 'a'))", restoring)
	c.fails(3819, "INSERT INTO t VALUES ('A')")
}

func TestARestoreTakesBackARowThatAnEarlierReleaseMisjudged(t *testing.T) {
	for _, k := range []struct{ condition, misjudged, edited string }{
		{"JSON_CONTAINS(d, '[1]') = 0", "[[1]]", "[1]"}, // 0.4 did not look into nested arrays
		{"d BETWEEN 'a' AND 'c'", `"b"`, `"d"`},         // 0.6 left out the quotes
	} {
		t.Run(k.condition, func(t *testing.T) {
			definition := " (d JSON, CHECK (" + k.condition + "))"
			c := connect(t, "CREATE TABLE own"+definition, restoring, "CREATE TABLE t"+definition, "INSERT INTO t VALUES ('"+k.misjudged+"')")
			require.Contains(t, c.query("SHOW WARNINGS"), "3819")
			c.fails(3819, "INSERT INTO t VALUES ('"+k.edited+"')")
			c.fails(3819, "INSERT INTO own VALUES ('"+k.misjudged+"')")
		})
	}
}

func TestACheckThatTextFitsLatin1Holds(t *testing.T) {
	c := connect(t, "CREATE TABLE t (name VARCHAR(20), CHECK (CONVERT(CONVERT(name USING latin1) USING utf8mb4) = name))",
		"INSERT INTO t VALUES ('Müller'), ('Åse'), ('myer'), ('Zoë €'), ('Mz ')")
	c.fails(3819, "INSERT INTO t VALUES ('日本')")
	c.gives("myer Müller Mz  Zoë € Åse", "SELECT name FROM t ORDER BY CONVERT(name USING latin1)")
}

func TestARestoreTakesALanguagesCollation(t *testing.T) {
	c := connect(t)
	const create = "CREATE TABLE t (s VARCHAR(9), z VARCHAR(9) DEFAULT (LOWER('I' COLLATE utf8mb4_danish_ci)), CHECK (s COLLATE utf8mb4_danish_ci <> 'x'))"
	c.fails(1235, create)
	c.do("SET @OLD_TIME_ZONE = 'SYSTEM', unique_checks = 0", create, "SET unique_checks = 1", "INSERT INTO t (s) VALUES ('A')")
	c.fails(3819, "INSERT INTO t (s) VALUES ('X')")
	c.gives("A,i", "SELECT * FROM t")
}
