//go:build testhooks

package order

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// The UPDATE takes the rows out of the night. They would be lost if the replacement passed it.
func TestAReplacementWaitsForAnEarlierUpdateOfAnySize(t *testing.T) {
	for way, hooks := range map[string]string{
		"transaction":      "",
		"job":              "write-as-job",
		"job from a query": "divert-writes",
		"backfill":         "write-as-job backfill-any-rows",
	} {
		t.Run(way, func(t *testing.T) {
			runWith(t, strings.Fields(hooks), func(f *fixture) {
				f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
				publish, swap := testhook.Set("before-publish"), testhook.Set("before-rewrite-turn")
				sent := []chan error{f.send("IMPORT INTO t FROM " + f.file(0, 1) + " WITH on_duplicate = 'replace'")}
				sent = append(sent, f.send("UPDATE t SET night = 2 WHERE night = 1 AND id < 10"))
				sent = append(sent, f.send("IMPORT INTO t FROM "+f.file(firstBatchID, 1)+" WITH replace_where = 'night = 1'"))
				publish()
				time.Sleep(5 * time.Second)
				swap()
				for _, done := range sent {
					require.NoError(f.t, <-done)
				}
				f.finish(1)
				require.Len(f.t, f.rows("SELECT id FROM t WHERE night = 2"), 10)
			})
		})
	}
}

// The DELETE's first job loses to the correction. The batch must not skip its row before the second.
func TestAJobFromAQueryKeepsItsPlaceWhenItRunsAgain(t *testing.T) {
	runWith(t, []string{"divert-writes"}, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		publish := testhook.Set("before-publish")
		sent := []chan error{f.send("IMPORT INTO t FROM " + f.file(0, 1) + " WITH on_duplicate = 'replace'")}
		sent = append(sent, f.send("DELETE FROM t WHERE id < 10 LIMIT 100"))
		sent = append(sent, f.send("IMPORT INTO t FROM "+f.file(5, 1)+" WITH on_duplicate = 'skip'"))
		publish()
		for _, done := range sent {
			require.NoError(f.t, <-done)
		}
		f.finish(0)
		require.Equal(f.t, []map[string]string{{"id": "5"}}, f.rows("SELECT id FROM t WHERE id < 10"))
	})
}

func TestAnUndoLeavesTheEqualRowOfALoadThatRanAsATransaction(t *testing.T) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT", "ALTER TABLE u ADD UNIQUE (code)", "IMPORT INTO u FROM "+f.file(0, 2))
		undo := "UNDO IMPORT JOB " + f.rows("SHOW IMPORT JOBS ORDER BY job_id DESC LIMIT 1")[0]["job_id"]
		// No job takes a file that gives one primary key two values of another unique key.
		mysql.RegisterReaderHandler("twice", func() io.Reader { return strings.NewReader("0\t1\tother\n0\t1\t0\n") })
		f.exec("LOAD DATA LOCAL INFILE 'Reader::twice' REPLACE INTO TABLE u")
		_, err := f.db.Exec(undo)
		require.ErrorContains(f.t, err, "by a later import")
		require.Len(f.t, f.rows("SELECT id FROM u"), 2)
	})
}
