package transactions

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// An INSERT starts at the timestamp of its node's last commit. Here another node changes things since.
func TestAnInsertSeesAllThatWasConfirmedBeforeIt(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE)", "CREATE TABLE other (id INT PRIMARY KEY)")
	f.dbs[0].SetMaxOpenConns(1) // after a failed insert, a session must have one succeed before it is blind again
	for i, step := range []struct {
		elsewhere, insert string
		code              int
	}{
		{f.importOf(3), "INSERT INTO t VALUES (2, 'new')", erDuplicate},
		{"SELECT 1", "INSERT INTO t VALUES (9, 'c3')", erDuplicate},
		{"INSERT INTO t VALUES (4, 'c4')", "INSERT INTO t VALUES (5, 'c5'), (6, 'c4')", erDuplicate},
		{"DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 'c1')", 0},
		{"UPDATE t SET code = 'c7' WHERE id = 4", "INSERT INTO t VALUES (8, (SELECT UPPER(code) FROM (SELECT code FROM t WHERE id = 4) s))", 0},
		{"ALTER TABLE t ADD COLUMN n INT DEFAULT 5", "INSERT INTO t VALUES (10, 'c10', 6)", 0},
		{"ALTER TABLE t DROP COLUMN n", "INSERT INTO t VALUES (11, 'c11', 6)", 1136},
		{"RENAME TABLE t TO u", "INSERT INTO t VALUES (12, 'c12')", 1146},
		{"CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9))", "INSERT INTO t VALUES (13, 'c1')", 0},
	} {
		require.NoError(t, run(f.dbs[0], "INSERT INTO other VALUES (?)", i))
		f.exec(step.elsewhere)
		err := run(f.dbs[0], step.insert)
		require.Equal(t, step.code, testcluster.ErrorCode(err), "%s: %v", step.insert, err)
		require.Equal(t, step.code == 0, err == nil, "%s: %v", step.insert, err)
	}
	f.gives("SELECT code FROM u ORDER BY id", "c1", "c2", "c3", "c7", "C7", "c10")
	f.gives("SELECT id FROM t", "13")
	require.Equal(t, "OK", f.verdict("u"))
}

func TestAnInsertObeysARevokeOnAnotherNode(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE plain (id INT PRIMARY KEY)", "CREATE TABLE numbered (id INT PRIMARY KEY AUTO_INCREMENT)",
		"CREATE USER clerk IDENTIFIED BY 'secret'")
	config, err := mysql.ParseDSN(f.DSN(1, f.database))
	require.NoError(t, err)
	config.User, config.Passwd = "clerk", "secret"
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	clerk := sql.OpenDB(connector)
	defer clerk.Close()

	f.exec(fmt.Sprintf("GRANT SELECT ON %s.* TO clerk", f.database))
	for _, table := range []string{"plain", "numbered"} {
		f.exec(fmt.Sprintf("GRANT INSERT ON %s.* TO clerk", f.database))
		require.NoError(t, run(clerk, "INSERT INTO "+table+" VALUES (1)"))
		f.exec(fmt.Sprintf("REVOKE INSERT ON %s.* FROM clerk", f.database))
		require.ErrorContains(t, run(clerk, "INSERT INTO "+table+" VALUES (1000)"), "denied")
		f.gives("SELECT id FROM "+table, "1")
	}
	f.exec("INSERT INTO numbered VALUES (NULL)")
	f.gives("SELECT MAX(id) FROM numbered", "2")
}

func TestADuplicateUsesUpOneID(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT, code VARCHAR(9) UNIQUE)", "INSERT INTO t (code) VALUES ('a')")
	require.ErrorContains(t, run(f.dbs[1], "INSERT INTO t (code) VALUES ('a')"), "Duplicate entry 'a' for key 't.code'")
	f.exec("INSERT INTO t (code) VALUES ('b')")
	f.gives("SELECT id FROM t ORDER BY id", "1", "3")
}

// Otherwise a REPLACE could both see the row and be given its id, and so remove it.
func TestGivenIDRaisesTheCounterBeforeItsRowCanBeSeen(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
	require.NoError(t, run(f.dbs[0], "INSERT INTO t VALUES (1)")) // so that the node knows the table, and its next try is blind
	stamped, given := f.Hook("after-stamp", "node-1"), make(chan error, 1)
	go func() { given <- run(f.dbs[0], "INSERT INTO t VALUES (1000)") }()
	stamped.Reached()
	f.exec("REPLACE INTO t VALUES (NULL)")
	stamped.Release()
	require.NoError(t, <-given)
	f.gives("SELECT id FROM t ORDER BY id", "1", "1000", "1001")
}
