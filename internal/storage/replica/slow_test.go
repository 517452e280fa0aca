package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tellSlow gives some nodes the metas' verdict on another, as if that could not get it over its link.
func (c *cluster) tellSlow(slow nodeID, hearers ...nodeID) {
	for _, id := range hearers {
		layout, _ := directory{c, id}.Map()
		n := layout.Nodes[slow]
		n.Slow = true
		layout.Nodes[slow] = n
		c.node(id).SetLayout(layout)
	}
}

// writeUntil keeps shard 0 awake, and returns what it wrote.
func (c *cluster) writeUntil(done func(written int) bool) (commands []string) {
	c.eventually(func(t *assert.CollectT) {
		commands = append(commands, fmt.Sprint(len(commands)))
		c.mustWrite(0, commands[len(commands)-1])
		require.True(t, done(len(commands)))
	})
	return commands
}

func TestFollowersDeposeASlowLeaderThatDoesNotHandOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{tick: 5 * tick})
	c.tellSlow(1, 2, 3)
	commands := c.writeUntil(func(int) bool { return c.node(2).Leads(0) || c.node(3).Leads(0) })
	c.expect(commands, 1, 2, 3)
}

func TestSlowLeaderGoesOnWhileAMajorityNeedsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.kill(3) // which keeps its lease
	c.tellSlow(1, 2)
	c.expect(c.writeUntil(func(written int) bool { return written == 50 }), 1, 2)
}
