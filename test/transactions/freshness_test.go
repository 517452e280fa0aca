package transactions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node that has often read a row does so from its own replica, and asks no other. That replica hears of a commit
// later than its client does.
func TestEveryNodeReadsAConfirmedWriteAtOnce(t *testing.T) {
	f := on(t, shared.Get(t), createTable, "INSERT INTO t VALUES (1000, 'v0')")
	readEverywhere := func(times int, query string, want ...string) {
		t.Helper()
		for range times {
			for _, db := range f.dbs {
				require.Equal(t, want, f.column(db, query), query)
			}
		}
	}
	for round := 1; round <= 30; round++ {
		code := fmt.Sprint("v", round)
		byCode := "SELECT id FROM t WHERE code = '" + code + "'"
		readEverywhere(3, byCode)
		require.NoError(t, run(f.dbs[round%3], "UPDATE t SET code = ? WHERE id = 1000", code))
		readEverywhere(1, byCode, "1000")
		readEverywhere(3, "SELECT code FROM t WHERE id = 1000", code)
		readEverywhere(1, "SELECT code FROM t WHERE id > 999", code)
	}
	readEverywhere(5, "SELECT code FROM t WHERE id = 1")
	f.exec(f.importOf(1))
	readEverywhere(1, "SELECT code FROM t WHERE id = 1", "c1")
}

func TestAPreparedStatementTakesNewValuesAndANewSchema(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 10), (2, 20)")
	f.dbs[0].SetMaxOpenConns(1)
	sum, err := f.dbs[0].Prepare("SELECT CONCAT(SUM(n), '/', ?) FROM t WHERE id BETWEEN 1 AND ?")
	require.NoError(t, err)
	defer sum.Close()
	gives := func(want string, values ...any) {
		t.Helper()
		var got string
		require.NoError(t, sum.QueryRow(values...).Scan(&got))
		require.Equal(t, want, got)
	}
	gives("10/a", "a", 1)
	gives("30/7", 7, "2")
	gives("10/0.5", 0.5, 1.5)
	f.exec("DROP TABLE t")
	f.exec("CREATE TABLE t (n DECIMAL(5,2), id BIGINT)")
	f.exec("INSERT INTO t VALUES (1.25, 1)")
	gives("1.25/a", "a", 1)
}
