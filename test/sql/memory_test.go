package sql_test

import (
	"testing"

	"bulkhead/test/testcluster"
)

func TestStatementPastTheNodesMemoryIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "200MiB"})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do(accounts)
	c.fill("a", 3000, "n, n, n")
	c.fails(1038, "SELECT * FROM a x, a y ORDER BY x.v + y.v")
	c.fails(1038, "SELECT COUNT(DISTINCT x.id * 10000 + y.id) FROM a x, a y")
	c.gives("3000", "SELECT COUNT(*) FROM a")
}
