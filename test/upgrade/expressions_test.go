package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestStoredExpressionsKeepTheirMeaningThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	const closed = "FIND_IN_SET(status, 'returned,void')"
	insert := func(id string) string { return "INSERT INTO t (id, status) VALUES (" + id + ", 'returned ')" }
	f.run("CREATE TABLE t (id INT PRIMARY KEY, status VARCHAR(20), CHECK ("+closed+"), CHECK (CONVERT(status USING utf8) <> '😀')) "+
		"COLLATE utf8mb4_general_ci", insert("1"), "CREATE INDEX by_closed ON t (("+closed+"))",
		"ALTER TABLE t ADD closed INT AS ("+closed+"), ADD digits TEXT AS (CONCAT(PI() * 1000000000000, ' ', ANY_VALUE(PI())))")
	const values = "SELECT GROUP_CONCAT(DISTINCT closed, ' ', digits) AS v FROM t"
	before := f.run(values)["v"]
	f.upgrade()
	f.run("ALTER TABLE t MODIFY closed INT AS ("+closed+") COMMENT 'as it was'", insert("2"), "UPDATE t SET id = 3, status = status WHERE id = 1")
	require.Equal(t, before, f.run(values)["v"])
	require.Equal(t, "OK", f.run("CHECK TABLE t")["Msg_text"])

	// A query and a new column count the space, so the old index must not answer for them.
	f.run("ALTER TABLE t ADD exact INT AS (" + closed + ")")
	require.Equal(t, "2", f.run("SELECT COUNT(*) AS n FROM t WHERE exact = 0 AND " + closed + " = 0")["n"])
}

func TestAStoredExpressionKeepsItsMeaningThroughADump(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	const insert, read = "INSERT INTO t (status) VALUES ('returned ')", "SELECT closed FROM t"
	before := f.run("CREATE TABLE t (status VARCHAR(20), closed INT AS (FIND_IN_SET(status, 'returned,void'))) COLLATE utf8mb4_general_ci",
		insert, read)["closed"]
	f.upgrade()
	definition := f.run("SHOW CREATE TABLE t")["Create Table"]
	after := f.run("DROP TABLE t", definition, insert, read)["closed"]
	knownbug.Open(t, "dump-of-an-old-find-in-set-restores-with-other-values", func() error {
		if after != before {
			return fmt.Errorf("the column was %s, and is %s", before, after)
		}
		return nil
	})
}

// A date in JSON is a string, so a document means the same in every release, and after an export.
func TestADateInJSONMeansTheSameAfterAnUpgradeAndAnExport(t *testing.T) {
	t.Parallel()
	f := startFeeder(t, "6e1913a7")
	insert := func(id string) string {
		return "INSERT INTO t (id, d, j) VALUES (" + id + ", '2027-01-05', JSON_OBJECT('d', DATE '2027-01-05'))"
	}
	f.run("CREATE TABLE t (id INT PRIMARY KEY, d DATE, j JSON, early INT AS (j->'$.d' < '2100'), CHECK (JSON_CONTAINS(j, JSON_OBJECT('d', d))))",
		insert("1"))
	f.upgrade()
	f.run(insert("2"), "EXPORT INTO 'file://documents/' FROM TABLE t", "CREATE TABLE u LIKE t", "IMPORT INTO u FROM 'file://documents/*'")
	const sound = "SELECT COUNT(*) AS n FROM t JOIN u USING (id) WHERE t.j = u.j AND t.early AND JSON_CONTAINS(t.j, JSON_OBJECT('d', t.d))"
	require.Equal(t, "2", f.run(sound)["n"])
}
