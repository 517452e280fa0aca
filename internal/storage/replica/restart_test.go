package replica_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/replica/raftlog"
)

// forgetful sets up the classic loss: "b" is confirmed by nodes 1 and 2 alone, then node 1
// dies and node 2 comes back without it. Nodes 2 and 3 are a majority that has never seen "b".
func forgetful(t *testing.T, emptyDisk bool) *cluster {
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	c.kill(2)
	restore := c.backUp(2)
	c.start(2)
	c.converge()
	c.isolate(3)
	c.mustWrite(0, "b")
	c.kill(1, 2)
	if restore(); emptyDisk {
		c.wipe(2)
	}
	c.sever()
	c.start(2)
	return c
}

func TestForgetfulDiskLosesNoConfirmedWrite(t *testing.T) {
	t.Parallel()
	for name, emptyDisk := range map[string]bool{"old copy": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := forgetful(t, emptyDisk)
			c.refuses()
			c.eventually(func(t *assert.CollectT) { require.Contains(t, c.node(2).Status()[0].Problem, "waits for [node-1]") })
			c.start(1)
			c.converge()
			c.expect([]string{"a", "b"}, 1, 2, 3)
		})
	}
}

// The leader remembers that node 2 has "b". Its next heartbeat would commit past the end of node 2's log.
func TestOldDiskRejoinsALeaderThatRemembersMore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(2)
	restore := c.backUp(2)
	c.start(2)
	c.mustWrite(0, "b")
	c.expect([]string{"a", "b"}, 2)
	c.kill(2)
	restore()
	c.start(2)
	c.converge()
	c.kill(1)
	c.expect([]string{"a", "b"}, 2, 3)
}

// The commit index is not synced, and cannot rise again until the others have a snapshot.
func TestLastDiskThatHasAppliedPastItsCommitIndexRebuildsTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 3)
	require.NoError(t, c.node(3).machine.Sync())
	c.kill(1, 2, 3)
	c.wipe(1, 2)
	logs, err := raftlog.Open(vfs.Default, filepath.Join(c.dir(3), "log"), 0, nil)
	require.NoError(t, err)
	log := logs.New(0, new(sync.Mutex))
	require.NoError(t, log.Load(func(*pb.Entry) error { return nil }))
	log.Commit = log.Base.Index
	log.Save(func() {})
	require.NoError(t, errors.Join(logs.Sync(t.Context()), logs.Close()))
	c.start(1, 2, 3)
	c.expect([]string{"a"}, 1, 2, 3)
}

func TestEmptyDiskIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{shards: 3})
	c.mustWrite(0, "a")
	for _, id := range c.running() {
		c.kill(id)
		c.wipe(id)
		c.start(id)
		c.converge()
	}
	c.expect([]string{"a"}, 1, 2, 3)
}

func TestAfterAllRestartTheMostAdvancedLeads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(1)
	c.mustWrite(0, "b")
	c.kill(2, 3)
	c.wipe(2)
	c.start(1, 2)
	c.refuses()
	c.start(3)
	c.converge()
	c.expect([]string{"a", "b"}, 1, 2, 3)
}

// Only node 1 can be elected, and it is held up for far longer than the others wait for a leader.
func TestRestartedReplicasDoNotOutrunASlowElection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(1, 2, 3)
	c.wipe(2, 3)
	c.sever(link{1, 2}, link{1, 3})
	c.start(1, 2, 3)
	terms := func() [2]uint64 { return [2]uint64{c.node(2).Status()[0].Term, c.node(3).Status()[0].Term} }
	c.eventually(func(t *assert.CollectT) { require.NotContains(t, terms(), uint64(0)) })
	joined := terms()
	time.Sleep(200 * tick)
	require.Equal(t, joined, terms())
	c.node(1).SlowLog(50 * tick)
	c.sever()
	c.expect([]string{"a"}, 2, 3)
}

func TestTotalLossIsAnError(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.kill(1, 2, 3)
	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.eventually(func(t *assert.CollectT) {
		for _, id := range c.running() {
			err := c.node(id).ReadBarrier(c.Context(), 0)
			require.True(t, fault.Is(err, fault.Corrupt), err)
			require.ErrorContains(t, err, "shard 0 is lost")
		}
	})
}

func TestDataOlderThanItsLogIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	big := strings.Repeat("x", 2<<20) // worth a truncation
	c.mustWrite(0, big)
	data := filepath.Join(c.dir(3), "toy")
	c.eventually(func(t *assert.CollectT) { require.FileExists(t, data) })
	c.mustWrite(0, "b")
	c.kill(3)
	require.NoError(t, os.Remove(data))
	c.start(3)
	c.expect([]string{big, "b"}, 3)
}

func TestGivenUpMemberIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{nodes: 4})
	c.mustWrite(0, "a")
	c.kill(1, 2)
	c.start(2)
	c.refuses()
	c.giveUp(1)
	c.target(0, 2, 3, 4)
	c.converge()
	c.expect([]string{"a"}, 2, 3, 4)
}

func TestLastSurvivorContinuesOnceTheRestAreGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{nodes: 5})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 3)
	c.kill(1, 2)
	c.giveUp(1)
	c.target(0, 3, 4, 5)
	c.refuses()
	c.giveUp(2)
	c.converge()
	c.mustWrite(0, "b")

	// The two that were given up are a majority of the old group, and must not revive it.
	c.start(1, 2)
	for _, id := range []nodeID{1, 2} {
		_, err := c.node(id).Propose(t.Context(), 0, []byte("revived"), nil)
		require.True(t, fault.Is(err, fault.NotLeader), err)
		require.Error(t, c.node(id).ReadBarrier(t.Context(), 0))
		require.NotZero(t, c.node(id).Status()[0].Commit, "a node that was given up has erased its log")
	}
	c.expect([]string{"a", "b"}, 3, 4, 5)
}

func TestReachedNamesTheTermOfTheLastCommittedEntry(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.eventually(func(t *assert.CollectT) {
		status, reached := c.node(2).Status()[0], c.node(2).Reached()[0]
		require.Equal(t, []uint64{status.Term, status.Commit}, []uint64{reached.Term, reached.Index})
	})
}
