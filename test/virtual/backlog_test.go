//go:build testhooks

package virtual

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
)

const published = `"loaded as one"`

func withOneRelay(t *testing.T, play func(k *ticking)) { withHooks(t, play, "always-group") }

// sendOnce is for statements that must succeed, and are not sent again if they are refused. They come a millisecond apart.
func (k *ticking) sendOnce(sending *sync.WaitGroup, count int, statement func(i int) string) {
	for i := range count {
		db, text := k.Nodes[i%len(k.Nodes)].DB("d"), statement(i)
		sending.Go(func() {
			_, err := db.Exec(text)
			assert.NoError(k, err)
		})
		time.Sleep(time.Millisecond)
	}
}

func (k *ticking) running() []sqlclient.Job {
	jobs, err := sqlclient.Jobs(k.Context(), k.db, "SHOW IMPORT JOBS WHERE state = 'running'")
	require.NoError(k, err)
	return jobs
}

// manyRows are for batch.
func manyRows(first, count int) string {
	var rows []string
	for i := first; i < first+count; i++ {
		rows = append(rows, fmt.Sprintf("%d,c%[1]d,1", i))
	}
	return strings.Join(rows, " ")
}

func TestATickThatTimesOutSaysSoAndItsBatchesTakeSmallerOnes(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const batches = 40
		defer noneIsAJob()()
		var sending sync.WaitGroup
		board, prepare := testhook.Set("before-group"), testhook.Set("before-prepare")
		k.sendOnce(&sending, batches, k.numbered)
		time.Sleep(time.Second)
		board()
		time.Sleep(30*time.Second + moment/2)
		prepare()
		sending.Wait()
		require.Equal(k, 1, k.Logged("cause=timeout"))
		require.Greater(k, k.Logged(published), 1)
		require.Equal(k, batches, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestATickThatIsStagedInTimeIsPublishedHoweverLate(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		release := testhook.Set("before-group-publish")
		batch := k.send(0, k.numbered(0))
		time.Sleep(35 * time.Second)
		release()
		k.succeeds(batch)
		require.Zero(k, k.Logged("a tick has failed"))
	})
}

func TestALateBatchWaitsUntilItsDeadlineAndNeverBecomesAJob(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		defer noneIsAJob()()
		var sending sync.WaitGroup
		release := testhook.Set("before-prepare")
		k.sendOnce(&sending, 1, k.numbered)
		time.Sleep(45 * time.Second)
		release()
		sending.Wait()

		release = testhook.Set("before-prepare")
		began := time.Now()
		_, err := k.db.Exec(k.numbered(1))
		require.ErrorContains(k, err, "1297")
		require.ErrorContains(k, err, "has changed nothing: the tick took too long")
		require.Less(k, time.Since(began), deadline.Promised)
		release()
		time.Sleep(10 * time.Second)
		require.Empty(k, k.running())
		require.Equal(k, "0,c0,1", k.rows())
	})
}

func TestASlowLoaderHandsItsTableToAFasterOne(t *testing.T) {
	const handover = "to a faster loader"
	withTicks(t, func(k *ticking) {
		defer noneIsAJob()()
		var all []outcome
		// slowTick returns how many handovers there have been by its end.
		slowTick := func(slow ...*Member) int {
			for _, node := range slow {
				defer testhook.Set("slow-loader-" + node.Name)()
			}
			release := testhook.Set("before-group-publish")
			for i := range 7 {
				all = append(all, k.send(i, k.numbered(len(all))))
				time.Sleep(time.Second)
			}
			release()
			k.allSucceed(all)
			time.Sleep(20 * time.Second)
			return k.Logged(handover)
		}
		require.Zero(k, slowTick(), "the loader is not to blame")
		require.Zero(k, slowTick(k.Nodes...), "no other would be faster")
		for _, node := range k.Nodes {
			if slowTick(node) == 0 {
				continue
			}
			require.Equal(k, 1, slowTick(node), "its successor has the ticks now, and that is not slow")
			require.Equal(k, 2, slowTick(slices.DeleteFunc(slices.Clone(k.Nodes), func(m *Member) bool { return m == node })...), "which can hand the table back")
			require.Zero(k, k.Logged("a tick has failed"))
			return
		}
		k.Fatal("no loader has handed the table over")
	})
}

func TestAMigrationWaitsOnlyForTheJobsInABacklog(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const batches, rows = 14, 8000 // more than the largest tick takes
		defer noneAlone()()
		var sending sync.WaitGroup
		release := testhook.Set("before-group")
		k.sendOnce(&sending, batches, func(i int) string { return k.batch(manyRows(i*rows, rows), "") })
		job := k.send(0, k.numbered(batches*rows)+" WITH skip_loaded")
		migration := k.send(1, "ALTER TABLE t COMMENT 'next'")
		release()
		began := time.Now()
		k.succeeds(job)
		_, _ = migration() // whose answer is no job
		require.Less(k, time.Since(began), time.Second)
		sending.Wait()
		require.Equal(k, batches*rows+1, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestABacklogOutlastsALongMigration(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const batches, rows = 12, 2000 // more than a first tick takes
		release := testhook.Set("before-contend")
		first := k.send(0, k.batch("-1,first,0", "replace_where = 'n = 0'"))
		migration := k.send(1, "ALTER TABLE t COMMENT 'next'")
		var sending sync.WaitGroup
		k.sendOnce(&sending, batches, func(i int) string { return k.batch(manyRows(i*rows, rows), "") })
		time.Sleep(35 * time.Second)
		require.Len(k, k.running(), 1+batches, "as jobs they have no deadline")
		release()
		k.succeeds(first)
		_, _ = migration() // whose answer is no job
		sending.Wait()
	})
}

func TestAJobWaitsForMemoryAndDoesNotStageAlone(t *testing.T) {
	t.Parallel()
	Test(t, Config{Memory: 256 << 20}, func(t *testing.T, c *Cluster) {
		const jobs, rows = 16, 8000
		testhook.Set("always-group")
		createTable(t, c)
		release := testhook.Set("before-input")
		var sending sync.WaitGroup
		for i := range jobs {
			c.WriteFile(fmt.Sprint(i, ".csv"), nightFile(i, rows))
			sending.Go(func() {
				_, err := c.Nodes[0].DB("d").Exec(fmt.Sprintf("IMPORT INTO t FROM 'file://%d.csv' WITH skip_loaded", i))
				assert.NoError(t, err)
			})
		}
		time.Sleep(2 * time.Second)
		release()
		sending.Wait()
		require.Equal(t, jobs, c.Logged("waiting for a tick"))
		require.Equal(t, jobs*rows, count(t, c.Nodes[0].DB("d"), "SELECT COUNT(*) FROM t"))
	})
}

func TestBatchesThatStageAloneTakeTurnsAcrossTheCluster(t *testing.T) {
	t.Parallel()
	Test(t, Config{Shards: 96}, func(t *testing.T, c *Cluster) {
		const batches, atOnce = 20, 8
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, code VARCHAR(8) UNIQUE, n INT)")
		k := &ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")}
		staged := func() (count int) {
			for _, job := range k.running() {
				if job.Phase == "verify" {
					count++
				}
			}
			return count
		}
		release := noneAlone()
		var sending sync.WaitGroup
		for i := range batches {
			k.sendOnce(&sending, 1, func(int) string { return k.batch(fmt.Sprintf("%d,c%[1]d,1 bad,x,1", i), "max_bad_rows = 1") })
			time.Sleep(moment)
		}
		time.Sleep(2 * time.Second)
		require.Len(t, k.running(), batches)
		require.Equal(t, atOnce, staged())
		time.Sleep(15 * time.Second)
		require.Equal(t, batches, staged(), "those that are stuck keep no others out for long")
		release()
		sending.Wait()
	})
}

func TestTicksGoOnUnderARateLimitAndKeepToIt(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const batches, rows = 10, 1000
		defer noneIsAJob()()
		execute(k.T, k.db, "SET GLOBAL bulk_rate_limit = 50000")
		time.Sleep(time.Second)
		began := time.Now()
		for i := range batches {
			execute(k.T, k.db, k.batch(manyRows(i*rows, rows), ""))
		}
		require.Greater(k, time.Since(began), 2*time.Second, "their files alone have over 100,000 bytes")
		require.Equal(k, batches, k.Logged(published))
	})
}

func TestABatchWithMoreEntriesThanATickTakesGoesAlone(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		for i := range 20 {
			execute(k.T, k.db, fmt.Sprintf("CREATE INDEX i%d ON t (n, code)", i))
		}
		k.load(manyRows(0, 2000), "")
		require.Equal(k, 1, k.Logged(published))
		k.load(manyRows(2000, 10_000), "")
		require.Equal(k, 1, k.Logged(published))
		require.Equal(k, 12_000, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestACorrectionFetchesNoMoreStoredRowsThanATickTakes(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const rows, length = 1000, 50_000
		execute(k.T, k.db, "ALTER TABLE t ADD COLUMN body MEDIUMTEXT")
		k.succeeds(k.send(0, strings.Replace(k.batch(manyRows(0, rows), ""), " FROM", fmt.Sprintf(" SET body = REPEAT('x', %d) FROM", length), 1)))
		release, before := noneIsAJob(), wire.Sent()
		correction := k.send(1, k.batch(manyRows(0, rows+1), skipping))
		time.Sleep(time.Second)
		require.Less(k, wire.Sent().Plus(-1, before).Bytes, int64(rows*length/4))
		release()
		require.EqualValues(k, 1, k.succeeds(correction).Rows)
	})
}
