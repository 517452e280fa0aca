package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLeadIsTakenOnlyFromALeaderThatAloneIsSlow(t *testing.T) {
	slow, agrees := timing{"leader", 600 * ms, ""}, timing{"c", 5 * ms, "leader"}
	for name, c := range map[string]struct {
		voters int
		round  []timing
		takes  bool
	}{
		"its link is full":            {3, []timing{slow, agrees}, true},
		"on a busy machine":           {3, []timing{slow, {"c", 100 * ms, "leader"}}, true},
		"three of five agree":         {5, []timing{slow, agrees, {"d", ms, "leader"}}, true},
		"two of five agree":           {5, []timing{slow, agrees, {"d", ms, ""}, {"e", ms, ""}}, false},
		"too little to matter":        {3, []timing{{"leader", 200 * ms, ""}, agrees}, false},
		"all are slow, or this meta":  {3, []timing{slow, {"c", 200 * ms, "leader"}}, false},
		"only the link between them":  {3, []timing{slow, {"c", ms, ""}}, false},
		"an earlier leader's accuser": {3, []timing{slow, {"c", ms, "d"}}, false},
		"the third is away":           {3, []timing{slow}, false},
		"the leader is away":          {3, []timing{agrees}, false},
		"another goes first":          {3, []timing{slow, {"a", ms, "leader"}}, false},
	} {
		s := suspicion{self: "b", least: 250 * ms}
		for range slowEchoes - 1 {
			require.False(t, s.judge("leader", c.round, c.voters), name)
		}
		require.Equal(t, c.takes, s.judge("leader", c.round, c.voters), name)
	}
}

func TestTheLeadIsTakenFromASlowLeaderWhileTheThirdMetaIsAway(t *testing.T) {
	slow, lost, agrees := timing{"leader", 600 * ms, ""}, timing{"a", time.Second, ""}, timing{"node", ms, "leader"}
	needs := func(voters int, round ...timing) bool {
		return needsStandIn("leader", round, voters, 250*ms, time.Second)
	}
	require.True(t, needs(3, slow, lost))
	require.True(t, needs(2, slow), "the third has lost its vote")
	require.True(t, needs(5, slow, lost, lost, timing{"c", ms, ""}))
	require.False(t, needs(3, slow, timing{"c", 500 * ms, ""}), "nodes outvote no meta")
	require.False(t, needs(2, timing{"leader", ms, ""}))

	for name, c := range map[string]struct {
		node  timing
		takes bool
	}{
		"its link is full":           {agrees, true},
		"this meta's link is full":   {timing{"other", 500 * ms, "leader"}, false},
		"only the link between them": {timing{"other", ms, ""}, false},
	} {
		for _, voters := range []int{2, 3} {
			s := suspicion{self: "b", least: 250 * ms}
			round := []timing{slow, standIn([]timing{agrees, c.node, agrees})}
			for range slowEchoes - 1 {
				require.False(t, s.judge("leader", round, voters), name)
			}
			require.Equal(t, c.takes, s.judge("leader", round, voters), name)
		}
	}
}

func TestAnAccusationEndsWithOneQuickEchoOrANewLeader(t *testing.T) {
	s := suspicion{self: "b", least: 250 * ms}
	rounds := func(n int, leader string, took time.Duration) string {
		for range n {
			s.judge(leader, []timing{{leader, took, ""}, {"c", ms, ""}}, 3)
		}
		return s.accused()
	}
	require.Equal(t, "a", rounds(slowEchoes, "a", time.Second))
	require.Empty(t, rounds(1, "a", ms))
	require.Empty(t, rounds(slowEchoes-1, "a", time.Second))
	require.Empty(t, rounds(1, "d", time.Second))
}
