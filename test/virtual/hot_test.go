//go:build testhooks

package virtual

import (
	"cmp"
	"database/sql"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

// hotRow is read 400 times a second through four nodes that have no replica of it, and updated through a fifth.
type hotRow struct {
	*testing.T
	*Cluster
	gateways []*sql.DB
	// others are the nodes that have neither clients nor a replica.
	others, replicas []*Member
	// confirmed is the highest version that any client has been told of.
	confirmed atomic.Int64
	longest   atomic.Int64
	// wrong counts the answers that no snapshot explains.
	wrong atomic.Int64
}

const hotReads = 400

func withHotRow(t *testing.T, test func(*hotRow)) {
	Test(t, Config{Nodes: 16, Shards: 1, Memory: 256 << 20}, func(t *testing.T, c *Cluster) {
		testhook.Set("one-full-core")
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, version INT)", "INSERT INTO d.t VALUES (1, 0)")
		time.Sleep(20 * time.Second)
		h := &hotRow{T: t, Cluster: c}
		db := c.Nodes[0].DB("d")
		nodes := slices.SortedFunc(slices.Values(c.Nodes), by(c.spentDuring((*Member).Syncs, func() {
			for range 20 {
				execute(t, db, "UPDATE t SET version = version + 1")
			}
		})))
		for _, node := range nodes[:5] {
			h.gateways = append(h.gateways, node.DB("d"))
			h.gateways[len(h.gateways)-1].SetMaxIdleConns(hotReads)
		}
		h.others, h.replicas = nodes[5:len(nodes)-3], nodes[len(nodes)-3:]
		for _, replica := range h.replicas {
			for _, node := range c.Nodes {
				c.Delay(replica, node, 3*time.Millisecond)
			}
		}
		test(h)
		require.Zero(t, h.wrong.Load())
	})
}

func by(counts map[*Member]int64) func(a, b *Member) int {
	return func(a, b *Member) int { return cmp.Compare(counts[a], counts[b]) }
}

func (c *Cluster) spentDuring(counter func(*Member) int64, work func()) map[*Member]int64 {
	spent := map[*Member]int64{}
	for _, node := range c.Nodes {
		spent[node] = -counter(node)
	}
	work()
	for _, node := range c.Nodes {
		spent[node] += counter(node)
	}
	return spent
}

func raise(highest *atomic.Int64, to int64) {
	for was := highest.Load(); was < to && !highest.CompareAndSwap(was, to); {
		was = highest.Load()
	}
}

// run takes a read for wrong if it is older than anything that a client had been told before it was sent, or newer
// than its transaction.
func (h *hotRow) run(seconds int) {
	const query = "SELECT version FROM t WHERE id = 1"
	var clients sync.WaitGroup
	clients.Go(func() {
		for range 2 * seconds {
			tx, err := h.gateways[1].Begin()
			var before, after int64
			if !assert.NoError(h, err) {
				return
			}
			assert.NoError(h, tx.QueryRow(query).Scan(&before))
			if _, err := h.gateways[0].Exec("UPDATE t SET version = version + 1 WHERE id = 1"); assert.NoError(h, err) {
				raise(&h.confirmed, before+1)
			}
			time.Sleep(400 * time.Millisecond)
			assert.NoError(h, tx.QueryRow(query).Scan(&after))
			if before != after {
				h.wrong.Add(1)
			}
			assert.NoError(h, tx.Rollback())
		}
	})
	for n := range seconds * hotReads {
		clients.Go(func() {
			var version int64
			began, least := time.Now(), h.confirmed.Load()
			assert.NoError(h, h.gateways[1+n%4].QueryRow(query).Scan(&version))
			if version < least {
				h.wrong.Add(1)
			}
			raise(&h.confirmed, version)
			raise(&h.longest, int64(time.Since(began)))
		})
		time.Sleep(time.Second / hotReads)
	}
	clients.Wait()
}

// relays returns those among the others.
func (h *hotRow) relays() (relays []*Member) {
	packets := h.spentDuring((*Member).Packets, func() { h.run(1) })
	for _, node := range h.others {
		if packets[node] > hotReads/8 {
			relays = append(relays, node)
		}
	}
	require.NotEmpty(h, relays)
	return relays
}

func TestAHotRowsLeaderGetsFewOfItsReadsAsCalls(t *testing.T) {
	t.Parallel()
	withHotRow(t, func(h *hotRow) {
		h.run(2)
		const seconds = 3
		packets := h.spentDuring((*Member).Packets, func() { h.run(seconds) })
		for _, node := range h.replicas {
			require.Less(h, packets[node], int64(seconds*hotReads/2), node.Name)
		}
		require.Less(h, time.Duration(h.longest.Load()), 200*time.Millisecond)
	})
}

func TestAHotRowsReadsOutlastTheLossOfARelay(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*hotRow, *Member){
		"killed": func(_ *hotRow, relay *Member) { relay.Kill() },
		"paused": (*hotRow).Pause,
		"cut off from the replicas": func(h *hotRow, relay *Member) {
			for _, replica := range h.replicas {
				h.Cut(relay, replica)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withHotRow(t, func(h *hotRow) {
				h.run(2)
				lose(h, h.relays()[0])
				h.run(2)
				require.Less(h, time.Duration(h.longest.Load()), 6*time.Second)
			})
		})
	}
}

func TestAHotRowsReadsOutlastTheLossOfItsLeader(t *testing.T) {
	t.Parallel()
	withHotRow(t, func(h *hotRow) {
		h.run(2)
		packets := h.spentDuring((*Member).Packets, func() { h.run(1) })
		h.Pause(slices.MaxFunc(h.replicas, by(packets)))
		h.run(3)
		require.Less(h, time.Duration(h.longest.Load()), 5*time.Second)
	})
}

func TestARelayNeedsEachReadersOwnSnapshot(t *testing.T) {
	t.Parallel()
	if mutation.Rerun(t) {
		return
	}
	withHotRow(t, func(h *hotRow) {
		testhook.Set("one-answer-for-a-relays-reads")
		h.run(6)
		require.NotZero(h, h.wrong.Swap(0))
	})
}
