//go:build testhooks

package pipelines_test

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

var seeds = flag.Int("seeds", 4, "how many runs of faults to play")

func (c *client) ownerIn(cluster *virtual.Cluster) *virtual.Member {
	c.Helper()
	for ; ; time.Sleep(100 * time.Millisecond) {
		node := c.status()["node"]
		if i := slices.IndexFunc(cluster.Nodes, func(m *virtual.Member) bool { return m.Name == node }); i >= 0 {
			return cluster.Nodes[i]
		}
	}
}

// Only the receipt then says that the file was loaded.
func TestAnOwnerIsLostBetweenAPublicationAndATruncate(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		release := testhook.Set("before-noting-files")
		c.put("1.csv", tens(1))
		c.run(create)
		c.await("SELECT COUNT(*) FROM t", "10")
		require.Equal(c, "loaded|10", c.file("1.csv", "state, `rows`"))
		require.Equal(c, "1", c.status()["files_loaded"])
		c.run("TRUNCATE t")
		c.ownerIn(cluster).Kill()
		release()
		cluster.Heal()
		cluster.AwaitServing()
		c.put("2.csv", tens(2))
		c.awaitFiles("1.csv|loaded", "2.csv|loaded")
		time.Sleep(idle)
		c.holds(10)
	})
}

func TestAPauseEndsAFileThatIsOnItsWayAndFailsNone(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.run(create)
		for i, hook := range []string{"before-input", "before-publish"} {
			release := testhook.Set(hook)
			c.put(fmt.Sprint(i, ".csv"), tens(i))
			time.Sleep(3 * time.Second)
			c.run("PAUSE PIPELINE p")
			release()
			time.Sleep(idle)
			c.holds(10 * i)
			c.run("RESUME PIPELINE p")
			c.await("SELECT COUNT(*) FROM t", fmt.Sprint(10*i+10))
		}
		c.awaitFiles("0.csv|loaded", "1.csv|loaded")
	})
}

// strike has members fail for a minute, mostly the pipeline's owner. It calls meanwhile with a client of another node.
func (c *client) strike(cluster *virtual.Cluster, random *rand.Rand, meanwhile func(ctx context.Context, db *sql.DB, round int)) {
	for round, began := 0, time.Now(); time.Since(began) < time.Minute; round++ {
		cluster.AwaitServing()
		c.await("SELECT 1", "1")
		victim := c.ownerIn(cluster)
		if random.IntN(3) == 0 {
			victim = cluster.Members()[random.IntN(len(cluster.Members()))]
		}
		time.Sleep(time.Second - time.Since(began)%time.Second + time.Duration(random.IntN(40))*time.Millisecond)
		faults := []func(){victim.Kill, victim.LosePower, victim.Stop, func() { cluster.Pause(victim) }, func() { cluster.Isolate(victim) }}
		faults[random.IntN(len(faults))]()
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		meanwhile(ctx, cluster.Nodes[(slices.Index(cluster.Nodes, victim)+1)%len(cluster.Nodes)].DB("d"), round)
		cancel()
		time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
		cluster.Heal()
		time.Sleep(2 * time.Second)
	}
}

// A swap hides the table's ledger from the pipeline, as a TRUNCATE does, and leaves the rows to be counted.
// One seed in four loads by manifests.
func TestEveryFileLoadsOnceThroughFaultsAndSwaps(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualClock(t, virtual.Config{Seed: seed}, func(c *client, cluster *virtual.Cluster) {
				const files, badOneIn = 240, 20
				random := rand.New(rand.NewPCG(seed, 0))
				byManifest := seed%4 == 3
				if byManifest {
					c.run("CREATE PIPELINE p AS IMPORT INTO t FROM '$/**.list' WITH manifest")
				} else {
					c.run(create)
				}
				var writer sync.WaitGroup
				names := random.Perm(files)
				writer.Go(func() {
					for i, n := range names {
						content := tens(n)
						if n%badOneIn == 0 {
							content += "bad,row\n"
						}
						c.put(fmt.Sprintf("partner-%d/%d.csv", n%3, n), content)
						if byManifest {
							c.put(fmt.Sprintf("partner-%d/%d.list", n%3, n), fmt.Sprint(n, ".csv\n"))
						}
						time.Sleep(time.Duration(i%4/3) * time.Second)
					}
				})
				c.strike(cluster, random, func(ctx context.Context, db *sql.DB, round int) {
					_, _ = db.ExecContext(ctx, fmt.Sprintf("CREATE TABLE u%d LIKE t", round)) // the check reads whichever tables there are
					_, _ = db.ExecContext(ctx, fmt.Sprintf("RENAME TABLE t TO old%d, u%[1]d TO t", round))
				})
				writer.Wait()
				cluster.AwaitServing()
				const bad = files / badOneIn
				c.await("SELECT state, COUNT(*), SUM(`rows`), SUM(error LIKE '%line 12%') FROM information_schema.pipeline_files GROUP BY state ORDER BY state",
					fmt.Sprintf("failed|%d|NULL|%[1]d", bad), fmt.Sprintf("loaded|%d|%[1]d0|NULL", files-bad))
				time.Sleep(idle)
				all := "SELECT id FROM " + strings.Join(c.run("SHOW TABLES"), " UNION ALL SELECT id FROM ")
				require.Equal(c, []string{fmt.Sprintf("%d0|%[1]d0", files-bad)}, c.run("SELECT COUNT(*), COUNT(DISTINCT id) FROM ("+all+") a"))
				require.Subset(c, c.status(), map[string]string{"files_loaded": fmt.Sprint(files - bad), "files_waiting": "0", "error": "NULL"})
			})
		})
	}
}

func TestUnderSkipTheEarliestFileWinsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds+1) / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualClock(t, virtual.Config{Seed: seed}, func(c *client, cluster *virtual.Cluster) {
				const files = 300
				c.run("ALTER TABLE t ADD PRIMARY KEY (id)", create+" WITH on_duplicate = 'skip'")
				var want []string
				var writer sync.WaitGroup
				writer.Go(func() {
					random, taken := rand.New(rand.NewPCG(seed, 1)), map[int]bool{}
					for i := range files {
						content := "id,note\n"
						for range 3 {
							id := 3*i + random.IntN(60)
							if content += fmt.Sprintf("%d,%d\n", id, i); !taken[id] {
								taken[id], want = true, append(want, fmt.Sprint(id, "|", i))
							}
						}
						c.put(fmt.Sprintf("%03d.csv", i), content)
						time.Sleep(200 * time.Millisecond)
					}
				})
				c.strike(cluster, rand.New(rand.NewPCG(seed, 0)), func(context.Context, *sql.DB, int) {})
				writer.Wait()
				cluster.AwaitServing()
				c.await("SELECT state, COUNT(*) FROM information_schema.pipeline_files GROUP BY state", fmt.Sprint("loaded|", files))
				require.ElementsMatch(c, want, c.run("SELECT id, note FROM t"))
			})
		})
	}
}
