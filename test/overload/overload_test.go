// Package overload_test offers a cluster more than it carries. It runs on the virtual clock, where a slow link or a
// hook sets what the cluster carries, so no result depends on the machine.
package overload_test

import (
	"database/sql"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/knownbug"
	"bulkhead/test/virtual"
)

// statementTurns is how many statements a node of a virtual cluster works on at once.
const statementTurns = 256

// onCluster gives body a pool of connections to the first node, whose database has the table t.
func onCluster(t *testing.T, body func(*testing.T, *virtual.Cluster, *sql.DB)) {
	t.Parallel()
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

func TestNoStatementWaitsLongForATurn(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		const clients = 2 * statementTurns
		connect(t, db, clients)
		c.Isolate(c.Meta)
		time.Sleep(10 * time.Second)
		var answered atomic.Int64
		for id := range clients {
			go func() {
				_, _ = db.Exec(insert(id))
				answered.Add(1)
			}()
		}
		time.Sleep(10 * time.Second)
		knownbug.Open(t, "nothing refuses a statement", func() error {
			if waiting := clients - answered.Load(); waiting > statementTurns {
				return fmt.Errorf("%d statements wait", waiting)
			}
			return nil
		})
	})
}

func TestAWriteCountsUntilItsCleanUpEnds(t *testing.T) {
	onCluster(t, func(t *testing.T, _ *virtual.Cluster, db *sql.DB) {
		const clients = 2 * statementTurns
		connect(t, db, clients)
		release := testhook.Set("before-cleanup")
		var writers sync.WaitGroup
		var confirmed atomic.Int64
		for id := range clients {
			writers.Go(func() {
				_, err := db.Exec(insert(id))
				assert.NoError(t, err)
				confirmed.Add(1)
			})
		}
		time.Sleep(500 * time.Millisecond)
		early := confirmed.Load()
		release()
		writers.Wait()
		require.Equal(t, clients, count(t, db, "SELECT COUNT(*) FROM t"))
		knownbug.Open(t, "clean-ups have no bound", func() error {
			if early > statementTurns {
				return fmt.Errorf("%d clean-ups wait", early)
			}
			return nil
		})
	})
}

func TestABurstOfBatchesWaitsOutsideTheCatalog(t *testing.T) {
	onCluster(t, func(t *testing.T, c *virtual.Cluster, db *sql.DB) {
		const batches, mostJobs = 150, 100
		connect(t, db, batches)
		release := testhook.Set("before-publish")
		var partners sync.WaitGroup
		for id := range batches {
			c.WriteFile(fmt.Sprint(id, ".csv"), fmt.Sprintf("id,tracking\n%d,%[1]d\n", id))
			partners.Go(func() {
				_, err := db.Exec(fmt.Sprintf("IMPORT INTO t FROM 'file://%d.csv' WITH detached", id))
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		jobs := countRows(t, db, "SHOW IMPORT JOBS")
		release()
		partners.Wait()
		for count(t, db, "SELECT COUNT(*) FROM t") < batches {
			time.Sleep(time.Second)
		}
		knownbug.Open(t, "each waiting batch is a whole job", func() error {
			if jobs > mostJobs {
				return fmt.Errorf("%d jobs are under way", jobs)
			}
			return nil
		})
	})
}

func countRows(t *testing.T, db *sql.DB, query string) (n int) {
	rows, err := db.Query(query)
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		n++
	}
	require.NoError(t, rows.Err())
	return n
}
