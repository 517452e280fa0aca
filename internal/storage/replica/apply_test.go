package replica_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Its process answers pings and writes its log, as when its store waits for a flush.
func TestALeaderThatAppliesNothingSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 1, 2, 3)
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(1).Leads(0)) })
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	c.node(1).machine.intercept(func(int) error {
		<-held
		return nil
	})
	c.mustWrite(0, "b")
	require.False(t, c.node(1).Leads(0))
	c.eventually(func(t *assert.CollectT) {
		require.Equal(t, "it applies nothing of its log", c.node(1).Status()[0].Problem)
	})

	release()
	c.eventually(func(t *assert.CollectT) {
		require.Empty(t, c.node(1).Status()[0].Problem)
		require.True(t, c.node(1).Leads(0))
	})
	require.Contains(t, c.read(1, 0), "b")
}
