package replica_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The others may have such an entry, and commit it under a leader that has announced nothing.
func TestALeaderWithAnUncommittedEntryIsNotSettled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{tick: 5 * tick})
	c.mustWrite(0, "a")
	leader := c.node(c.node(1).Leader(0))
	c.eventually(func(t *assert.CollectT) {
		_, settled := leader.Tenure(0)
		require.True(t, settled)
	})
	c.isolate(leader.Leader(0))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := leader.Propose(ctx, 0, []byte("b"), nil)
	require.Error(t, err)
	_, settled := leader.Tenure(0)
	require.False(t, settled)
}
