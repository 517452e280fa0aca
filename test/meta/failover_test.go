package meta

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// losses are the ways to lose the elected meta, and to bring it back.
var losses = map[string]struct{ lose, mend func(*cluster, ...string) }{
	"kill":  {(*cluster).Kill, (*cluster).Launch},
	"pause": {(*cluster).Pause, (*cluster).Resume},
	"stop":  {(*cluster).Stop, (*cluster).Launch},
}

// loseElected returns the longest wait for a timestamp.
func (c *cluster) loseElected(how string) time.Duration {
	elected, _ := c.awaitSafe()
	stop := c.busy()
	time.Sleep(100 * time.Millisecond)
	losses[how].lose(c, elected)
	c.mustWrite()
	losses[how].mend(c, elected)
	c.awaitSafe()
	return stop()
}

func TestLosingTheElectedMetaFailsNoCall(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	for how := range losses {
		t.Logf("%s: timestamps stalled for %s", how, c.loseElected(how))
	}
	c.requireWhole()
	m, _ := c.catalog.Map()
	require.True(t, m.Nodes[1].Live)
	require.NotContains(t, c.Log("meta-1")+c.Log("meta-2")+c.Log("meta-3"), "lease has changed", "a takeover cost the node its lease")
}

func BenchmarkTimestampStall(b *testing.B) {
	for how := range losses {
		b.Run(how, func(b *testing.B) {
			c := start(b, 3)
			var stalls []time.Duration
			for b.Loop() {
				stalls = append(stalls, c.loseElected(how))
			}
			slices.Sort(stalls)
			b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "worst-ms")
		})
	}
}

func TestPausedOnlyMetaBlamesNobody(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.Pause("meta-1")
	time.Sleep(11 * time.Second) // longer than a lease
	c.Resume("meta-1")
	c.requireWhole()
	time.Sleep(time.Second)
	require.NotContains(t, c.Log("meta-1"), "lease has changed")
}

// To the leader, a follower that syncs a slow disk looks paused. With the third meta away, it has no other.
func TestSlowFollowerDeposesNobody(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	elected, others := c.awaitSafe()
	c.Kill(others[0])
	c.mustWrite()
	before := strings.Count(c.Log(elected), "no longer elected")
	c.Pause(others[1])
	time.Sleep(1500 * time.Millisecond)
	c.Resume(others[1])
	c.mustWrite()
	require.Equal(t, before, strings.Count(c.Log(elected), "no longer elected"))
}

func TestStatementsThatAreHeldUpWriteNothingToTheCatalog(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	db := c.DB(1)
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY)")
	require.NoError(t, err)
	revision := func() int64 {
		at, _, err := c.catalog.Now(t.Context())
		require.NoError(t, err)
		return at.Revision()
	}
	const statements = 20
	before := revision()
	for range statements {
		tx, err := db.Begin()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, tx.Rollback()) })
		_, err = tx.Exec("INSERT INTO t VALUES (1)")
		require.NoError(t, err)
	}
	time.Sleep(2 * time.Second)
	require.Less(t, revision()-before, int64(statements/2))
}

func TestCallsAreRelayedRoundACut(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	elected, others := c.awaitSafe()
	config := c.config
	silent := c.proxy(c.Member(elected).Advertise, func(net.Conn, net.Conn) { <-t.Context().Done() })
	config.Metas, config.Dir = []string{silent, c.Member(others[0]).Advertise}, t.TempDir()
	c.catalog = c.connect(config)
	c.mustWrite()
	c.check()
}

func TestLostRepliesRepeatNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.Kill("node-1") // it would take the jobs over
	var mu sync.Mutex
	random, lost := rand.New(rand.NewPCG(1, 1)), 0
	lose := func() bool {
		mu.Lock()
		defer mu.Unlock()
		if random.IntN(4) > 0 {
			return false
		}
		lost++
		return true
	}
	config := c.config
	config.Dir, config.Metas = t.TempDir(), []string{c.proxy(c.config.Metas[0], func(node, meta net.Conn) {
		for reply := make([]byte, 1<<16); ; {
			n, err := meta.Read(reply)
			if err != nil || lose() {
				return
			}
			if _, err := node.Write(reply[:n]); err != nil {
				return
			}
		}
	})}
	lossy, ctx := c.connect(config), t.Context()

	table, err := schema.New("test", "t", []schema.Column{{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}}, nil)
	require.NoError(t, err)
	table, err = lossy.CreateTable(ctx, table)
	require.NoError(t, err)
	for round := range uint64(20) {
		require.NoError(t, lossy.Migrate(ctx, fence.Alter(order.NameOf(table), func(*schema.Table) (schema.Change, error) {
			return schema.Change{Clauses: []schema.Clause{{Op: schema.SetComment}}}, nil
		}), nil, patience))
		job, attached, err := lossy.Submit(ctx, catalog.Job{Kind: catalog.Import, Database: table.Database, TableName: table.Name, Coordinator: 1})
		require.NoError(t, err)
		require.Equal(t, []any{round + 1, false}, []any{job.ID, attached})
		claimed, _, err := lossy.Claim(ctx, job.Hold(), catalog.Claim{Table: table.ID, Generation: round + 2})
		require.NoError(t, err)
		require.NoError(t, lossy.Publish(ctx, job.Hold(), catalog.Publication{}))

		_, view, err := c.catalog.Now(ctx)
		require.NoError(t, err)
		table, _ = view.TableByID(table.ID)
		published, err := c.catalog.Job(ctx, job.ID) // a load gets its version as it is published
		require.NoError(t, err)
		require.Greater(t, published.Version, claimed.Version)
		require.Equal(t, published.Version, table.LastLoad)
	}
	mu.Lock()
	defer mu.Unlock()
	require.Greater(t, lost, 40)
}

// proxy passes requests on to a meta, and leaves the replies to the test. The connection ends when replies returns.
func (c *cluster) proxy(addr string, replies func(node, meta net.Conn)) string {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			go func() {
				defer node.Close()
				meta, err := new(net.Dialer).DialContext(c.t.Context(), "tcp", addr)
				if err != nil {
					return
				}
				defer meta.Close()
				go func() { _, _ = io.Copy(meta, node) }()
				replies(node, meta)
			}()
		}
	}()
	return listener.Addr().String()
}
