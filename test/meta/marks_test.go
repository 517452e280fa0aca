package meta

import (
	"slices"
	"testing"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/test/testcluster"
)

// Two metas confirm a write that the third never hears of, and fail at one moment. One of them restarts.
func TestTwoMetasFailTogetherAndOneRestarts(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ disk, other string }{
		{"current", "killed"}, {"current", "paused"}, {"old", "paused"}, {"empty", "killed"},
	} {
		t.Run(test.disk+" disk, the other "+test.other, func(t *testing.T) {
			t.Parallel()
			c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
			c.Stop("node-1")
			c.Hook("before-removing-absent-metas", c.names...) // they have no time to prepare
			absent, others := c.awaitSafe()
			restarted, lagging := others[0], others[1]
			restore := c.snapshotDisk(restarted)
			c.Pause(lagging)
			c.mustWrite()
			c.Pause(absent, restarted)
			c.Kill(restarted)
			if test.other == "killed" {
				c.Kill(absent)
			}
			switch test.disk {
			case "old":
				restore()
			case "empty":
				c.Wipe(restarted)
			}
			c.Resume(lagging)
			c.Launch(restarted)

			// What was sent to the lagging one may still reach it, so the two need not wait. But they must not forget.
			isServed := func(metas []catalog.MetaStatus) bool { return slices.ContainsFunc(metas, isElected) }
			metas := c.await("they serve, or have long waited", func(metas []catalog.MetaStatus) bool {
				waiting := slices.DeleteFunc(slices.Clone(metas), func(m catalog.MetaStatus) bool { return len(m.Misses) == 0 })
				return isServed(metas) || test.disk != "current" && len(waiting) == 2
			})
			if isServed(metas) {
				c.check()
				c.mustWrite()
			}
			if test.other == "killed" {
				c.Launch(absent)
			} else {
				c.Resume(absent)
			}
			c.Restart("node-1")
			c.requireWhole()
		})
	}
}
