package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var rates = []string{"CREATE TABLE t (id INT PRIMARY KEY, vat ENUM('0', '12', '25'), n INT)", "INSERT INTO t VALUES (1, '25', 0)"}

// MySQL takes the place, 3, in most of these, and the label's number in some of their plans.
func TestAChosenEnumIsRefusedAsANumber(t *testing.T) {
	c := connect(t, rates...)
	c.do("CREATE TABLE u LIKE t")
	for _, choice := range []string{"IF(id, vat, 0)", "CASE id WHEN 1 THEN vat END", "NULLIF(vat, '0')", "ELT(id, vat)", "IF(id, NULLIF(vat, 9), 0)"} {
		for _, form := range []string{
			"SELECT %s + 0 FROM t", "SELECT -%s FROM t", "SELECT SUM(%s) FROM t", "SELECT CAST(%s AS DOUBLE) FROM t", "SELECT REPEAT('a', %s) FROM t",
			"SELECT id FROM t WHERE %s", "SELECT id FROM t WHERE NOT %s", "SELECT IF(%s, 1, 2) FROM t", "SELECT id FROM t WHERE %s IN (3, 4)",
			"SELECT id FROM t WHERE 3 IN (SELECT %s FROM t)", "SELECT %s AS x FROM t HAVING x = 3", "SELECT (SELECT %s) * 2 FROM t",
			"SELECT x + 0 FROM (SELECT %s AS x FROM t) d", "UPDATE t SET n = %s + 0", "DELETE FROM t WHERE %s = 3",
			"IMPORT INTO u FROM TABLE t WHERE %s", "IMPORT INTO u FROM TABLE t WITH replace_where = \"%s = 3\"",
			"ALTER TABLE t ADD g DOUBLE AS (%s + 0)", "ALTER TABLE t ADD KEY ((%s + 0))", "ALTER TABLE t ADD CHECK (%s < 9)",
		} {
			_, message := c.fails(1235, fmt.Sprintf(form, choice))
			require.Contains(t, message, "tier + 0")
		}
	}
	for _, query := range []string{"SELECT MAX(vat) AS x FROM t", "SELECT vat AS x FROM t UNION ALL SELECT NULL"} {
		c.fails(1235, "SELECT x + 0 FROM ("+query+") d")
	}
	c.gives("3,25", "SELECT IF(id, vat + 0, 0) + 0, IF(id, CAST(vat AS CHAR), 0) + 0 FROM t")
}

func TestAnEnumCountsAsItsLabelWhereItDoesInMySQL(t *testing.T) {
	c := connect(t, rates...)
	for _, expression := range []string{
		"IF(id, vat, 0)", "CAST(IF(id, vat, 0) AS SIGNED)", "SUM(NULLIF(vat, '0')) OVER (ORDER BY id)", "COALESCE(IF(id, vat, 0)) + 0", "IFNULL(vat, 0) + 0",
		"ANY_VALUE(vat) + 0", "(SELECT vat FROM t) + 0", "(SELECT IF(id, vat, 0) FROM t) + 0", "FIRST_VALUE(vat) OVER () + 0", "LAG(vat, 0) OVER () + 0",
		"(SELECT vat WHERE id) + 0", "(vat COLLATE utf8mb4_bin) + 0", "(SELECT x + 0 FROM (SELECT IF(id, vat, 0) AS x FROM t LIMIT 5) d)",
	} {
		c.gives("25", "SELECT "+expression+" FROM t")
	}
	c.gives("3,3", "SELECT (SELECT vat) + 0, SUM(vat) OVER () FROM t")
}

// Release 0.7.0 took such definitions. Their rows and indexes have the label's number, so they go on giving it.
func TestARestoredDefinitionKeepsAChosenEnumsLabel(t *testing.T) {
	c := connect(t, "SET @OLD_TIME_ZONE = @@time_zone, unique_checks = 0",
		"CREATE TABLE t (id INT PRIMARY KEY, vat ENUM('0', '12', '25'), g DOUBLE AS (IF(id, vat, 0) + 0), KEY (g), CHECK (IF(id, vat, 0) <> 3))",
		"SET @OLD_TIME_ZONE = NULL, unique_checks = 1")
	c.do("INSERT INTO t (id, vat) VALUES (1, '25')", "ALTER TABLE t ADD n INT", "ALTER TABLE t FORCE")
	c.gives("1,25", "SELECT id, g FROM t WHERE g = 25")
	c.checks("t")
}
