package job

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/test/knownbug"
)

func TestRoomIsAddedUpByComputerAndNotByLabel(t *testing.T) {
	const nodes, gib = 30, 1 << 30
	// Each node gets 1 GiB of the load and has room for 2. All disks have the same device number.
	check := func(describe func(i int) placement.Node) error {
		layout, disks := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}, map[placement.NodeID]worker.Disk{}
		for i := range nodes {
			node := describe(i)
			node.ID, node.Live = placement.NodeID(i+1), true
			layout.Nodes[node.ID], disks[node.ID] = node, worker.Disk{Device: 1, Free: 3 * gib, Usable: 2 * gib}
		}
		for _, target := range placement.First(layout.Nodes, 80) {
			layout.Shards = append(layout.Shards, placement.Shard{Target: target})
		}
		return refuseWithoutRoom("import", layout, disks, 10*gib)
	}
	require.NoError(t, check(func(i int) placement.Node {
		return placement.Node{Addr: fmt.Sprintf("host-%d:4200", i), Machine: fmt.Sprint("zone-", i%3)}
	}))
	require.ErrorContains(t, check(func(i int) placement.Node {
		return placement.Node{Addr: fmt.Sprint("host:", i), Machine: fmt.Sprint(i)}
	}), "needs about 30 GiB")

	t.Run("containers on one disk", func(t *testing.T) {
		refusal := check(func(i int) placement.Node {
			return placement.Node{Addr: fmt.Sprintf("container-%d:4200", i), BootID: "one", Machine: fmt.Sprint(i)}
		})
		knownbug.Open(t, "containers-on-one-disk-each-count-its-room", func() error {
			if refusal == nil {
				return errors.New("a load of 30 GiB is let onto a disk with room for 2")
			}
			return nil
		})
	})
}
