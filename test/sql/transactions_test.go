package sql_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const accounts = "CREATE TABLE a (id INT PRIMARY KEY, v INT NOT NULL, u INT, UNIQUE KEY by_u (u), KEY by_v (v))"

func TestTransactionIsAtomicAndIsolated(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 10, 1), (2, 20, 2)")
	reader := c.on(2)
	c.do("BEGIN", "UPDATE a SET v = v - 5 WHERE id = 1", "UPDATE a SET v = v + 5 WHERE id = 2", "INSERT INTO a VALUES (3, 0, 3)")
	c.gives("1,5 2,25 3,0", "SELECT id, v FROM a")
	c.gives("3,30", "SELECT COUNT(*), SUM(v) FROM a")
	c.gives("3 1", "SELECT id FROM a WHERE v < 10 ORDER BY v")

	reader.do("BEGIN")
	reader.gives("1,10 2,20", "SELECT id, v FROM a")
	c.do("COMMIT")
	reader.gives("1,10 2,20", "SELECT id, v FROM a")
	reader.gives("2", "SELECT COUNT(*) FROM a")
	reader.do("COMMIT")
	reader.gives("1,5 2,25 3,0", "SELECT id, v FROM a")

	c.do("BEGIN", "DELETE FROM a", "ROLLBACK")
	c.gives("3", "SELECT COUNT(*) FROM a")
}

func TestSnapshotStartsAtTheFirstRead(t *testing.T) {
	c := connect(t, accounts, "BEGIN")
	c.on(2).do("INSERT INTO a VALUES (1, 1, 1)")
	c.gives("1", "SELECT id FROM a")

	c.do("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	c.on(2).do("INSERT INTO a VALUES (2, 2, 2)")
	c.gives("1", "SELECT id FROM a")
	c.fails(1235, "COMMIT AND CHAIN")
}

func TestAutocommitOff(t *testing.T) {
	c := connect(t, accounts, "SET autocommit = 0", "INSERT INTO a VALUES (1, 1, 1)", "ROLLBACK", "INSERT INTO a VALUES (2, 2, 2)")
	other := c.on(2)
	other.gives("", "SELECT id FROM a")
	c.do("SET autocommit = 1")
	other.gives("2", "SELECT id FROM a")
}

func TestSavepoints(t *testing.T) {
	c := connect(t, accounts, "BEGIN", "INSERT INTO a VALUES (1, 1, 1)", "SAVEPOINT s", "INSERT INTO a VALUES (2, 2, 2)", "SAVEPOINT later",
		"ROLLBACK TO s", "INSERT INTO a VALUES (3, 3, 2)")
	c.fails(1305, "ROLLBACK TO later")
	c.do("RELEASE SAVEPOINT s")
	c.fails(1305, "ROLLBACK TO s")
	c.do("COMMIT")
	c.gives("1,1 3,2", "SELECT id, u FROM a")
	c.checks("a")
}

func TestFailedStatementLeavesNothingForTheNext(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 1, 1)")
	c.fails(1062, "INSERT INTO a VALUES (2, 2, 2), (1, 1, 9)")
	c.do("INSERT INTO a VALUES (3, 3, 3)")
	c.gives("1 3", "SELECT id FROM a")
}

func TestFailedStatementKeepsItsTransaction(t *testing.T) {
	c := connect(t, accounts, "BEGIN", "INSERT INTO a VALUES (1, 1, 1)")
	c.fails(1062, "INSERT INTO a VALUES (2, 2, 2), (3, 3, 1)")
	c.fails(1054, "SELECT nothing FROM a")
	c.fails(1064, "SELEKT")
	c.on(2).gives("", "SELECT id FROM a")
	c.do("COMMIT")
	c.gives("1", "SELECT id FROM a")
}

func TestKilledInsertStoresNothing(t *testing.T) {
	c := connect(t, accounts)
	id, killer := c.query("SELECT CONNECTION_ID()"), c.on(1)
	done := make(chan error)
	go func() {
		// The sleep comes after the first batch of rows has been written.
		_, err := c.ExecContext(t.Context(), `INSERT INTO a WITH RECURSIVE d(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM d WHERE i < 49)
			SELECT x.i * 50 + y.i, SLEEP(IF(x.i = 40 AND y.i = 40, 60, 0)), NULL FROM d x, d y`)
		done <- err
	}()
	require.Eventually(t, func() bool {
		return killer.query("SELECT COUNT(*) FROM information_schema.processlist WHERE id = ? AND time >= 1 AND info LIKE 'INSERT%'", id) == "1"
	}, 30*time.Second, 50*time.Millisecond)
	killer.do("KILL QUERY " + id)
	requireCode(t, 1317, <-done, "the killed INSERT")
	c.do("INSERT INTO a VALUES (-1, 0, NULL)")
	c.gives("-1", "SELECT id FROM a")
}

func TestStatementEndsWithItsClient(t *testing.T) {
	c := connect(t)
	running := func(want string) func() bool {
		return func() bool {
			return c.query("SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'SELECT SLEEP(600)%'") == want
		}
	}
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	sleeper := c.on(1)
	go func() { _, _ = sleeper.ExecContext(ctx, "SELECT SLEEP(600)") }()
	require.Eventually(t, running("1"), 30*time.Second, 20*time.Millisecond)
	leave()
	require.Eventually(t, running("0"), 30*time.Second, 20*time.Millisecond)
}

func TestConflictEndsTheTransaction(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 1, 1)", "BEGIN", "UPDATE a SET v = 2 WHERE id = 1", "INSERT INTO a VALUES (2, 2, 2)")
	c.on(2).do("UPDATE a SET v = 3 WHERE id = 1")
	state, _ := c.fails(1213, "COMMIT")
	require.Equal(t, "40001", state)
	c.do("COMMIT")
	c.gives("1,3", "SELECT id, v FROM a")
}

func TestTwoTransactionsCannotBothTakeAValue(t *testing.T) {
	c := connect(t, accounts, "BEGIN", "INSERT INTO a VALUES (1, 1, 7)")
	c.on(2).do("BEGIN", "INSERT INTO a VALUES (2, 2, 7)", "COMMIT")
	c.fails(1213, "COMMIT")
	c.fails(1062, "INSERT INTO a VALUES (1, 1, 7)")
}

func TestForUpdateProtectsWhatItRead(t *testing.T) {
	c := connect(t, accounts, "INSERT INTO a VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)", "CREATE TABLE log (n INT)")
	other := c.on(2)
	for _, test := range []struct {
		read, write string
		conflicts   bool
	}{
		{"SELECT * FROM a WHERE id = 1", "UPDATE a SET v = v + 10 WHERE id = 1", false},
		{"SELECT * FROM a WHERE id = 1 FOR UPDATE", "UPDATE a SET v = v + 10 WHERE id = 1", true},
		{"SELECT * FROM a WHERE id = 1 FOR SHARE", "UPDATE a SET v = v + 10 WHERE id = 1", true},
		{"SELECT id FROM a x WHERE v = 2 FOR UPDATE", "UPDATE a SET u = 20 WHERE id = 2", true},
		{"SELECT * FROM a WHERE v + 0 = 3 FOR UPDATE", "UPDATE a SET u = 21 WHERE id = 2", false},
		{"SELECT SUM(v) FROM a FOR UPDATE", "UPDATE a SET u = 22 WHERE id = 2", true},
		{"SELECT * FROM a x JOIN a y ON y.id = x.id + 1 WHERE x.id = 2 FOR UPDATE", "UPDATE a SET u = 30 WHERE id = 3", true},
		{"SELECT (SELECT v FROM a WHERE id = 3 FOR UPDATE)", "UPDATE a SET u = 31 WHERE id = 3", true},
		{"WITH w AS (SELECT v FROM a WHERE id = 3 FOR UPDATE) SELECT * FROM w", "UPDATE a SET u = 32 WHERE id = 3", true},
		{"WITH w AS (SELECT v FROM a WHERE id = 3 FOR UPDATE) SELECT * FROM w UNION ALL SELECT 1", "UPDATE a SET u = 39 WHERE id = 3", true},
		{"SELECT * FROM a WHERE id = 8 FOR UPDATE", "INSERT INTO a VALUES (8, 8, 8)", true},
		{"SELECT * FROM a WHERE u = 9 FOR UPDATE", "INSERT INTO a VALUES (9, 9, 9)", true},
	} {
		c.do("BEGIN")
		c.query(test.read)
		other.do(test.write)
		c.do("INSERT INTO log VALUES (1)")
		if _, err := c.ExecContext(t.Context(), "COMMIT"); test.conflicts {
			requireCode(t, 1213, err, test.read)
		} else {
			require.NoError(t, err, test.read)
		}
	}
	c.fails(1235, "SELECT * FROM a FOR UPDATE SKIP LOCKED")
}

func TestSchemaChangeCommitsFirst(t *testing.T) {
	c := connect(t, accounts, "BEGIN", "INSERT INTO a VALUES (1, 5, 1), (2, 5, 2)")
	c.fails(1062, "CREATE UNIQUE INDEX once ON a (v)")
	c.do("ROLLBACK")
	c.gives("1 2", "SELECT id FROM a")
}

func TestReadOnlyTransaction(t *testing.T) {
	c := connect(t, accounts, "START TRANSACTION READ ONLY")
	c.fails(1792, "INSERT INTO a VALUES (1, 1, 1)")
	c.do("COMMIT", "INSERT INTO a VALUES (1, 1, 1)")
}

func TestContendedAutocommitStatementsAllSucceed(t *testing.T) {
	c := connect(t, accounts)
	var clients errgroup.Group
	for i := range 6 {
		writer := c.on(i%3 + 1)
		clients.Go(func() (err error) {
			for n := 0; n < 10 && err == nil; n++ {
				_, err = writer.ExecContext(t.Context(), "INSERT INTO a VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE v = v + 1")
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	c.gives("60", "SELECT v FROM a")
	c.checks("a")
}

// writeThrough inserts and updates rows of its own on a node while disturb runs, and requires that none fails or is lost.
func writeThrough(c client, node int, disturb func()) {
	writer, stop := c.on(node), make(chan struct{})
	var written int
	var traffic errgroup.Group
	traffic.Go(func() error {
		for ; ; written++ {
			select {
			case <-stop:
				return nil
			default:
			}
			for _, statement := range []string{"INSERT INTO a (id, v, u) VALUES (%[1]d, 0, %[1]d)", "UPDATE a SET v = v + 1 WHERE id = %d"} {
				if _, err := writer.ExecContext(c.t.Context(), fmt.Sprintf(statement, -written-1)); err != nil {
					return err
				}
			}
		}
	})
	disturb()
	close(stop)
	require.NoError(c.t, traffic.Wait())
	require.Positive(c.t, written)
	writer.gives(fmt.Sprintf("%[1]d,%[1]d", written), "SELECT COUNT(*), SUM(v) FROM a WHERE id < 0")
	writer.checks("a")
}

func TestWritesGoOnThroughMigrationsAndImports(t *testing.T) {
	c := connect(t, accounts)
	writeThrough(c, 2, func() {
		for i := range 4 {
			url := c.cluster.WriteFile(fmt.Sprintf("%s/%d.csv", c.database, i), fmt.Appendf(nil, "id,v,u\n%[1]d,1,%[1]d\n", i))
			c.do("IMPORT INTO a FROM '"+url+"'", "ALTER TABLE a ADD COLUMN w INT DEFAULT 3, ADD UNIQUE KEY k (u, v, w)", "ALTER TABLE a DROP INDEX k, DROP COLUMN w")
		}
	})
}
