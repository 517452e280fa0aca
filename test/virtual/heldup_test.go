//go:build testhooks

package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// A batch that is held up keeps its place and its meaning, and holds up no others.

func TestASlowDownloadKeepsNoJobOfAnotherTableFromItsMemory(t *testing.T) {
	t.Parallel()
	Test(t, Config{Memory: 256 << 20}, func(t *testing.T, c *Cluster) {
		const downloads, rows = 16, 8000 // more than the node has memory for
		testhook.Set("always-group")
		k := newTicking(t, c)
		execute(t, k.db, "CREATE TABLE other LIKE t")
		var slow []outcome
		release := testhook.Set("before-input")
		for i := range downloads {
			k.WriteFile(fmt.Sprintf("slow/%d.csv", i), "id,code,n\n"+strings.ReplaceAll(manyRows(i*rows, rows), " ", "\n"))
			slow = append(slow, k.send(0, fmt.Sprintf("IMPORT INTO other FROM 's3://files/slow/%d.csv' WITH skip_loaded", i)))
		}
		testhook.LetOthersPass("before-input")
		k.load(manyRows(0, rows), "skip_loaded")
		require.NotEmpty(t, k.running())
		release()
		for _, o := range slow {
			k.succeeds(o)
		}
		require.Equal(t, downloads*rows, count(t, k.db, "SELECT COUNT(*) FROM other"))
	})
}

func TestAGatewayThatIsSlowToSendEntriesHoldsUpOneTickOnly(t *testing.T) {
	withOneRelay(t, func(k *ticking) {
		const rows = 8000
		defer noneAlone()()
		release, began := testhook.Set("before-sending-entries"), time.Now()
		all := k.together(k.batch(manyRows(10, rows), ""), k.batch("1,a,1", ""))
		k.succeeds(all[1])
		all = append(all, k.send(0, k.batch(manyRows(10+rows, rows), "")))
		k.succeeds(k.send(2, k.batch("2,b,1", "")))
		require.Less(k, time.Since(began), 10*time.Second)
		release()
		for _, o := range all {
			k.succeeds(o)
		}
		require.Equal(k, 1, k.Logged("a tick has failed"))
		require.Equal(k, 2*rows+2, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestABatchWithNoHeaderLeavesAnAddedColumnEmpty(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		k.WriteFile("bare/rows.csv", "1,a,1\n")
		release := testhook.Set("before-contend")
		first := k.send(0, k.batch("2,b,2", "replace_where = 'n = 2'"))
		migration := k.send(1, "ALTER TABLE t ADD COLUMN note TEXT")
		batch := k.send(2, "IMPORT INTO t FROM 's3://files/bare/rows.csv' WITH header = false, max_bad_rows = 1")
		release()
		k.succeeds(first)
		_, _ = migration() // whose answer is no job
		k.succeeds(batch)
		require.Equal(k, 1, count(k.T, k.db, "SELECT COUNT(*) FROM t WHERE id = 1 AND n = 1 AND note IS NULL"))
	})
}

func TestALaterRemovalWaitsForABatchInABusyNodesLine(t *testing.T) {
	for _, f := range followers {
		for node, hooks := range [][]string{nil, {"always-group"}, {"always-group"}} {
			t.Run(fmt.Sprint(f.later, hooks, node), func(t *testing.T) {
				withFewTurns(t, func(k *ticking) {
					for _, hook := range hooks {
						testhook.Set(hook)
					}
					execute(k.T, k.db, "CREATE TABLE busy LIKE t")
					k.WriteFile("slow/rows.csv", "id\n1\n")
					k.StallObjects("slow", false, time.Second)
					k.send(node, "IMPORT INTO busy FROM 's3://files/slow/rows.csv'")
					earlier := k.send(node, k.batch("1,a,5 3,c,6 11,y,5", f.options))
					later := k.follow(f.later)
					k.succeeds(earlier)
					k.succeeds(later)
					require.Equal(k, f.want, k.rows())
				})
			})
		}
	}
}

func TestALaterSwapWaitsForACorrectionThatWaitsForABatch(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
		k.load("1,wrong,5", "")
		k.send(1, k.slowBatch("9,z,6", "", 2*time.Second))
		correction := k.follow("replace_where = 'n = 5'")
		execute(k.T, k.db, "RENAME TABLE t TO old, fresh TO t")
		k.succeeds(correction)
		require.Empty(k, k.rows())
		require.Equal(k, 11, count(k.T, k.db, "SELECT SUM(id) FROM old WHERE n = 5"))
	})
}
