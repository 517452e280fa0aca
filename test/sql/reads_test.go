package sql_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// unpushed hides a condition from indexes and from the nodes, so the engine checks each row by itself.
func unpushed(condition string) string { return "IF(RAND() < 2, " + condition + ", 0)" }

func TestSumAndAverageAreExact(t *testing.T) {
	c := connect(t, "CREATE TABLE n (id INT PRIMARY KEY, big BIGINT, huge BIGINT UNSIGNED, money DECIMAL(30,2), ratio DOUBLE)")
	const all = "SELECT COUNT(*), COUNT(big), SUM(big), SUM(huge), SUM(money), AVG(big), AVG(money), SUM(ratio), MAX(id) FROM n"
	c.gives("0,0,NULL,NULL,NULL,NULL,NULL,NULL,NULL", all)
	c.gives("NULL", "SELECT MAX(id) FROM n")
	c.gives("1", "SELECT COALESCE(MAX(id), 0) + 1 FROM n")
	c.fill("n", 100, "n, 9223372036854775807, 18446744073709551615, 1234567890123456789012.01, 0.5")
	c.do("INSERT INTO n (id) VALUES (101)")
	const want = "101,100,922337203685477580700,1844674407370955161500,123456789012345678901201.00," +
		"9223372036854775807.0000,1234567890123456789012.010000,50,101"
	c.gives(want, all)
	c.gives(want, all+" WHERE "+unpushed("id > 0"))
	c.gives("9223372036854775807 18446744073709551614", "SELECT SUM(big) OVER (ORDER BY id) FROM n WHERE id <= 2")
	c.gives("9223372036854775807", "SELECT SUM(DISTINCT big) FROM n")
	c.gives("1,101", "SELECT (SELECT MIN(id) FROM n), (SELECT MAX(id) FROM n)")
}

func TestChecksumOfALoad(t *testing.T) {
	c := connect(t, "CREATE TABLE s (id BIGINT PRIMARY KEY, tracking VARCHAR(32), charge DECIMAL(12,2))")
	const rows = 20000
	var csv strings.Builder
	var cents, crcs int64
	csv.WriteString("id,tracking,charge\n")
	for id := range int64(rows) {
		fmt.Fprintf(&csv, "%d,T%[1]d,%d.%02d\n", id, id/100, id%100)
		cents, crcs = cents+id, crcs+int64(crc32.ChecksumIEEE(fmt.Appendf(nil, "T%d", id)))
	}
	c.do("IMPORT INTO s FROM '" + c.cluster.WriteFile(c.database+"/s.csv", []byte(csv.String())) + "'")
	c.on(2).gives(fmt.Sprintf("%d,%d.%02d,%d", rows, cents/100, cents%100, crcs), "SELECT COUNT(*), SUM(charge), SUM(CRC32(tracking)) FROM s")
	c.gives(fmt.Sprint(rows), "SELECT COUNT(*) FROM (SELECT tracking, COUNT(*) FROM s GROUP BY tracking) more_groups_than_the_nodes_keep")
}

func TestWorkStaysOnTheNodes(t *testing.T) {
	c := connect(t, "CREATE TABLE s (id BIGINT PRIMARY KEY, name VARCHAR(9), k INT, d DECIMAL(8,2), at DATETIME, KEY by_k (k))")
	c.fill("s", 6000, "n, CONCAT('n', n), n % 100, n / 100, '2027-01-05'")
	for statement, want := range map[string]int{
		"SELECT COUNT(*), SUM(d), SUM(k), SUM(CRC32(name)) FROM s":                              0,
		"SELECT COUNT(*) AS n FROM s x FORCE INDEX (by_k)":                                      0,
		"SELECT (SELECT COUNT(*) FROM s WHERE k > 5), (SELECT MAX(id) FROM s)":                  0,
		"SELECT k, AVG(d), MAX(name) FROM s WHERE name LIKE 'n1%' GROUP BY k":                   0,
		"SELECT SUM(d) FROM s WHERE k >= 0 AND d > 0.5 AND at > '2027-01-01'":                   0,
		"SELECT SUM(d) FROM s WHERE id BETWEEN 5 AND 5000 AND name NOT IN ('a', 'b')":           0,
		"SELECT COUNT(*) FROM s WHERE DATE(at) >= '2027-01-01'":                                 0,
		"SELECT DATE(at) x, k % 7, SUM(d) FROM s GROUP BY x, k % 7 ORDER BY 2":                  0,
		"SELECT DATE_FORMAT(at, '%Y-%m'), COUNT(*) FROM s GROUP BY 1":                           0,
		"SELECT k, COUNT(*), COUNT(DISTINCT at), COUNT(DISTINCT d, at) FROM s GROUP BY k":       0,
		"SELECT CAST(at AS DATE) x, SUM(ROUND(d * 0.19, 2)), MAX(MD5(name)) FROM s GROUP BY x":  0,
		"SELECT SUM(DISTINCT k), MAX(at + INTERVAL k DAY), MIN(EXTRACT(WEEK FROM at)) FROM s":   0,
		"SELECT COUNT(*) FROM s WHERE SIGN(id) = LOCATE('n', TRIM(name)) AND at <> NOW()":       0,
		"SELECT DISTINCT k, at FROM s WHERE d > 1 ORDER BY at":                                  0,
		"SELECT SUM(CASE WHEN k > 5 THEN d ELSE 0 END), COUNT(CASE k WHEN 5 THEN 1 END) FROM s": 0,
		"SELECT id, d AS x FROM s WHERE name > 'n2' ORDER BY x DESC, name LIMIT 2, 3":           5,
		"SELECT * FROM s ORDER BY d LIMIT 5000":                                                 6000,
		"SELECT * FROM s WHERE k < 5 OR k > 90 ORDER BY k DESC LIMIT 4":                         4,
		"SELECT SUM(d) FROM s WHERE k = 5":                                                      60,
		"SELECT * FROM s WHERE name = 'n77'":                                                    1,
		"SELECT * FROM s ORDER BY k DESC LIMIT 3":                                               3,
		"SELECT b.d FROM s a JOIN s b ON b.k = a.k WHERE a.id = 5":                              61,
		"SELECT a.d FROM s a JOIN s b ON b.id = a.id WHERE b.k = 6":                             120,
		"UPDATE s SET k = 1 WHERE d = 0.77":                                                     1,
		"SELECT COUNT(*) FROM s WHERE " + unpushed("id > 0"):                                    6000,
	} {
		assert.Equal(t, want, c.fetches(c.query(statement), statement), statement)
	}
}

func TestPagesOfEqualRowsFitTogether(t *testing.T) {
	c := connect(t, "CREATE TABLE p (a INT, b INT, n INT, PRIMARY KEY (a, b))")
	c.fill("p", 600, "n DIV 10, n % 10, n % 2")
	c.gives("0,1 0,3", "SELECT a, b FROM p ORDER BY n DESC LIMIT 2")
	c.gives("0,5 0,7", "SELECT a, b FROM p ORDER BY n DESC LIMIT 2, 2")
	c.gives("59,9", "SELECT a, b FROM p ORDER BY b, a LIMIT 18446744073709551615 OFFSET 599") // as clients spell OFFSET alone
	c.gives("7,9 8,0", "SELECT a, b FROM p WHERE (a, b) > (7, 8) ORDER BY a, b LIMIT 2")
	c.gives("7,0 6,9", "SELECT a, b FROM p WHERE (a, b) < (7, 1) ORDER BY a DESC, b DESC LIMIT 2")
	c.do("BEGIN", "INSERT INTO p VALUES (99, 0, 5)")
	c.gives("99,0 0,1", "SELECT a, b FROM p ORDER BY n DESC LIMIT 2")
	c.gives("3", "SELECT COUNT(DISTINCT n) FROM p")
}

func TestIndexHints(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 30, 2), (2, 20, NULL), (3, 10, 1)")
	// The order of the rows shows which index was read.
	c.gives("1 2 3", "SELECT id FROM a")
	c.gives("3 2 1", "SELECT id FROM a FORCE INDEX (by_v)")
	c.gives("2 3 1", "SELECT id FROM a FORCE INDEX (by_u)")
	c.gives("1 2 3", "SELECT id FROM a IGNORE INDEX (by_v) WHERE v > 0")
	c.gives("3,3", "SELECT (SELECT COUNT(*) FROM a FORCE INDEX (by_v)), (SELECT COUNT(*) FROM a FORCE INDEX (by_u))")
	c.gives("60", "SELECT SUM(v) FROM a FORCE INDEX (by_u)")
	c.affects(1, "UPDATE a FORCE INDEX (by_v) SET v = 5 WHERE v = 10")
	c.gives("1,force key (primary) 2,force key (primary)", "SELECT id, 'force key (primary)' FROM a FORCE KEY (PRIMARY) WHERE v > 5")
	c.fails(1176, "SELECT COUNT(*) FROM a FORCE INDEX (nothing)")
}

func TestOrderAndLimitUseTheKey(t *testing.T) {
	c := connect(t, accounts)
	c.fill("a", 2000, "n, -n, n * 2")
	for statement, want := range map[string]string{
		"SELECT id FROM a ORDER BY id LIMIT 3":                    "1 2 3",
		"SELECT id FROM a ORDER BY id DESC LIMIT 2":               "2000 1999",
		"SELECT id FROM a WHERE id > 500 ORDER BY id LIMIT 1, 2":  "502 503",
		"SELECT u FROM a ORDER BY v LIMIT 2":                      "4000 3998",
		"SELECT id FROM a WHERE u < 100 ORDER BY u DESC LIMIT 2":  "49 48",
		"SELECT id FROM a WHERE id IN (7, 9, 8) ORDER BY id DESC": "9 8 7",
	} {
		c.gives(want, statement)
		plan := c.query("EXPLAIN PLAN " + statement)
		require.NotRegexp(t, "Sort|TopN", plan, statement)
	}
}

func TestLikeKeepsEscapedWildcards(t *testing.T) {
	c := connect(t, "CREATE TABLE l (s VARCHAR(9) PRIMARY KEY)", `INSERT INTO l VALUES ('a%'), ('a_'), ('ab'), ('a\\b')`)
	c.gives("a%", `SELECT s FROM l /* it's */ WHERE s LIKE 'a\%'`)
	c.with(func(config *mysql.Config) { config.InterpolateParams = false }).gives("a_", "SELECT s FROM l WHERE s LIKE ?", `a\_%`)
	c.gives("a_", `SELECT s FROM l WHERE s LIKE "a\_"`)
	c.gives(`\%,\%`, `SELECT '\%', '\\%'`)
}

func TestComparisonsDoNotRound(t *testing.T) {
	c := connect(t, "CREATE TABLE r (id INT PRIMARY KEY, d DECIMAL(5,2), at DATETIME, KEY (d), KEY (at))",
		"INSERT INTO r VALUES (1, 1.00, '2027-01-01 00:00:00'), (2, 1.01, '2027-01-01 00:00:01')")
	for condition, want := range map[string]string{
		"d > 1.005": "2", "d < 1.004": "1", "d = 1.005": "", "d IN (1.005, 7)": "", "d > 1.005 AND d < 1.014": "2", "d < 99999": "1 2",
		"id IN (1, 1.5)": "1", "id > 1.5": "2", "id = 1.5": "", "id < 99999999999": "1 2",
		"at > '2027-01-01 00:00:00.6'": "2", "at = '2027-01-01 00:00:00.6'": "",
	} {
		c.gives(want, "SELECT id FROM r WHERE "+condition)
		c.gives(want, "SELECT id FROM r WHERE "+unpushed(condition))
	}
	c.with(func(config *mysql.Config) { config.InterpolateParams = false }).gives("2", "SELECT id FROM r WHERE d > ?", 1.005)
	c.gives("1", "SELECT a.id FROM r a JOIN r b ON b.id = a.d WHERE a.id IN (1, 2)")
	c.do("CREATE TABLE big (u BIGINT UNSIGNED, s BIGINT)", "INSERT INTO big VALUES (9007199254740993, 9007199254740993)")
	c.gives("0", "SELECT COUNT(*) FROM big WHERE u = 9007199254740992 OR s IN (200, 9007199254740992)")
}

// TestIndexesAndPushdownAgreeWithTheEngine runs seeded conditions through indexes and
// on the nodes, and compares with the engine's own filtering of a plain scan.
func TestIndexesAndPushdownAgreeWithTheEngine(t *testing.T) {
	c := connect(t, `CREATE TABLE m (id INT PRIMARY KEY, i SMALLINT, d DECIMAL(6,2), f DOUBLE, s VARCHAR(8),
		ci VARCHAR(8) COLLATE utf8mb4_0900_ai_ci, day DATE, e ENUM('z','a','m'), u INT UNSIGNED,
		KEY (i, d), KEY (d), KEY (f), KEY (s, i), KEY (ci), KEY (day), KEY (e), UNIQUE KEY (u))`)
	c.fill("m", 300, `n, NULLIF(n % 9 - 4, 3), NULLIF(n % 13 - 6, 2) / 4, n % 7 / 2, NULLIF(ELT(n % 5 + 1, 'a', 'B', 'ab', '', 'x'), 'x'),
		ELT(n % 4 + 1, 'a', 'A', 'É', 'f'), DATE_ADD('2027-01-01', INTERVAL n % 6 DAY), ELT(n % 3 + 1, 'z', 'a', 'm'), IF(n % 10, n, NULL)`)
	numbers, texts := []string{"-4", "-1", "0", "1", "2", "0.25", "0.255", "1.5", "150", "70000", "NULL"}, []string{"'a'", "'A'", "'ab'", "'B'", "''", "'e'", "'longer than it'"}
	columns := []struct {
		name   string
		values []string
	}{
		{"id", numbers}, {"i", numbers}, {"d", numbers}, {"f", numbers}, {"u", numbers}, {"s", texts}, {"ci", texts},
		{"day", []string{"'2027-01-02'", "'2027-01-03 12:00:00'", "'2020-01-01'"}},
	}
	random := rand.New(rand.NewPCG(3, 4))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	simple := func() string {
		column := columns[random.IntN(len(columns))]
		a, b := pick(column.values...), pick(column.values...)
		return column.name + " " + pick("= "+a, "< "+a, "<= "+a, "> "+a, ">= "+a, "<> "+a, "<=> "+a,
			"IS NULL", "IS NOT NULL", "BETWEEN "+a+" AND "+b, "IN ("+a+", "+b+")")
	}
	for range 600 {
		condition := pick(simple(), simple()+" AND "+simple(), simple()+" OR "+simple(), "NOT ("+simple()+")",
			"e = 'a' AND "+simple(), "s LIKE 'a%' AND "+simple(), "i * 2 + id % 3 > 1 AND "+simple())
		shape := pick("SELECT id, s FROM m WHERE %s ORDER BY id", "SELECT id FROM m WHERE %s ORDER BY d DESC, id LIMIT 5",
			"SELECT COUNT(*), COUNT(u), SUM(d), AVG(i), MIN(s), MAX(day), SUM(CRC32(s)), SUM(d * i) FROM m WHERE %s",
			"SELECT COUNT(*) FROM m WHERE %s", "SELECT COUNT(*), SUM(id), MAX(d) FROM m WHERE %s GROUP BY ci ORDER BY 2",
			"SELECT i, e, COUNT(*) FROM m WHERE %s GROUP BY i, e ORDER BY i, e",
			"SELECT id FROM m WHERE %s ORDER BY ci DESC, e, f DESC, id LIMIT 3, 9", "SELECT DISTINCT s, day FROM m WHERE %s ORDER BY 1, 2",
			"SELECT e, COUNT(DISTINCT ci), COUNT(*), COUNT(DISTINCT i, d) FROM m WHERE %s GROUP BY e ORDER BY e",
			"SELECT COUNT(DISTINCT s), AVG(CASE WHEN i > 0 THEN d WHEN s IN ('a', '') THEN 1 END) FROM m WHERE %s")
		c.gives(c.query(fmt.Sprintf(shape, unpushed(condition))), fmt.Sprintf(shape, condition))
	}
}

// A scan of several rounds filters a node's shards side by side, and must still give each row once and in order.
func TestLongFilteredScans(t *testing.T) {
	c := connect(t, "CREATE TABLE l (id INT PRIMARY KEY, s VARCHAR(20))")
	c.fill("l", 40000, "n, CONCAT('ä', n * 7919 % 40000)")
	for _, condition := range []string{
		"s LIKE '%99%'", "s LIKE 'ä1%1%1'", "s LIKE '%0'", "s LIKE 'ä12%123'", "s LIKE '%'", "s = 'ä77'", "s = 'none'", "id % 3 = 0 AND id > 9000",
	} {
		for _, order := range []string{"id", "id DESC", "id LIMIT 700"} {
			want := c.query("SELECT id FROM (SELECT * FROM l LIMIT 40000) x WHERE IF(RAND() < 2, " + condition + ", 0) ORDER BY " + order)
			c.gives(want, "SELECT id FROM l WHERE "+condition+" ORDER BY "+order)
		}
	}
}

// The answers are MySQL 8.4's.
func TestOnlySpacesAndTabsMayLeadAnInteger(t *testing.T) {
	c := connect(t, "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (12)")
	c.gives("0,0,5,12,NULL,12,12,12", `SELECT CAST('\n12' AS SIGNED), '\r12' | 0, CAST(' \t 5' AS UNSIGNED), CAST('12\n' AS SIGNED),
		CAST('\n2001' AS YEAR), '\n12' DIV 1, '\n12' + 0, n FROM t WHERE n = '\n12'`)
}

func TestAnErrorIsListedWithTheWarnings(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)")
	for statement, code := range map[string]uint16{
		"SELEKT": 1064, "SELECT nope": 1054, "INSERT INTO t VALUES (1, 1)": 1062, "UPDATE t SET n = 1 / 0": 1365, "CREATE TABLE t (id INT)": 1050,
	} {
		c.do("SELECT 1 / 0, 2 / 0")
		_, message := c.fails(code, statement)
		c.gives(fmt.Sprint("Error,", code, ",", message), "SHOW WARNINGS")
		c.gives("1", "SELECT @@warning_count")
	}
	c.fails(1690, "SELECT CAST('x' AS SIGNED), 9223372036854775807 + 1")
	c.do("SET @count = @@warning_count")
	c.gives("2,0", "SELECT @count, @@warning_count")
	c.fails(1365, "INSERT INTO t VALUES (2, 1 / 0)")
	c.do("INSERT INTO t VALUES (2, 1)")
	c.gives("", "SHOW WARNINGS")
}

func TestShowWarningsKeepsTheirCount(t *testing.T) {
	c := connect(t, "CREATE TABLE t (v VARCHAR(2))", "INSERT IGNORE INTO t VALUES ('long'), ('longer')", "SHOW WARNINGS")
	c.gives("2", "SELECT @@warning_count")
	c.do("INSERT INTO t VALUES ('ok')")
	c.gives("0", "SELECT @@warning_count")
}

func TestANumberInAListLeavesItsTextsUnderOneCollation(t *testing.T) {
	c := connect(t, "CREATE TABLE t (c VARCHAR(8) COLLATE utf8mb4_0900_ai_ci, KEY (c))", "INSERT INTO t VALUES ('é')")
	c.gives("0,0,1,1,0", `SELECT c IN (BINARY '2', 'e', 1), c IN ('x' COLLATE utf8mb4_bin, 'e', 1), c IN ('e', 1), c IN (0, BINARY 'x'),
		CASE c WHEN 1 THEN 1 WHEN 'e' THEN 2 WHEN BINARY 'x' THEN 3 ELSE 0 END FROM t`)
	c.gives("0", "SELECT COUNT(*) FROM t WHERE c IN (BINARY '2', 'e', 1)")
	c.gives("1", "SELECT c IN ('e', CAST('2027-01-01' AS DATE), BINARY 'x') FROM t")
}

func TestTextComesBackWholeFromAnotherCharacterSet(t *testing.T) {
	c := connect(t)
	c.gives("0", "SELECT CHAR(65 USING latin1) = 'a'")
	for foreign, want := range map[string]string{
		"CONVERT('Ångström' USING ascii)": "?ngstr?m",
		"CONVERT('Kovač2' USING latin1)":  "Kova?2",
		"CONVERT('é😀a' USING utf16)":      "é😀a",
		"CHAR(160 USING latin1)":          "\u00a0",
		"CHAR(195, 169 USING latin1)":     "Ã©",
	} {
		t.Run(foreign, func(t *testing.T) {
			assert.Equal(t, want, c.query("SELECT CONVERT("+foreign+" USING utf8mb4)"))
		})
	}
}

// The answer is MySQL 8.4's.
func TestAYearOfZeroGoesByItsTextsLength(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, y YEAR)",
		`INSERT INTO t VALUES (1, '0000'), (2, '0000 '), (3, ' 0000'), (4, '000 '), (5, '  00'), (6, '0'), (7, ' 5 '), (8, '1999\n')`)
	c.gives("0,2000,2000,0,0,2000,2005,1999", "SELECT GROUP_CONCAT(y + 0 ORDER BY id) FROM t")
}
