//go:build testhooks

// Package overload_test offers a cluster more than it carries. It runs on the virtual clock, where a slow link or a
// hook sets what the cluster carries, so no result depends on the machine.
package overload_test

import (
	"database/sql"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// These are how many a node works on at once, under the hook few-turns.
const statementTurns, batchTurns = 2, 1

// onCluster gives body a pool of connections to the first node, whose database has the table t.
func onCluster(t *testing.T, body func(*testing.T, *virtual.Cluster, *sql.DB)) {
	t.Parallel()
	testhook.Set("few-turns")
	virtual.Test(t, virtual.Config{}, func(t *testing.T, c *virtual.Cluster) {
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, tracking BIGINT UNIQUE)")
		db := c.Nodes[0].DB("d")
		db.SetMaxIdleConns(10_000)
		body(t, c, db)
	})
}

func execute(t *testing.T, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
}

func count(t *testing.T, db *sql.DB, query string) (n int) {
	t.Helper()
	require.NoError(t, db.QueryRow(query).Scan(&n), query)
	return n
}

func insert(id int) string { return fmt.Sprintf("INSERT INTO t VALUES (%d, %[1]d)", id) }

// connect fills the pool with so many idle connections.
func connect(t *testing.T, db *sql.DB, n int) {
	for range n {
		conn, err := db.Conn(t.Context())
		require.NoError(t, err)
		defer conn.Close()
	}
}

// slowDown makes a write take about a quarter of a second.
func slowDown(c *virtual.Cluster) {
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			if from != to {
				c.Delay(from, to, 25*time.Millisecond)
			}
		}
	}
}

// crowd is clients that come on a timetable, whatever has become of the earlier ones.
type crowd struct {
	t       *testing.T
	db      *sql.DB
	clients sync.WaitGroup
	sent    int

	confirmed, refused atomic.Int64
	mu                 sync.Mutex
	longest            time.Duration
}

func (c *crowd) send(statement string) {
	c.sent++
	c.clients.Go(func() {
		began := time.Now()
		_, err := c.db.Exec(statement)
		if fault.Has(sqlclient.Classify(err), fault.Overloaded) {
			assert.ErrorContains(c.t, err, "Error 1297 (53000)")
			c.refused.Add(1)
		} else if assert.NoError(c.t, err) {
			c.confirmed.Add(1)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.longest = max(c.longest, time.Since(began))
	})
}

// offer returns how many were confirmed and refused meanwhile.
func (c *crowd) offer(perSecond float64, length time.Duration, statement func(id int) string) (confirmed, refused int64) {
	confirmed, refused = c.confirmed.Load(), c.refused.Load()
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Duration(float64(time.Second) / perSecond)) {
		c.send(statement(c.sent))
	}
	return c.confirmed.Load() - confirmed, c.refused.Load() - refused
}

// peak returns the rate at which a burst is served, and requires that none of it is refused.
func (c *crowd) peak(burst int, statement func(id int) string) float64 {
	began := time.Now()
	for range burst {
		c.send(statement(c.sent))
	}
	c.clients.Wait()
	require.Zero(c.t, c.refused.Load())
	return float64(burst) / time.Since(began).Seconds()
}

func batchOf(c *virtual.Cluster) func(id int) string {
	return func(id int) string {
		c.WriteFile(fmt.Sprint(id, ".csv"), fmt.Sprintf("id,tracking\n%d,%[1]d\n", id))
		return fmt.Sprintf("IMPORT INTO t FROM 'file://%d.csv'", id)
	}
}

func TestThreeTimesThePeakKeepsThePeak(t *testing.T) {
	for _, kind := range []string{"writes", "batches"} {
		t.Run(kind, func(t *testing.T) {
			onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
				statement, burst, longest := insert, 30, 9*time.Second
				if kind == "batches" {
					statement, burst, longest = batchOf(c), 8, 15*time.Second
				}
				slowDown(c)
				load := crowd{t: t, db: db}
				peak := load.peak(burst, statement)
				load.offer(3*peak, 15*time.Second, statement)
				confirmed, refused := load.offer(3*peak, 15*time.Second, statement)
				require.Greater(t, float64(confirmed), 0.8*15*peak)
				require.Greater(t, refused, confirmed)

				load.offer(peak/2, 5*time.Second, statement)
				_, refused = load.offer(peak/2, 5*time.Second, statement)
				require.Zero(t, refused)
				load.clients.Wait()
				require.Less(t, load.longest, longest)
				require.EqualValues(t, load.confirmed.Load(), count(t, db, "SELECT COUNT(*) FROM t"))
			})
		})
	}
}

func TestAnElectionCausesNoRefusal(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		slowDown(c)
		load := crowd{t: t, db: db}
		peak := load.peak(30, insert)
		c.Pause(c.Meta)
		load.offer(peak/2, 3*time.Second, insert)
		c.Heal()
		slowDown(c)
		load.offer(peak/2, 10*time.Second, insert)
		c.Nodes[2].Kill()
		load.offer(peak/2, 10*time.Second, insert)
		load.clients.Wait()
		require.Zero(t, load.refused.Load())
	})
}

func TestWhatGoesOnDuringOverload(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		slowDown(c)
		open, err := db.Begin()
		require.NoError(t, err)
		_, err = open.Exec(insert(-1))
		require.NoError(t, err)
		load, batch := crowd{t: t, db: db}, batchOf(c)
		peak := load.peak(30, insert)
		load.offer(3*peak, 10*time.Second, insert)
		require.Positive(t, load.refused.Load())

		var others sync.WaitGroup
		var done atomic.Bool
		others.Go(func() {
			for !done.Load() {
				load.offer(3*peak, time.Second, insert)
			}
		})
		defer others.Wait()
		defer done.Store(true)
		for id := -2; id >= -10; id-- {
			_, err = open.Exec(insert(id))
			require.NoError(t, err)
			execute(t, db, "SELECT 1", "SHOW IMPORT JOBS", "SET @a = 1", "SHOW PROCESSLIST", batch(id-10))
			require.NoError(t, sqlclient.Exec(t.Context(), db, insert(id-20)), "Bulkhead's commands send it again")
		}
		require.NoError(t, open.Commit())
		require.Equal(t, 28, count(t, c.Nodes[1].DB("d"), "SELECT COUNT(*) FROM t WHERE id < 0"))
	})
}

func TestANightAndAnUploadFromAPipeOutlastAFloodOfBatches(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		slowDown(c)
		load, batch := crowd{t: t, db: db}, batchOf(c)
		peak := load.peak(4, batch)
		load.offer(8*peak, 10*time.Second, batch)
		require.Positive(t, load.refused.Load())
		var other sync.WaitGroup
		other.Go(func() { load.offer(8*peak, 6*time.Second, batch) })
		c.WriteFile("night/a.csv", "id,tracking\n-2,-2\n")
		execute(t, db, "IMPORT INTO t FROM 'file://night/*.csv'")
		pipe := io.NopCloser(strings.NewReader("id,tracking\n-1,-1\n"))
		file := sqlclient.File{Name: "a.csv", Once: true, Open: func() (io.ReadCloser, error) { return pipe, nil }}
		job, err := sqlclient.Submit(t.Context(), db, sqlclient.Import{Table: "t", Files: []sqlclient.File{file}})
		require.NoError(t, err)
		job, err = sqlclient.Follow(t.Context(), db, job, func(sqlclient.Job) {})
		require.NoError(t, err)
		require.EqualValues(t, 1, job.Rows)
		other.Wait()
		load.clients.Wait()
	})
}

func TestNoStatementWaitsLongForATurnAndKillEndsItsWait(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		const clients = 10
		killed, err := db.Conn(t.Context())
		require.NoError(t, err)
		var id int
		require.NoError(t, killed.QueryRowContext(t.Context(), "SELECT CONNECTION_ID()").Scan(&id))
		connect(t, db, clients+1)
		c.Isolate(c.Meta)
		time.Sleep(10 * time.Second)
		load := crowd{t: t, db: db}
		for id := range clients {
			load.send(insert(id))
		}
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() { execute(t, db, fmt.Sprint("KILL QUERY ", id)) })
		_, err = killed.ExecContext(t.Context(), insert(-1))
		require.ErrorContains(t, err, "Error 1317")
		time.Sleep(7 * time.Second)
		require.EqualValues(t, clients-statementTurns, load.refused.Load())
		c.Heal()
		load.clients.Wait()
		require.Equal(t, statementTurns, count(t, db, "SELECT COUNT(*) FROM t"))
	})
}

func TestAWriteCountsUntilItsCleanUpEnds(t *testing.T) {
	onCluster(t, func(t *testing.T, _ *virtual.Cluster, db *sql.DB) {
		const clients = 10
		release := testhook.Set("before-cleanup")
		load := crowd{t: t, db: db}
		for id := range clients {
			load.send(insert(id))
		}
		time.Sleep(500 * time.Millisecond)
		require.EqualValues(t, statementTurns, load.confirmed.Load())
		release()
		load.clients.Wait()
		require.Equal(t, clients, count(t, db, "SELECT COUNT(*) FROM t"))
	})
}

func TestABurstOfDetachedBatchesWaitsOutsideTheCatalog(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		const batches = 10
		release := testhook.Set("before-publish")
		load := crowd{t: t, db: db}
		for id := range batches {
			load.send(batchOf(c)(id) + " WITH detached")
		}
		time.Sleep(time.Second)
		require.EqualValues(t, batchTurns, load.confirmed.Load())
		release()
		load.clients.Wait()
		time.Sleep(5 * time.Second)
		require.Equal(t, batches, count(t, db, "SELECT COUNT(*) FROM t"))
	})
}
