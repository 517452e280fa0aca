package sources_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAMountThatFailsOnOneNodeFailsNoImport(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	for _, node := range []string{"node-1", "node-2"} { // the coordinator, and a worker
		c := connect(t, cluster, notes)
		for i := range 200 { // enough to give each node some
			c.write(fmt.Sprintf("%d.csv", i), numbered(i, i+1))
		}
		failing := cluster.Hook("failing-mount", node)
		c.load(c.url("*.csv"), "")
		c.requireCount(200)
		failing.Release()
	}

	c := connect(t, cluster, notes)
	url := c.write("a.csv", numbered(0, 1))
	cluster.Hook("failing-mount")
	for _, pattern := range []string{url, c.url("*.csv")} {
		require.EqualValues(t, 1297, c.refused(importOf(pattern, ""), "input/output error").Number)
	}
}

func TestARepeatedLabelDoesNotWaitForAHungMount(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true})
	c := connect(t, cluster, notes)
	nightly := importOf(c.write("a.csv", numbered(0, 1)), "label = 'n'")
	c.run(nightly)
	require.NoError(t, os.Chtimes(c.path("a.csv"), time.Time{}, time.Unix(2, 0)))
	hung := cluster.Hook("hung-mount")
	require.EqualValues(t, 1297, c.refused(nightly, "has not answered").Number)
	hung.Release()
	c.run(nightly)
}
