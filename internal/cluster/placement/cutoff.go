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
