//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

func TestLabelsThatHaveLeftTheCatalogNeverLoadTwice(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 2, Limit: time.Hour}, func(t *testing.T, c *Cluster) {
		testhook.Set("few-labels") // a table keeps four
		db, rows := c.Nodes[0].DB(""), 0
		send := func(table string, label int, options string) error {
			rows++
			c.WriteFile(fmt.Sprint(rows, ".csv"), fmt.Sprint("id\n", rows, "\n"))
			_, err := db.Exec(fmt.Sprintf("IMPORT INTO d.%s FROM 's3://files/%d.csv' WITH label = 'l%d'%s", table, rows, label, options))
			return err
		}
		load := func(from, to int) {
			for label := from; label < to; label++ {
				require.NoError(t, send("t", label, ""))
			}
			time.Sleep(40 * time.Second)
		}
		refusesAll := func(table string, labels int) {
			before := count(t, db, "SELECT COUNT(*) FROM d."+table)
			for label := range labels {
				for _, options := range []string{"", ", skip_loaded"} { // a batch, and a job
					require.ErrorContains(t, send(table, label, options), fmt.Sprintf("label 'l%d'", label))
				}
			}
			require.Equal(t, before, count(t, db, "SELECT COUNT(*) FROM d."+table))
		}
		const backUp = "BACKUP TABLE d.t TO 'file://b'"
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "SET GLOBAL version_retention_seconds = 5")

		load(0, 8)
		require.Positive(t, c.Logged("moved old labels"))
		refusesAll("t", 8)
		require.ErrorContains(t, send("t", 0, ""), "too old to attach")

		// The backup keeps the past from here on, so the next labels are archived and can still be undone.
		execute(t, db, backUp)
		require.NoError(t, send("t", 99, ""))
		job := jobWithLabel(t, db, "l99")
		load(8, 16)
		execute(t, db, backUp, fmt.Sprint("UNDO IMPORT JOB ", job), "RESTORE TABLE d.t AS d.chained FROM 'file://b'")
		require.NoError(t, send("t", 99, ""))
		refusesAll("chained", 16)

		execute(t, db, "ALTER TABLE d.t MODIFY id VARCHAR(9)", backUp+" WITH full", "RESTORE TABLE d.t AS d.whole FROM 'file://b'")
		refusesAll("t", 16)
		refusesAll("whole", 16)
		execute(t, db, "TRUNCATE d.t")
		require.NoError(t, send("t", 0, ""))
	})
}

func jobWithLabel(t *testing.T, db *sql.DB, label string) (id int) {
	rows, err := db.Query("SHOW IMPORT JOBS WHERE label = '" + label + "'")
	require.NoError(t, err)
	defer rows.Close()
	columns, err := rows.Columns()
	require.NoError(t, err)
	fields := []any{&id}
	for range columns[1:] {
		fields = append(fields, new(any))
	}
	require.True(t, rows.Next(), rows.Err())
	require.NoError(t, rows.Scan(fields...))
	return id
}
