package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestALongDocumentIsCopiedByUpdateAndUpsert(t *testing.T) {
	t.Parallel()
	c := client{t: t, cluster: testcluster.Start(t, testcluster.Options{Nodes: 1, Memory: "256MiB"}), database: testcluster.Database}.on(1)
	c.do("CREATE TABLE t (id INT PRIMARY KEY, j JSON, k JSON)", "CREATE TABLE u (id INT PRIMARY KEY, j JSON)")
	for id, numbers := range []int{625_000, 1_200_000} {
		c.do(fmt.Sprintf("INSERT INTO t VALUES (%d, '[%s1]', NULL)", id, strings.Repeat("1, ", numbers)))
	}
	c.do("UPDATE t SET k = j WHERE id = 0")
	for range 2 { // the second meets its duplicate
		c.do("INSERT INTO u SELECT 0, k FROM t WHERE id = 0 ON DUPLICATE KEY UPDATE j = VALUES(j)")
		c.do("INSERT INTO u SELECT id, j FROM t WHERE id = 1 ON DUPLICATE KEY UPDATE j = VALUES(j)")
	}
	c.do("ALTER TABLE u ADD n INT DEFAULT 0")
	const upsert = "INSERT INTO u (id, j) SELECT id, j FROM t WHERE id = 1 ON DUPLICATE KEY UPDATE "
	c.do(upsert+"j = VALUES(j), n = n + 1", upsert+"n = n + t.id, j = t.j")
	c.gives("2", "SELECT n FROM u WHERE id = 1")
	for _, reads := range []string{"n = JSON_LENGTH(t.j)", "n = JSON_LENGTH(VALUES(j))", "j = t.j, n = JSON_LENGTH(u.j)"} {
		c.fails(1038, upsert+reads)
	}
	for id, numbers := range []int{625_000, 1_200_000} {
		var document string
		require.NoError(t, c.QueryRowContext(t.Context(), fmt.Sprint("SELECT j FROM u WHERE id = ", id)).Scan(&document))
		require.Equal(t, numbers, strings.Count(document, "1, "))
	}
}
