package meta

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
	"bulkhead/test/testcluster"
)

// awaitHolds waits until no shard is moving, and the node holds that many replicas.
func (c *cluster) awaitHolds(name string, want int) {
	c.t.Helper()
	deadline := time.After(2 * patience)
	for {
		m, changed := c.catalog.Map()
		held := 0
		for _, shard := range m.Shards {
			if slices.ContainsFunc(shard.Replicas, func(id placement.NodeID) bool { return m.Nodes[id].Name == name }) {
				held++
			}
		}
		if held == want && !slices.ContainsFunc(m.Shards, placement.Shard.Moving) {
			return
		}
		select {
		case <-changed:
		case <-deadline:
			c.t.Fatalf("%s holds %d replicas, not %d: %+v", name, held, want, m.Shards)
		}
	}
}

func TestReplicasFollowTheNodes(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 4, Shards: 8})
	db := c.DB(1)
	exec := func(statement string) {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	const rows = 1000
	exec("CREATE TABLE t (id INT PRIMARY KEY, code INT, UNIQUE KEY (code))")
	nights := 0
	loadAndCount := func() {
		var csv strings.Builder
		for i := nights * rows; i < (nights+1)*rows; i++ {
			fmt.Fprintf(&csv, "%d,%d\n", i, -i)
		}
		nights++
		exec(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH header = false", c.WriteFile(fmt.Sprint(nights, ".csv"), []byte(csv.String()))))
		var count int
		require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM t").Scan(&count))
		require.Equal(t, nights*rows, count)
	}
	loadAndCount()

	exec("SET GLOBAL replica_rebuild_seconds = 1")
	elected, _ := c.awaitSafe()
	c.Kill("node-4", elected)
	c.awaitHolds("node-4", 0)
	loadAndCount()

	c.Launch("node-4", elected)
	c.awaitHolds("node-4", 6)
	loadAndCount()

	exec("DRAIN NODE 'node-2'")
	c.awaitHolds("node-2", 0)
	c.Wipe("node-2")
	loadAndCount()
}
