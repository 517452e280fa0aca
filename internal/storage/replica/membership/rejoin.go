package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// Report is what a node knows of its replica. A node without one gives the zero Report.
type Report struct {
	ID ID
	// Trusted says that the replica has caught up since its process started.
	Trusted bool
	Term    uint64
	Last    Position
	Config  Config   // committed
	Pending []Config // in the log, and perhaps committed
	// Reached is how far the catalog says that this node once held the committed log.
	Reached Position
	// MissingLoads are those of the Survey's loads that the replica has never logged.
	MissingLoads []placement.Load `cbor:",omitempty"`
	// Cutoffs are those of the peers that its node ignores.
	Cutoffs map[placement.NodeID]placement.Cutoff `cbor:",omitempty"`
	// Fresh says that it has forgotten nothing: its process has known the shard since before its birth, or a Mark proves its disk.
	Fresh bool `cbor:",omitempty"`
	// Gap says that the replica's data ends before its log begins.
	Gap bool `cbor:",omitempty"`
}

// Survey is what a replica has learnt since it started. Place was read before the reports.
type Survey struct {
	Self    placement.NodeID
	Place   placement.Shard
	Nodes   map[placement.NodeID]placement.Node
	Reports map[placement.NodeID]Report // those who answered, Self among them
	// Earlier is the verdict on which this process has already taken part without catching up, if there is one.
	Earlier Verdict

	// The rest is this shard's part of the catalog's placement.Evidence, which was read before the reports.
	Loads    []placement.Load
	Told     Position
	GivenUp  map[placement.NodeID]Report // with only Reached and Cutoffs
	Accepted placement.Acceptance
}

// Outcome says whether and how a replica may take part.
type Outcome int

const (
	// Wait for the nodes in Verdict.Missing, or for another member to act.
	Wait Outcome = iota
	// Outside means that the group has no member on this node.
	Outside
	// Follow a majority that did not restart, and vote once caught up.
	Follow
	// Recover with the other voters, and vote only for a log that reaches Floor.
	Recover
	// Salvage the shard alone, since the operator gave up a majority, or accepted a loss.
	Salvage
	// Lost means that no remaining disk holds all that the shard has confirmed.
	Lost
)

// Verdict is the decision on a Survey.
type Verdict struct {
	Outcome Outcome
	Missing []placement.NodeID

	ID     ID
	Config Config
	// Term is above every term in which this replica can have voted or acknowledged
	// anything that it has forgotten. Starting there ends the leader's term, and with it
	// the leader's belief about what this disk holds.
	Term uint64
	// Floor is the end of the most advanced voter's log.
	Floor Position
	// First says that this replica should start the election.
	First bool
}

// MayElect reports whether a replica that has not caught up may vote for a log
// that ends at last, be it another's or its own.
func (v Verdict) MayElect(last Position) bool {
	return (v.Outcome == Recover || v.Outcome == Salvage) && last.Compare(v.Floor) >= 0
}

// Continues reports whether a replica that takes part on the earlier verdict may go on without a pause.
func (v Verdict) Continues(earlier Verdict) bool {
	return (v.Outcome == Follow || v.Outcome == Recover) &&
		v.ID == earlier.ID && v.Term == earlier.Term && v.Config.Version == earlier.Config.Version
}

// Decide never relies on the replica's own disk to be current: that may be empty, or an old copy.
func (s Survey) Decide() Verdict {
	if s.Place.Abandoned(s.Nodes) {
		return Verdict{Outcome: Lost}
	}
	configs := s.configs()
	current := configs[0]
	if verdict, behind := s.behindCatalog(configs); behind {
		return verdict
	}
	v := Verdict{ID: current.On(s.Self), Config: current}
	if v.ID == 0 {
		return Verdict{Outcome: Outside, Missing: s.missing(Nodes(current.Voters))}
	}

	// A pending change may be in force somewhere, so it must be satisfied too.
	vouched, voters := true, []ID(nil)
	for _, config := range configs {
		vouched = vouched && config.Majority(s.vouches)
		voters = append(voters, config.Voters...)
	}
	stranded := current.Stranded(s.Nodes)
	v.Term = s.nextTerm(vouched)
	if s.Earlier.ID == v.ID && !stranded {
		v.Term = s.Earlier.Term // it has forgotten nothing since, and a new term at each try would outrun a slow election
	}
	if vouched && !stranded {
		v.Outcome = Follow
		return v
	}
	if missing := s.missing(Nodes(voters)); len(missing) > 0 && !s.canSpare(missing, configs) {
		return Verdict{Missing: missing}
	}
	if stranded {
		return s.salvage(v)
	}
	best := s.mostAdvanced(current.Voters)
	v.Outcome, v.Floor, v.First = Recover, s.Reports[best.Node()].Last, best == v.ID
	if v.Floor.Index == 0 {
		return s.refound()
	}
	if !s.whole(s.Reports[best.Node()]) && !s.lossAccepted() {
		return Verdict{Outcome: Lost}
	}
	return v
}

// nextTerm is above all that is known of. Unless a majority vouches for the log, it also leaps past
// the terms that a missing disk may have seen, so that a group that goes on without that disk outranks it.
func (s Survey) nextTerm(vouched bool) uint64 {
	term, diskMissing := s.Accepted.Reached.Term, len(s.GivenUp) > 0 || s.lossAccepted()
	for _, reached := range s.recorded() {
		term = max(term, reached.Term)
	}
	for _, report := range s.Reports {
		term = max(term, report.Term)
		for _, cutoff := range report.Cutoffs {
			term = max(term, cutoff.Term)
		}
		diskMissing = diskMissing || report.Last.Index == 0 || !report.Last.Covers(report.Reached)
	}
	if diskMissing && !vouched {
		return term + salvageLeap
	}
	return term + 1
}

// configs returns the newest committed membership, then the pending ones after it.
func (s Survey) configs() []Config {
	var current Config
	if s.Place.ConfIndex == 0 {
		for _, node := range s.Place.Replicas {
			current.Voters = append(current.Voters, NewID(node, 0))
		}
	}
	for _, report := range s.Reports {
		if len(report.Config.Voters) > 0 && (len(current.Voters) == 0 || report.Config.Version > current.Version) {
			current = report.Config
		}
	}
	configs := []Config{current}
	for _, report := range s.Reports {
		for _, pending := range report.Pending {
			if pending.Version > current.Version {
				configs = append(configs, pending)
			}
		}
	}
	return configs
}

// behindCatalog handles disks that all predate the membership that the catalog has recorded.
func (s Survey) behindCatalog(configs []Config) (Verdict, bool) {
	known := len(configs[0].Voters) > 0
	if known && slices.ContainsFunc(configs, func(c Config) bool { return c.Version >= s.Place.ConfIndex }) {
		return Verdict{}, false
	}
	if missing := s.missing(s.Place.Replicas); len(missing) > 0 {
		return Verdict{Missing: missing}, true
	}
	if known && slices.ContainsFunc(s.Place.Replicas, s.givenUp) && !s.lossAccepted() {
		return Verdict{}, false
	}
	return s.refound(), true
}

func (s Survey) vouches(id ID) bool {
	report := s.Reports[id.Node()]
	return id.Node() != s.Self && report.Trusted && report.ID == id && !s.Nodes[id.Node()].GivenUp
}

func (s Survey) missing(nodes []placement.NodeID) []placement.NodeID {
	var missing []placement.NodeID
	for _, node := range nodes {
		if _, answered := s.Reports[node]; !answered && !s.Nodes[node].GivenUp && !slices.Contains(missing, node) {
			missing = append(missing, node)
		}
	}
	return missing
}

// mostAdvanced breaks ties by the order given, which all members share.
func (s Survey) mostAdvanced(members []ID) ID {
	var best ID
	for _, id := range members {
		if !s.Nodes[id.Node()].GivenUp &&
			(best == 0 || s.Reports[id.Node()].Last.Compare(s.Reports[best.Node()].Last) > 0) {
			best = id
		}
	}
	return best
}

// Found is what a process has found to be committed on its disk.
type Found struct {
	// Committed is the last entry that the log marks so. Applied may be later, and has the log's last term.
	Committed, Applied Position
}

// Forked reports whether an entry of a current leader's log shows that the group went on without what was found.
// Raft would take this replica's word that it has the leader's entries. The terms of one log never fall.
func (f Found) Forked(entry Position) bool {
	return entry.Index <= f.Applied.Index && entry.Term > f.Applied.Term || entry.Index >= f.Committed.Index && entry.Term < f.Committed.Term
}
