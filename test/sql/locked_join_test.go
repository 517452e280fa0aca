package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// A lookup fetches its customer anew for each bill, and a hash table each customer once.
func TestAJoinAfterALockStopsLookingUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do("CREATE TABLE customers (id INT PRIMARY KEY, tier INT)", "CREATE TABLE bills (id INT PRIMARY KEY, customer INT, n INT)")
	const customers, bills = 200, 4000
	c.fill("customers", customers, "n, n")
	c.fill("bills", bills, fmt.Sprintf("n, CEIL(n / %d), 0", bills/customers))
	c.do("BEGIN", "UPDATE bills SET n = 0 WHERE id = 1")
	require.Less(t, c.fetches("", "UPDATE bills b JOIN customers c ON c.id = b.customer SET b.n = c.tier"), bills*3/2)
	c.on(1).do(fmt.Sprint("UPDATE customers SET tier = 0 WHERE id = ", customers))
	c.fails(1213, "COMMIT")
}
