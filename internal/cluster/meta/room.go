package meta

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// dipTime is how long a disk must have been short before replicas leave it, since jobs and merges take room for a while.
const dipTime = 30 * time.Second

// roomKeeper limits the nodes whose disks fill.
type roomKeeper struct {
	*term
	readings map[placement.NodeID]diskReadings
}

// diskReadings are those of the last dipTime that no later one has matched in size, the oldest first.
type diskReadings []diskReading

type diskReading struct {
	placement.Disk
	at time.Duration
}

func (r diskReadings) add(disk placement.Disk, now time.Duration) diskReadings {
	r = slices.DeleteFunc(r, func(old diskReading) bool {
		return now-old.at > dipTime || old.Used+old.Free <= disk.Used+disk.Free
	})
	return append(r, diskReading{disk, now})
}

// roomiest is the latest reading, with all that passing files have taken since the first counted as free.
func (r diskReadings) roomiest() placement.Disk {
	disk := r[len(r)-1].Disk
	disk.Free = r[0].Used + r[0].Free - disk.Used
	return disk
}

// shareOut stops a node's intake at once, but takes replicas away only for a lasting shortage.
func (k *roomKeeper) shareOut(state *fence.State) error {
	m := state.Map
	latest, roomiest := map[placement.NodeID]placement.Disk{}, map[placement.NodeID]placement.Disk{}
	for id, node := range m.Nodes {
		if disk := k.chart.lastPollOf(node).Disk; disk != nil {
			k.readings[id] = k.readings[id].add(*disk, k.clock.now())
			latest[id], roomiest[id] = *disk, k.readings[id].roomiest()
		}
	}
	shares, intakes := placement.Shares(m, roomiest), placement.Intakes(m, latest)
	maps.DeleteFunc(shares, func(id placement.NodeID, share placement.Share) bool {
		return share == m.Nodes[id].Share && intakes[id] == m.Nodes[id].Intake
	})
	if len(shares) == 0 {
		return nil
	}
	slog.Info("limiting nodes' replicas by their disks' room", "millionths_of_a_copy", shares)
	return k.amend(func(tx *kv.Tx) {
		topology.ChangeNodes(tx, func(node *placement.Node) {
			if share, changed := shares[node.ID]; changed {
				node.Share, node.Intake = share, intakes[node.ID]
			}
		})
	})
}
