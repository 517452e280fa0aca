package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// A shard is lost when its best remaining log lacks something that the catalog knows to have been committed. It then
// serves nobody, so that a current disk can still come back, until the operator accepts the loss.

// salvageLeap puts a salvaged group's version and term past any that the lost members had reached.
const salvageLeap = 1 << 10

// SalvagedSince reports whether the shard seems to have been started again from one replica since these members.
func (c Config) SalvagedSince(place placement.Shard) bool {
	return place.ConfIndex >= c.Version+salvageLeap/2
}

// recorded lists how far each node has told the catalog that it held the committed log, and what the metas were told.
func (s Survey) recorded() []Position {
	positions := []Position{s.Told}
	for _, record := range s.GivenUp {
		positions = append(positions, record.Reached)
	}
	for _, report := range s.Reports {
		positions = append(positions, report.Reached)
	}
	return positions
}

func (s Survey) coveredBy(end Position) bool {
	return !slices.ContainsFunc(s.recorded(), func(reached Position) bool { return !end.Covers(reached) })
}

// lacksLoad reports whether a load was published that no log has, and that no accepted loss explains.
func (s Survey) lacksLoad() bool {
	logs, lackedBy := 0, map[placement.Load]int{}
	for _, report := range s.Reports {
		if report.Last.Index == 0 {
			continue
		}
		logs++
		for _, load := range report.MissingLoads {
			lackedBy[load]++
		}
	}
	return slices.ContainsFunc(s.Loads, func(load placement.Load) bool {
		return load.Version >= s.Accepted.At && lackedBy[load] == logs
	})
}

// leftBehind reports whether a node that was given up had gone on without every log that is left, in a majority.
// What that confirmed in its last seconds is in no record, so nothing can show that it was not lost.
func (s Survey) leftBehind() bool {
	for _, record := range s.GivenUp {
		heeded := slices.DeleteFunc(slices.Clone(s.Place.Replicas), func(node placement.NodeID) bool {
			// A log with a term that the given-up node never saw has caught up since.
			cutoff, cutOff := record.Cutoffs[node]
			return cutOff && s.Reports[node].Last.Term <= max(cutoff.Term, record.Reached.Term)
		})
		hasLog := func(node placement.NodeID) bool { return s.Reports[node].Last.Index > 0 }
		if 2*len(heeded) > len(s.Place.Replicas) && !slices.ContainsFunc(heeded, hasLog) {
			return true
		}
	}
	return false
}

// whole reports whether the best log can have all that is known to have been committed.
func (s Survey) whole(best Report) bool {
	return best.Last.Index > 0 && !best.Gap && s.coveredBy(best.Last) && !s.lacksLoad() && !s.leftBehind()
}

// lossAccepted reports whether the operator has accepted a loss, and nothing is known to have been committed since.
func (s Survey) lossAccepted() bool {
	return s.Accepted.At != 0 && s.Accepted.ConfIndex == s.Place.ConfIndex && s.coveredBy(s.Accepted.Reached) && !s.lacksLoad()
}

// Superseded reports whether this replica's log is from before an accepted loss, after which the others have gone on.
func (s Survey) Superseded() bool {
	predates := func(r Report) bool { return r.Last.Term < s.Accepted.Reached.Term+salvageLeap }
	if own := s.Reports[s.Self]; s.Accepted.At == 0 || own.Last.Index == 0 || !predates(own) {
		return false
	}
	for _, report := range s.Reports {
		if !predates(report) {
			return true
		}
	}
	return false
}

func (s Survey) givenUp(node placement.NodeID) bool { return s.Nodes[node].GivenUp }

// salvage makes the most advanced survivor the only voter. The others rejoin as new members.
func (s Survey) salvage(v Verdict) Verdict {
	members := v.Config.Members()
	if missing := s.missing(Nodes(members)); len(missing) > 0 {
		return Verdict{Missing: missing}
	}
	if slices.ContainsFunc(members, s.vouches) {
		return Verdict{} // it has yet to stop, so its log may still grow
	}
	best := s.mostAdvanced(members)
	switch {
	case !s.whole(s.Reports[best.Node()]):
		return s.refound()
	case best != v.ID:
		return Verdict{}
	}
	v.Outcome, v.Floor, v.First = Salvage, s.Reports[s.Self].Last, true
	v.Config = Config{Version: s.salvagedVersion(), Voters: []ID{v.ID}}
	return v
}

// refound starts a lost group afresh, once that is accepted, from the best log that is left or else from none.
// It goes by the catalog's replicas, since the members in those logs may have left.
func (s Survey) refound() Verdict {
	if missing := s.missing(s.Place.Replicas); len(missing) > 0 {
		return Verdict{Missing: missing}
	}
	if !s.lossAccepted() {
		return Verdict{Outcome: Lost}
	}
	version := s.salvagedVersion()
	var candidates []ID
	for _, node := range s.Place.Replicas {
		candidates = append(candidates, NewID(node, version))
	}
	best := s.mostAdvanced(candidates)
	if best.Node() != s.Self {
		return Verdict{}
	}
	return Verdict{
		Outcome: Salvage, ID: best, Config: Config{Version: version, Voters: []ID{best}},
		Term: s.nextTerm(false), Floor: s.Reports[s.Self].Last, First: true,
	}
}

func (s Survey) salvagedVersion() uint64 {
	return max(s.configs()[0].Version, s.Place.ConfIndex) + salvageLeap
}
