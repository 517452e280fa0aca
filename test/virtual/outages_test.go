package virtual

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

const storedRows = 2000

// clients send each kind of statement on a timetable, to the nodes that no fault has touched.
type clients struct {
	*Cluster
	t       *testing.T
	pools   map[*Member]*sql.DB
	nextID  atomic.Int64
	sending sync.WaitGroup

	mu      sync.Mutex
	spared  []*Member
	slowest map[string]time.Duration
}

func startClients(ctx context.Context, t *testing.T, c *Cluster) *clients {
	k := &clients{Cluster: c, t: t, pools: map[*Member]*sql.DB{}, spared: slices.Clone(c.Nodes), slowest: map[string]time.Duration{}}
	for _, m := range c.Nodes {
		k.pools[m] = m.DB("d")
		k.pools[m].SetMaxIdleConns(50)
	}
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, tracking VARCHAR(32) UNIQUE, invoice VARCHAR(32), n INT)")
	execute(t, k.pools[c.Nodes[0]], k.batch(k.newIDs(storedRows), storedRows))
	busyKey := func() int { return rand.N(1 + rand.N(1+rand.N(storedRows))) }
	k.send(ctx, "read", 50*time.Millisecond, func() string { return fmt.Sprint("SELECT n FROM t WHERE id = ", busyKey()) })
	k.send(ctx, "update", 100*time.Millisecond, func() string { return fmt.Sprint("UPDATE t SET n = n + 1 WHERE id = ", busyKey()) })
	k.send(ctx, "insert", 100*time.Millisecond, func() string { return fmt.Sprintf("INSERT INTO t VALUES (%d, 'T-%[1]d', 'I-%[1]d', 0)", k.newIDs(1)) })
	k.send(ctx, "batch", 500*time.Millisecond, func() string { return k.batch(k.newIDs(50), 50) })
	k.send(ctx, "correction", time.Second, func() string { return k.batch(busyKey(), 1) + " WITH on_duplicate = 'replace'" })
	return k
}

func (k *clients) newIDs(n int) (first int) { return int(k.nextID.Add(int64(n))) - n }

func (k *clients) batch(first, rows int) string {
	var text strings.Builder
	text.WriteString("id,tracking,invoice,n\n")
	for id := first; id < first+rows; id++ {
		fmt.Fprintf(&text, "%d,T-%[1]d,I-%[1]d,%d\n", id, rand.N(1<<30))
	}
	name := fmt.Sprint(rand.Int(), "/rows.csv")
	k.WriteFile(name, text.String())
	return "IMPORT INTO t FROM 's3://files/" + name + "'"
}

func (k *clients) leave(members ...*Member) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spared = slices.DeleteFunc(k.spared, func(m *Member) bool { return slices.Contains(members, m) })
}

func (k *clients) send(ctx context.Context, kind string, every time.Duration, next func() string) {
	k.sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(every) {
			k.mu.Lock()
			m := k.spared[rand.N(len(k.spared))]
			k.mu.Unlock()
			k.sending.Go(func() { k.time(m, kind, next()) })
		}
	})
}

func (k *clients) time(m *Member, kind, statement string) {
	began := time.Now()
	_, err := k.pools[m].Exec(statement)
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.Contains(k.spared, m) {
		assert.NoError(k.t, err, "%s on %s at %v", statement, m.Name, began.Sub(Epoch))
		k.slowest[kind] = max(k.slowest[kind], time.Since(began))
	}
}

func each(members []*Member, do func(*Member)) {
	var all sync.WaitGroup
	for _, m := range members {
		all.Go(func() { do(m) })
	}
	all.Wait()
}

func cutOff(c *Cluster, zone []*Member) {
	for _, m := range c.Members() {
		for _, lost := range zone {
			if !slices.Contains(zone, m) {
				c.Cut(m, lost)
				c.Cut(lost, m)
			}
		}
	}
}

// With a zone away, some shards have no majority while one more node is down, and nothing has a timestamp while the meta is.
func TestNoStatementWaitsLongWhileAZoneIsAwayAndOthersRestart(t *testing.T) {
	const downtime, between = time.Second, 6 * time.Second
	// An insert of a new key meets no lock. Anything else may meet those of a lost node, which last 3 s from when it does.
	const longestInsert, longest = downtime + 1500*time.Millisecond, downtime + 6*time.Second
	for name, faults := range map[string]struct {
		lose func(*Cluster, []*Member)
		end  func(*Member)
	}{
		"killed": {func(_ *Cluster, zone []*Member) { each(zone, (*Member).Kill) }, (*Member).Stop},
		"dark":   {func(_ *Cluster, zone []*Member) { each(zone, (*Member).LosePower) }, (*Member).Kill},
		"cut":    {cutOff, (*Member).LosePower},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Test(t, Config{Nodes: 12, Shards: 48, Zones: 3}, func(t *testing.T, c *Cluster) {
				ctx, stop := context.WithCancel(t.Context())
				k := startClients(ctx, t, c)
				time.Sleep(3 * time.Second)
				db := k.pools[c.Nodes[2]]
				k.sending.Go(func() { execute(t, db, "ALTER TABLE t ADD UNIQUE (invoice)") })
				time.Sleep(rand.N(40 * time.Millisecond))

				zone := slices.DeleteFunc(slices.Clone(c.Nodes), func(m *Member) bool { return m.Zone != c.Nodes[0].Zone })
				k.leave(zone...)
				faults.lose(c, zone)
				for _, m := range []*Member{c.Nodes[1], c.Meta} {
					time.Sleep(between)
					k.leave(m)
					faults.end(m)
					time.Sleep(downtime)
					m.Start()
				}
				time.Sleep(between)
				c.Heal()
				time.Sleep(between)
				stop()
				k.sending.Wait()

				t.Log(k.slowest)
				assert.Less(t, k.slowest["insert"], longestInsert)
				for kind, took := range k.slowest {
					assert.Less(t, took, longest, kind)
				}
				_, err := sqlclient.Check(t.Context(), db, "t")
				require.NoError(t, err)
			})
		})
	}
}

func TestAnIsolatedNodeSendsItsClientsElsewhere(t *testing.T) {
	t.Parallel()
	Test(t, Config{Nodes: 6, Zones: 3}, func(t *testing.T, c *Cluster) {
		createTable(t, c)
		c.WriteFile("rows.csv", "id,tracking\n2,b\n")
		statements := []string{
			"SELECT * FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 'a')", "UPDATE t SET tracking = 'c' WHERE id = 1", "IMPORT INTO t FROM 'file://rows.csv'",
		}
		db := c.Nodes[0].DB("d")
		clients := make([]*reader, len(statements))
		for i := range clients {
			clients[i] = newReader(t, db)
		}
		sendAll := func(want string, longest time.Duration) {
			var sending sync.WaitGroup
			for i, statement := range statements {
				sending.Go(func() {
					began := time.Now()
					assert.Contains(t, clients[i].ask(statement), want, statement)
					assert.Less(t, time.Since(began), longest, statement)
				})
			}
			sending.Wait()
		}
		time.Sleep(5 * time.Second)
		cutOff(c, []*Member{c.Nodes[0], c.Nodes[3]})
		sendAll("use another node", 9*time.Second)
		sendAll("Error 1297", 3*time.Second)
		require.ErrorContains(t, c.Nodes[0].DB("d").Ping(), "use another node")
		c.Heal()
		time.Sleep(5 * time.Second)
		require.Zero(t, count(t, db, "SELECT COUNT(*) FROM t"))

		// No other node could do better while the meta is away, even with a zone.
		cutOff(c, []*Member{c.Nodes[1], c.Nodes[4], c.Meta})
		time.AfterFunc(15*time.Second, c.Heal)
		sendAll("<nil>", 25*time.Second)
	})
}
