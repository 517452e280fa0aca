package meta

import (
	"slices"
	"testing"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/test/testcluster"
)

func TestAMetaThatIsAdmittedAndCannotJoinDoesNotCount(t *testing.T) {
	for _, how := range []string{"added", "given up"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
			for _, name := range []string{"meta-3", "meta-2"} {
				if how == "added" {
					c.mustChange("remove-meta", name)
				}
				if c.Wipe(name); how == "given up" {
					c.mustChange("give-up-meta", name, "--yes")
				}
				c.mustWrite()
			}
			if how == "added" {
				c.add("meta-2")
			}
			held := c.Hook("before-etcd", "meta-2")
			c.Launch("meta-2")
			held.Reached()
			c.mustWrite()
			c.check()
			held.Release()
			c.await("it counts", func(metas []catalog.MetaStatus) bool {
				return metas[1].Quorate && !slices.Contains(metas[0].GivenUp, "meta-2")
			})
			c.mustWrite()
		})
	}
}
