package meta

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/test/testcluster"
)

func (c *cluster) giveUp(name string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		require.NoError(collect, c.catalog.GiveUpMeta(c.t.Context(), name))
	}, patience, 50*time.Millisecond)
}

// cutOffTheOthers pauses them, and restarts meta-1. That has all that the node, which is stopped, has seen.
func (c *cluster) cutOffTheOthers() {
	c.Stop("node-1")
	c.Kill("meta-1")
	c.Launch("meta-1")
	c.awaitSafe()
	c.Kill("meta-1")
	c.Pause("meta-2", "meta-3")
	c.Launch("meta-1")
}

// goOnAlone gives up the others, and has the node confirm a write.
func (c *cluster) goOnAlone() {
	c.Launch("node-1")
	c.giveUp("meta-2")
	c.giveUp("meta-3")
	require.NoError(c.t, c.Local.Await(c.t.Context(), c.Member("node-1")))
	c.exec("CREATE DATABASE confirmed")
}

func TestMetasThatWereGivenUpBehindACutStopOnceItHeals(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.cutOffTheOthers()
	c.goOnAlone()
	c.Resume("meta-2", "meta-3")
	c.await("they have joined it, or wait for the operator", func(metas []catalog.MetaStatus) bool {
		return metas[0].Elected && !slices.ContainsFunc(metas, func(m catalog.MetaStatus) bool {
			return !m.Foreign && !slices.Equal(m.Cluster.Eras, metas[0].Cluster.Eras)
		})
	})
}

// The call is the one that give-up-meta makes once it has failed to reach the meta itself.
func TestAMetaThatOnlyANodeReachesCannotBeGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Kill("meta-3")
	require.Eventually(t, func() bool {
		reached, _ := metarpc.Sight.Call(t.Context(), c.config.Client, c.Member("node-1").Advertise, c.config.Metas[1])
		return reached == "meta-2"
	}, patience, 50*time.Millisecond)
	_, err := metarpc.GiveUp.Call(t.Context(), c.config.Client, c.config.Metas[0], "meta-2")
	require.ErrorContains(t, err, "reaches it")
}

// The two sides of the cut are paused in turn. To the pair that looks like one meta that is down, which they must bear.
func TestMetasThatWereGivenUpBehindACutServeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.cutOffTheOthers()
	c.giveUp("meta-2")
	require.ErrorContains(t, c.catalog.GiveUpMeta(t.Context(), "meta-3"), "nothing is heard of node-1")
	metas := c.await("meta-1 answers", func(metas []catalog.MetaStatus) bool { return metas[0].Live })
	require.Equal(t, []string{"meta-2"}, metas[0].GivenUp)

	c.goOnAlone()
	c.Kill("node-1")
	c.Pause("meta-1")
	c.Resume("meta-2", "meta-3")
	c.Launch("node-1")
	require.ErrorContains(t, c.Local.Await(t.Context(), c.Member("node-1")), "the catalog is behind")
	c.Wipe("node-1")
	c.Launch("node-1")
	c.awaitLog("node-1", "they may have gone on with meta-1")
}

func TestTheLastMetaServesNobodyWhileANodeMayFollowTheOthers(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 1, Shards: 2, Hooks: true})
	c.cutOffTheOthers()
	founding := c.Hook("before-etcd", "meta-1")
	c.Launch("node-1")
	c.giveUp("meta-2")
	c.giveUp("meta-3")
	c.Freeze("node-1")
	founding.Release()
	c.await("it waits for the node", func(metas []catalog.MetaStatus) bool {
		return strings.Contains(metas[0].Refusal, "waits for node-1")
	})
	require.ErrorContains(t, c.touch(), "waits for node-1")
	c.Resume("node-1")
	require.Eventually(t, func() bool { return c.touch() == nil }, patience, 50*time.Millisecond)
}

func TestAMetaWhoseFlagsLeaveTheOthersOutWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.cutOffTheOthers()
	c.Kill("meta-1")
	all := c.Local.Members
	c.Local.Members = []*local.Member{c.Member("meta-1"), c.Member("node-1")}
	c.Launch("meta-1")
	c.Local.Members = all
	c.await("it waits for the node", func(metas []catalog.MetaStatus) bool { return metas[0].AwaitsNodes })
	require.ErrorContains(t, c.touch(), "waits for node-1")
	c.mustChange("give-up-meta", "meta-3", "--yes", "--silent-nodes-are-off")
	require.Eventually(t, func() bool { return c.touch() == nil }, patience, 50*time.Millisecond)
}

func (c *cluster) awaitGivenUp(name string, by ...int) {
	c.await(name+" is given up", func(metas []catalog.MetaStatus) bool {
		return !slices.ContainsFunc(by, func(i int) bool { return !metas[i].Quorate || !slices.Contains(metas[i].GivenUp, name) })
	})
}

func TestAMetaThatStartsLaterLearnsOfAGiveUp(t *testing.T) {
	for told, later := range map[string]string{"meta-1": "meta-2", "meta-2": "meta-1"} { // one of them founds the catalog again
		t.Run(told, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3)
			c.Stop("node-1")
			c.Pause("meta-1", "meta-2", "meta-3")
			c.Kill("meta-1", "meta-2", "meta-3")
			c.Launch(told)
			require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-3") == nil }, patience, 50*time.Millisecond)
			c.Launch(later)
			c.awaitGivenUp("meta-3", 0, 1)
		})
	}
}

func TestAGiveUpOutlastsTheReturnOfAMajority(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Stop("node-1")
	c.Kill("meta-3")
	c.Pause("meta-2")
	c.await("there is no leader", func(metas []catalog.MetaStatus) bool { return metas[0].Live && !metas[0].Quorate })
	require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-3") == nil }, patience, 50*time.Millisecond)
	c.Resume("meta-2")
	c.awaitGivenUp("meta-3", 0, 1)
}

func TestAGiveUpThatIsPassedOnLateSparesTheReplacement(t *testing.T) {
	t.Parallel()
	passOnAGiveUpLate(t, false)
}

func TestAGiveUpThatIsPassedOnLateSparesAReplacementThatHasLostItsVote(t *testing.T) {
	t.Parallel()
	passOnAGiveUpLate(t, true)
}

func passOnAGiveUpLate(t *testing.T, afterItsRemoval bool) {
	c := start(t, 5)
	others := []string{"meta-2", "meta-3", "meta-4"}
	c.Stop("node-1")
	c.Wipe("meta-5")
	c.Pause(others...)
	c.await("there is no leader", func(metas []catalog.MetaStatus) bool { return metas[0].Live && !metas[0].Quorate })
	giveUp := func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-5") == nil }
	require.Eventually(t, giveUp, patience, 50*time.Millisecond)
	c.Pause("meta-1")
	c.Resume(others...)
	c.await("one is elected", func(metas []catalog.MetaStatus) bool { return slices.ContainsFunc(metas, isElected) })
	require.Eventually(t, giveUp, patience, 50*time.Millisecond)
	isGivenUp := func(m catalog.MetaStatus) bool { return len(m.GivenUp) > 0 }
	c.Launch("meta-5")
	c.await("the replacement counts", func(metas []catalog.MetaStatus) bool {
		return metas[4].Quorate && !slices.ContainsFunc(metas, isGivenUp)
	})
	removals := func() (count int) {
		for _, name := range others {
			count += strings.Count(c.Log(name), `until it returns","member":"`+name+`","name":"meta-5","error":null`)
		}
		return count
	}
	before := removals()
	c.Kill("meta-5")
	if afterItsRemoval {
		c.await("the replacement has lost its vote", func([]catalog.MetaStatus) bool { return removals() > before })
	}
	c.Resume("meta-1")
	c.await("meta-1 follows a leader", func(metas []catalog.MetaStatus) bool { return metas[0].Quorate })
	time.Sleep(3 * time.Second) // for it to pass the give-up on
	c.await("nobody is given up", func(metas []catalog.MetaStatus) bool { return !slices.ContainsFunc(metas, isGivenUp) })
}
