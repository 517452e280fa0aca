package replica_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limitedCluster holds more than a node may copy in a burst, under a limit at which the rest would take an hour.
func limitedCluster(t *testing.T) (*cluster, *atomic.Int64) {
	t.Parallel()
	limit := new(atomic.Int64)
	limit.Store(1000)
	c := newCluster(t, options{nodes: 4, tick: 3 * tick, copyLimit: limit.Load})
	for range 20 {
		c.mustWrite(0, strings.Repeat("x", 1<<20))
	}
	return c, limit
}

func TestACopyKeepsToTheLimitUntilThatIsLifted(t *testing.T) {
	c, limit := limitedCluster(t)
	c.target(0, 1, 2, 4)
	sent := func() int { return c.count(link{1, 4}, 0) + c.count(link{2, 4}, 0) + c.count(link{3, 4}, 0) }
	c.eventually(func(t *assert.CollectT) { require.Greater(t, sent(), 15<<20) })
	time.Sleep(time.Second)
	require.Empty(t, len(c.node(4).machine.state(0).Commands))
	limit.Store(0)
	c.converge()
}

func TestACopyThatAMajorityNeedsIgnoresTheLimit(t *testing.T) {
	c, _ := limitedCluster(t)
	c.read(1, 0)
	c.kill(2, 3)
	c.wipe(2, 3)
	c.start(2, 3)
	c.mustWrite(0, "after")
}
