//go:build testhooks

package virtual

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

// noneIsAJob holds up for good any import that has a record before it is published.
func noneIsAJob() (release func()) { return testhook.Set("before-claim") }

func (k *ticking) numbered(i int) string { return k.batch(fmt.Sprintf("%d,c%[1]d,1", i), "") }

func (k *ticking) allSucceed(all []outcome) {
	k.Helper()
	for _, o := range all {
		k.succeeds(o)
	}
	require.Equal(k, len(all), count(k.T, k.db, "SELECT COUNT(*) FROM t"))
}

func TestABatchThatIsSlowToReadStaysWithoutAJobOnABusyTable(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneIsAJob()()
		slow := k.batch("0,slow,1", "")
		k.StallObjects("b1/", false, 6*time.Second)
		all := []outcome{k.send(1, slow)}
		for i := range 150 {
			all = append(all, k.send(i, k.numbered(1+i)))
		}
		k.allSucceed(all)
	})
}

func TestManyBatchesWaitForAMigrationWithoutJobs(t *testing.T) {
	withTicks(t, func(k *ticking) {
		release := testhook.Set("before-contend")
		all := []outcome{k.send(0, k.batch("0,first,0", "replace_where = 'n = 0'"))}
		migration := k.send(1, "ALTER TABLE t COMMENT 'next'")
		for i := range 20 {
			all = append(all, k.send(i, k.numbered(1+i)))
		}
		time.Sleep(10 * time.Second)
		jobs, err := sqlclient.Jobs(k.Context(), k.db, "SHOW IMPORT JOBS")
		require.NoError(k, err)
		require.Len(k, jobs, 1)
		release()
		_, _ = migration() // whose answer is no job
		k.allSucceed(all)
	})
}

func TestOneStalledTickIsNoOverload(t *testing.T) {
	withTicks(t, func(k *ticking) {
		const batches = 100
		var sending sync.WaitGroup
		send := func(i int) {
			db, statement := k.Nodes[i%len(k.Nodes)].DB("d"), k.numbered(i)
			sending.Go(func() {
				_, err := db.Exec(statement) // which does not try again
				assert.NoError(k, err)
			})
		}
		release := testhook.Set("before-group-publish")
		for i := range batches {
			send(i)
			time.Sleep(2 * moment)
		}
		release()
		for i := range k.Nodes {
			send(batches + i)
		}
		sending.Wait()
		require.Equal(k, batches+len(k.Nodes), count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestSlowTicksInARowHaveBatchesRefusedUntilOneIsQuick(t *testing.T) {
	withTicks(t, func(k *ticking) {
		release := testhook.Set("before-group-publish")
		all := []outcome{k.send(0, k.numbered(0))}
		time.Sleep(14 * time.Second)
		release()
		k.succeeds(all[0])
		release = testhook.Set("before-group-publish")
		for i := range 140 {
			all = append(all, k.send(i, k.numbered(1+i)))
		}
		_, err := k.db.Exec(k.numbered(-1))
		require.ErrorContains(k, err, "1297")
		release()
		k.allSucceed(all)
		execute(k.T, k.db, k.numbered(-1))
	})
}

func TestNoBatchAddsToABacklogOfJobs(t *testing.T) {
	withTicks(t, func(k *ticking) {
		k.load("1,a,1", "")
		release := noneIsAJob()
		for i := range 128 {
			k.succeeds(k.send(i, k.numbered(10+i)+" WITH detached"))
		}
		time.Sleep(time.Second)
		repeat := k.batch("1,b,1", "")
		_, err := k.db.Exec(repeat)
		require.ErrorContains(k, err, "1297")
		k.load("2,b,1", "")
		release()
		require.Eventually(k, func() bool { return count(k.T, k.db, "SELECT COUNT(*) FROM t") == 130 }, time.Minute, time.Second)
		time.Sleep(time.Second)
		k.fails(k.send(1, repeat), "Duplicate entry '1'")
	})
}

func TestTicksOverlapOnceOneIsSlowButShareNoKey(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneIsAJob()()
		release := testhook.Set("before-group-publish")
		first := k.send(0, k.batch("1,a,1", replacing))
		rival, other := k.send(1, k.batch("1,a,2", replacing)), k.send(2, k.batch("2,b,1", ""))
		time.Sleep(2 * time.Second)
		insertion := k.send(0, "INSERT INTO t VALUES (2, 'late', 9)")
		require.Empty(k, k.rows(), "the second tick guards that key already")
		release()
		k.succeeds(first)
		k.succeeds(other)
		require.EqualValues(k, 1, k.succeeds(rival).ReplacedRows)
		_, _ = insertion()
		require.Equal(k, "1,a,2 2,b,1", k.rows())
	})
}

func TestBatchesWithOneOfManyKeysInCommonTakeTurns(t *testing.T) {
	withTicks(t, func(k *ticking) {
		among := func(first int, row string) string {
			for i := range 1000 {
				row += fmt.Sprintf(" %d,c%[1]d,0", first+i)
			}
			return row
		}
		k.load("1,a,0 2,b,0 3,c,0", "")
		release := noneIsAJob()
		for _, o := range k.together(
			k.batch(among(1000, "1,a,1"), replacing), k.batch(among(2000, "1,a,2"), replacing),
			k.batch(among(3000, "2,x,3"), skipping), k.batch(among(4000, "2,y,4"), replacing),
			k.batch(among(5000, "3,z,5"), replacing), k.batch(among(6000, "4,c,6"), ""), // which takes the code that the other frees
		) {
			k.succeeds(o)
		}
		release()
		twins := k.together(k.batch(among(7000, "5,e,7"), ""), k.batch(among(8000, "6,e,8"), ""))
		k.succeeds(twins[0])
		k.fails(twins[1], "Duplicate entry 'e'")
		execute(k.T, k.db, "DELETE FROM t WHERE id >= 1000")
		require.Equal(k, "1,a,2 2,y,4 3,z,5 4,c,6 5,e,7", k.rows())
	})
}

func TestARelayFetchesTheRowsThatItNoLongerHas(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneIsAJob()()
		release := testhook.Set("before-group")
		all := []outcome{k.send(0, k.numbered(1)), k.send(1, k.numbered(2)), k.send(2, k.numbered(3))}
		time.Sleep(15 * time.Second)
		release()
		began := time.Now()
		k.allSucceed(all)
		require.Less(k, time.Since(began), time.Second)
	})
}

func TestNoOneCutLinkKeepsBatchesFromTheirTicks(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]int{{0, 1}, {1, 3}, {3, 4}} {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Nodes: 5, Shards: 6}, func(t *testing.T, c *Cluster) {
				testhook.Set("always-group")
				testhook.Set("always-relay")
				defer noneIsAJob()()
				createTable(t, c)
				c.Cut(c.Nodes[pair[0]], c.Nodes[pair[1]])
				c.Cut(c.Nodes[pair[1]], c.Nodes[pair[0]])
				const rows = 50
				for i := range 2 * len(c.Nodes) {
					c.WriteFile(fmt.Sprint(i, ".csv"), nightFile(i, rows))
					began := time.Now()
					execute(t, c.Nodes[i%len(c.Nodes)].DB("d"), fmt.Sprintf("IMPORT INTO t FROM 'file://%d.csv'", i))
					require.Less(t, time.Since(began), 20*time.Second)
				}
				require.Equal(t, 2*len(c.Nodes)*rows, count(t, c.Nodes[2].DB("d"), "SELECT COUNT(*) FROM t"))
			})
		})
	}
}

func TestBatchesAreLoadedOnceIfEveryCallIsRepeated(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id INT, code TEXT, n INT)")
		defer noneIsAJob()()
		defer testhook.Set("repeat-calls")()
		var all []outcome
		for i := range 12 {
			all = append(all, k.send(i, k.numbered(i)+" WITH reload"))
		}
		time.Sleep(10 * time.Second)
		k.allSucceed(all)
	})
}

func TestATickNeedsItsGuards(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	for guard, isRight := range map[string]func(*ticking) bool{
		"no-digest-of-received-rows": func(k *ticking) bool {
			defer testhook.Set("rows-change-on-their-way")()
			execute(k.T, k.db, "ALTER TABLE t DROP INDEX code")
			k.load("1,sound,1", "")
			return k.rows() == "1,sound,1"
		},
		"one-snapshot-for-a-tick": func(k *ticking) bool {
			k.load("1,a,0 2,b,0", "")
			time.Sleep(5 * time.Second) // so that no tick is open
			release := testhook.Set("before-group")
			earlier := k.send(1, k.batch("1,x,1", replacing))
			execute(k.T, k.db, "UPDATE t SET code = 'moved' WHERE id = 1")
			later := k.send(2, k.batch("2,y,1", replacing))
			release()
			k.succeeds(earlier)
			k.succeeds(later)
			_, err := sqlclient.Check(k.Context(), k.db, "t")
			execute(k.T, k.db, "TRUNCATE t")
			return err == nil
		},
	} {
		for _, hook := range []string{"every-guard", guard} {
			t.Run(guard+", "+hook, func(t *testing.T) {
				withHooks(t, func(k *ticking) { require.Equal(k, hook != guard, isRight(k)) }, "always-group", hook)
			})
		}
	}
}
