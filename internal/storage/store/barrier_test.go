package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABarrierCountsOnlyForWhatWasHeardBeforeIt(t *testing.T) {
	var b barriers
	meets := func(era string, shard int, n need) bool {
		met, _ := b.check(era, shard, standing{}, n)
		return met
	}
	met, pass := b.check("first", 0, standing{}, need{at: 10, lastChange: 5})
	require.False(t, met)
	require.False(t, meets("first", 1, need{at: 20, lastChange: 15}))
	require.False(t, meets("first", 0, need{at: 10, lastChange: 5}), "the barrier is still running")
	pass()
	require.True(t, meets("first", 0, need{at: 20, lastChange: 10}))
	require.False(t, meets("first", 0, need{at: 20, lastChange: 11}))
	require.False(t, meets("first", 1, need{at: 10, lastChange: 5}))
	require.False(t, meets("second", 0, need{at: 10, lastChange: 5}))
}

func TestALeaderNeedsNoBarrierUntilAnotherHasAnnouncedItself(t *testing.T) {
	var b barriers
	meets := func(is standing, n need) bool {
		met, _ := b.check("era", 0, is, n)
		return met
	}
	leader := standing{settled: true}
	met, pass := b.check("era", 0, leader, need{at: 10, lastChange: 5, lastLead: 3})
	require.False(t, met)
	pass()
	require.True(t, meets(leader, need{at: 30, lastChange: 25, lastLead: 3}))
	require.False(t, meets(leader, need{at: 30, lastChange: 25, lastLead: 11}))
	require.False(t, meets(leader, need{at: 30, lastChange: 25}), "a cluster of version 6 has no announcements")
	require.False(t, meets(standing{}, need{at: 30, lastChange: 25, lastLead: 3}))
}
