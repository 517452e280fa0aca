package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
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

func TestAShortJoinAfterALockFetchesNoMoreThanWithout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	c.do("CREATE TABLE customers (id INT PRIMARY KEY, tier INT)", "CREATE TABLE bills (id INT PRIMARY KEY, customer INT, n INT)")
	const customers, bills = 200, 1000
	c.fill("customers", customers, "n, n")
	c.fill("bills", bills, fmt.Sprintf("n, n %% %d + 1, 0", customers))
	const join = "UPDATE bills b JOIN customers c ON c.id = b.customer SET b.n = c.tier"
	c.do("BEGIN")
	alone := c.fetches("", join)
	require.Less(t, alone, 2*bills)
	c.do("ROLLBACK", "BEGIN", "UPDATE bills SET n = 0 WHERE id = 1")
	locked := c.fetches("", join)
	c.do("ROLLBACK")
	knownbug.Open(t, "join-after-a-lock-is-slow", func() error {
		if locked > alone {
			return fmt.Errorf("the join fetches %d rows after a lock, and %d without", locked, alone)
		}
		return nil
	})
}
