//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// outcomeOf runs a prepared write on a new table, and spells its error or the rows that it leaves.
func outcomeOf(t *testing.T, db *sql.DB, statement string, value any) string {
	execute(t, db, "DROP TABLE IF EXISTS t, u", "CREATE TABLE t (id INT PRIMARY KEY, seen DATETIME, code VARCHAR(9))",
		"INSERT INTO t VALUES (1, '2027-01-01 10:00:00', '7'), (2, '2027-01-09 10:00:00', 'x'), (3, NULL, NULL)")
	prepared, err := db.Prepare(statement)
	require.NoError(t, err)
	defer prepared.Close()
	if _, err := prepared.Exec(value); err != nil {
		return strings.Replace(strings.Fields(err.Error())[1], "1525", "1292", 1) // a job calls a wrong date so
	}
	if strings.HasPrefix(statement, "CREATE") {
		return fmt.Sprint(lines(t, db, "SELECT * FROM u ORDER BY id"))
	}
	return fmt.Sprint(lines(t, db, "SELECT * FROM t ORDER BY id"))
}

func TestAJobReadsParametersAsItsTransactionDoes(t *testing.T) {
	t.Parallel()
	writes := []string{"DELETE FROM t", "UPDATE t SET code = 'new'", "UPDATE IGNORE t SET code = 'new'", "INSERT INTO t SELECT id + 9, seen, code FROM t", "CREATE TABLE u SELECT * FROM t"}
	for _, write := range writes {
		t.Run(write, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
				execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d")
				db := c.Nodes[0].DB("d")
				for _, condition := range []string{"DATE(seen) < ?", "NOT seen > ?", "? BETWEEN seen AND seen OR id = 1", "id + 1 > ?"} {
					for _, value := range []any{1_700_000_000, 20270105, 2.5, "2027-01-05", "2", nil} {
						statement := write + " WHERE " + condition
						want := outcomeOf(t, db, statement, value)
						asDelete, asWrite := testhook.Set("delete-as-job"), testhook.Set("write-as-job")
						got := outcomeOf(t, db, statement, value)
						asDelete()
						asWrite()
						require.Equal(t, want, got, "%s with %v", statement, value)
					}
				}
			})
		})
	}
}

func TestNoChainOfQueriesOrCallsOutgrowsThePlanner(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 1}, func(t *testing.T, c *Cluster) {
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (n VARCHAR(9), b BLOB)", "INSERT INTO d.t VALUES ('5', 'ø')")
		r := newReader(t, c.Nodes[0].DB("d"))
		chain := func(steps int, step, last string) string {
			text := []byte("WITH c0 AS (SELECT * FROM t)")
			for n := range steps {
				text = fmt.Appendf(text, ", c%d AS (SELECT b, %s AS n FROM c%d)", n+1, step, n)
			}
			return fmt.Sprintf("%s SELECT %s FROM c%d", text, last, steps)
		}
		const choice = "CASE WHEN b = 'x' THEN n WHEN b = 'y' THEN n ELSE n END"
		require.Contains(t, r.ask(chain(50, "n"+strings.Repeat("+1", 100), "n")), "5005")
		require.Contains(t, r.ask(chain(500, "n"+strings.Repeat("+1", 100), "n")), "1436")
		require.Contains(t, r.ask(chain(40, choice, "SUM(n) + 70")), "75")
		require.Contains(t, r.ask(chain(40, choice, "IF(b = ? AND n <> CAST('1' AS JSON), 'met', '')"), []byte("ø")), "met")
		nested := strings.Repeat("COALESCE(n, ", 60) + "n" + strings.Repeat(")", 60)
		require.Contains(t, r.ask("SELECT "+nested+" + 70 FROM t WHERE b = ?", []byte("ø")), "75")
	})
}
