package replica_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *cluster) hasCutOff(node, peer nodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.cutoffs[node][peer]) > 0
}

func TestSurvivorsRestartInTurnBesideAnAbsentReplica(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"current", "old", "empty"} {
		for _, absence := range []string{"dead", "behind a cut"} {
			t.Run(fmt.Sprint(disk, " disk, ", absence), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, options{})
				restore := map[nodeID]func(){}
				for _, id := range []nodeID{2, 3} {
					c.kill(id)
					restore[id] = c.backUp(id)
					c.start(id)
					c.converge()
				}
				c.mustWrite(0, "before")
				c.expect([]string{"before"}, 2, 3)
				c.isolate(1) // the leader
				if absence == "dead" {
					c.kill(1)
				}
				c.expire(1)
				tr := c.startTraffic()
				for _, id := range []nodeID{2, 3, 2} {
					tr.awaitProgress()
					c.eventually(func(t *assert.CollectT) { require.True(t, c.hasCutOff(id, 1)) })
					c.kill(id)
					switch disk {
					case "old":
						restore[id]()
					case "empty":
						c.wipe(id)
					}
					c.start(id)
					c.read(id, 0)
				}
				c.sever()
				if absence == "behind a cut" {
					c.read(1, 0)
					c.kill(1)
				}
				c.start(1)
				c.converge()
				tr.check(1, 2, 3)
			})
		}
	}
}

func TestAReplicaThatStoppedCleanlyNeedsNoPeerThatIsLostMeanwhile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.stop(2)
	c.mustWrite(0, "b")
	c.kill(1)
	c.start(2)
	c.expect([]string{"a", "b"}, 2, 3)
}

func TestACutoffDoesNotExcuseADiskThatLacksWhatCameBeforeIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.isolate(3)
	c.mustWrite(0, "a")
	c.kill(1)
	c.stop(2)
	require.True(t, c.hasCutOff(2, 1))
	c.wipe(2)
	c.sever()
	c.start(2)
	c.refuses()
	c.start(1)
	c.expect([]string{"a"}, 1, 2, 3)
}
