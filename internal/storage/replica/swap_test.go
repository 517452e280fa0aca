package replica_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The leader takes one step in a tick, and the ticks are long so that each cut falls between two.
func TestLeaderIsLostJustAfterItEndsASwap(t *testing.T) {
	t.Parallel()
	const begun, ended = 2, 3 // versions, after the one that adds the learner
	for name, restarts := range map[string]bool{"cut off": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, options{nodes: 4, tick: 10 * tick})
			c.mustWrite(0, "a")
			c.target(0, 1, 2, 4)
			c.eventually(func(t *assert.CollectT) {
				require.GreaterOrEqual(t, c.node(1).LoggedMembers(0), uint64(begun))
				require.Contains(t, c.node(1).Status()[0].Voters, nodeID(4))
			})
			c.sever(link{2, 1}, link{3, 1}, link{4, 1})
			c.eventually(func(t *assert.CollectT) {
				require.EqualValues(t, ended, min(c.node(2).LoggedMembers(0), c.node(4).LoggedMembers(0)))
			})
			c.sever(link{1, 2}, link{1, 3}, link{1, 4}) // it hears the answers, and nobody hears of the commit
			c.eventually(func(t *assert.CollectT) { require.Empty(t, c.node(3).Shards()) })
			if restarts {
				c.kill(1)
				c.sever()
				c.start(1)
			}
			c.mustWrite(0, "b")
			c.sever()
			c.expect([]string{"a", "b"}, 1, 2, 4)
		})
	}
}
