package membership_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

type (
	nodeID  = placement.NodeID
	reports = map[nodeID]membership.Report
)

func voters(version uint64, ids ...membership.ID) membership.Config {
	return membership.Config{Version: version, Voters: ids}
}

func restarted(id membership.ID, term, index uint64) membership.Report {
	return membership.Report{ID: id, Term: term, Last: membership.Position{Term: term, Index: index}, Config: voters(0, 1, 2, 3)}
}

func running(id membership.ID, term, index uint64) membership.Report {
	report := restarted(id, term, index)
	report.Trusted = true
	return report
}

func with(report membership.Report, config membership.Config, pending ...membership.Config) membership.Report {
	report.Config, report.Pending = config, pending
	return report
}

func reached(term, index uint64) membership.Report {
	return membership.Report{Reached: membership.Position{Term: term, Index: index}}
}

var night = placement.Load{Table: 1, Version: 50}

func lacking(report membership.Report) membership.Report {
	report.MissingLoads = []placement.Load{night}
	return report
}

func acceptedUpTo(term, index, confIndex uint64) placement.Acceptance {
	return placement.Acceptance{At: night.Version + 1, Reached: membership.Position{Term: term, Index: index}, ConfIndex: confIndex}
}

func TestDecide(t *testing.T) {
	var empty membership.Report
	moved := voters(3, 2, 3, 4)
	for name, test := range map[string]struct {
		reports  reports
		recorded membership.Config
		givenUp  []nodeID // each had recorded entry 8 of term 5
		loads    bool
		accepted placement.Acceptance
		want     membership.Outcome
		missing  []nodeID
		first    bool
	}{
		"birth":             {reports: reports{1: {Term: 1, Last: membership.Birth}, 2: empty, 3: empty}, want: membership.Recover, first: true},
		"a majority ran on": {reports: reports{1: empty, 2: running(2, 5, 9), 3: running(3, 5, 7)}, want: membership.Follow},
		"one is down":       {reports: reports{1: restarted(1, 5, 9), 2: running(2, 5, 9)}, missing: []nodeID{3}},
		"one is given up": {
			reports: reports{1: restarted(1, 5, 8), 2: running(2, 5, 9)}, givenUp: []nodeID{3}, want: membership.Recover,
		},
		"a later term beats a longer log": {
			reports: reports{1: restarted(1, 6, 4), 2: restarted(2, 5, 9), 3: running(3, 5, 9)}, want: membership.Recover, first: true,
		},
		"every disk is empty":          {reports: reports{1: empty, 2: empty, 3: empty}, want: membership.Lost},
		"the last disk may yet return": {reports: reports{1: empty, 2: empty}, missing: []nodeID{3}},
		"every disk is older than the catalog": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 9), 3: empty}, recorded: voters(2, 1, 2, 3), want: membership.Lost,
		},
		"every log ends before what one had reached": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 9), 3: reached(5, 10)}, want: membership.Lost,
		},
		"a log is long enough, but of a term that was overwritten": {
			reports: reports{1: restarted(1, 5, 12), 2: restarted(2, 5, 9), 3: reached(6, 10)}, want: membership.Lost,
		},
		"an empty disk does not excuse a log that lagged": {
			reports: reports{1: restarted(1, 5, 9), 2: reached(5, 10), 3: reached(5, 10)}, want: membership.Lost,
		},
		"the operator accepts the log that lagged": {
			reports: reports{1: restarted(1, 5, 9), 2: reached(5, 10), 3: reached(5, 10)}, accepted: acceptedUpTo(5, 10, 0),
			want: membership.Recover, first: true,
		},
		"a shorter log has gone on since its loss was accepted": {
			reports: reports{1: restarted(1, 7, 9), 2: restarted(2, 7, 9), 3: reached(6, 20)}, want: membership.Recover, first: true,
		},
		"a record with no term is held against a short log": {
			reports: reports{1: restarted(1, 7, 9), 2: restarted(2, 7, 9), 3: reached(0, 20)}, want: membership.Lost,
		},
		"old copies from before a move are accepted": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 8), 4: reached(6, 20)}, recorded: voters(3, 1, 2, 4),
			accepted: acceptedUpTo(6, 20, 3), want: membership.Salvage, first: true,
		},
		"another accepted copy has more": {
			reports: reports{1: restarted(1, 5, 8), 2: restarted(2, 5, 9), 4: empty}, recorded: voters(3, 1, 2, 4), accepted: acceptedUpTo(6, 20, 3),
		},
		"the shard has moved since a loss was accepted": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 8), 4: empty}, recorded: voters(3, 1, 2, 4),
			accepted: acceptedUpTo(6, 20, 0), want: membership.Lost,
		},
		"the shard has committed more since a loss was accepted": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 8), 4: reached(7, 12)}, recorded: voters(3, 1, 2, 4),
			accepted: acceptedUpTo(6, 20, 3), want: membership.Lost,
		},
		"the node that the shard moved to may have a current disk": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 8)}, recorded: voters(3, 1, 2, 4),
			accepted: acceptedUpTo(6, 20, 3), missing: []nodeID{4},
		},
		"empty disks are accepted": {
			reports: reports{1: reached(5, 9), 2: reached(5, 9), 3: empty}, accepted: acceptedUpTo(5, 9, 0), want: membership.Salvage, first: true,
		},
		"no log has a published load": {
			reports: reports{1: lacking(restarted(1, 5, 9)), 2: lacking(restarted(2, 5, 9)), 3: empty}, loads: true, want: membership.Lost,
		},
		"one log has a published load": {
			reports: reports{1: lacking(restarted(1, 5, 9)), 2: restarted(2, 5, 10), 3: empty}, loads: true, want: membership.Recover,
		},
		"the loss of a load is accepted": {
			reports: reports{1: lacking(restarted(1, 5, 9)), 2: empty, 3: empty}, loads: true, accepted: acceptedUpTo(5, 9, 0),
			want: membership.Recover, first: true,
		},
		"a load was published since a loss was accepted": {
			reports: reports{1: lacking(restarted(1, 5, 9)), 2: empty, 3: empty}, loads: true,
			accepted: placement.Acceptance{At: night.Version - 1}, want: membership.Lost,
		},
		"a node that was given up had more than the other two": {
			reports: reports{1: restarted(1, 5, 7), 3: empty}, givenUp: []nodeID{2}, want: membership.Lost,
		},
		"the majority that was given up had more": {reports: reports{1: restarted(1, 5, 7)}, givenUp: []nodeID{2, 3}, want: membership.Lost},
		"all were given up":                       {reports: reports{1: empty}, recorded: moved, givenUp: []nodeID{2, 3, 4}, want: membership.Lost},
		"one log has what another had reached": {
			reports: reports{1: restarted(1, 5, 9), 2: restarted(2, 5, 10), 3: reached(5, 10)}, want: membership.Recover,
		},
		"giving up does not accept a known loss": {
			reports: reports{1: restarted(1, 5, 9), 3: reached(5, 10)}, givenUp: []nodeID{2}, want: membership.Lost,
		},
		"removed while away": {
			reports:  reports{1: restarted(1, 5, 9), 2: with(running(2, 6, 20), moved), 3: with(running(3, 6, 20), moved)},
			recorded: moved, want: membership.Outside, missing: []nodeID{4},
		},
		"a pending voter may have been counted": {
			reports: reports{1: empty, 2: with(running(2, 5, 9), voters(0, 1, 2, 3), voters(1, 1, 2, 3, 4)), 3: running(3, 5, 8)},
			missing: []nodeID{4},
		},
		"a majority is given up":     {reports: reports{1: restarted(1, 5, 9)}, givenUp: []nodeID{2, 3}, want: membership.Salvage, first: true},
		"nothing is left to salvage": {reports: reports{1: empty}, givenUp: []nodeID{2, 3}, want: membership.Lost},
		"another survivor has more": {
			reports: reports{1: restarted(1, 5, 8), 2: with(restarted(2, 5, 9), voters(1, 1, 2, 3, 4))}, givenUp: []nodeID{3, 4},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.recorded.Version == 0 {
				test.recorded = voters(0, 1, 2, 3)
			}
			survey := membership.Survey{
				Self: 1, Reports: test.reports, Accepted: test.accepted, GivenUp: reports{}, Nodes: map[nodeID]placement.Node{},
				Place: placement.Shard{Born: true, Replicas: membership.Nodes(test.recorded.Voters), ConfIndex: test.recorded.Version},
			}
			for _, id := range test.givenUp {
				survey.Nodes[id] = placement.Node{GivenUp: true}
				survey.GivenUp[id] = reached(5, 8)
			}
			if test.loads {
				survey.Loads = []placement.Load{night}
			}
			verdict := survey.Decide()
			require.Equal(t, test.want, verdict.Outcome)
			require.Equal(t, test.missing, verdict.Missing)
			require.Equal(t, test.first, verdict.First)
		})
	}
}

// A write was confirmed by a majority. Then any members restart, and one of them may have forgotten it.
// Whoever answers whom, no restarted member may help to elect a log without that write, or stay in its term.
func TestNoVerdictElectsALogWithoutAConfirmedWrite(t *testing.T) {
	confirmed := membership.Position{Term: 5, Index: 10}
	rapid.Check(t, func(t *rapid.T) {
		members := rapid.SliceOfNDistinct(rapid.Map(rapid.IntRange(1, 5), func(n int) membership.ID { return membership.ID(n) }), 3, 5, rapid.ID).Draw(t, "members")
		config, all := voters(0, members...), reports{}
		for i, id := range members {
			report := with(running(id, confirmed.Term, confirmed.Index), config)
			if i > len(members)/2 {
				report = with(running(id, 4, rapid.Uint64Range(1, 20).Draw(t, "lagging at")), config)
			}
			report.Trusted = rapid.Bool().Draw(t, "ran on")
			all[id.Node()] = report
		}
		forgetful := rapid.SampledFrom(members).Draw(t, "forgetful")
		all[forgetful.Node()] = rapid.SampledFrom([]membership.Report{{}, with(restarted(forgetful, 3, 2), config)}).Draw(t, "its disk")

		for self, own := range all {
			if own.Trusted {
				continue
			}
			heard := maps.Clone(all)
			delete(heard, nodeID(rapid.IntRange(0, 5).Draw(t, "silent")))
			heard[self] = own
			verdict := membership.Survey{Self: self, Place: placement.Shard{Replicas: membership.Nodes(members)}, Reports: heard}.Decide()
			if len(heard) == len(all) {
				require.Contains(t, []membership.Outcome{membership.Follow, membership.Recover}, verdict.Outcome)
			}
			if verdict.Outcome != membership.Wait {
				require.Greater(t, verdict.Term, confirmed.Term)
			}
			for _, candidate := range all {
				require.False(t, candidate.Last.Compare(confirmed) < 0 && verdict.MayElect(candidate.Last))
			}
		}
	})
}

func TestAGroupThatGoesOnWithoutADiskOutranksIt(t *testing.T) {
	old := restarted(1, 5, 9)
	for name, survey := range map[string]membership.Survey{
		"beside empty disks":           {Reports: reports{1: old, 2: {}, 3: {}}},
		"from copies, with no records": {Reports: reports{1: old, 2: restarted(2, 5, 9), 3: restarted(3, 5, 9)}, Accepted: acceptedUpTo(0, 0, 0)},
	} {
		survey.Self, survey.Place = 1, placement.Shard{Replicas: []nodeID{1, 2, 3}}
		verdict := survey.Decide()
		require.Equal(t, membership.Recover, verdict.Outcome, name)
		end := membership.Position{Term: 7, Index: 12} // two elections that neither the others nor the catalog saw
		require.True(t, membership.Found{Committed: end, Applied: end}.Forked(membership.Position{Term: verdict.Term, Index: 10}), name)
	}
}

func TestForked(t *testing.T) {
	found := membership.Found{Committed: membership.Position{Term: 6, Index: 10}, Applied: membership.Position{Term: 7, Index: 12}}
	for entry, want := range map[membership.Position]bool{
		{Term: 5, Index: 9}: false, {Term: 6, Index: 10}: false, {Term: 7, Index: 12}: false, {Term: 9, Index: 13}: false,
		{Term: 9, Index: 9}: true, {Term: 9, Index: 12}: true, {Term: 5, Index: 10}: true, {Term: 5, Index: 300}: true,
	} {
		require.Equal(t, want, found.Forked(entry), "%+v", entry)
		require.False(t, membership.Found{}.Forked(entry), "an empty log")
	}
}

func TestACutoffSaysNothingOfAReplicaThatHasCaughtUpSince(t *testing.T) {
	for term, want := range map[uint64]membership.Outcome{5: membership.Lost, 6: membership.Lost, 7: membership.Salvage} {
		cutter := reached(6, 8)
		cutter.Cutoffs = cutoffs{1: {Term: 5}}
		survey := membership.Survey{
			Self: 1, Place: placement.Shard{Replicas: []nodeID{1, 2, 3}}, Reports: reports{1: restarted(1, term, 9)},
			Nodes: map[nodeID]placement.Node{2: {GivenUp: true}, 3: {GivenUp: true}}, GivenUp: reports{2: cutter, 3: {}},
		}
		require.Equal(t, want, survey.Decide().Outcome, term)
	}
}
