//go:build linux

package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/netns"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

func TestIndexBuildOutlivesItsClient(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true})
	db := c.DB(2)
	_, err := db.Exec("CREATE TABLE parcels (id INT PRIMARY KEY, a INT, b INT)")
	require.NoError(t, err)

	// The second departure comes last, since it stops the node.
	for _, departure := range []struct {
		column string
		leave  func(hangUp func())
	}{
		{"a", func(hangUp func()) { hangUp(); time.Sleep(2 * time.Second) }}, // for the node to notice
		{"b", func(func()) { c.Stop("node-1") }},
	} {
		held := c.Hook("after-claim")
		ctx, hangUp := context.WithCancel(t.Context())
		client, answer := c.DB(1), make(chan error)
		go func() {
			_, err := client.ExecContext(ctx, "CREATE INDEX built_"+departure.column+" ON parcels ("+departure.column+")")
			answer <- err
		}()
		held.Reached()
		departure.leave(hangUp)
		require.Error(t, <-answer)
		held.Release()

		_, err = db.Exec("ALTER TABLE parcels COMMENT '" + departure.column + "'") // waits for the build
		require.NoError(t, err)
		_, err = db.Exec("DROP INDEX built_" + departure.column + " ON parcels")
		require.NoError(t, err)
		hangUp()
	}
}

// Each of these once broke a promise. They are spelt out, so that a new kind of fault doesn't change them.
func TestFaultsThatOnceBrokeAPromise(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	for name, s := range map[string]scenario{
		"builds queue up behind a lost worker":         {9, kindNamed("partition from the nodes"), 3, workload.RacedNight, building, leader, variant{}},
		"a stuck commit holds up a build's scan":       {199, kindNamed("partition from one node"), 5, workload.IndexBuild, claimed, clientNode, variant{}},
		"each slice waits for a cut link":              {199, kindNamed("partition from one node"), 5, workload.IndexBuild, claimed, clientNode, variant{sliced: true}},
		"an import passes a build that has no slice":   {198, kindNamed("partition from one node"), 5, workload.IndexBuild, claimed, clientNode, variant{sliced: true}},
		"a cut-off coordinator holds on":               {117, kindNamed("partition from the nodes"), 4, workload.RacedNight, claimed, coordinator, variant{}},
		"a leader asks a cut-off peer for its files":   {226, kindNamed("partition from one node"), 3, workload.RacedNight, building, clientNode, variant{}},
		"builders pull over a slow link":               {60, kindNamed("slow link"), 5, workload.RacedNight, encoding, worker, variant{}},
		"a coordinator on a slow link holds on":        {33, kindNamed("slow link"), 4, workload.IndexBuild, encoding, coordinator, variant{}},
		"a coordinator's clock is too far off to list": {34, kindNamed("clock an hour ahead"), 3, workload.RacedNight, listing, coordinator, variant{}},
		"a coordinator cannot reach the object store":  {35, kindNamed("partition from the object store"), 3, workload.RacedNight, listing, coordinator, variant{}},
		"a repeated commit never counts as done":       {27, kindNamed("repeated calls and replies"), 3, workload.IndexBuild, planned, several, variant{}},
		"a cut-off coordinator calls only a few nodes": {281, kindNamed("partition from the nodes"), 9, workload.RacedNight, written, builder, variant{}},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); !s.possible() {
				unmet.Skip(t, "this machine cannot cause the fault of", t.Name())
			}
			new(results).hit(t, startCluster(t, s.nodes), s)
		})
	}
}

func TestCommitThatIsCutOffFromTheCatalogLetsReadersPass(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 3)
	_, err := c.dbs[0].Exec("CREATE TABLE parcels (id INT PRIMARY KEY)")
	require.NoError(t, err)
	held := c.Hook("after-prewrite", "node-2")
	go func() { _, _ = c.dbs[1].ExecContext(t.Context(), "INSERT INTO parcels VALUES (1), (2), (3)") }() // it never commits
	held.Reached()
	for _, meta := range c.Local.Metas() {
		_, err := netns.Drop(netns.All, c.hosts["node-2"], c.hosts[meta.Name])
		require.NoError(t, err)
	}
	held.Release()

	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // node-2 tries for 30
	defer cancel()
	var rows int
	require.NoError(t, c.dbs[0].QueryRowContext(ctx, "SELECT COUNT(*) FROM parcels").Scan(&rows))
	require.Zero(t, rows)
}
