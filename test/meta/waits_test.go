package meta

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
	"bulkhead/test/testcluster"
)

// expectWaitFor shows that two running metas on current disks wait for the third, and that they lose nothing by it.
func (c *cluster) expectWaitFor(lost, bug string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	err := c.write(ctx)
	c.Launch(lost)
	c.Restart("node-1")
	c.requireWhole()
	knownbug.Open(c.t, bug, func() error { return err })
}

func TestAMetaThatLosesPowerAsAnotherCrashesComesBack(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
	c.Stop("node-1")
	c.Hook("before-removing-absent-metas", c.names...)
	lost, others := c.awaitSafe()
	c.mustWrite()
	c.Kill(lost, others[0])
	c.reboot(others[0])
	c.Launch(others[0])
	c.expectWaitFor(lost, "one-meta-down-one-restarted-holds-job")
}

func TestAMetaThatWasSilentStandsInForOneThatIsThenLost(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Stop("node-1")
	lost, others := c.awaitSafe()
	prepared := c.timesPrepared(others[1])
	c.Pause(others[0])
	require.Eventually(t, func() bool { return c.timesPrepared(others[1]) > prepared }, patience, 50*time.Millisecond)
	c.mustWrite()
	c.Kill(lost)
	c.Resume(others[0])
	c.expectWaitFor(lost, "meta-that-was-silent-has-no-vote-when-another-is-lost")
}
