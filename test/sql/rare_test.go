package sql_test

import (
	"testing"

	"github.com/go-sql-driver/mysql"
)

func connectForRareForms(t *testing.T) client {
	c := connect(t, "CREATE TABLE t (t TIME, d DATE, f FLOAT, b BIGINT, n INT, y YEAR)",
		"INSERT INTO t VALUES ('10:00:00', '2027-01-05', 0.1, 1, 1, 2027)", "ALTER TABLE t ALTER n DROP DEFAULT",
		"CREATE TABLE years (y YEAR)").with(func(config *mysql.Config) { config.InterpolateParams = false })
	c.do("SET collation_connection = utf8mb4_0900_bin")
	return c
}

// Each answer is MySQL 8.4's.
func TestRareAnswersAreMySQLs(t *testing.T) {
	c := connectForRareForms(t)
	c.gives("0,1,0", "SELECT N'a' = 'A', N'a' = N'A', N'a' = 'a '")
	c.gives("1", "SELECT N'a' = ?", "A")
	c.gives("0.1,0.1,0.10000000149011612", "SELECT COALESCE(f, b), IF(1, f, 100000), CONCAT(IFNULL(f, b)) FROM t")
	c.gives("00:00:01,26:00:00", "SELECT TIME('1 2'), TIME('1 02')")
	c.gives("0,5,3", "SELECT MICROSECOND(CAST(20270105.5 AS DATETIME(1))), HOUR(CAST('20270105.5' AS DATETIME)), "+
		"MINUTE(CAST('20270105.123' AS DATETIME))")
	c.gives("1", "SELECT t = (SELECT TIMESTAMP '2020-01-01 10:00:00') FROM t")
	c.gives("1,0", "SELECT '2027-01-06' IN (d, '2027-01-06'), 'ŀ' = 'l' COLLATE utf8mb4_0900_as_ci FROM t")
	for _, value := range []string{"COALESCE(GREATEST(?, ?), 0)", "1 + GREATEST(?, ?)", "ROUND(LEAST(?, ?))"} {
		c.fails(1292, "UPDATE t SET n = "+value, "5", "!")
	}
	c.exec("UPDATE t SET n = IF(n > 0, 2, GREATEST(?, ?)), t = LEAST(t, ?)", "5", "!", "0000-00-00 00:00:00")
	c.gives("2,00:00:00", "SELECT n, t FROM t")
}

func TestRareFormsThatWouldDifferFromMySQLAreRefused(t *testing.T) {
	c := connectForRareForms(t)
	before := c.query("SELECT * FROM t")
	c.fails(1235, "SELECT LEAST(t, ?) FROM t", 90000)
	c.fails(1235, "UPDATE t SET t = LEAST(?, ?)", "9:00", 100000)
	c.fails(1235, "UPDATE t SET t = LEAST(?, ?)", "2021-02-03T04:05:06", "12:00:00")
	c.fails(1235, "UPDATE t SET d = LEAST(?, ?)", "2021-02-03", "soon")
	c.fails(1235, "UPDATE t SET d = COALESCE(LEAST(?, ?), d)", "2021-12-03", 20210204)
	c.fails(1292, "UPDATE t SET d = GREATEST(?, ?)", "11:00:00", "2021-02-03")
	c.fails(1235, "INSERT INTO years SELECT ? UNION ALL SELECT 2001 UNION ALL SELECT 0", "0")
	c.refuses(1235, "UPDATE IGNORE t SET n = DEFAULT", "SELECT '2027-1-6' IN (d, '2027-01-06') FROM t",
		"SELECT t BETWEEN DATE '2020-01-01' AND '23:00:00' FROM t",
		"SELECT STRCMP('ŀ', 'Ḻ' COLLATE utf8mb4_0900_as_ci)", "SELECT 'ǆ' < 'Dž' COLLATE utf8mb4_0900_as_cs")
	c.gives(before, "SELECT * FROM t")
	c.gives("0", "SELECT COUNT(*) FROM years")

	c.do("SET collation_connection = utf8mb4_danish_ci")
	c.refuses(1235, "SELECT 'aa' = 'å'", "SELECT 'aa' > 'z'", "SELECT LEAST('aa', 'z')", "SELECT 'å' IN ('aa', 'b')")
	c.gives("1,0", "SELECT 'ab' = 'AB', 'aa' = 'å' COLLATE utf8mb4_0900_ai_ci")
}
