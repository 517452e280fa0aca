package sql_test

import (
	"testing"

	"bulkhead/test/testcluster"
)

func TestWritesGoOnThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do(accounts)
	writeThrough(c, 2, func() {
		c.fill("a", 100, "n, n, n")
		cluster.Kill("node-3")
		c.affects(100, "UPDATE a SET v = v + 1 WHERE id > 0") // needs every shard
	})
}
