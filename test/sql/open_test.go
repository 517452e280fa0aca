package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

func TestALongDocumentIsCopiedByUpdateAndUpsert(t *testing.T) {
	t.Parallel()
	c := client{t: t, cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "256MiB"}), database: testcluster.Database}.on(1)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, j JSON, k JSON)", "CREATE TABLE u (id INT PRIMARY KEY, j JSON)")
	for id, numbers := range []int{625_000, 1_200_000} {
		c.do(fmt.Sprintf("INSERT INTO t VALUES (%d, '[%s1]', NULL)", id, strings.Repeat("1, ", numbers)))
	}
	for name, statement := range map[string]string{
		"update": "UPDATE t SET k = j WHERE id = 0",
		"upsert": "INSERT INTO u SELECT id, j FROM t WHERE id = 1 ON DUPLICATE KEY UPDATE j = VALUES(j)",
	} {
		t.Run(name, func(t *testing.T) {
			_, err := c.ExecContext(t.Context(), statement)
			if err != nil {
				require.EqualValues(t, 1038, testcluster.ErrorCode(err), err)
			}
			knownbug.Open(t, "update-or-upsert-copies-no-long-document", func() error { return err })
		})
	}
}

// A lookup fetches its customer anew for each bill, and a hash table each customer once.
func TestAJoinAfterALockStopsLookingUp(t *testing.T) {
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
