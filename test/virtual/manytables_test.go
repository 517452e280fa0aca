package virtual

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupsTrafficGrowsNoFasterThanItsTables(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 1, Shards: 2}, func(t *testing.T, c *Cluster) {
		db, tables := c.Nodes[0].DB(""), 0
		execute(t, db, "CREATE DATABASE d")
		backUp := func(upTo int) (received int64) {
			for ; tables < upTo; tables++ {
				execute(t, db, fmt.Sprintf("CREATE TABLE d.t%d (id INT PRIMARY KEY COMMENT '%s')", tables, strings.Repeat("x", 1000)))
			}
			before := c.Nodes[0].BytesReceived()
			execute(t, db, "BACKUP DATABASE d TO 'file://b' WITH full", "BACKUP DATABASE d TO 'file://b'")
			return c.Nodes[0].BytesReceived() - before
		}
		few := backUp(10)
		require.Less(t, backUp(50), 6*few)
	})
}
