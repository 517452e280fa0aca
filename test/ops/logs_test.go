package ops

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// clientLines returns a node's audit and slow lines, each as "msg|user|statement|error".
func clientLines(cluster *testcluster.Cluster, node string) (lines []string) {
	for text := range strings.Lines(cluster.Log(node)) {
		var line struct {
			Log, Msg, User, Statement string
			Error                     int
		}
		if json.Unmarshal([]byte(text), &line) == nil && line.Log != "" {
			lines = append(lines, fmt.Sprintf("%s|%s|%s|%d", line.Msg, line.User, line.Statement, line.Error))
		}
	}
	return lines
}

func TestLogsSayWhoDidWhatAndHoldNoSecrets(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	as := func(user, password string) *sql.DB {
		config, err := mysql.ParseDSN(cluster.DSN(1, ""))
		require.NoError(t, err)
		config.User, config.Passwd = user, password
		db, err := sql.Open("mysql", config.FormatDSN())
		require.NoError(t, err)
		t.Cleanup(func() { _ = db.Close() })
		return db
	}
	root := cluster.DB(1)
	root.SetMaxOpenConns(1)
	for _, statement := range []string{
		"CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "INSERT INTO t VALUES (1, 'secret'), (2, 'secret')",
		"CREATE USER 'ann' IDENTIFIED BY 'secret'", "SHOW IMPORT JOBS", "SET long_query_time = 0.01",
		"SELECT SLEEP(0.02), 'secret' AS `line\nbreak`",
		`SET sql_mode = 'ANSI_QUOTES', @p = CONCAT("secret", SLEEP(0.02))`, "SET sql_mode = DEFAULT",
		`PREPARE s FROM 'SELECT "secret", SLEEP(0.02)'`, "SET sql_mode = 'ANSI_QUOTES'", "EXECUTE s",
		"SET long_query_time = 3600",
	} {
		_, err := root.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	_, err := root.ExecContext(t.Context(), "CREATE UNIQUE INDEX by_note ON t (note(9))")
	require.Error(t, err)
	_, err = as("ann", "secret").ExecContext(t.Context(), "DELETE FROM "+testcluster.Database+".t WHERE note = 'secret'")
	require.Error(t, err)
	require.Error(t, as("ann", "wrong secret").PingContext(t.Context()))
	_, err = root.ExecContext(t.Context(), "DROP TABLE t")
	require.NoError(t, err)

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Subset(t, clientLines(cluster, "node-1"), []string{
			"statement ended|root@%|CREATE USER 'ann' IDENTIFIED BY ?|0",
			"slow statement|root@%|SELECT SLEEP(?.?), ? AS `line\nbreak`|0",
			"statement denied|ann@%|DELETE FROM " + testcluster.Database + ".t WHERE note = ?|1044",
			"login refused|ann||0",
			"statement began|root@%|DROP TABLE t|0",
			"statement ended|root@%|DROP TABLE t|0",
		})
	}, time.Minute, 50*time.Millisecond)
	lines := clientLines(cluster, "node-1")
	require.True(t, slices.ContainsFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "statement ended|root@%|CREATE UNIQUE INDEX") && !strings.HasSuffix(line, "|0")
	}), lines)
	require.NotContains(t, strings.Join(lines, "\n"), "statement began|root@%|SHOW")
	require.NotContains(t, cluster.Log("node-1"), "secret")
}
