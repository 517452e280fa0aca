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
	// Each node has clients, a replica or neither.
	served, replicas, others []*Member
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
		h.replicas = nodes[len(nodes)-3:]
		h.connect(nodes[:len(nodes)-3])
		for _, replica := range h.replicas {
			for _, node := range c.Nodes {
				c.Delay(replica, node, 3*time.Millisecond)
			}
		}
		test(h)
		require.Zero(t, h.wrong.Load())
	})
}

// connect moves the clients to the first of some nodes.
func (h *hotRow) connect(nodes []*Member) {
	h.gateways, h.served, h.others = nil, nodes[:5], nodes[5:]
	for _, node := range h.served {
		db := node.DB("d")
		db.SetMaxIdleConns(hotReads)
		h.gateways = append(h.gateways, db)
	}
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

// relay returns one that has no clients. If all have some, it moves those first.
func (h *hotRow) relay() *Member {
	for range 2 {
		h.run(2)
		packets := h.spentDuring((*Member).Packets, func() { h.run(1) })
		if busiest := slices.MaxFunc(h.others, by(packets)); packets[busiest] > hotReads/8 {
			return busiest
		}
		h.connect(slices.Concat(h.others, h.served))
	}
	h.Fatal("no node relays")
	return nil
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
				lose(h, h.relay())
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
