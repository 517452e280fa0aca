package replica_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/replica"
)

// Raft hears of a batch only once all of it is applied, and a campaign reads the log from there.
func TestCampaignHalfwayThroughABatchFindsItsLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	reached, proceed := make(chan struct{}, 3), make(chan struct{})
	c.node(3).machine.intercept(func(int) error {
		reached <- struct{}{}
		<-proceed
		return nil
	})
	c.mustWrite(0, "a")
	<-reached
	c.mustWrite(0, "file", c.stage(1, small))
	c.mustWrite(0, "b")
	time.Sleep(20 * tick) // both are queued behind "a", as one batch
	for range 2 {
		proceed <- struct{}{}
		<-reached
	}
	c.node(3).machine.intercept(nil)
	time.Sleep(60 * tick) // logs are truncated, while "b" is still being applied
	c.kill(1, 2)
	_ = c.node(3).ReadBarrier(t.Context(), 0) // wakes it, and outlasts an election timeout
	close(proceed)
	c.start(1, 2)
	c.expect([]string{"a", "file", "b"}, 1, 2, 3)
}

// After a crash the entries above the Machine's last sync run again, and may read the files that it held then.
func TestFileStaysUntilTheCommandThatFreedItIsDurable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "hold", c.stage(1, small))
	synced := func(t require.TestingT) []replica.File {
		stored, err := openToy(c.node(3).machine.path)
		require.NoError(t, err)
		return stored.state(0).Files
	}
	c.eventually(func(t *assert.CollectT) { require.NotEmpty(t, synced(t)) }) // and so the entry leaves the log
	c.mustWrite(0, "free")
	c.awaitFiles(0, 3)
	require.Empty(t, synced(t))
}

func TestAMemberThatWasLongAwayGetsOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	history := strings.Repeat("x", 4<<20)
	c.mustWrite(0, history)
	c.expect([]string{history}, 3)
	c.kill(3)
	c.expire(3)
	c.mustWrite(0, "tonight", c.stage(1, small))
	for _, id := range []nodeID{1, 2} {
		c.eventually(func(t *assert.CollectT) { require.True(t, c.node(id).Age()) })
	}
	time.Sleep(100 * tick) // for several rounds of truncation

	sent := func() int { return c.count(link{1, 3}, 0) + c.count(link{2, 3}, 0) }
	before := sent()
	c.start(3)
	c.expect([]string{history, "tonight"}, 3)
	require.Less(t, sent()-before, 1<<20)
}

func TestALoggedFileThatTheStoreSharesCostsNoRoom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(3)
	file := c.stage(1, large)
	c.mustWrite(0, "tonight", file)
	c.expect([]string{"a", "tonight"}, 1)
	require.False(t, c.node(1).CanKeepLogs(file.Size/2))
	require.NoError(t, os.Link(c.node(1).FilePath(0, file), filepath.Join(t.TempDir(), "linked")))
	require.True(t, c.node(1).CanKeepLogs(file.Size/2))
}

func TestASweepKeepsNoLogForAMemberThatIsLongAway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(3)
	c.expire(3)
	c.mustWrite(0, "deleted since", c.stage(1, small))
	c.expect([]string{"a", "deleted since"}, 1, 2)
	for _, id := range []nodeID{1, 2} {
		require.NotZero(t, c.node(id).LoggedFiles(0)) // a write that was repeated names it twice
		c.eventually(func(t *assert.CollectT) {
			c.node(id).Age() // again, since the wait begins anew when a member hears what all others have
			c.node(id).SweepLogsSoon(24 * time.Hour)
			require.Zero(t, c.node(id).LoggedFiles(0))
		})
	}
	c.start(3)
	c.expect([]string{"a", "deleted since"}, 3)
}
