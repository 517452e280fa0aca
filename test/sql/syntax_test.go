package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestClausesThatWouldBeIgnoredAreRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT PRIMARY KEY, `@v` INT, CONSTRAINT c CHECK (n > 0))", "INSERT INTO w VALUES (1, 1)")
	for statement, name := range map[string]string{
		"DELETE FROM w PARTITION (p)":                           "PARTITION",
		"UPDATE w PARTITION (p) SET n = 2":                      "PARTITION",
		"INSERT INTO w PARTITION (p) VALUES (2, 2)":             "PARTITION",
		"SELECT 1 UNION SELECT 2 FROM w PARTITION (p)":          "PARTITION",
		"ALTER TABLE w ADD UNIQUE (`@v`) PARTITION BY HASH (n)": "PARTITION",
		"ALTER TABLE w ALTER CHECK c NOT ENFORCED":              "NOT ENFORCED",
		"ALTER TABLE w DISCARD TABLESPACE":                      "TABLESPACE",
		"ALTER TABLE w ADD hidden INT /*!80023 INVISIBLE */":    "INVISIBLE",
		"CREATE TABLE v (n INT, hidden INT INVISIBLE)":          "INVISIBLE",
		"SELECT /*+ SET_VAR(time_zone = '+02:00') */ NOW()":     "SET_VAR",
		"SELECT JSON_STORAGE_SIZE('1')":                         "JSON_STORAGE_SIZE",
		"SELECT CAST('é' AS CHAR CHARACTER SET latin1)":         "latin1",
		"SELECT other.CONCAT(1)":                                "stored function",
		"DELETE FROM w WHERE `@v` = @v":                         "both named",
	} {
		_, message := c.fails(1235, statement)
		require.Contains(t, message, name)
	}
	c.gives("1,1", "SELECT * FROM w")
}

func TestCommentsAreNeverRun(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT, m INT)", "CREATE TABLE kept (n INT)").with(func(config *mysql.Config) { config.MultiStatements = true })
	c.do("CREATE INDEX a ON w (n);\n-- DROP INDEX a ON w LOCK=NONE; DROP TABLE kept;\n",
		"CREATE INDEX b ON w (m) /* ; */ ALGORITHM = INPLACE /*!50600 LOCK NONE */ -- LOCK=NONE; DROP TABLE kept\n; DROP INDEX a ON w LOCK=NONE")
	c.gives("kept w", "SHOW TABLES")
	c.gives("b", "SELECT index_name FROM information_schema.statistics WHERE table_schema = DATABASE()")
	c.fails(1064, "CHECK TABLE w // , kept")
}

func TestJobsReadTheirConditionAsStatementsDo(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT PRIMARY KEY, `@batch no` VARCHAR(9))", "INSERT INTO w VALUES (1, 'a_1'), (2, 'ab1'), (3, NULL)")
	url := c.cluster.WriteFile(c.database+"/w.csv", []byte("n,@batch no\n4,a_2\n"))
	c.do("IMPORT INTO w FROM '" + url + "' WITH replace_where = '`@batch no` IS NULL OR `@batch no` LIKE ''a\\_%'''")
	c.gives("2 4", "SELECT n FROM w ORDER BY n")
}

func TestLongChainsAreAnsweredOrRefused(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT)", "INSERT INTO w VALUES (1)")
	for _, link := range []string{"+1", " UNION SELECT 1, 1", " IS NULL", " OR n"} {
		c.fails(1436, "SELECT 1"+strings.Repeat(link, 250_000))
	}
	c.fails(1436, "SELECT "+strings.Repeat("NOT ", 250_000)+"1")
	c.fails(1436, "SELECT 1"+strings.Repeat("+1", 20_000))
	c.gives("1", "SELECT n FROM w WHERE "+strings.Repeat("(n = 2 AND n = 3) OR ", 20_000)+"n = 1")
	c.gives("1001", "SELECT n"+strings.Repeat("+1", 1000)+" FROM w")
	for _, form := range []string{"(%s BETWEEN 0 AND 2)", "CASE %s WHEN 2 THEN 2 WHEN 1 THEN 1 END", "NULLIF(%s, 2)", "(%s IN (0.5, 1))",
		"((%s, 3) > (1, 2))", "((1, (1, 2)) <= (1, (%s, 2)))", "((%s, 1) IN ((0.5, 1), (1, 1)))"} {
		nested := "n"
		for range 40 {
			nested = fmt.Sprintf(form, nested)
		}
		c.gives("1", "SELECT "+nested+" FROM w")
	}
}

func TestRowsCompareAlikeHoweverLargeTheirParts(t *testing.T) {
	c := connect(t, "CREATE TABLE w (id INT PRIMARY KEY, n INT, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, d DATE)",
		`INSERT INTO w VALUES (1, 1, 'a', '2026-01-02'), (2, 2, 'B', '2026-01-10'), (3, 2, 'c', NULL), (4, NULL, 'b', '2026-01-10'), (5, 3, NULL, '2026-02-01')`)
	for _, form := range []string{
		"({n}, {s}) > (2, 'b')", "({s}, {n}) <= ('b', {id})", "({d}, {n}) >= ('2026-1-10', 2)", "({n}, {s}) <=> (NULL, 'B')",
		"({n}, {s}) IN ((2, 'b'), (3, 'x'))", "({n}, id) < ((SELECT MAX(v.n) FROM w v WHERE v.id <= w.id), 3)",
	} {
		query := "SELECT GROUP_CONCAT(IFNULL(" + form + ", 9) ORDER BY id) FROM w"
		small := strings.NewReplacer("{", "", "}", "").Replace(query)
		large := strings.NewReplacer("{", "IF(id"+strings.Repeat(" + id", 40)+", ", "}", ", NULL)").Replace(query)
		c.gives("1", "SELECT ("+small+") = ("+large+")")
	}
}

func TestOperandIsEvaluatedOnce(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT)")
	c.fill("w", 300, "n")
	for _, form := range []string{"CASE %s WHEN 0 THEN 1 WHEN 1 THEN 1 END", "%s IN (0, 1)", "%s IN (SELECT 0 UNION SELECT 1)", "(%s * 4 NOT BETWEEN 1 AND 3)"} {
		for _, coin := range []string{"FLOOR(RAND() * 2)", "(SELECT FLOOR(RAND() * 2))"} {
			c.gives("300", "SELECT SUM("+fmt.Sprintf(form, coin)+") FROM w")
		}
	}
}

func TestClockGoesByTheSessionsZoneAndNotTheMachines(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 1, Shards: 2, Env: []string{"TZ=Asia/Tokyo"}})
	c := client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(1)
	c.do("CREATE TABLE w (at TIMESTAMP DEFAULT CURRENT_TIMESTAMP, day DATE DEFAULT (CURRENT_DATE))")
	for _, zone := range []string{"SYSTEM", "system", "+14:00", "-12:00", "America/New_York"} {
		c.do("SET time_zone = '"+zone+"'", "DELETE FROM w", "INSERT INTO w VALUES ()")
		c.gives("1,1,1,1,1", `SELECT NOW() = FROM_UNIXTIME(UNIX_TIMESTAMP()), CURDATE() = DATE(NOW()), CURTIME() = TIME(NOW()),
			UNIX_TIMESTAMP() - UNIX_TIMESTAMP(at) BETWEEN 0 AND 1000, day = DATE(at) FROM w`)
	}
}

func TestWhatTheParserLacksIsRunOrRefusedByName(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, n INT, j JSON)", "SELECT id FROM t FOR SHARE", "RENAME TABLES t TO u, u TO t")
	for _, statement := range []string{
		"INSERT INTO t (id, n) VALUES (1, id * 2)", "INSERT INTO t SET id = 2 AS new ON DUPLICATE KEY UPDATE n = new.id",
		"DELETE FROM `t` AS x WHERE x.id = 9", "DO 0", "SET PASSWORD FOR nobody = 'b'", "ALTER USER USER() IDENTIFIED BY 'c'",
		"SELECT 1 MEMBER OF (j) FROM t", "SELECT JSON_VALUE(j, '$.a' RETURNING SIGNED) FROM t",
		"SELECT id FROM t FOR SHARE NOWAIT", "SELECT id FROM t FOR SHARE SKIP LOCKED",
	} {
		c.fails(1235, statement)
	}
	c.fails(1054, "INSERT INTO t (id, n) VALUES (1, unknown_column)")
	c.fails(1064, "SELECT 'member of' 'x' FROM")
}
