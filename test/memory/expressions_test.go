//go:build linux

package memory

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

func TestShortStatementsThatMakeManyLongValues(t *testing.T) {
	const long = "REPEAT('abcdefghij', 400000 + id)"
	wide := "CREATE TABLE wide (" + listOf(1000, "c%d INT") + ")"
	mentions := "@v" + strings.Repeat(", @v", 99)
	mysql.RegisterReaderHandler("one", func() io.Reader { return strings.NewReader("0\t0\n") })
	for name, test := range map[string]struct{ setup, statement, refusal string }{
		"an import's SET": {
			"CREATE TABLE wide (id INT PRIMARY KEY, " + listOf(60, "c%d LONGTEXT") + ")",
			"IMPORT INTO wide SET " + listOf(60, "c%d = "+long) + " FROM 'FILE'", "past the limit",
		},
		"generated columns": {
			"CREATE TABLE wide (id INT PRIMARY KEY, " + listOf(60, "c%d LONGTEXT AS ("+long+")") + ")",
			"INSERT INTO wide (id) VALUES (1)", "past the limit",
		},
		"generated values of many rows": {
			"CREATE TABLE wide (id INT PRIMARY KEY, v LONGTEXT AS (LPAD(id, 1000000, '0')))",
			"INSERT INTO wide (id) VALUES " + listOf(1000, "(%d)"), "1038",
		},
		"added columns":    {"SELECT 1", "ALTER TABLE t " + listOf(200, "ADD c%d LONGTEXT DEFAULT (REPEAT('x', 2000000))"), "past the limit"},
		"stars":            {wide, "SELECT wide.*" + strings.Repeat(", wide.*", 2000) + " FROM wide", "1038"},
		"a UNION of stars": {wide, "SELECT * FROM wide" + strings.Repeat(" UNION ALL SELECT * FROM wide", 1000), "1038"},
		"columns of JSON_TABLE": {
			"SELECT 1",
			"SELECT COUNT(*) FROM JSON_TABLE(JSON_ARRAY(REPEAT('x', 900000)), '$' COLUMNS (" + listOf(600, "c%d LONGTEXT PATH '$[0]'") + ")) j", "1038",
		},
		"a long pattern":  {"SELECT 1", "SELECT 'a' REGEXP REPEAT('a', 4000000)", "1038"},
		"counted repeats": {"SELECT 'a' REGEXP REPEAT('a{999}', 10)", "SELECT 'a' REGEXP REPEAT('a{999}', 3000)", "1038"},
		"many groups":     {"SELECT 1", "SELECT 'aaa' REGEXP REPEAT('(a*)', 5000)", "1038"},
		"many classes":    {"SELECT 1", "SELECT 'a' REGEXP REPEAT('[[:alpha:]]', 10000)", "1038"},
		"a variable in LOAD DATA": {
			"SET @v = REPEAT('x', 1000000)",
			"LOAD DATA LOCAL INFILE 'Reader::one' INTO TABLE t (id, n) SET s = COALESCE(" + mentions + ")", "more than 64 KiB",
		},
		"a variable in a query":     {"SET @v = REPEAT('x', 1000000)", "SELECT COUNT(*) FROM t WHERE IF(n < 0, s IN (" + mentions + "), 1)", "1038"},
		"a variable in a lookup":    {"SET @v = REPEAT('x', 1000000)", "DELETE FROM t WHERE id IN (" + mentions + ")", "1038"},
		"a variable in a new table": {"SET @v = REPEAT('x', 1000000)", "CREATE TABLE y AS SELECT id FROM t WHERE IF(n < 0, s IN (" + mentions + "), 1)", "1038"},
		"a variable in EXECUTE":     {"SET @v = REPEAT('x', 1000000)", "EXECUTE p USING " + mentions, "1038"},
		"constants in a query":      {"SELECT 1", "SELECT COUNT(*) FROM t WHERE IF(n < 0, s IN (" + listOf(30, "(SELECT REPEAT('x', 1000000 + %d))") + "), 1)", ""},
		"maxima":                    {"SELECT 1", "SELECT " + listOf(400, "LENGTH(MAX(REPEAT(id %% 2, 500000 + %d)))") + " FROM t WHERE id % 5000 = 0", "1038"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWith(t, 256, 1, 4)
			w.fillNumbers(60_000)
			w.dbs[0].SetMaxOpenConns(1)
			w.do(test.setup)
			w.do("PREPARE p FROM 'SELECT 1 IN (" + strings.ReplaceAll(mentions, "@v", "?") + ")'")
			_, err := w.dbs[0].ExecContext(w.ctx, strings.Replace(test.statement, "'FILE'", "'"+w.WriteFile("one.csv", []byte("id\n1\n"))+"'", 1))
			w.requirePeakBelow(256)
			if test.refusal == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.refusal)
			}
		})
	}
}

// Each column reads the two before it, so that working one out afresh for each reader would never end.
func TestAnOlderRowWorksOutEachGeneratedColumnOnce(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.do("CREATE TABLE chain (id INT PRIMARY KEY, g0 BIGINT, g1 BIGINT)")
	w.do("INSERT INTO chain VALUES (1, 1, 1)")
	var added []string
	for i := range 50 {
		added = append(added, fmt.Sprintf("ADD g%d BIGINT AS (g%d + g%d)", i+2, i+1, i))
	}
	w.do("ALTER TABLE chain " + strings.Join(added, ", "))
	require.Equal(t, 32951280099, w.number("SELECT g51 FROM chain WHERE id = 1"))
}
