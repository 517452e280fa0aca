package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// fetches returns how many rows a statement brings to the client's node, and checks its answer.
func (c client) fetches(want, statement string) int {
	count := func() (rows int) {
		_, err := fmt.Sscanf(c.query("SHOW SESSION STATUS LIKE 'Handler_read_next'"), "Handler_read_next,%d", &rows)
		require.NoError(c.t, err)
		return rows
	}
	before := count()
	c.gives(want, statement)
	return count() - before
}

func TestJoinsStopLookingUpOnceATableIsCheaper(t *testing.T) {
	c := connect(t, "CREATE TABLE customers (id INT PRIMARY KEY, tier INT)", "CREATE TABLE bills (id INT PRIMARY KEY, customer INT, night INT, n INT, KEY (customer), KEY (night))")
	c.fill("customers", 1000, "n, n % 2")
	c.fill("bills", 6000, "n, n % 500 + 1, n > 1000, n")
	const lookups = 127
	for _, q := range []struct {
		statement, want string
		fetched         int
	}{
		// RAND keeps a join from the nodes.
		{"SELECT SUM(tier + (RAND() > 2)) FROM bills b JOIN customers c ON c.id = b.customer", "3000", 6000 + lookups + 1000},
		{"SELECT SUM(tier) FROM customers c JOIN bills b ON c.id = b.customer WHERE b.id < 11", "5", 10 + 10},
		{"SELECT COUNT(*) FROM bills b LEFT JOIN customers c ON c.tier = b.n WHERE b.id < 11", "509", 10 + 500 + 1000},
		{"SELECT COUNT(RAND()) FROM customers c WHERE NOT EXISTS (SELECT * FROM bills WHERE customer = c.id)", "500", 1000 + lookups},
		{"SELECT SUM(n) FROM bills WHERE id IN (SELECT id FROM customers WHERE id < 4)", "6", 3 + 3},
		{"SELECT n FROM (SELECT id, n FROM bills) b WHERE id = 7", "7", 1},
		// The first rows come through the index, and the others from a scan of the table.
		{"SELECT COUNT(*), SUM(n + (RAND() > 2)) FROM bills WHERE night = 1", "5000,17502500", 5000},
	} {
		assert.Equal(t, q.fetched, c.fetches(q.want, q.statement), q.statement)
	}
}

func TestGroupsPastTheNodesMemorySpill(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "200MiB"})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do("CREATE TABLE a (id INT PRIMARY KEY)", "CREATE TABLE b (id INT PRIMARY KEY, ref INT)")
	c.fill("a", 600, "n")
	csv := []byte("id,ref\n")
	for id := range 300_000 {
		csv = fmt.Appendf(csv, "%d,%d\n", id, id%299_998)
	}
	c.do("IMPORT INTO b FROM '" + cluster.WriteFile("b.csv", csv) + "'")
	c.gives("0,2 1,2", "SELECT ref, COUNT(*) FROM b GROUP BY ref HAVING COUNT(*) > 1 ORDER BY ref")
	c.gives("359401,360000", "SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM a x, a y GROUP BY x.id * 599 + y.id) g")
	c.gives("359401,360000", "SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(RAND()) n FROM a x, a y GROUP BY x.id * 599 + y.id) g") // on the client's node
	// More rows than IN keeps.
	c.gives("2,0", "SELECT SUM(id * 1000 IN (SELECT id FROM b)), SUM(id NOT IN (SELECT id FROM b)) FROM a WHERE id IN (1, 299, 300)")
}
