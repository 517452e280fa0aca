//go:build testhooks

package virtual

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/storage/health"
	"bulkhead/test/knownbug"
)

// withStarvedNode gives one node about half of the processor time that the clients' writes need.
func withStarvedNode(t *testing.T, play func(t *testing.T, k *clients, starved *Member, feed func())) {
	t.Parallel()
	Test(t, Config{Nodes: 6, Shards: 24, Zones: 3}, func(t *testing.T, c *Cluster) {
		ctx, stop := context.WithCancel(t.Context())
		k, starved := startClients(ctx, t, c), c.Nodes[3]
		k.leave(starved)
		time.Sleep(20 * time.Second)
		feed := testhook.Set("starved-" + starved.Name)
		play(t, k, starved, feed)
		feed()
		c.Heal()
		stop()
		k.sending.Wait()
		c.AwaitServing()
		_, err := sqlclient.Check(t.Context(), k.pools[c.Nodes[1]], "t")
		require.NoError(t, err)
	})
}

func (k *clients) statusOf(m *Member) health.Node {
	report, err := sqlclient.Status(k.t.Context(), k.pools[k.Nodes[1]])
	require.NoError(k.t, err)
	return report.Nodes[slices.IndexFunc(report.Nodes, func(n health.Node) bool { return n.Name == m.Name })]
}

// slowestIn returns the longest time of a request that ends within some time from now.
func (k *clients) slowestIn(while time.Duration) (slowest time.Duration) {
	k.mu.Lock()
	clear(k.slowest)
	k.mu.Unlock()
	time.Sleep(while)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.t.Log(k.slowest)
	for _, took := range k.slowest {
		slowest = max(slowest, took)
	}
	return slowest
}

func TestNoStatementWaitsLongWhenAZoneIsLostBesideAStarvedNode(t *testing.T) {
	withStarvedNode(t, func(t *testing.T, k *clients, _ *Member, feed func()) {
		time.Sleep(time.Minute)
		require.Less(t, k.slowestIn(15*time.Second), time.Second, "it has got leads or work back")
		zone := []*Member{k.Nodes[2], k.Nodes[5]}
		k.leave(zone...)
		each(zone, (*Member).Kill)
		require.Less(t, k.slowestIn(30*time.Second), 10*time.Second)
		feed()
		require.Less(t, k.slowestIn(5*time.Second), 10*time.Second, "of those that were still waiting")
	})
}

func TestANodeThatStaysFarBehindLosesItsReplicas(t *testing.T) {
	withStarvedNode(t, func(t *testing.T, k *clients, starved *Member, _ func()) {
		time.Sleep(time.Minute)
		require.Equal(t, 12, k.statusOf(starved).Replicas)
		time.Sleep(2 * time.Minute)
		require.Zero(t, k.statusOf(starved).Replicas)
		require.Equal(t, 24, k.statusOf(k.Nodes[0]).Replicas, "they stay in its zone")
	})
}

func TestAWriteWaitsLittleForAMajorityWithANodeThatCannotKeepUpItsLog(t *testing.T) {
	t.Parallel()
	late := Compute(t, Config{Shards: 1, Zones: 3}, func(t *testing.T, c *Cluster) string {
		const neighbours = 200
		createTable(t, c)
		db, starved := c.Nodes[0].DB("d"), "starved-"+c.Nodes[1].Name
		defer testhook.Set(starved)()
		for range neighbours {
			go testhook.Spend(starved, time.Hour)
		}
		for id := range 300 {
			execute(t, db, fmt.Sprintf("INSERT INTO t VALUES (%d, 't%[1]d')", id))
		}
		c.Nodes[2].Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := db.ExecContext(ctx, "INSERT INTO t VALUES (-1, 'last')"); err != nil {
			return err.Error()
		}
		return ""
	})
	knownbug.Open(t, "shard-waits-for-the-log-of-a-starved-node", func() error {
		if late == "" {
			return nil
		}
		return errors.New(late)
	})
}
