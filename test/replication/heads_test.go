package replication

import (
	"cmp"
	"slices"
	"testing"
)

func TestNodesThatEachHaveAnUnreadableRunRebuildOneAnother(t *testing.T) {
	c := loaded(t, 3)
	c.Stop("node-1", "node-2", "node-3")
	for node := 1; node <= 3; node++ {
		// The three largest are of one index, and so each of another shard.
		files := slices.SortedFunc(slices.Values(c.files(node, dataFiles)), func(a, b string) int { return cmp.Compare(size(b), size(a)) })
		c.flip(files[node-1:node], inTheFooter)
	}
	c.Launch("node-1", "node-2", "node-3")
	c.awaitRebuilt(3, 1, 2, 3)
	c.verify(1)
}
