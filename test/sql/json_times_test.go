package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testdata/json-times.txt has what MySQL can be asked.
func TestADateInAJSONColumnLeavesItsTableAsPlainText(t *testing.T) {
	const shown = `{"on": "2027-01-05"}`
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, j JSON)", "INSERT INTO t VALUES (1, JSON_OBJECT('on', DATE '2027-01-05'))",
		"CREATE TABLE copied LIKE t", "IMPORT INTO copied FROM TABLE t",
		"CREATE TABLE texts (id INT, j TEXT)", "IMPORT INTO texts FROM TABLE t")
	c.gives("DATE", "SELECT JSON_TYPE(j->'$.on') FROM copied")
	c.gives(shown, "SELECT j FROM texts")
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		folder := "'file://" + c.query("SELECT DATABASE()") + "-" + format
		c.do("EXPORT INTO "+folder+"/' FROM TABLE t WITH format = '"+format+"'", "TRUNCATE texts", "IMPORT INTO texts FROM "+folder+"/*."+format+"*'")
		require.Equal(t, strings.ReplaceAll(shown, " ", ""), strings.ReplaceAll(c.query("SELECT j FROM texts"), " ", ""), format)
	}
	c.do("TRUNCATE t", "IMPORT INTO t SET j = JSON_ARRAY(DATE '2027-01-05' + INTERVAL id DAY) FROM TABLE copied")
	c.gives("DATE,2027-01-06", "SELECT JSON_TYPE(j->'$[0]'), j->>'$[0]' FROM t")

	c.do("UPDATE t SET j = JSON_ARRAY(DATE '2027-01-05', REPEAT('x', 100000))") // which is sent without being parsed
	require.True(t, strings.HasPrefix(c.query("SELECT j FROM t"), `["2027-01-05", "x`))
	c.do(restoring, `REPLACE INTO t VALUES (1, '["\\u0032027-01-05"]')`)
	c.gives("STRING", "SELECT JSON_TYPE(j->'$[0]') FROM t")
}
