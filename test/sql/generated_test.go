package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const generatedTable = "CREATE TABLE `g` (\n" +
	"  `id` int NOT NULL,\n" +
	"  `code` varchar(20),\n" +
	"  `back` timestamp,\n" +
	"  `next` bigint GENERATED ALWAYS AS ((`id` + 1)) STORED NOT NULL,\n" +
	"  `tag` varchar(30) GENERATED ALWAYS AS (concat('it\\'s ', `code`)) VIRTUAL COMMENT 'shown',\n" +
	"  PRIMARY KEY (`id`),\n" +
	"  UNIQUE KEY `out` ((if((`back` is null), `code`, null))),\n" +
	"  KEY `mixed` (`next`,(lower(`code`)))\n" +
	") ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_bin"

func TestGeneratedColumnsAreShownAndDumped(t *testing.T) {
	c := connect(t, generatedTable, "INSERT INTO g (id, code, back) VALUES (1, 'A', NULL), (2, 'A', '2026-01-01')")
	c.gives("g,"+generatedTable, "SHOW CREATE TABLE g")
	require.Contains(t, c.query("SHOW INDEX FROM g"), "g,1,mixed,2,NULL,")
	require.Contains(t, c.query("SHOW INDEX FROM g"), ",lower(`code`)")
	restored := c.restored()
	restored.gives("g,"+generatedTable, "SHOW CREATE TABLE g")
	restored.gives("2,it's A 3,it's A", "SELECT `next`, tag FROM g ORDER BY id")
	restored.checks("g")
}

func TestAConditionOnAnIndexedExpressionReadsItsIndex(t *testing.T) {
	c := connect(t, generatedTable)
	for condition, narrows := range map[string]bool{
		"IF(back IS NULL, code, NULL) = 'A'":                            true,
		"IF(back IS NULL, code, NULL) IN ('A', 'B')":                    true,
		"IF(back IS NOT NULL, code, NULL) = 'A'":                        false,
		"IF(back IS NULL, code, NULL) = 'a' COLLATE utf8mb4_0900_ai_ci": false,
		"IF(back IS NULL, code, NULL) = 0":                              false,
	} {
		plan := c.query("EXPLAIN SELECT id FROM g WHERE " + condition)
		require.Equal(t, narrows, strings.Contains(plan, "in ranges"), plan)
	}
}

func TestAnExpressionThatMayChangeGeneratesNothing(t *testing.T) {
	c := connect(t, generatedTable)
	for _, e := range []string{"NOW()", "RAND()", "@v", "(SELECT 1)", "CONNECTION_ID()", "DATE(back)", "FROM_UNIXTIME(id)"} {
		c.fails(1235, "ALTER TABLE g ADD x TEXT AS ("+e+")")
		c.fails(1235, "CREATE INDEX x ON g ((CONCAT("+e+")))")
	}
	c.fails(1235, "ALTER TABLE g ADD x TIMESTAMP AS (code)")
}

// An index may only propose rows, so the type that it gives an expression must lose nothing of any value.
func TestAnIndexOnAnExpressionFindsWhatAScanFinds(t *testing.T) {
	c := connect(t, `CREATE TABLE v (id INT PRIMARY KEY, n INT, u BIGINT UNSIGNED, d DECIMAL(9,3), f FLOAT, g DOUBLE,
		s VARCHAR(9), ci VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, b VARBINARY(9), at DATETIME(3), tm TIME(2), e ENUM('z', 'A'), j JSON)`)
	c.fill("v", 40, `n, NULLIF(n - 20, 3), n * 1000003, n / 7, n / 10, n / 3e0, ELT(1 + n % 4, 'a', 'A ', 'é', '12'), ELT(1 + n % 3, 'a', 'Á', 'b'),
		CHAR(n * 6), '2026-01-01' + INTERVAL n * 33333333333 MICROSECOND, CONCAT(n, ':17:07.77'), 1 + n % 2, JSON_OBJECT('k', n % 5)`)
	expressions := []string{
		"n * 2", "-n", "n DIV 3", "n / 3", "u + 1", "d * 2", "ROUND(d)", "FLOOR(g)", "IFNULL(f, f)", "f + 1", "ROUND(g, 2)", "n > 0",
		"COALESCE(n, d)", "COALESCE(n, s)", "UPPER(s)", "CONCAT(ci, ' ')", "CONCAT(n)", "s COLLATE utf8mb4_general_ci", "CAST(ci AS BINARY)",
		"HEX(b)", "REVERSE(b)", "DATE(at)", "TIME(at)", "YEAR(at)", "at + INTERVAL n HOUR", "IFNULL(tm, tm)", "IF(n > 0, e, NULL)",
		"e + 0", "j->>'$.k'", "IF(n > 0, DATE(at), at)",
	}
	var clauses []string
	for i, e := range expressions {
		clauses = append(clauses, fmt.Sprintf("ADD KEY i%d ((%s))", i, e))
	}
	c.do("ALTER TABLE v " + strings.Join(clauses, ", "))
	for i, e := range expressions {
		for _, relation := range []string{"=", "<", ">="} {
			query := fmt.Sprintf("SELECT id FROM v %%s INDEX (i%d) WHERE (%s) %s (SELECT %[2]s FROM v WHERE id = 13) ORDER BY id + 0",
				i, e, relation)
			c.gives(c.query(fmt.Sprintf(query, "IGNORE")), fmt.Sprintf(query, "FORCE"))
		}
	}
	c.checks("v")
}

// A restore takes a definition as it was stored, as by 0.6.0.
func TestGeneratedValuesGoOnComparingJSONAsTheyWereStored(t *testing.T) {
	const definition = " (j JSON, g INT AS (j BETWEEN 'a' AND 'c'), KEY ((j BETWEEN 'a' AND 'c')))"
	c := connect(t, "CREATE TABLE new"+definition, restoring, "CREATE TABLE old"+definition, "SET unique_checks = 1")
	for table, generated := range map[string]string{"old": "1", "new": "0"} {
		c.do("INSERT INTO " + table + ` (j) VALUES ('"b"')`)
		c.gives(generated+",0", "SELECT g, j BETWEEN 'a' AND 'c' FROM "+table)
		c.gives("1", "SELECT COUNT(*) FROM "+table+" WHERE (j BETWEEN 'a' AND 'c') = 0")
		c.checks(table)
	}
}
