package sql_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const charges = `CREATE TABLE t (id INT PRIMARY KEY, late BOOLEAN, stops TINYINT, bytes BIGINT UNSIGNED, charge DECIMAL(12,2), code CHAR(4),
	name VARCHAR(20), raw VARBINARY(9), tier ENUM('low','top'), day DATE, at DATETIME(3))`

// definition spells the protocol's number for a column's type, with its length, scale and sign where they count.
func (c column) definition() string {
	const unsignedFlag = 32
	spelled := fmt.Sprint(c.kind)
	if c.kind != dateType && c.kind != datetimeType {
		spelled += fmt.Sprint(" ", c.length)
	}
	if c.kind == decimalType || c.kind == datetimeType {
		spelled += fmt.Sprint(" .", c.decimals)
	}
	if c.flags&unsignedFlag != 0 {
		spelled += " unsigned"
	}
	return spelled
}

// Each line of the file has a query, how MySQL 8.4 described its column, and the column that it made of it.
func TestResultsHaveMySQLsTypes(t *testing.T) {
	c := connect(t, charges, "INSERT INTO t VALUES (1, TRUE, 100, 18446744073709551614, 10.25, 'ab', 'Ada', 'x', 'top', '2027-01-02', '2027-01-02 03:04:05.678')")
	w := c.wire()
	recorded, err := os.ReadFile("testdata/declared.tsv")
	require.NoError(t, err)
	for line := range strings.Lines(string(recorded)) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		query, described, made := fields[0], fields[1], fields[2]
		id, _, prepared := w.tryPrepare(query)
		inText, inBinary := w.query(query), w.execute(id)
		for _, a := range []answer{prepared, inText, inBinary} {
			require.Zero(t, a.code, "%s: %s", query, a.message)
			assert.Equal(t, described, a.columns[0].definition(), query)
		}
		assert.ElementsMatch(t, inText.rows, inBinary.rows, query)

		c.do("CREATE TABLE made AS " + query)
		assert.Contains(t, w.query("SHOW COLUMNS FROM made").rows[0], "v,"+made+",", query)
		assert.ElementsMatch(t, inText.rows, w.query("SELECT * FROM made").rows, query)
		c.do("DROP TABLE made")
	}
}

// Drivers give a program bytes for a column that is described as binary. The answers are those of MySQL 8.4.
func TestComputedJSONIsDescribedAsText(t *testing.T) {
	const binaryCharacters = 63
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, j JSON, b BLOB)").wire()
	for query, isBinary := range map[string]bool{
		"SELECT JSON_OBJECT('a', 1)":                false,
		"SELECT j->'$.a' FROM t":                    false,
		"SELECT JSON_ARRAYAGG(id) FROM t":           false,
		"SELECT (SELECT j FROM t)":                  false,
		"SELECT j FROM t":                           true,
		"SELECT j FROM t UNION ALL SELECT b FROM t": true,
	} {
		id, _, prepared := w.tryPrepare(query)
		for _, a := range []answer{prepared, w.query(query), w.execute(id)} {
			require.Zero(t, a.code, "%s: %s", query, a.message)
			assert.Equal(t, isBinary, a.columns[0].characters == binaryCharacters, query)
		}
	}
}

func TestAPlaceholderHasTheWidestTypeOfItsFamily(t *testing.T) {
	c := connect(t, charges)
	w := c.wire()
	for expression, want := range map[string]string{
		"charge + ?": "246 68 .30", "SUM(charge * ?)": "246 89 .30", "COALESCE(charge, ?)": "246 67 .30", "id + ?": "8 22", "IF(id, ?, stops)": "8 21",
	} {
		_, _, prepared := w.tryPrepare("SELECT " + expression + " FROM t")
		assert.Equal(t, want, prepared.columns[0].definition(), expression)
	}
	assert.Equal(t, "8 21", w.execute(w.prepare("SELECT ?"), integer(5)).columns[0].definition())
	require.Zero(t, w.execute(w.prepare("CREATE TABLE made AS SELECT ? AS n, ? AS s"), integer(5), text("abc")).code)
	c.do("INSERT INTO made VALUES (9007199254740993, REPEAT('x', 1000))")
}
