//go:build testhooks

package virtual

import (
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// withStranding gives a function that leaves the first node only its links to the meta and to the second.
func withStranding(t *testing.T, play func(k *ticking, strand func())) {
	t.Parallel()
	Test(t, Config{Nodes: 5, Shards: 10}, func(t *testing.T, c *Cluster) {
		play(newTicking(t, c), func() {
			for _, peer := range c.Nodes[2:] {
				c.Cut(c.Nodes[0], peer)
				c.Cut(peer, c.Nodes[0])
			}
		})
	})
}

// mostLate is what promise 4 allows for one lost member.
const mostLate = 30 * time.Second

func TestAWaitingDeleteOnAStrandedNodeDoesNotHoldUpItsTable(t *testing.T) {
	withStranding(t, func(k *ticking, strand func()) {
		k.load(manyRows(1, 30), "")
		release := testhook.Set("before-contend")
		job := k.send(2, k.batch(manyRows(1, 30), "replace_where = 'n = 1'"))
		deletion := k.send(0, "DELETE FROM t WHERE id <= 30")
		strand()
		k.Cut(k.Nodes[0], k.Nodes[1])
		release()
		k.succeeds(job)
		began := time.Now()
		k.succeeds(k.send(2, k.batch("1,fix,1", replacing)))
		require.Less(k, time.Since(began), mostLate)
		k.Heal()
		k.fails(deletion, "1297")
		require.Equal(k, 30, k.countRows())
	})
}

func TestABatchOnAStrandedNodeDoesNotHoldUpARemoval(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		t.Run(map[bool]string{false: "import", true: "upload"}[isUpload], func(t *testing.T) {
			withStranding(t, func(k *ticking, strand func()) {
				testhook.Set("always-group")
				k.load("1,a,1", "")
				strand()
				if isUpload {
					k.send(0, k.loadData(manyRows(100, 30), ""))
				} else {
					k.send(0, k.batch(manyRows(100, 30), ""))
				}
				began := time.Now()
				k.succeeds(k.send(1, k.batch("2,b,1", "replace_where = 'n = 1'")))
				require.Less(k, time.Since(began), mostLate)
				k.Heal()
				time.Sleep(time.Minute)
				require.Equal(k, "2,b,1", k.rows())
			})
		})
	}
}

// besideAStrandedNode plays once the first node has lost its leads. It still answers the second, which has yet to hear of that.
func besideAStrandedNode(t *testing.T, play func(t *testing.T, db *sql.DB)) {
	t.Parallel()
	Test(t, Config{Nodes: 5, Shards: 96}, func(t *testing.T, c *Cluster) {
		newTicking(t, c).load(manyRows(1, 3000), "")
		for _, peer := range c.Nodes[2:] {
			c.Cut(c.Nodes[0], peer)
			c.Cut(peer, c.Nodes[0])
		}
		time.Sleep(8 * time.Second)
		play(t, c.Nodes[1].DB("d"))
	})
}

func TestAnIndexIsBuiltBesideAStrandedNode(t *testing.T) {
	besideAStrandedNode(t, func(t *testing.T, db *sql.DB) {
		began := time.Now()
		execute(t, db, "CREATE UNIQUE INDEX again ON t (n, id)")
		require.Less(t, time.Since(began), mostLate)
	})
}

func TestOnlyTheFirstReadsWaitForAStrandedNode(t *testing.T) {
	besideAStrandedNode(t, func(t *testing.T, db *sql.DB) {
		began := time.Now()
		for range 40 {
			var rows int
			require.NoError(t, db.QueryRow("SELECT COUNT(n) FROM t WHERE id <= 300").Scan(&rows))
			require.Equal(t, 300, rows)
		}
		require.Less(t, time.Since(began), mostLate)
	})
}
