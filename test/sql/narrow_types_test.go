package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// BIT, FLOAT(M,D), utf8mb3 and ascii are stored as wider types are, so each path must narrow them itself.

func TestNarrowTypesAnswerAlikeInJobsAndOnAllNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 2, Hooks: true})
	for _, hook := range []string{"distribute-all", "write-as-job", "delete-as-job"} {
		cluster.Hook(hook)
	}
	for _, script := range []string{"bits", "rounded-floats", "narrow-character-sets"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			client{t: t, cluster: cluster, database: cluster.NewDatabase()}.on(1).follow("testdata/" + script + ".txt")
		})
	}
}

const (
	narrowTable = `CREATE TABLE t (id INT PRIMARY KEY, flag BIT DEFAULT 1, mask BIT(12), wide BIT(64), price FLOAT(8,2) DEFAULT 999999.99, rate DOUBLE(12,4),
		name VARCHAR(9), code CHAR(4) CHARACTER SET ascii, KEY (flag), UNIQUE (mask), KEY (price), KEY (name), UNIQUE (code)) CHARSET utf8`
	narrowRows = `INSERT INTO t VALUES (1, 0, 0, 0, 1.234, -0.00005, 'é', 'ab'), (2, 1, 4095, 18446744073709551615, 999999.99, 12345678.12345, '中', 'CD'),
		(3, NULL, '''', '\\\0\n', -999999.99, NULL, '', NULL), (4, 1, '1', 101, NULL, 0.1, NULL, '')`
	narrowQuery = "SELECT id, flag + 0, mask + 0, wide + 0, price, price + 0e0, rate + 0e0, name, code FROM t ORDER BY id"
)

func TestNarrowTypesSurviveEveryCopy(t *testing.T) {
	c := connect(t, narrowTable, narrowRows)
	rows, definition := c.query(narrowQuery), c.query("SHOW CREATE TABLE t")
	isWhole := func(copied client) {
		copied.gives(rows, narrowQuery)
		copied.gives(definition, "SHOW CREATE TABLE t")
		require.Contains(t, copied.query("CHECK TABLE t"), "OK")
	}
	elsewhere := func() client { return client{t: t, cluster: c.cluster, database: c.cluster.NewDatabase()}.on(2) }
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		folder := c.cluster.URL(c.database + "/" + format)
		c.do(fmt.Sprintf("EXPORT INTO '%s' FROM TABLE t WITH format = '%s'", folder, format))
		copied := elsewhere()
		copied.do(narrowTable, "IMPORT INTO t FROM '"+folder+"/*."+format+"'")
		isWhole(copied)
	}
	for _, statement := range []string{"IMPORT INTO t FROM TABLE %s.t", "INSERT INTO t SELECT * FROM %s.t"} {
		copied := elsewhere()
		copied.do(narrowTable, fmt.Sprintf(statement, c.database))
		isWhole(copied)
	}
	place, copied := c.cluster.URL(c.database+"/backup"), elsewhere()
	c.do("BACKUP TABLE t TO '"+place+"'", "ALTER TABLE t FORCE")
	copied.do(fmt.Sprintf("RESTORE TABLE %s.t AS %s.t FROM '%s'", c.database, copied.database, place))
	isWhole(copied)
	isWhole(c)
	isWhole(c.restored())
}

func TestImportNarrowsValuesOrRefusesThem(t *testing.T) {
	c := connect(t, narrowTable)
	files := 0
	file := func(extension, text string) string {
		files++
		return c.cluster.WriteFile(fmt.Sprint(c.database, "/", files, extension), []byte(text))
	}
	for n, test := range []struct{ column, text, want string }{
		{"flag", "true", "1"}, {"flag", "f", "0"}, {"flag", "1", "1"}, {"flag", "\x01", "1"}, {"flag", "2", "too long"}, {"flag", "-1", "too long"},
		{"mask", "49", "49"}, {"mask", "4096", "too long"}, {"mask", "000000000101", "binary digits"}, {"mask", "100000000101", "too long"},
		{"mask", "true", "number"}, {"price", "1.236", "1.24"}, {"price", "1000001", "out of range"}, {"rate", "0.123456", "0.1235"},
		{"name", "é", "é"}, {"name", "a😀", "cannot hold"}, {"code", "ok", "ok"}, {"code", "é", "cannot hold"},
	} {
		read := test.column
		if strings.Contains("flag mask", read) {
			read += " + 0"
		}
		_, err := c.ExecContext(t.Context(), "IMPORT INTO t (id, "+test.column+") FROM '"+file(".csv", fmt.Sprintf("id,%s\n%d,%s\n", test.column, n, test.text))+"'")
		if err != nil {
			require.ErrorContains(t, err, test.want, test)
		} else {
			c.gives(test.want, fmt.Sprintf("SELECT %s FROM t WHERE id = %d", read, n))
		}
	}
	c.do("DELETE FROM t", "IMPORT INTO t (id, flag, mask, price) FROM '"+file(".jsonl", `{"id": 1, "flag": false, "mask": 7, "price": 0.126}`)+"'",
		"IMPORT INTO t (id, flag, mask) FROM '"+file(".txt", "2\t\\0\t1\n")+"' WITH dialect = 'mysql'",
		"IMPORT INTO t (id, @n) SET flag = @n > 5, mask = @n * 2, price = @n / 3 FROM '"+file(".csv", "id,n\n3,10\n")+"'")
	c.gives("1,0,7,0.13 2,0,49,1000000.00 3,1,20,3.33", "SELECT id, flag + 0, mask + 0, CONCAT(price) FROM t ORDER BY id")
}

func TestNarrowTypesInPreparedStatements(t *testing.T) {
	c := connect(t, narrowTable).with(func(config *mysql.Config) { config.InterpolateParams = false })
	const insert = "INSERT INTO t (id, flag, mask, price, name) VALUES (?, ?, ?, ?, ?)"
	c.exec(insert, 1, true, 258, 1.23, "é")
	c.exec(insert, 2, []byte{0}, []byte{1, 3}, "123456.78", "z")
	c.fails(1406, insert, 3, 2, nil, nil, nil)
	c.fails(1264, insert, 3, nil, nil, 1e6, nil)
	c.fails(1366, insert, 3, nil, nil, nil, "😀")
	for range 2 { // the second time may go straight to the row
		c.gives("\x01,\x01\x02,1.23", "SELECT flag, mask, price FROM t WHERE id = ?", 1)
		c.gives("2,123456.78", "SELECT id, price FROM t WHERE mask = ?", 259)
		c.gives("", "SELECT id, price FROM t WHERE mask = ?", 4096+259)
	}
	c.gives("1", "SELECT id FROM t WHERE flag = ? AND price = ? AND name = ?", true, 1.23, "E")
	c.gives("1", "SELECT id FROM t WHERE flag = ?", "1")
	c.fails(1235, "UPDATE t SET name = flag WHERE id = ?", 1)

	rows, err := c.QueryContext(t.Context(), "SELECT flag, flag + ?, MAX(flag) OVER (), price FROM t", 0)
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	require.NoError(t, err)
	var declared []string
	for _, column := range columns {
		declared = append(declared, column.DatabaseTypeName())
	}
	require.Equal(t, []string{"BIT", "UNSIGNED BIGINT", "UNSIGNED BIGINT", "FLOAT"}, declared)
	require.NoError(t, rows.Err())
}
