package meta

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestFiveMetasBearTwoThatAreLostWhileTheyRejoin(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 5, Nodes: 1, Shards: 2, Hooks: true})
	_, others := c.awaitSafe()
	c.mustWrite()
	lost, third := others[:2], others[2]
	for _, name := range lost {
		c.Kill(name)
		admitted := c.Hook("before-etcd", name)
		c.Launch(name)
		admitted.Reached()
		c.Kill(name)
		admitted.Release()
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for range 20 { // the first few may fall in a term that has yet to end
		require.NoError(t, c.write(ctx))
		c.check()
		time.Sleep(50 * time.Millisecond)
	}

	c.Pause(third)
	c.requireStopped() // two of five confirm nothing
	c.Resume(third)
	c.Launch(lost...)
	c.requireWhole()
}
