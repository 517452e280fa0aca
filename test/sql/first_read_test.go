package sql_test

import "testing"

func TestOnlyAReadFixesTheSnapshot(t *testing.T) {
	for _, opening := range []string{"BEGIN", "SET autocommit = 0"} {
		t.Run(opening, func(t *testing.T) {
			c := connect(t, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
			c.do(opening, "SAVEPOINT p", "SHOW CREATE TABLE t", "ROLLBACK TO p")
			c.on(1).do("INSERT INTO t VALUES (1)")
			c.gives("1", "SELECT COUNT(*) FROM t")
			c.do("INSERT INTO t VALUES (2)", "ROLLBACK TO p", "INSERT INTO t VALUES (4)", "COMMIT")
			c.gives("5", "SELECT SUM(id) FROM t")

			c.do("COMMIT", opening, "SAVEPOINT q", "CREATE TABLE u (id INT)")
			c.fails(1305, "ROLLBACK TO q")
		})
	}
}
