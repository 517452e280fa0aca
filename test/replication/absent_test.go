package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

// A paused zone stands for one that runs on behind a cut.
func TestNodesAndMetasRestartWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			c := start(t, testcluster.Options{Metas: 3, Shards: 3})
			c.sourceRows = 5000
			c.exec(1, c.source())
			putOldBack := c.copyFolders("node-2", "meta-2")
			c.awaitRest(1)
			leave, comeBack := c.Kill, c.Launch
			if paused {
				leave, comeBack = c.Pause, c.Resume
			}
			timesSpared := func() int { return strings.Count(c.Log("meta-1"), `"absent":["meta-3"]`) }
			before := timesSpared()
			leave("node-3", "meta-3")
			require.Eventually(t, func() bool { return timesSpared() > before }, patience, 50*time.Millisecond)
			for _, restart := range []func(){
				func() { c.Restart("node-2", "meta-2") },
				putOldBack,
				func() { c.Wipe("node-2", "meta-2"); c.Launch("node-2", "meta-2") },
			} {
				c.insertRows(1)
				c.exec(1, c.source())
				began := time.Now()
				restart()
				rows, lost := c.countOrLoss()
				require.NoError(t, lost)
				require.Equal(t, c.imported+len(c.inserted), rows)
				t.Logf("the table was read %v after the restart", time.Since(began))
				c.awaitStatus(1, func(t *assert.CollectT, r health.Report) { require.True(t, r.Serving) })
			}
			comeBack("node-3", "meta-3")
			c.awaitRest(1)
			c.Kill("node-1", "meta-1")
			c.verify(3)
		})
	}
}

func TestStatusNamesTheNodeThatAPowerCutHasLeftDown(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 2})
	c.insertRows(1)
	c.Pause(threeNodes...)
	c.cutPower(threeNodes...)
	c.Restart("node-1", "node-2")
	c.awaitProblem(1, "2 shards have restarted, and wait for node-3. Start it, or if it is lost for good, run bulkhead give-up node-3 --yes")
	c.giveUp(1, "node-3")
	c.verify(1)
}
