package sql_test

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

// Node's mysql2 sends a whole number as a DOUBLE unless its placeholder is an integer. The types are those of MySQL 8.4.
func TestAPlaceholderAmongNumbersIsDescribedAsTheirKind(t *testing.T) {
	const integer, decimal, double, bytes = mysql.TypeLongLong, mysql.TypeNewDecimal, mysql.TypeDouble, mysql.TypeVarString
	w := connect(t, "CREATE TABLE t (i BIGINT, d DECIMAL(10,2), f DOUBLE, s VARCHAR(10))").wire()
	for statement, want := range map[string][]byte{
		"UPDATE t SET i = ROUND(i * ? / 100), d = ? * ? WHERE s = ?":         {integer, decimal, decimal, bytes},
		"UPDATE t SET i = i + CASE i WHEN ? THEN ? END, i = ? / ?":           {integer, integer, double, double},
		"SELECT (? + ?) * i, f + ?, COALESCE(i, ?), ? FROM t":                {integer, integer, double, integer, bytes},
		"DELETE FROM t WHERE i IN (?, ?) OR i BETWEEN ? AND 5 OR ? = d":      {integer, integer, integer, decimal},
		"INSERT INTO t (i, s) VALUES (ROUND(? * ? / 100), ?), (? + ?, NULL)": {integer, integer, bytes, integer, integer},
	} {
		w.send(mysql.ComPrepare, []byte(statement))
		hasColumns := little.Uint16(w.read()[5:]) > 0
		var got []byte
		for _, placeholder := range w.columns() {
			got = append(got, placeholder.kind)
		}
		require.Equal(t, want, got, statement)
		if hasColumns {
			w.columns()
		}
	}
}
