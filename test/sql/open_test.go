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
