//go:build testhooks

package virtual

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
)

func (k *ticking) slowBatch(rows, options string, stall time.Duration) string {
	statement := k.batch(rows, options)
	k.StallObjects(fmt.Sprint("b", k.files.Load()), false, stall)
	return statement
}

// followers are statements that must wait for a batch with some options, and the rows that the two then leave.
var followers = []struct{ options, later, want string }{
	{"", "replace_where = 'n = 5'", "3,c,6 11,x,5"},
	{replacing, "on_duplicate = 'update'", "1,a,5 3,c,6 11,x,5"},
	{replacing, "DELETE FROM t WHERE n = 5", "3,c,6"},
}

func (k *ticking) follow(later string) outcome {
	if !strings.HasPrefix(later, "DELETE") {
		return k.send(2, k.batch("11,x,5", later))
	}
	testhook.Set("delete-as-job")
	execute(k.T, k.db, "CREATE TABLE other LIKE t") // a line takes in only the batches of earlier revisions
	done := make(chan error, 1)
	go func() {
		_, err := k.Nodes[2].DB("d").Exec(later)
		done <- err
	}()
	time.Sleep(moment)
	return func() (sqlclient.Job, error) { return sqlclient.Job{}, <-done }
}

// The longer stall outlasts the batch's patience, so it asks for a job.
func TestALaterRemovalWaitsForABatchThatHasNoRecord(t *testing.T) {
	for _, f := range followers {
		for _, stall := range []time.Duration{5 * moment, 5 * time.Second} {
			t.Run(fmt.Sprint(f.later, " ", stall), func(t *testing.T) {
				onBothPaths(t, func(k *ticking) {
					earlier := k.send(1, k.slowBatch("1,a,5 3,c,6 11,y,5", f.options, stall))
					later := k.follow(f.later)
					k.succeeds(earlier)
					k.succeeds(later)
					require.Equal(k, f.want, k.rows())
				})
			})
		}
	}
}

// The removal must not wait for ever, and the batch must then add nothing to the night that has replaced it.
func TestABatchKeepsItsPlaceWhileItsNodeIsSilent(t *testing.T) {
	t.Parallel()
	failure := Compute(t, Config{}, func(t *testing.T, c *Cluster) string {
		testhook.Set("always-group")
		k := newTicking(t, c)
		earlier := k.send(1, k.slowBatch("1,a,5", "", time.Second))
		k.Pause(k.Nodes[1])
		k.succeeds(k.follow("replace_where = 'n = 5'"))
		k.Heal()
		_, err := earlier()
		require.Equal(k, "11,x,5", k.rows())
		if err == nil {
			return ""
		}
		return err.Error()
	})
	knownbug.Open(t, "removal-passes-the-batch-of-a-silent-node", func() error {
		if failure == "" {
			return nil
		}
		return errors.New(failure)
	})
}

func TestABatchOutlastsManyRemovalsFromAnotherTable(t *testing.T) {
	withTicks(t, func(k *ticking) {
		testhook.Set("delete-as-job")
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		batch := k.send(1, k.slowBatch("1,a,1", "", 3*time.Second))
		for range 40 {
			execute(k.T, k.db, "DELETE FROM other WHERE n = 1")
		}
		k.succeeds(batch)
	})
}

func TestABatchOutlastsAnUploadThatRemovesNothing(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		batch := k.send(1, k.slowBatch("1,a,1", "", 5*moment))
		mysql.RegisterReaderHandler("sent", func() io.Reader { return strings.NewReader("id,code,n\n2,b,2\n") })
		k.db.SetMaxOpenConns(1)
		defer k.db.SetMaxOpenConns(0)
		execute(k.T, k.db, "SEND LOCAL INFILE 'Reader::sent' AS 'sent.csv' FOR TABLE t", "IMPORT INTO t FROM 'local://sent.csv'")
		k.succeeds(batch)
		require.Equal(k, "1,a,1 2,b,2", k.rows())
	})
}

func TestReplaceWhereWaitsForAnEarlierBatchThatHasBecomeAJob(t *testing.T) {
	withTicks(t, func(k *ticking) {
		earlier := k.send(1, k.slowBatch("1,a,5 2,b,5 3,c,6", "", 10*time.Second))
		time.Sleep(6 * time.Second)
		k.succeeds(k.send(2, k.batch("11,x,5 12,y,5", "replace_where = 'n = 5'")))
		k.succeeds(earlier)
		require.Equal(k, "3,c,6 11,x,5 12,y,5", k.rows())
	})
}

var takers = []string{"TRUNCATE t", "RENAME TABLE t TO old, fresh TO t"}

func TestABatchIsRefusedOnceALaterStatementHasTakenItsTable(t *testing.T) {
	for _, taker := range takers {
		for _, stall := range []time.Duration{5 * moment, 5 * time.Second} {
			t.Run(fmt.Sprint(taker, " ", stall), func(t *testing.T) {
				withTicks(t, func(k *ticking) {
					execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
					earlier := k.send(1, k.slowBatch("1,a,1", "", stall))
					execute(k.T, k.db, taker)
					k.fails(earlier, "1213")
					require.Empty(k, k.rows())
				})
			})
		}
	}
}

func TestABatchWaitsBehindAnEarlierStatementThatTakesItsTable(t *testing.T) {
	for _, taker := range takers {
		for _, delay := range []time.Duration{moment, 5 * time.Second} {
			t.Run(fmt.Sprint(taker, " ", delay), func(t *testing.T) {
				onBothPaths(t, func(k *ticking) {
					execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
					release := testhook.Set("before-contend")
					first := k.send(0, k.batch("1,a,1", "replace_where = 'n = 1'"))
					taking := k.send(1, taker)
					later := k.send(2, k.batch("2,b,2", ""))
					time.Sleep(delay)
					release()
					k.succeeds(first)
					_, _ = taking() // whose answer is no job
					k.succeeds(later)
					require.Equal(k, "2,b,2", k.rows())
				})
			})
		}
	}
}

func TestABatchOutlastsManyTruncatesOfAnotherTable(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		batch := k.send(1, k.slowBatch("1,a,1", "", 3*time.Second))
		for range 40 {
			execute(k.T, k.db, "TRUNCATE other")
		}
		k.succeeds(batch)
	})
}
