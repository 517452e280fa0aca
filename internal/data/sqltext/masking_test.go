package sqltext_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/sqltext"
)

func TestMaskedKeepsWhatWasActedOn(t *testing.T) {
	for _, statement := range []string{
		"DROP TABLE `a b`.c",
		"CREATE TABLE t (a VARCHAR(20), CHECK (b > 100))",
		"GRANT SELECT ON d.* TO 'ann'@'10.%', 'bob'",
		"REVOKE 'clerk' FROM 'ann'@'%'",
		"DROP USER IF EXISTS 'ann'",
		"SET GLOBAL bulk_rate_limit = 5000",
		"CANCEL IMPORT JOB 7",
		"GIVE UP NODE 'node-2'",
		"IMPORT INTO t FROM 's3://x/2027-01-0?/*.csv', 'file:///in/a.csv'",
		"DROP BACKUPS IN 's3://x/all'",
		"LOAD DATA INFILE 's3://x/a.csv' INTO TABLE t",
	} {
		require.Equal(t, statement, sqltext.Masked(statement, sqlparser.ParserOptions{}))
	}
}

func TestMaskedHidesPasswordsAndValues(t *testing.T) {
	for statement, want := range map[string]string{
		`CREATE USER 'ann' IDENTIFIED BY 'p\'w', bob IDENTIFIED BY "pw"`: "CREATE USER 'ann' IDENTIFIED BY ?, bob IDENTIFIED BY ?",
		"ALTER USER ann IDENTIFIED WITH x AS 0x2441 REPLACE 'old'":       "ALTER USER ann IDENTIFIED WITH x AS ? REPLACE ?",
		"SET PASSWORD FOR 'ann' = 'pw'":                                  "SET PASSWORD FOR 'ann' = ?",
		"/*!50000 CREATE USER ann IDENTIFIED BY 'pw' */ -- it is pw":     "CREATE USER ann IDENTIFIED BY ?",
		"INSERT INTO user VALUES (1, 'ann', x'00', -2.5e3)":              "INSERT INTO user VALUES (?, ?, x?, -?.?)",
		"SELECT 's3://x', 'a' FROM t /* ann */ WHERE id IN (1,2)":        "SELECT ?, ? FROM t WHERE id IN (?,?)",
		"CREATE TABLE c (n CHAR(2)) SELECT n FROM t WHERE id = 5":        "CREATE TABLE c (n CHAR(2)) SELECT n FROM t WHERE id = ?",
		"SET GLOBAL shards = 6, @card = 4111":                            "SET GLOBAL shards = 6, @card = ?",
		"IMPORT INTO t SET a = 5, b = 'x' FROM 's3://key:pw@x/a'":        "IMPORT INTO t SET a = ?, b = ? FROM ?",
		"IMPORT INTO t FROM 's3://x/a?secret=pw' WHERE u IN ('s3://y')":  "IMPORT INTO t FROM ? WHERE u IN (?)",
		"BACKUP d TO 's3://x/a;secret=pw'":                               "BACKUP d TO ?",
		"BACKUP d TO 's3://x/a&secret=pw'":                               "BACKUP d TO ?",
		"BACKUP d TO 's3://x#secret=pw'":                                 "BACKUP d TO ?",
		"BACKUP d TO 's3://key:pw/a'":                                    "BACKUP d TO ?",
		"SELECT 'never closed":                                           "SELECT ?",
	} {
		require.Equal(t, want, sqltext.Masked(statement, sqlparser.ParserOptions{}))
	}
}

func TestMaskedIsShortAndStaysText(t *testing.T) {
	for _, statement := range []string{"SELECT " + strings.Repeat("1, ", 1e5), "SELECT `x" + strings.Repeat("é", 1e5) + "`"} {
		masked := sqltext.Masked(statement, sqlparser.ParserOptions{})
		require.Less(t, len(masked), 2010)
		require.True(t, utf8.ValidString(masked) && strings.HasSuffix(masked, "…"), masked)
	}
}

func TestMayRead(t *testing.T) {
	for statement, want := range map[string]bool{
		"SELECT name, COUNT(*) FROM t WHERE a = 'size'": false,
		"SELECT t.`SIZE` FROM t":                        true,
		"SELECT 1 FROM t ORDER BY size":                 true,
		"SELECT n, t.* FROM t":                          true,
		"SELECT n FROM t NATURAL JOIN u":                true,
	} {
		require.Equal(t, want, sqltext.MayRead(statement, sqlparser.ParserOptions{}, "rows size"), statement)
	}
}
