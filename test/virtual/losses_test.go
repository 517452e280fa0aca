package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// Without power a node answers nothing, so each step that waits for it must find that out by itself.
func TestANodeThatAFleetLosesLateInANightCostsSeconds(t *testing.T) {
	t.Parallel()
	const nodes, files, rowsPerFile = 24, 600, 1500
	for _, step := range []string{"before-prepare", "before-publish"} {
		t.Run(step, func(t *testing.T) {
			took := Compute(t, Config{Nodes: nodes, Shards: 2 * nodes}, func(t *testing.T, c *Cluster) time.Duration {
				testhook.Set("always-relay")
				for f := range files {
					c.WriteFile(fmt.Sprintf("night/%05d.csv", f), nightFile(f, rowsPerFile))
				}
				createTable(t, c)
				db, goOn := c.Nodes[0].DB("d"), testhook.Set(step)
				var lostAt time.Time
				time.AfterFunc(3*time.Second, func() {
					c.Nodes[7].LosePower()
					lostAt = time.Now()
					goOn()
				})
				execute(t, db, "IMPORT INTO t FROM 's3://files/night/*.csv'")
				took := time.Since(lostAt)
				require.Equal(t, files*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t"))
				return took
			})
			t.Log(took)
			require.Less(t, took, 6*time.Second, "in virtual time")
		})
	}
}
