package sql_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// awaits returns once a query gives some rows.
func (c client) awaits(want, statement string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.query(statement) == want }, time.Minute, 10*time.Millisecond, statement)
}

// heldAt starts a statement, in which %s is an expression that gives 0, and returns when the statement has reached
// that. It then waits there until resume, which returns its error number.
func (c client) heldAt(statement string) (resume func() uint16) {
	holder, done := c.on(2), make(chan uint16, 1)
	name := c.database + c.query("SELECT CONNECTION_ID()")
	holder.gives("1", "SELECT GET_LOCK(?, 0)", name)
	go func() {
		code, _ := c.attempt(fmt.Sprintf(statement, "(GET_LOCK('"+name+"!', 0) - GET_LOCK('"+name+"', -1))"))
		done <- code
	}()
	holder.awaits("0", "SELECT IS_FREE_LOCK('"+name+"!')")
	return func() uint16 {
		holder.do("SELECT RELEASE_ALL_LOCKS()")
		return <-done
	}
}

func TestAutocommitUpdatesGiveOneOrder(t *testing.T) {
	for _, rows := range []int{2, 20_000} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) {
			c := connect(t, "CREATE TABLE s (id INT PRIMARY KEY, state INT)")
			c.fill("s", rows, fmt.Sprintf("n, n = %d", rows))
			resume := c.heldAt("UPDATE s SET state = IF(id = 1, %s, 0)")
			c.on(2).do("UPDATE s SET state = 1")
			require.Zero(t, resume())
			c.gives("1", "SELECT COUNT(DISTINCT state) FROM s")
		})
	}
}

func TestLargeUpdateIsNotUndoneByAnInsertBesideIt(t *testing.T) {
	c := connect(t, "CREATE TABLE s (id INT PRIMARY KEY, state INT)")
	c.fill("s", 20_000, "n, n = 2")
	resume := c.heldAt("UPDATE s SET state = IF(id = 1, %s, 0)")
	c.on(2).do("INSERT INTO s VALUES (0, 1)")
	require.Zero(t, resume())
	c.gives("0", "SELECT id FROM s WHERE state = 1")
}

func TestEveryKindOfLockingReadIsChecked(t *testing.T) {
	c := connect(t, numbers, "CREATE TABLE s (id INT PRIMARY KEY, u INT UNIQUE CHECK (u > 0), v INT)")
	const serializable, write = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "INSERT INTO n VALUES (1)"
	rival := c.on(2)
	for _, steps := range [][]string{
		{serializable, "BEGIN", "UPDATE s SET u = 1 WHERE id = 1"},
		{serializable, "BEGIN", "SELECT * FROM s WHERE id = 1 FOR UPDATE"},
		{"BEGIN", "UPDATE IGNORE s SET u = 2 WHERE id = 1", write},
		{"BEGIN", "UPDATE IGNORE s SET u = -1 WHERE id = 1", write},
		{"BEGIN", "SAVEPOINT p", "UPDATE s SET v = 5 WHERE id = 1", "SELECT * FROM s WHERE id = 1 FOR UPDATE", "ROLLBACK TO p", write},
	} {
		rival.do("REPLACE INTO s VALUES (1, 1, 0), (2, 2, 0)", "DELETE FROM n")
		c.do(steps...)
		rival.do("UPDATE s SET v = 1 WHERE id = 1")
		code, _ := c.attempt("COMMIT")
		require.EqualValues(t, 1213, code, steps)
	}
}

func TestLoserUnderReadCommittedGetsAConflict(t *testing.T) {
	c := connect(t, numbers, "CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0), (2, 0)",
		"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
	rival := c.on(2)
	for take, code := range map[string]uint16{
		"SELECT n FROM counter WHERE id = 1 FOR UPDATE": 1213, "UPDATE counter SET n = n + 1 WHERE id = 1": 1213,
		"UPDATE counter SET n = n + 1 WHERE id = 2": 1062,
	} {
		c.do("DELETE FROM n", "BEGIN", take)
		rival.do("BEGIN", "UPDATE counter SET n = n + 1 WHERE id = 1", "INSERT INTO n VALUES (1)", "COMMIT")
		c.fails(code, "INSERT INTO n VALUES (1)")
		c.do("COMMIT")
	}
}
