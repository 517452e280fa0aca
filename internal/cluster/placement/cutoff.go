package placement

import "maps"

// Cutoff is where a replica stood when its node stopped listening to a peer. Whatever the two committed
// together lies at or before Last, and the replica has given that peer no vote in a term after Term.
type Cutoff struct {
	Last Position
	Term uint64
}

// Cutoffs are the peers that one node ignores, each with a Cutoff by shard.
type Cutoffs map[NodeID]map[int]Cutoff

// Everyone, in Cutoffs, stands for every peer, even one that joins later. A node that stops cleanly records it.
const Everyone NodeID = 0

// Spelled returns a copy in which each present peer of a node has the cutoff of Everyone, unless it has its own.
func (c Cutoffs) Spelled(m *Map, self NodeID) Cutoffs {
	spelled := Cutoffs{}
	for peer, shards := range c {
		spelled[peer] = maps.Clone(shards)
	}
	for shard, place := range m.Shards {
		cutoff, found := c[Everyone][shard]
		for _, peer := range place.Replicas {
			if _, own := c[peer][shard]; !found || own || peer == self {
				continue
			}
			if spelled[peer] == nil {
				spelled[peer] = map[int]Cutoff{}
			}
			spelled[peer][shard] = cutoff
		}
	}
	return spelled
}

// On returns one shard's cutoffs, by peer.
func (c Cutoffs) On(shard int) map[NodeID]Cutoff {
	byPeer := map[NodeID]Cutoff{}
	for peer, shards := range c {
		if cutoff, found := shards[shard]; found {
			byPeer[peer] = cutoff
		}
	}
	return byPeer
}

// Equal reports whether two have the same peers and positions.
func (c Cutoffs) Equal(other Cutoffs) bool { return maps.EqualFunc(c, other, maps.Equal) }
