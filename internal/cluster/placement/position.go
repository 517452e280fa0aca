package placement

import "cmp"

// Position is an entry of a shard's log.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their ends, as Raft's elections do.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index))
}

// Covers reports whether a log that ends at p has all that is owed up to a committed entry, whose term is 0 if unknown.
// The leader of a later term had that entry, unless the operator accepted its loss.
func (p Position) Covers(entry Position) bool {
	if entry.Term == 0 {
		return p.Index >= entry.Index
	}
	return p.Compare(entry) >= 0
}

// Positions has a committed entry for some shards.
type Positions map[int]Position

// Raise keeps the later of a shard's entries, and reports whether that is the new one.
func (p Positions) Raise(shard int, entry Position) bool {
	later := entry.Compare(p[shard]) > 0
	if later {
		p[shard] = entry
	}
	return later
}

// RaiseAll is Raise for each of the others.
func (p Positions) RaiseAll(others Positions) {
	for shard, entry := range others {
		p.Raise(shard, entry)
	}
}
