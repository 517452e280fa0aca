package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestFollowersReadEveryConfirmedWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	var want []string
	for i := range 50 {
		want = append(want, fmt.Sprint(i))
		c.mustWrite(0, want[i])
		c.expect(want, nodeID(1+i%3))
	}
}

func TestOneAndTwoNodeClustersRestart(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]nodeID{{1}, {1, 2}} {
		c := newCluster(t, options{nodes: len(nodes)})
		c.mustWrite(0, "a")
		c.kill(1)
		c.start(1)
		c.expect([]string{"a"}, nodes...)
	}
}

func (c *cluster) awaitSleep() {
	c.Helper()
	c.eventually(func(t *assert.CollectT) {
		for _, id := range c.running() {
			for _, status := range c.node(id).Status() {
				require.True(t, status.Asleep)
			}
		}
	})
}

func TestRequestReplacesALeaderThatDiedAsleep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.awaitSleep()
	c.isolate(1) // silently, as when a machine loses power
	c.expect([]string{"a"}, 3)
}

func TestLostLeaseReplacesALeaderThatDiedAsleep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.awaitSleep()
	c.isolate(1)
	c.expire(1)
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(2).Leads(0) || c.node(3).Leads(0)) })
	c.kill(1)
	c.awaitSleep()
}

func TestCutOffLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	for name, links := range map[string][]link{
		"cannot send": {{1, 2}, {1, 3}},
		"cannot hear": {{2, 1}, {3, 1}},
		"both":        {{1, 2}, {1, 3}, {2, 1}, {3, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, options{})
			c.mustWrite(0, "a")
			c.awaitSleep()
			c.sever(links...)
			c.eventually(func(t *assert.CollectT) {
				_, err2 := c.node(2).Propose(c.Context(), 0, []byte("b"), nil)
				_, err3 := c.node(3).Propose(c.Context(), 0, []byte("b"), nil)
				if err2 != nil && err3 != nil {
					_ = c.node(1).ReadBarrier(c.Context(), 0) // as a client of the old leader would
					t.FailNow()
				}
			})
			require.Error(t, c.node(1).ReadBarrier(t.Context(), 0), "the old leader must not serve a stale read")
			c.sever()
			c.converge()
			c.expect([]string{"a", "b"}, 1, 2, 3)
		})
	}
}

func TestUnconfirmedWriteOfAnOldLeaderIsDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	c.isolate(1)
	_, err := c.node(1).Propose(t.Context(), 0, []byte("orphan"), nil)
	require.True(t, fault.Is(err, fault.Unavailable, fault.NotLeader), err)
	c.mustWrite(0, "b")
	c.sever()
	c.expect([]string{"a", "b"}, 1, 2, 3)
}

func TestSlowShardStallsNoOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{shards: 4})
	resume := make(chan struct{})
	var held atomic.Bool
	for _, id := range c.running() {
		c.node(id).machine.intercept(func(shard int) error {
			if shard == 0 {
				held.Store(true)
				<-resume
			}
			return nil
		})
	}
	slow := make(chan error)
	go func() {
		_, err := c.write(t.Context(), 0, "slow")
		for fault.Is(err, fault.Unavailable) { // a busy machine holds elections
			_, err = c.write(t.Context(), 0, "slow")
		}
		slow <- err
	}()
	require.Eventually(t, held.Load, patience, tick)
	for i := range 20 {
		c.mustWrite(3, fmt.Sprint(i))
	}
	require.Len(t, c.read(2, 3), 20)
	close(resume)
	require.NoError(t, <-slow)
	require.Contains(t, c.read(2, 0), "slow")
}

func TestLeaderThatCannotApplyHandsOverAndCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.node(1).machine.intercept(func(int) error { return errors.New("no space left") })
	c.mustWrite(0, "a")
	require.Contains(t, c.node(1).Status()[0].Problem, "no space left")
	require.Error(t, c.node(1).ReadBarrier(t.Context(), 0))
	c.node(1).machine.intercept(nil)
	c.converge()
	c.expect([]string{"a"}, 1, 2, 3)
}

func TestProposalsEndWhileNoReplicaCanApply(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	for _, id := range c.running() {
		c.node(id).machine.intercept(func(int) error { return errors.New("a damaged block") })
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := c.write(ctx, 0, "a")
	require.True(t, fault.Is(err, fault.Unavailable), "%v", err)
	c.eventually(func(t *assert.CollectT) {
		for _, id := range c.running() {
			require.Contains(t, c.node(id).Status()[0].Problem, "a damaged block")
		}
	})
	c.refuses()

	for _, id := range c.running() {
		c.node(id).machine.intercept(nil)
	}
	c.mustWrite(0, "b")
	c.expect([]string{"a", "b"}, 1, 2, 3)
}

func TestReadsDoNotMultiplyWhatALaggingFollowerIsSent(t *testing.T) {
	t.Parallel()
	const size, reads, rounds = 200 << 10, 300, 6
	c := newCluster(t, options{tick: 5 * tick}) // probes are rationed by ticks
	var commands []string
	for round := range rounds {
		leader, former := nodeID(2-round%2), nodeID(1+round%2)
		slow := link{leader, 3}
		before := c.count(slow, 0)
		c.sever(slow, link{former, 3})
		c.target(0, leader, former, 3) // a new leader must probe for the follower's place
		c.eventually(func(t *assert.CollectT) { require.True(t, c.node(leader).Leads(0)) })
		commands = append(commands, strings.Repeat(fmt.Sprint(round), size))
		c.mustWrite(0, commands[round])
		for range reads {
			_ = c.node(leader).ReadBarrier(t.Context(), 0) // only its heartbeats matter
		}
		c.sever()
		c.expect(commands, 3)
		require.Less(t, c.count(slow, 0)-before, 10*size)
	}
}

// The ticks are so long that Raft's own timeout would outlast the test's patience.
func TestFollowerThatIsAheadOfTheSuccessorStandsAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{tick: patience / 10})
	c.sever(link{1, 2})
	c.mustWrite(0, "a")
	c.kill(1)
	c.mustWrite(0, "b")
	c.expect([]string{"a", "b"}, 2, 3)
}

// Each vote takes longer to write than the longest election timeout.
func TestSlowDisksElectALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	for _, id := range c.running() {
		c.node(id).SlowLog(25 * tick)
	}
	c.kill(1)
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(2).Leads(0) || c.node(3).Leads(0)) })
}

// A wake makes an eager replica ask for votes again, and a request for a vote wakes the others. Each round of that began
// before the last one's answers had passed the log, and had more messages.
func TestAskingForVotesAndWakingDoNotFeedEachOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{tick: 10 * tick})
	c.mustWrite(0, "a")
	c.awaitSleep()
	for _, id := range c.running() {
		c.node(id).SlowLog(15 * tick)
	}
	carried := func() int { return c.count(link{2, 3}, 0) + c.count(link{3, 2}, 0) }
	c.isolate(1)
	before, began := carried(), time.Now()
	c.node(2).LoseLeader(0)
	c.node(3).LoseLeader(0)
	time.Sleep(3 * c.options.tick)
	const perTick = 1 << 10 // several times what an election takes
	require.Less(t, carried()-before, perTick*int(time.Since(began)/c.options.tick))
}

// A follower holds an append back while it fetches the files, and may have a new leader by the time that it answers.
func TestLateAnswerToAnEarlierTermCostsNoSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	before := c.node(3).machine.installed()
	c.isolate(3)
	c.target(0, 2, 1, 3) // a new leader knows nothing of node 3's log
	c.mustWrite(0, "b")
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(2).HearLateAnswer(0, 3)) })
	c.sever()
	c.expect([]string{"a", "b"}, 3)
	require.Equal(t, before, c.node(3).machine.installed())
}

// Each write takes longer than Raft allows for a transfer, and the next has always begun.
func TestSlowDisksHandOverUnderTraffic(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for _, id := range c.running() {
		c.node(id).SlowLog(14 * tick)
	}
	writers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(tick / 2) {
			writers.Go(func() { _, _ = c.node(1).Propose(ctx, 0, []byte("a"), nil) })
		}
	})
	c.eventually(func(t *assert.CollectT) { require.NotEmpty(t, c.node(2).machine.state(0).Commands) })
	c.target(0, 2, 1, 3)
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(2).Leads(0)) })
}
