package meta

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// drainedCluster has four nodes, of which "d" is drained. Its placer looks only when the test says so.
type drainedCluster struct {
	*placer
	t *testing.T
}

func newDrainedCluster(t *testing.T) drainedCluster {
	c := drainedCluster{&placer{term: electTerm(t, newStore(t))}, t}
	c.server, c.feed = &server{Config: Config{ExpectNodes: 4, Shards: 4}}, newFeed(c.store)
	require.NoError(t, c.feed.load(t.Context()))
	followed := make(chan struct{})
	go func() {
		defer close(followed)
		c.feed.follow(t.Context())
	}()
	t.Cleanup(func() { <-followed })
	c.change(func(tx *kv.Tx) {
		topology.Join(tx, []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}})
	})
	c.look()
	c.change(func(tx *kv.Tx) { topology.MarkBorn(tx, []int{0, 1, 2, 3}) })
	c.drain(true)
	for range 3 {
		c.look()
	}
	require.False(t, c.wanted())
	return c
}

func (c drainedCluster) change(transition func(*kv.Tx)) {
	require.NoError(c.t, c.update(func(tx *kv.Tx) error {
		transition(tx)
		return nil
	}))
}

func (c drainedCluster) drain(on bool) {
	c.change(func(tx *kv.Tx) {
		require.NoError(c.t, topology.Retire(tx, "d", func(n *placement.Node) { n.Draining = on }))
	})
}

func (c drainedCluster) state() *fence.State {
	require.NoError(c.t, c.feed.catchUp(c.t.Context()))
	state, err := c.feed.state()
	require.NoError(c.t, err)
	return state
}

func (c drainedCluster) look() { require.NoError(c.t, c.place(c.state())) }

func (c drainedCluster) wanted() bool {
	return slices.ContainsFunc(c.state().Map.Shards, func(s placement.Shard) bool { return slices.Contains(s.Target, 4) })
}

func TestADrainJustAfterAnUndrainMovesEveryReplica(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t)
	c.drain(false)
	c.look()
	require.True(t, c.wanted())
	c.drain(true)
	c.look()
	require.False(t, c.wanted())
}

func TestAPlanFromBeforeADrainGivesTheNodeNothing(t *testing.T) {
	t.Parallel()
	c := newDrainedCluster(t)
	c.drain(false)
	before := c.state()
	c.drain(true)
	require.NoError(t, c.place(before))
	require.False(t, c.wanted(), "it may have been called drained, and switched off")
}
