package sql_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const numbered = "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, u INT UNIQUE, kg INT CHECK (kg > 0))"

func TestRefusedRowLeavesTheCounterAlone(t *testing.T) {
	c := connect(t, numbered)
	for _, refused := range []string{
		"INSERT INTO t VALUES (2147483647, 9, -1)", "INSERT INTO t VALUES (NULL, 9, -1)", "INSERT INTO t VALUES (2147483647, 1, 1)",
		"INSERT INTO t VALUES (2147483647, 1, 1), (NULL, 9, 1)", "INSERT IGNORE INTO t VALUES (2147483647, 1, 1)",
		"INSERT INTO t VALUES (2147483647, 1, 1) ON DUPLICATE KEY UPDATE kg = 5", "INSERT IGNORE INTO t SELECT 2147483647, 9, -1",
		"UPDATE t SET id = 2147483647, u = 1 WHERE id = 2", "UPDATE IGNORE t SET id = 2147483647, u = 1 WHERE id = 2",
	} {
		c.do("TRUNCATE t", "INSERT INTO t VALUES (1, 1, 1), (2, 2, 1)")
		c.attempt(refused)
		_, id := c.exec("INSERT INTO t VALUES (NULL, 3, 1)")
		require.EqualValues(t, 3, id, refused)
	}
}

// The ids are MySQL 8.4's.
func TestSkippedRowPassesItsIDOn(t *testing.T) {
	c := connect(t, numbered)
	for statement, want := range map[string]string{
		"INSERT IGNORE INTO t VALUES (NULL, 2, 1), (NULL, 1, 1), (NULL, 3, 1), (NULL, 9, -1), (NULL, 4, 1)":           "1 2 3 4",
		"INSERT INTO t VALUES (NULL, 2, 1), (NULL, 1, 1), (NULL, 3, 1), (NULL, 4, 1) ON DUPLICATE KEY UPDATE id = id": "1 2 3 4",
		"INSERT IGNORE INTO t VALUES (NULL, 2, 1), (100, 1, 1), (NULL, 3, 1)":                                         "1 2 3",
		"INSERT INTO t VALUES (NULL, 2, 1), (3, 3, 1), (NULL, 4, 1), (100, 5, 1), (0, 6, 1), (50, 7, 1), (0, 8, 1)":   "1 2 3 4 100 101 50 102",
	} {
		c.do("TRUNCATE t", "INSERT INTO t VALUES (NULL, 1, 1)", statement)
		require.Equal(t, want, c.query("SELECT id FROM t ORDER BY u"), statement)
	}
}

func TestLongInsertGetsConsecutiveIDs(t *testing.T) {
	c := connect(t, numbered)
	rows := make([]string, 3000)
	for n := range rows {
		rows[n] = fmt.Sprintf("(%d)", n)
	}
	other, stop := c.on(2), make(chan struct{})
	var beside sync.WaitGroup
	defer beside.Wait()
	defer close(stop)
	beside.Go(func() {
		for {
			select {
			case <-stop:
				return
			default:
				other.attempt("INSERT INTO t VALUES ()")
			}
		}
	})
	for range 5 {
		c.do("BEGIN", "INSERT INTO t (u) VALUES "+strings.Join(rows, ","))
		c.gives("3000", "SELECT COUNT(*) FROM t WHERE id = LAST_INSERT_ID() + u")
		c.do("ROLLBACK")
	}
}

func TestInsertIDByEveryName(t *testing.T) {
	c := connect(t, numbered+" AUTO_INCREMENT = 41", "INSERT INTO t VALUES ()", "CREATE TABLE seq (name CHAR(9) PRIMARY KEY, n INT)")
	c.gives("41,41", "SELECT @@last_insert_id, @@identity")
	c.do("SET last_insert_id = 5")
	c.gives("5", "SELECT LAST_INSERT_ID()")
	c.gives("identity,5", "SHOW VARIABLES LIKE 'identity'")
	for want := range int64(3) {
		_, id := c.exec("INSERT INTO seq VALUES ('invoice', LAST_INSERT_ID(1)) ON DUPLICATE KEY UPDATE n = LAST_INSERT_ID(n + 1)")
		require.Equal(t, want+1, id)
	}
	_, id := c.exec("INSERT INTO t SELECT 200, LAST_INSERT_ID(8), 1")
	require.EqualValues(t, 8, id)
	_, id = c.exec("INSERT INTO t VALUES (NULL, LAST_INSERT_ID(9), 1)")
	require.EqualValues(t, 201, id)
}

func TestSkippedRowOfAnImportLeavesTheCounterAlone(t *testing.T) {
	c := connect(t, numbered)
	url := c.cluster.WriteFile(c.database+".csv", []byte("id,u,kg\n1,1,5\n2147483647,2,-1\n"))
	c.do("IMPORT INTO t FROM '"+url+"' WITH max_bad_rows = 1", "INSERT INTO t (kg) VALUES (9)")
	c.gives("1 2", "SELECT id FROM t ORDER BY id")
}

func TestReplaceWhereJudgesTheIDsThatRowsGet(t *testing.T) {
	c := connect(t, numbered+" AUTO_INCREMENT = 1000")
	from := "IMPORT INTO t FROM '" + c.cluster.WriteFile(c.database+".csv", []byte("u,kg\n1,1\n2,1\n")) + "' WITH replace_where = "
	c.do(from + "'id >= 1000'")
	c.gives("1000 1001", "SELECT id FROM t ORDER BY id")
	_, err := c.ExecContext(t.Context(), from+"'id < 1002', reload")
	require.ErrorContains(t, err, "does not meet the condition")
	c.gives("1000 1001", "SELECT id FROM t ORDER BY id")
}
