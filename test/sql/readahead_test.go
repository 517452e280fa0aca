package sql_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAnUpdateReadsItsDerivedUniqueKeysAtOnce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Hooks: true})
	c := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	for _, derived := range []string{
		"twice INT AS (2 * tag) STORED, ADD UNIQUE (twice)",
		"twice INT AS (2 * tag) STORED, ADD UNIQUE (twice), ADD UNIQUE (tag)",
		"UNIQUE ((2 * tag))",
		"seen DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP, ADD UNIQUE (id, seen)",
	} {
		c.do("CREATE TABLE parcels (id INT PRIMARY KEY, tag INT)")
		c.fill("parcels", 50, "n, n")
		c.do("ALTER TABLE parcels ADD " + derived)
		held := cluster.Hook("before-read-of-one-key")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := cluster.DB(1).ExecContext(ctx, "UPDATE parcels SET tag = tag + 1000")
		cancel()
		held.Release()
		require.NoError(t, err, derived)
		c.gives("50", "SELECT COUNT(*) FROM parcels WHERE tag >= 1000")
		c.do("DROP TABLE parcels")
	}
}
