//go:build testhooks

package pipelines_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

func rowsOf(file string) string { return strings.TrimPrefix(file, "id,note\n") }

func TestAGrownCopyBringsNoRowBackAfterATruncate(t *testing.T) {
	inEachMode(t, []string{"truncate", "swap", "tick"}, func(c *client, _ *virtual.Cluster, mode string) {
		if mode == "tick" {
			defer testhook.Set("always-group")()
			c.run(keyed)
		}
		c.put("1.csv", tens(1))
		c.put("by-hand.csv", tens(3))
		c.run("IMPORT INTO t FROM '$/by-hand.csv'", create)
		c.awaitFiles("1.csv|loaded", "by-hand.csv|loaded")
		if mode == "swap" {
			c.run("CREATE TABLE u LIKE t", "RENAME TABLE t TO old, u TO t")
		} else {
			c.run("TRUNCATE t")
		}
		c.put("2.csv", tens(1)+rowsOf(tens(2)))
		c.put("3.csv", tens(3)+rowsOf(tens(4)))
		c.put("4.csv", tens(5)+rowsOf(tens(1)))
		c.put("5.csv", tens(6))
		c.awaitFiles("1.csv|loaded", "2.csv|failed", "3.csv|failed", "4.csv|failed", "5.csv|loaded", "by-hand.csv|loaded")
		require.Contains(c, c.file("2.csv", "error"), "already loaded, as $/1.csv")
		c.holds(10)
		c.run("RETRY PIPELINE p FILE '$/2.csv'")
		c.await("SELECT COUNT(*) FROM t", "30")
	})
}

func TestAManifestBringsNoGrownCopyAfterATruncate(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.put("2.csv", tens(1)+rowsOf(tens(2)))
		c.put("1.list", c.top+"1.csv\n")
		c.run("CREATE PIPELINE p AS IMPORT INTO t FROM '$/*.list' WITH manifest")
		c.awaitFiles("1.list|loaded")
		c.run("TRUNCATE t")
		c.put("2.list", c.top+"2.csv\n")
		c.awaitFiles("1.list|loaded", "2.list|failed")
		c.holds(0)
	})
}

func TestAMendedCopyLoadsAfterAnUndoOrUnderOnDuplicate(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.run(keyed, create)
		c.awaitFiles("1.csv|loaded")
		c.run("UNDO IMPORT JOB " + c.file("1.csv", "job_id"))
		c.put("2.csv", tens(1)+"20,forgotten\n")
		c.awaitFiles("1.csv|loaded", "2.csv|loaded")
		c.holds(11)
		c.run("TRUNCATE t", strings.Replace(create, "CREATE", "CREATE OR REPLACE", 1)+under("replace"))
		c.put("3.csv", tens(1)+rowsOf(tens(2)))
		c.awaitFiles("1.csv|loaded", "2.csv|loaded", "3.csv|loaded")
		c.holds(20)
	})
}
