package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// packets are those that reach members during a night, for each node of the cluster.
type packets struct{ Coordinator, Meta, Worker float64 }

func packetsOfNight(t *testing.T, nodes int) packets {
	const filesPerNode, rowsPerFile = 20, 600
	spent := Compute(t, Config{Nodes: nodes, Shards: 2 * nodes}, func(t *testing.T, c *Cluster) (spent packets) {
		createTable(t, c)
		db := c.Nodes[0].DB("d")
		note := func(sign float64) {
			each := sign / float64(nodes)
			spent.Coordinator += each * float64(c.Nodes[0].Packets())
			spent.Meta += each * float64(c.Meta.Packets())
			for _, worker := range c.Nodes[1:] {
				spent.Worker += each * float64(worker.Packets()) / float64(nodes-1)
			}
		}
		for night := range 2 { // the first makes the connections
			for f := range nodes * filesPerNode {
				c.WriteFile(fmt.Sprintf("night%d/%05d.csv", night, f), nightFile(night*nodes*filesPerNode+f, rowsPerFile))
			}
			time.Sleep(3 * time.Second)
			spent = packets{}
			note(-1)
			execute(t, db, fmt.Sprintf("IMPORT INTO t FROM 's3://files/night%d/*.csv'", night))
			note(1)
		}
		require.Equal(t, 2*nodes*filesPerNode*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t"))
		return spent
	})
	t.Logf("%+v", spent)
	return spent
}

func TestAFleetsNightSendsEachMemberAFewPacketsForEachNode(t *testing.T) {
	t.Parallel()
	spent := packetsOfNight(t, 66)
	require.LessOrEqual(t, spent.Coordinator, 14.0)
	require.LessOrEqual(t, spent.Meta, 4.0)
	require.LessOrEqual(t, spent.Worker, 4.0, "a pull and its answer are two of them, and three if the source still has a task")
}
