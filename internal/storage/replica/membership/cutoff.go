package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// canSpare reports whether the voters that answered have all that the absent ones can have helped to commit.
//
// Such an entry passed between an absent voter and one that is here. If that one has run on or is Fresh, it still has the entry.
// Otherwise the entry lies before its cutoff, which the best log must therefore reach. Any other
// entry was committed by a majority that is all here, which is as good as it would be with nobody absent.
//
// Four of five need no such evidence. They have two copies of every entry, so the best of their logs bears one
// old disk, as the best of three does. They wait for the fifth while it holds its lease, since five would bear two.
func (s Survey) canSpare(absent []placement.NodeID, configs []Config) bool {
	present := func(id ID) bool { return !slices.Contains(absent, id.Node()) && !s.givenUp(id.Node()) }
	best := s.Reports[s.mostAdvanced(configs[0].Voters).Node()]
	for _, config := range configs {
		if !config.Majority(present) || slices.ContainsFunc(Nodes(config.Voters), s.givenUp) {
			return false
		}
		if s.holdTwoCopies(config, absent) {
			continue
		}
		for _, id := range config.Voters {
			report := s.Reports[id.Node()]
			if present(id) && !s.vouches(id) && !report.Fresh && !report.cutOffWithin(absent, best.Last) {
				return false
			}
		}
	}
	return s.whole(best)
}

// holdTwoCopies counts an empty disk as the one that may be old.
func (s Survey) holdTwoCopies(config Config, absent []placement.NodeID) bool {
	missing, empty := 0, 0
	for _, node := range Nodes(config.Voters) {
		switch {
		case slices.Contains(absent, node) && s.Nodes[node].Live:
			return false
		case slices.Contains(absent, node):
			missing++
		case s.Reports[node].Last.Index == 0:
			empty++
		}
	}
	return len(config.Before()) >= placement.MostCopies && missing <= 1 && empty <= 1
}

func (r Report) cutOffWithin(absent []placement.NodeID, end Position) bool {
	return !slices.ContainsFunc(absent, func(node placement.NodeID) bool {
		cutoff, found := r.Cutoffs[node]
		return !found || end.Compare(cutoff.Last) < 0
	})
}
