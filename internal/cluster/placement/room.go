package placement

// Replicas are spread by count while disks have room, since that spreads the work. As a disk fills ahead of the others,
// its node gets a Share, and the replicas beyond that go elsewhere.

const (
	// A disk takes no more once it is fuller than the cluster by aheadBy, but never before leastFill, and always at
	// mostFill.
	leastFill, aheadBy, mostFill = 0.5, 0.1, 0.85
	// No copy takes a disk past intakeFill, which leaves jobs and merges their room, and is well short of mostFill.
	intakeFill = 0.75
	// A Share is changed only by more than this part, so that an import's passing files move no replica back and forth.
	shareSlack = 0.1
)

// Disk is what a node says of its own, in bytes. Free leaves out the reserve, and is shared by a Host's nodes on
// one Device.
type Disk struct{ Device, Used, Free uint64 }

// Share is the part of one copy of the data that a node has room for, in millionths. 0 is as much as it may be given.
type Share int

const wholeCopy = 1_000_000

// Shares returns the Share that each Eligible node should have, or nil until all have said what their disks hold.
func Shares(m *Map, disks map[NodeID]Disk) map[NodeID]Share {
	return sharesUpTo(mostFill, m, disks, func(n Node) Share { return n.Share })
}

// Intakes is Shares for their Intake.
func Intakes(m *Map, disks map[NodeID]Disk) map[NodeID]Share {
	return sharesUpTo(intakeFill, m, disks, func(n Node) Share { return n.Intake })
}

func sharesUpTo(most float64, m *Map, disks map[NodeID]Disk, current func(Node) Share) map[NodeID]Share {
	capacities, holds := capacitiesOf(m, disks), map[NodeID]int{}
	for _, shard := range m.Shards {
		for _, id := range shard.Replicas[:min(len(shard.Replicas), m.Copies())] { // any other awaits its copy
			holds[id]++
		}
	}
	var used, capacity, replicas float64
	for id := range capacities {
		used, capacity, replicas = used+float64(disks[id].Used), capacity+capacities[id], replicas+float64(holds[id])
	}
	if used == 0 || replicas == 0 {
		return nil
	}
	copies, shards := float64(m.Copies()), float64(len(m.Shards))
	oneCopy := used / replicas * shards
	fill := min(max(copies*oneCopy/capacity+aheadBy, leastFill), most)

	shares := map[NodeID]Share{}
	for id := range capacities {
		share, old := fill*capacities[id]/oneCopy, float64(current(m.Nodes[id]))/wholeCopy
		// No plan gives a node that much at once, so a roomy cluster records nothing.
		ample := min(2*max(copies/float64(len(capacities)), float64(holds[id])/shards)+1/shards, 1)
		switch {
		case share > old*(1-shareSlack) && share < old*(1+2*shareSlack):
			shares[id] = current(m.Nodes[id])
		case share >= ample:
			shares[id] = 0
		default:
			shares[id] = max(Share(share*wholeCopy), 1)
		}
	}
	return shares
}

// capacitiesOf divides each disk's free space, and what its nodes already use, among those. It is nil if a node
// has not told.
func capacitiesOf(m *Map, disks map[NodeID]Disk) map[NodeID]float64 {
	type device struct {
		host Host
		id   uint64
	}
	sharers := map[device][]NodeID{}
	for _, node := range m.SortedNodes() {
		disk, told := disks[node.ID]
		if !node.Eligible() {
			continue
		} else if !told {
			return nil
		}
		on := device{node.Host(), disk.Device}
		sharers[on] = append(sharers[on], node.ID)
	}
	capacities := map[NodeID]float64{}
	for _, ids := range sharers {
		total := disks[ids[0]].Free
		for _, id := range ids {
			total += disks[id].Used
		}
		for _, id := range ids {
			capacities[id] = float64(total) / float64(len(ids))
		}
	}
	return capacities
}

// room is how many more replicas of the shards so far a node could hold. It is negative if it has too many.
func (p *plan) room(id NodeID) int {
	if p.nodes[id].Overtaxed {
		return -p.holds[id]
	}
	return p.roomWithin(int(p.nodes[id].Share), id)
}

// takesCopy reports whether a node may be sent one more replica.
func (p *plan) takesCopy(id NodeID) bool { return !p.nodes[id].Overtaxed && p.fitsCopy(id) }

// fitsCopy is takesCopy by its disk alone.
func (p *plan) fitsCopy(id NodeID) bool {
	return p.roomWithin(int(p.nodes[id].Share), id) > 0 && p.roomWithin(int(p.nodes[id].Intake), id) > 0
}

func (p *plan) roomWithin(share int, id NodeID) int {
	switch {
	case share == 0:
		return len(p.targets) + 1
	case len(p.targets) < p.shards: // the older shards may be too few for any node to have a whole one's room
		return (share*len(p.targets)+wholeCopy-1)/wholeCopy - p.holds[id]
	}
	return share*len(p.targets)/wholeCopy - p.holds[id]
}
