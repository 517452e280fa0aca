package sql_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hasAbout waits until the estimates of table w have been renewed, and are within a tenth of the rows.
func (c client) hasAbout(want int64) (dataBytes, indexBytes int64) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var rows int64
		require.NoError(t, c.QueryRowContext(c.t.Context(), `SELECT table_rows, data_length, index_length
			FROM information_schema.tables WHERE table_schema = DATABASE()`).Scan(&rows, &dataBytes, &indexBytes))
		require.InDelta(t, want, rows, float64(want)/10)
	}, time.Minute, 200*time.Millisecond)
	return dataBytes, indexBytes
}

func TestSizesFollowStatementsAndJobs(t *testing.T) {
	c := connect(t, "CREATE TABLE w (n INT PRIMARY KEY, k INT, UNIQUE (k))", "INSERT INTO w VALUES (-1, -1), (-2, -2), (-3, -3)",
		"DELETE FROM w WHERE n = -3", "UPDATE w SET k = NULL")
	small, _ := c.hasAbout(2)
	require.Positive(t, small)
	require.Regexp(t, "^w,InnoDB,10,Fixed,(2|NULL),", c.query("SHOW TABLE STATUS"))

	const rows = 200_000
	var file strings.Builder
	file.WriteString("n,k\n")
	for n := range rows {
		fmt.Fprintf(&file, "%d,%d\n", n, n*7919%1_000_003)
	}
	c.do("IMPORT INTO w FROM '" + c.cluster.WriteFile(c.database+"/w.csv", []byte(file.String())) + "'")
	dataBytes, indexBytes := c.hasAbout(rows)
	require.Greater(t, min(dataBytes, indexBytes), int64(rows), "random numbers take more than a byte each")
	require.Less(t, max(dataBytes, indexBytes), int64(100*rows))

	c.do("DELETE FROM w WHERE n >= 50000")
	c.hasAbout(50_000)
	c.do("TRUNCATE w")
	c.hasAbout(0)
}

func TestSystemTablesHaveNoSize(t *testing.T) {
	connect(t).gives("NULL", "SELECT DISTINCT table_rows FROM information_schema.tables WHERE table_schema = 'information_schema'")
}
