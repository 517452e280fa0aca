package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/shard"
)

func TestOnlyAMajorityOfAllReplicasOutvotesOne(t *testing.T) {
	type digests = map[placement.NodeID]digest
	a, b, c := digest{Hash: 1}, digest{Hash: 2}, digest{Hash: 3}
	for name, test := range map[string]struct {
		digests  digests
		replicas int
		outvoted []placement.NodeID
		disputed bool
	}{
		"all agree":            {digests{1: a, 2: a, 3: a}, 3, nil, false},
		"one differs":          {digests{1: a, 2: b, 3: a}, 3, []placement.NodeID{2}, false},
		"all differ":           {digests{1: a, 2: b, 3: c}, 3, nil, true},
		"one is away":          {digests{1: a, 2: a}, 3, nil, false},
		"one is away, one odd": {digests{1: a, 2: b}, 3, nil, true},
		"two are away":         {digests{1: a}, 3, nil, false},
		"two against two":      {digests{1: a, 2: a, 3: b, 4: b}, 4, nil, true},
	} {
		_, outvoted, disputed := vote(test.digests, test.replicas)
		require.ElementsMatch(t, test.outvoted, outvoted, name)
		require.Equal(t, test.disputed, disputed, name)
	}
}

func TestCopiesOfOneReplicaHaveOneVote(t *testing.T) {
	type origins = [][]placement.NodeID
	require.Equal(t, 2, independent(origins{{1}, {2}}))
	require.Equal(t, 1, independent(origins{{1}, {1, 2}}), "a replica and its copy")
	require.Equal(t, 1, independent(origins{{1, 2}, {1, 3}}), "two copies of one that is gone")
	require.Equal(t, 2, independent(origins{{1, 2}, {3}}), "a copy of the outvoted one")
	require.Equal(t, 2, independent(origins{{1, 2, 4}, {1}, {2}}))
}

func TestSplitLosesNoKey(t *testing.T) {
	span := func(lo, hi string) shard.Span { return shard.Span{Lo: []byte(lo), Hi: []byte(hi)} }
	below, rest := extent{Spans: []shard.Span{span("a", "b"), span("c", "e"), span("f", "g")}}.split([]byte("d"))
	require.Equal(t, []shard.Span{span("a", "b"), span("c", "d")}, below.Spans)
	require.Equal(t, []shard.Span{span("d", "e"), span("f", "g")}, rest.Spans)
}

func TestIndexesCondemnOnlyAnUnsoundReplicaThatHasLess(t *testing.T) {
	type verdicts = map[placement.NodeID]bool
	more, less := digest{Entries: 9}, digest{Entries: 5}
	for name, test := range map[string]struct {
		sound verdicts
		wrong []placement.NodeID
	}{
		"the one with more is sound":   {verdicts{1: false, 2: false, 3: true}, []placement.NodeID{1, 2}},
		"the two with less are sound":  {verdicts{1: true, 2: true, 3: false}, nil},
		"all are, as with no index":    {verdicts{1: true, 2: true, 3: true}, nil},
		"none is":                      {verdicts{1: false, 2: false, 3: false}, nil},
		"one of them was not examined": {verdicts{1: false, 3: true}, nil},
	} {
		_, wrong := arbitrate(map[placement.NodeID]digest{1: less, 2: less, 3: more}, test.sound)
		require.Equal(t, test.wrong, wrong, name)
	}
}
