package sql_test

import (
	"strconv"
	"testing"

	vitess "github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

// Each text is MySQL 8.4's.
func TestRepliesSumUpTheirWrites(t *testing.T) {
	w := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, CHECK (n <> 7))").wire()
	for _, step := range [][2]string{
		{"INSERT INTO t VALUES (1, 1)", ""},
		{"INSERT INTO t VALUES (2, 1), (3, 1)", "Records: 2  Duplicates: 0  Warnings: 0"},
		{"INSERT IGNORE INTO t VALUES (3, 1), (4, 999), (5, 7)", "Records: 2  Duplicates: 1  Warnings: 3"},
		{"UPDATE t SET n = 1", "Rows matched: 4  Changed: 1  Warnings: 0"},
		{"REPLACE INTO t VALUES (1, 1), (2, 3), (7, 1)", "Records: 3  Duplicates: 1  Warnings: 0"},
		{"INSERT INTO t VALUES (1, 1), (2, 1) ON DUPLICATE KEY UPDATE n = 1", "Records: 2  Duplicates: 1  Warnings: 0"},
		{"INSERT INTO t SELECT 8, 1", "Records: 1  Duplicates: 0  Warnings: 0"},
		{"UPDATE IGNORE t SET n = 999 WHERE id < 5", "Rows matched: 4  Changed: 4  Warnings: 4"},
		{"ALTER TABLE t ADD x INT", "Records: 0  Duplicates: 0  Warnings: 0"},
		{"DELETE FROM t", ""},
	} {
		w.send(vitess.ComQuery, []byte(step[0]))
		require.Equal(t, answer{message: step[1]}, w.reply(false), step[0])
	}
}

func TestCommandsOfAdminToolsAreAnswered(t *testing.T) {
	const refresh, shutdown, statistics, processInfo, processKill = 7, 8, 9, 10, 12
	c := connect(t)
	w := c.wire()
	w.send(statistics)
	require.Regexp(t, `^Uptime: \d+  Threads: [1-9]\d*  Questions: [1-9]`, string(w.read()))
	w.send(refresh, []byte{1})
	require.Zero(t, w.reply(false).code)
	w.send(shutdown)
	require.EqualValues(t, 1235, w.reply(false).code)
	w.send(processInfo)
	require.NotEmpty(t, w.reply(false).rows)

	victim := c.on(2)
	id, err := strconv.ParseUint(victim.query("SELECT CONNECTION_ID()"), 10, 32)
	require.NoError(t, err)
	w.send(processKill, little.AppendUint32(nil, uint32(id)))
	require.Zero(t, w.reply(false).code)
	require.Error(t, victim.PingContext(t.Context()))
}
