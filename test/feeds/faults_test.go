//go:build testhooks

package feeds_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// owner returns the feed's node, and has the feed's client talk to another.
func (f *feed) owner(cluster *virtual.Cluster) *virtual.Member {
	name := f.await("get an owner", func(status map[string]string, _ time.Time) bool { return status["node"] != "" })["node"]
	i := slices.IndexFunc(cluster.Nodes, func(m *virtual.Member) bool { return m.Name == name })
	f.db = cluster.Nodes[(i+1)%len(cluster.Nodes)].DB("d")
	return cluster.Nodes[i]
}

// awaitFirstFile returns once the first step has got as far as a hook lets it, which a new cluster's elections may delay.
func (f feed) awaitFirstFile() {
	f.await("write a file", func(map[string]string, time.Time) bool {
		files, _ := filepath.Glob(filepath.Join(f.Dir, "0000000001", "changes-*"))
		return len(files) > 0
	})
	time.Sleep(time.Second)
}

// Each transfer keeps the sum, so a step that is not of one snapshot shows.
func TestEveryStepIsOneSnapshotWhileMembersFail(t *testing.T) {
	faults := []func(*virtual.Cluster, *virtual.Member){
		(*virtual.Cluster).Isolate, (*virtual.Cluster).Pause,
		func(_ *virtual.Cluster, m *virtual.Member) { m.Kill() },
		func(_ *virtual.Cluster, m *virtual.Member) { m.LosePower() },
		func(_ *virtual.Cluster, m *virtual.Member) { m.Stop() },
	}
	holds := []string{"before-feed-scan", "before-feed-file", "before-feed-decision", "before-feed-marker", "after-feed-marker", "the store"}
	for seed := range uint64(len(holds)) {
		t.Run(holds[seed], func(t *testing.T) {
			onVirtual(t, virtual.Config{Seed: seed}, func(c client, cluster *virtual.Cluster) {
				const accounts = 40
				random := rand.New(rand.NewPCG(seed, 0))
				c.do("CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL)")
				for id := range accounts {
					c.do(fmt.Sprintf("INSERT INTO t VALUES (%d, 0)", id))
				}
				testhook.Set("few-fed-bytes")
				f := c.create("f", "t", "")
				var writers sync.WaitGroup
				var over atomic.Bool
				for i, node := range cluster.Nodes {
					db, random := node.DB("d"), rand.New(rand.NewPCG(seed, uint64(i+1)))
					writers.Go(func() {
						for ; !over.Load(); time.Sleep(300 * time.Millisecond) {
							from := random.IntN(accounts - 1)
							ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
							_, _ = db.ExecContext(ctx, fmt.Sprintf("UPDATE t SET v = v + IF(id = %d, -1, 1) WHERE id IN (%[1]d, %d)", from, from+1))
							cancel()
						}
					})
				}
				for round := range 2 * len(faults) {
					f.catchUp()
					victim, release := f.owner(cluster), func() {}
					if round >= len(faults) {
						victim = cluster.Members()[random.IntN(len(cluster.Members()))]
					}
					if holds[seed] == "the store" { // which takes what it was sent all the same, when its sender is long gone
						last, _ := strconv.Atoi(f.status()["last_step"])
						cluster.StallObjects(fmt.Sprintf("f/%010d", last+1), false, 12*time.Second)
					} else {
						release = testhook.Set(holds[seed])
					}
					time.Sleep(1500 * time.Millisecond)
					faults[round%len(faults)](cluster, victim)
					release()
					time.Sleep(8 * time.Second)
					cluster.Heal()
					cluster.AwaitServing()
					for _, found, err := f.Next(); found || err != nil; _, found, err = f.Next() {
						require.NoError(c.t, err)
						sum := 0
						for _, row := range f.Rows {
							v, _ := strconv.Atoi(row["v"])
							sum += v
						}
						require.Equal(c.t, [2]int{accounts, 0}, [2]int{len(f.Rows), sum}, "after step %d", len(f.Steps))
					}
					f.db = cluster.Nodes[0].DB("d")
				}
				over.Store(true)
				writers.Wait()
				time.Sleep(10 * time.Second) // for the commits whose outcome is unknown
				f.changes()
				f.gives("SELECT * FROM t")
				f.awaitTidy()
				require.Greater(c.t, len(f.Steps), 2*len(faults))
			})
		})
	}
}

func TestALongStepGoesOnWhereItsLostOwnerLeftIt(t *testing.T) {
	onVirtual(t, virtual.Config{Shards: 36}, func(c client, cluster *virtual.Cluster) {
		cluster.WriteFile("1.csv", night(1, 0, 7200, 100))
		c.do(parcels, "IMPORT INTO t FROM '$1.csv'", "SET GLOBAL bulk_rate_limit = 10000", "SET GLOBAL bulk_workers = 1")
		testhook.Set("few-fed-bytes")
		f := c.create("f", "t", "")
		owner := f.owner(cluster)
		time.Sleep(14 * time.Second)
		require.Empty(c.t, f.read(), "the fault would come too late")
		owner.Kill()
		f.do("DELETE FROM t WHERE id = 1")
		f.changes()
		f.gives("SELECT * FROM t")
		require.Len(c.t, f.Steps, 2, "the first is of the snapshot at which it began")
		for _, attempt := range []string{"changes-1-", "changes-2-"} {
			require.Contains(c.t, f.Steps[0]["_SUCCESS"], attempt)
		}
		f.awaitTidy()
	})
}

func TestPauseStopsAStepAndResumeRemovesItsFiles(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY)")
		f := c.create("f", "t", ", initial_scan = false")
		release := testhook.Set("before-feed-decision")
		c.do("INSERT INTO t VALUES (1)")
		f.awaitFirstFile()
		c.do("PAUSE CHANGEFEED f", "DELETE FROM t")
		release()
		time.Sleep(3 * time.Second)
		left, _ := filepath.Glob(filepath.Join(f.Dir, "*", "*"))
		require.Len(c.t, left, 1)
		require.True(c.t, strings.HasSuffix(left[0], ".jsonl"))
		c.do("RESUME CHANGEFEED f")
		require.Empty(c.t, f.changes())
		f.awaitTidy()
	})
}

func TestAFileThatTheStoreTakesLateAltersNoStep(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
		f := c.create("f", "t", ", initial_scan = false")
		owner := f.owner(cluster)
		cluster.StallObjects("f/0000000001", false, time.Minute)
		f.do("INSERT INTO t VALUES (1, 1)")
		time.Sleep(2 * time.Second)
		f.do("UPDATE t SET v = 2")
		owner.Kill()
		cluster.StallObjects("f/0000000001", false, 0)
		require.Equal(c.t, []string{"upsert id=1 v=2"}, f.changes())
		time.Sleep(time.Minute)
		f.awaitTidy()
	})
}

func TestAMarkerThatTheStoreTakesLateAltersNoStepOfALaterFeed(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
		release := testhook.Set("before-feed-marker")
		f := c.create("f", "t", "")
		f.awaitFirstFile()
		cluster.StallObjects("f/0000000001", false, time.Minute)
		release()
		time.Sleep(time.Second)
		cluster.StallObjects("f/0000000001", false, 0)
		began := time.Now()
		c.do("DROP CHANGEFEED f", "INSERT INTO t VALUES (2)")
		require.Greater(c.t, time.Since(began), 4*time.Second, "the marker was not on its way")
		require.NoError(c.t, os.RemoveAll(f.Dir))

		f = c.create("f", "t", "")
		require.Len(c.t, f.changes(), 2)
		time.Sleep(time.Minute)
		f.awaitTidy()
	})
}

func TestDropRemovesAnUnfinishedStep(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, _ *virtual.Cluster) {
		c.store = "file://"
		c.do("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
		release := testhook.Set("before-feed-decision")
		c.create("f", "t", "").awaitFirstFile()
		c.do("DROP CHANGEFEED f")
		release()
		time.Sleep(5 * time.Second)
		require.Len(c.t, c.create("f", "t", "").changes(), 1, "the folder is empty again")
	})
}

func TestTheLagOfAFeedWhoseOwnerIsLostCountsFromItsLastStep(t *testing.T) {
	onVirtual(t, virtual.Config{}, func(c client, cluster *virtual.Cluster) {
		c.do("CREATE TABLE t (id INT PRIMARY KEY)")
		f := c.create("f", "t", "")
		owner := f.owner(cluster)
		time.Sleep(40 * time.Second)
		f.do("INSERT INTO t VALUES (1)")
		f.changes()
		owner.Kill()
		lag, err := strconv.ParseFloat(f.status()["lag_seconds"], 64)
		require.NoError(c.t, err)
		require.Less(c.t, lag, 20.0)
	})
}
