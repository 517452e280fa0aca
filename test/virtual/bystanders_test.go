//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// A unique entry lies on another shard than its row, and that one cannot tell whose row has changed.
func TestAWriteToACorrectedRowCostsTheOtherBatchesOfItsTickNoJob(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneIsAJob()()
		for id := range 6 {
			k.load(fmt.Sprintf("%d,a%[1]d,0", id), "")
			release := testhook.Set("before-prepare")
			all := k.together(k.batch(fmt.Sprintf("%d,b%[1]d,1", id), replacing), k.batch(fmt.Sprintf("1%d,c%[1]d,2", id), ""))
			time.Sleep(moment)
			execute(k.T, k.db, fmt.Sprintf("UPDATE t SET code = 'w%d' WHERE id = %[1]d", id))
			release()
			time.Sleep(time.Second)
			require.Zero(k, k.Logged("cause=corrupt"))
			k.succeeds(all[0])
			k.succeeds(all[1])
		}
		require.Equal(k, 6, count(k.T, k.db, "SELECT COUNT(*) FROM t WHERE code = CONCAT('b', id) AND n = 1"))
	})
}

func TestADrainedNodeLoadsNoBatches(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 4}, func(t *testing.T, c *Cluster) {
		testhook.Set("always-group")
		k := newTicking(t, c)
		for i, node := range c.Nodes {
			k.db = c.Nodes[(i+1)%4].DB("d")
			execute(t, k.db, fmt.Sprintf("DRAIN NODE '%s'", node.Name))
			time.Sleep(30 * time.Second)
			release := testhook.Set("before-group-publish")
			loading := k.sendOn(k.db, k.batch(fmt.Sprintf("%d,a%[1]d,0", i), ""))
			node.Kill()
			release()
			began := time.Now()
			k.succeeds(loading)
			require.Less(t, time.Since(began), moment, "its loader was switched off")
			node.Start()
			c.AwaitServing()
			execute(t, k.db, fmt.Sprintf("UNDRAIN NODE '%s'", node.Name))
		}
		require.Equal(t, len(c.Nodes), k.Logged("loaded as one"))
		require.Zero(t, k.Logged("a tick has failed"))
	})
}
