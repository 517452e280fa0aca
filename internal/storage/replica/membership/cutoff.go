package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// canSpare reports whether the voters that answered have all that the absent ones can have helped to commit.
//
// Such an entry passed between an absent voter and one that is here. If that one has run on, it still has the entry.
// If it has restarted, the entry lies before its cutoff, which the best log must therefore reach. Any other
// entry was committed by a majority that is all here, which is as good as it would be with nobody absent.
func (s Survey) canSpare(absent []placement.NodeID, configs []Config) bool {
	present := func(id ID) bool { return !slices.Contains(absent, id.Node()) && !s.givenUp(id.Node()) }
	best := s.Reports[s.mostAdvanced(configs[0].Voters).Node()]
	for _, config := range configs {
		if !config.Majority(present) || slices.ContainsFunc(Nodes(config.Voters), s.givenUp) {
			return false
		}
		for _, id := range config.Voters {
			if present(id) && !s.vouches(id) && !s.Reports[id.Node()].cutOffWithin(absent, best.Last) {
				return false
			}
		}
	}
	return s.whole(best)
}

func (r Report) cutOffWithin(absent []placement.NodeID, end Position) bool {
	return !slices.ContainsFunc(absent, func(node placement.NodeID) bool {
		cutoff, found := r.Cutoffs[node]
		return !found || end.Compare(cutoff.Last) < 0
	})
}
