// Package replication tests, on real processes and through SQL, that shards survive faults and move between nodes.
package replication

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

const (
	patience = time.Minute
	// Inserts use ids below this, and imports above.
	firstImported = 1_000_000_000
)

// cluster has one table, t, and remembers what was confirmed to be in it.
type cluster struct {
	*testcluster.Cluster
	t *testing.T
	// sourceRows is the size of each import.
	sourceRows int

	mu       sync.Mutex
	nextID   int
	inserted map[int]bool
	imported int
}

func start(t *testing.T, options testcluster.Options) *cluster {
	t.Parallel()
	options.StagesFiles = true
	testcluster.Binary(t) // addNodes needs it, and its first build can outlast the stall limit of a job that is held
	c := &cluster{Cluster: testcluster.Start(t, options), t: t, sourceRows: 100_000, inserted: map[int]bool{}}
	c.exec(1, "CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(64) NOT NULL, UNIQUE KEY (code))")
	c.awaitRest(1)
	return c
}

func (c *cluster) exec(node int, statement string, args ...any) {
	c.t.Helper()
	_, err := c.DB(node).ExecContext(c.t.Context(), statement, args...)
	require.NoError(c.t, err)
}

// addNodes grows the cluster as `bulkhead up --nodes` does.
func (c *cluster) addNodes(total int) {
	grown, err := local.Up(c.t.Context(), local.Config{Dir: c.Local.Dir(), Nodes: total, Binary: testcluster.Binary(c.t), Tethered: true})
	require.NoError(c.t, err)
	c.Local.Members = append(c.Local.Members, grown.Members[len(c.Local.Members):]...)
}

func (c *cluster) awaitStatus(node int, check func(*assert.CollectT, health.Report)) {
	c.t.Helper()
	db := c.DB(node)
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		report, err := sqlclient.Status(c.t.Context(), db)
		require.NoError(t, err)
		check(t, report)
	}, patience, 100*time.Millisecond)
}

// awaitRest waits until every replica is in its place and has caught up.
func (c *cluster) awaitRest(node int) {
	c.t.Helper()
	c.awaitStatus(node, func(t *assert.CollectT, r health.Report) { require.Empty(t, r.Unsafe, r.Problems) })
}

// awaitReplicas waits until the nodes, in order, hold so many replicas.
func (c *cluster) awaitReplicas(node int, want ...int) {
	c.t.Helper()
	c.awaitStatus(node, func(t *assert.CollectT, r health.Report) {
		held := map[string]int{}
		for _, n := range r.Nodes {
			held[n.Name] = n.Replicas
		}
		for i, count := range want {
			require.Equal(t, count, held[fmt.Sprint("node-", i+1)], "%v", held)
		}
		require.Equal(t, len(r.Shards), r.Count(health.Whole), r.Problems)
	})
}

// source writes rows for an import, enough that each shard's files are streamed.
func (c *cluster) source() (statement string) {
	text := []byte("id,code\n")
	for i := range c.sourceRows {
		id := firstImported + c.imported + i
		text = fmt.Appendf(text, "%d,%x\n", id, uint64(id)*0x9e3779b97f4a7c15)
	}
	c.imported += c.sourceRows
	return fmt.Sprintf("IMPORT INTO t FROM '%s'", c.WriteFile(fmt.Sprintf("%d.csv", c.imported), text))
}

func (c *cluster) insert(ctx context.Context, db *sql.DB) error {
	c.mu.Lock()
	c.nextID++
	id := c.nextID
	c.mu.Unlock()
	if _, err := db.ExecContext(ctx, "INSERT INTO t VALUES (?, ?)", id, fmt.Sprint("inserted ", id)); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inserted[id] = true
	return nil
}

// insertRows writes enough rows to reach every shard.
func (c *cluster) insertRows(node int) {
	c.t.Helper()
	db := c.DB(node)
	for range 60 {
		require.NoError(c.t, c.insert(c.t.Context(), db))
	}
}

// keepInserting writes through a node until stop, which returns the slowest statement's time. None may fail.
func (c *cluster) keepInserting(node int) (stop func() time.Duration) {
	db := c.DB(node)
	var clients sync.WaitGroup
	slowest := make([]time.Duration, 4)
	running, end := context.WithCancel(c.t.Context())
	c.t.Cleanup(clients.Wait)
	for i := range slowest {
		clients.Go(func() {
			for running.Err() == nil {
				began := time.Now()
				if err := c.insert(c.t.Context(), db); c.t.Context().Err() == nil {
					assert.NoError(c.t, err)
				}
				slowest[i] = max(slowest[i], time.Since(began))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	return func() time.Duration {
		end()
		clients.Wait()
		return slices.Max(slowest)
	}
}

// verify checks that the table holds exactly what was confirmed, and that its index agrees.
func (c *cluster) verify(node int) {
	c.t.Helper()
	db := c.DB(node)
	rows, err := db.QueryContext(c.t.Context(), "SELECT id FROM t WHERE id < ? ORDER BY id", firstImported)
	require.NoError(c.t, err)
	defer rows.Close()
	var ids []int
	for rows.Next() {
		var id int
		require.NoError(c.t, rows.Scan(&id))
		ids = append(ids, id)
	}
	require.NoError(c.t, rows.Err())
	require.Equal(c.t, slices.Sorted(maps.Keys(c.inserted)), ids)

	var count, sum int
	require.NoError(c.t, db.QueryRowContext(c.t.Context(),
		"SELECT COUNT(*), COALESCE(SUM(id - ?), 0) FROM t WHERE id >= ?", firstImported, firstImported).Scan(&count, &sum))
	require.Equal(c.t, []int{c.imported, c.imported * (c.imported - 1) / 2}, []int{count, sum})
	c.check(node)
}

func (c *cluster) check(node int) {
	c.t.Helper()
	var table, op, kind, text string
	require.NoError(c.t, c.DB(node).QueryRowContext(c.t.Context(), "CHECK TABLE t").Scan(&table, &op, &kind, &text))
	require.Equal(c.t, "OK", text)
}
