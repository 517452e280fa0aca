package replica_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReplicaThatAwaitsItsCopyVotesAgainOnceItsLeaderIsGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "before")
	c.read(1, 0)
	var asked, allowed atomic.Bool
	c.node(1).BeforeCopy(func(context.Context, int, []nodeID) error {
		if asked.Store(true); !allowed.Load() {
			return errors.New("not yet")
		}
		return nil
	})
	c.kill(2, 3)
	c.wipe(2, 3)
	c.start(2, 3)
	c.eventually(func(t *assert.CollectT) {
		require.True(t, asked.Load())
		require.Equal(t, []nodeID{1, 1}, []nodeID{c.node(2).Leader(0), c.node(3).Leader(0)})
	})
	c.isolate(1)
	c.eventually(func(t *assert.CollectT) { require.Zero(t, c.node(1).Leader(0)) })
	c.sever()
	allowed.Store(true)
	c.mustWrite(0, "after")
}
