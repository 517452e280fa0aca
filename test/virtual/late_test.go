//go:build testhooks

package virtual

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

const passedOver = "so others will lead its shards"

// lateFleet is large enough for relays, and for one node to be crowded. Each batch reaches every shard.
type lateFleet struct {
	*ticking
	loaded int
	// release lets batches become jobs.
	release func()
}

const lateRows = 400

func withLateFleet(t *testing.T, play func(f *lateFleet)) {
	t.Parallel()
	Test(t, Config{Nodes: 18, Shards: 36, Zones: 3, Memory: 256 << 20, Limit: time.Hour}, func(t *testing.T, c *Cluster) {
		testhook.Set("always-group")
		f := &lateFleet{ticking: newTicking(t, c), release: sync.OnceFunc(noneIsAJob())}
		defer f.release()
		time.Sleep(10 * time.Second) // in which the leads settle
		f.timeBatch()
		play(f)
		require.Equal(t, f.loaded, count(t, f.db, "SELECT COUNT(*) FROM t"))
		_, err := sqlclient.Check(t.Context(), f.db, "t")
		require.NoError(t, err)
	})
}

func (f *lateFleet) nextBatch() string {
	f.loaded += lateRows
	return f.batch(manyRows(f.loaded, lateRows), "")
}

func (f *lateFleet) timeBatch() time.Duration {
	defer time.Sleep(time.Second)
	began := time.Now()
	execute(f.T, f.db, f.nextBatch())
	return time.Since(began)
}

// holdUpUntilPassed holds a node's calls for a second in each tick, until it leads nothing.
func (f *lateFleet) holdUpUntilPassed(late *Member) {
	for marks, ticks := f.Logged(passedOver), 0; f.Logged(passedOver) == marks; ticks++ {
		require.Less(f, ticks, 3)
		time.AfterFunc(time.Second, testhook.Set("slow-stage-"+late.Name))
		f.timeBatch()
	}
	time.Sleep(3 * time.Second)
}

// callsLate reports whether a tick still turns to a node.
func (f *lateFleet) callsLate(late *Member) bool {
	time.AfterFunc(time.Second, testhook.Set("slow-stage-"+late.Name))
	return f.timeBatch() > 100*time.Millisecond
}

func TestALateLeaderIsPassedForAWhile(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		late := f.Nodes[7]
		require.True(f, f.callsLate(late))
		require.Zero(f, f.Logged(passedOver), "once is no reason")
		f.holdUpUntilPassed(late)
		require.False(f, f.callsLate(late))
		f.Isolate(late)
		require.Less(f, f.timeBatch(), 100*time.Millisecond, "no shard needs it")
		f.Heal()
		time.Sleep(11 * time.Minute)
		f.timeBatch()
		require.True(f, f.callsLate(late))
		require.Zero(f, f.Logged("a tick has failed"))
	})
}

func TestALateCallIsRepeatedOnAnotherReplica(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		defer testhook.Set("no-slow-verdict")()
		for _, late := range f.Nodes {
			release := testhook.Set("slow-stage-" + late.Name)
			require.Less(f, f.timeBatch(), time.Second)
			release()
		}
		require.Zero(f, f.Logged("a tick has failed"))
	})
}

func TestARepeatedCallFindsAStoredKey(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		defer testhook.Set("no-slow-verdict")()
		f.release()
		for i, late := range f.Nodes {
			release := testhook.Set("slow-stage-" + late.Name)
			// No gateway samples a unique code, and these lie on all the nodes' shards in turn.
			refused := f.send(i, f.batch(fmt.Sprintf("%s %d,c%d,1", manyRows(100_000, lateRows), 99_999, lateRows+i), ""))
			f.fails(refused, fmt.Sprintf("Duplicate entry 'c%d'", lateRows+i))
			release()
		}
	})
}

func TestATickOutlastsAKillOfEitherNodeOfARepeatedCall(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		defer testhook.Set("no-slow-verdict")()
		for _, victim := range f.Nodes[6:9] { // which share their shards
			stuck := testhook.Set("slow-stage-" + f.Nodes[7].Name)
			loading := f.send(0, f.nextBatch())
			held := testhook.Set("after-prepare") // which only the repeat has yet to pass
			time.Sleep(400 * time.Millisecond)
			victim.Kill()
			stuck()
			held()
			f.succeeds(loading)
			f.Heal()
			f.AwaitServing()
			time.Sleep(30 * time.Second)
		}
	})
}

func TestTicksOutlastTheLossOfANodeThatLeadsForACrowdedOne(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		f.holdUpUntilPassed(f.Nodes[7])
		for _, node := range f.Nodes {
			if node.Zone == f.Nodes[8].Zone {
				node.Kill()
			}
		}
		for range 3 {
			require.Less(f, f.timeBatch(), 20*time.Second)
		}
		f.Heal()
		f.AwaitServing()
		time.Sleep(20 * time.Second)
	})
}

func TestALoaderThatWaitsForANodeKeepsItsTable(t *testing.T) {
	withLateFleet(t, func(f *lateFleet) {
		for _, node := range f.Nodes {
			releases := []func(){testhook.Set("slow-loader-" + node.Name), testhook.Set("before-prepare")}
			time.AfterFunc(4*time.Second, func() {
				releases[0]()
				releases[1]()
			})
			require.Greater(f, f.timeBatch(), 3*time.Second)
			time.Sleep(10 * time.Second) // after which it may race again
		}
		require.Zero(f, f.Logged("to a faster loader"))
	})
}

func TestALoaderThatRemembersNoKeysFetchesThoseOfATickTogether(t *testing.T) {
	withHooks(t, func(k *ticking) {
		const batches, roundTrip = 60, 20 * time.Millisecond
		release := testhook.Set("before-group")
		var all []outcome
		for i := range batches {
			all = append(all, k.send(0, k.batch(fmt.Sprintf("%d,c%[1]d,1", i), fmt.Sprintf("label = 'b%d'", i))))
		}
		for _, node := range k.Nodes {
			k.Delay(node, k.Meta, roundTrip)
		}
		defer testhook.Set("forget-catalog-keys")()
		began := time.Now()
		release()
		k.allSucceed(all)
		require.Less(k, time.Since(began), 80*roundTrip)
	}, "always-group")
}
