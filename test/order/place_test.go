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
	"bulkhead/internal/bulk/job"
)

// holdCorrection has a job keep row 0 from all writers until publish is called.
func (f *fixture) holdCorrection() (done chan error, publish func()) {
	f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	publish = testhook.Set("before-publish")
	return f.send("IMPORT INTO t FROM " + f.file(0, 1) + " WITH on_duplicate = 'replace'"), publish
}

// sendDuringTriedJob sends a statement while the next one's job is waiting to be turned away.
func (f *fixture) sendDuringTriedJob(statement string) chan error {
	done := make(chan error, 1)
	time.AfterFunc(job.TriedWait/2, func() { done <- <-f.send(statement) })
	return done
}

func (f *fixture) await(sent ...chan error) {
	f.t.Helper()
	for _, done := range sent {
		require.NoError(f.t, <-done)
	}
}

func TestAReplacementWaitsForALoadThatRunsAsATransaction(t *testing.T) {
	for name, lines := range map[string]string{
		// No job takes a file that gives one primary key two values of another unique key.
		"that no job takes": "0\t1\tother\n0\t1\t0\n-1\t1\told\n",
		// A job settles only the primary key, and this has the code of row 1.
		"whose job fails": "0\t1\t0\n-1\t1\t9e3779b97f4a7c15\n",
	} {
		t.Run(name, func(t *testing.T) {
			runWith(t, nil, func(f *fixture) {
				f.exec("SET GLOBAL bulk_rate_limit = DEFAULT", "ALTER TABLE t ADD UNIQUE (code)")
				correction, publish := f.holdCorrection()
				mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(lines) })
				load := f.send("LOAD DATA LOCAL INFILE 'Reader::" + name + "' REPLACE INTO TABLE t")
				replacement := f.send("IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'")
				require.Empty(f.t, load)
				publish()
				f.await(correction, load, replacement)
				f.finish(1)
				require.Len(f.t, f.rows("SELECT id FROM t"), 1)
			})
		})
	}
}

func TestAnUpdateWhoseJobIsTurnedAwayStaysAheadOfAReplacement(t *testing.T) {
	runWith(t, []string{"job-is-quicker"}, func(f *fixture) {
		correction, publish := f.holdCorrection()
		replacement := f.sendDuringTriedJob("IMPORT INTO t FROM " + f.file(firstBatchID, 1) + " WITH replace_where = 'night = 1'")
		update := f.send("UPDATE t SET night = 2 WHERE night = 1 AND id < 10")
		publish()
		f.await(correction, update, replacement)
		f.finish(1)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE night = 2"), 10)
	})
}

func TestADeleteWhoseJobIsTurnedAwayStaysAheadOfAnImportThatSkips(t *testing.T) {
	runWith(t, []string{"job-is-quicker"}, func(f *fixture) {
		correction, publish := f.holdCorrection()
		batch := f.sendDuringTriedJob("IMPORT INTO t FROM " + f.file(5, 1) + " WITH on_duplicate = 'skip'")
		deletion := f.send("DELETE FROM t WHERE id < 10")
		publish()
		f.await(correction, deletion, batch)
		f.finish(0)
		require.Equal(f.t, []map[string]string{{"id": "5"}}, f.rows("SELECT id FROM t WHERE id < 10"))
	})
}

func TestAFailedWriteLeavesNoPlaceBehind(t *testing.T) {
	run(t, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT")
		mysql.RegisterReaderHandler("bad", func() io.Reader { return strings.NewReader("2\tx\tc\n") })
		for _, statement := range []string{"LOAD DATA LOCAL INFILE 'Reader::bad' INTO TABLE u", "UPDATE u SET id = 0 WHERE id = 1"} {
			f.exec("INSERT INTO u VALUES (0, 1, 'a'), (1, 1, 'b')")
			_, err := f.db.Exec(statement)
			require.Error(f.t, err)
			f.exec("IMPORT INTO u FROM " + f.file(0, 0) + " WITH replace_where = 'night = 1'")
		}
	})
}
