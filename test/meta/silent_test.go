package meta

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/test/testcluster"
)

// reboot empties what a stopped meta's machine kept in memory.
func (c *cluster) reboot(name string) {
	mark := volatile.Machine.Open(c.Member(name).DataDir)
	require.NoError(c.t, mark.Clear())
	mark.Close()
}

// setBack leaves all members stopped, and the meta without a database that node-1 has confirmed while others were away.
func setBack(t *testing.T, away ...string) *cluster {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 1, Nodes: 3, Shards: 2, Hooks: true})
	idle := c.Hook("before-idle-note", "node-2")
	c.mustWrite()
	idle.Reached()
	c.Kill(away...)
	restore := c.snapshotDisk("meta-1")
	c.exec("CREATE DATABASE later")
	c.Kill("node-1", "node-2")
	restore()
	return c
}

func (c *cluster) awaitRefusal(text string) {
	c.t.Helper()
	c.await("the catalog "+text, func(metas []catalog.MetaStatus) bool {
		require.False(c.t, metas[0].Elected && metas[0].Refusal == "", "the old catalog serves")
		return strings.Contains(metas[0].Refusal, text)
	})
}

func TestAfterAPowerCutAnOldCatalogWaitsUntilItMeetsANodeThatHasSeenMore(t *testing.T) {
	c := setBack(t, "node-3")
	c.reboot("meta-1")
	c.Launch("meta-1", "node-3")
	c.awaitRefusal("waits for node-1, node-2")

	c.Kill("meta-1") // its new mark proves nothing
	c.Launch("meta-1")
	c.awaitRefusal("waits for node-1, node-2")

	c.Launch("node-2")
	c.awaitRefusal("which node-2 has seen")
}

func TestANodeWithAnEmptyDiskDoesNotVouchForACatalog(t *testing.T) {
	c := setBack(t, "node-3")
	c.reboot("meta-1")
	c.Wipe("node-2")
	c.Launch("meta-1", "node-2", "node-3")
	c.awaitRefusal("waits for node-1, which")
}

func TestACatalogThatLacksAMarkedWriteWaitsForEveryNodeOrTheOperator(t *testing.T) {
	c := setBack(t, "node-2", "node-3")
	c.Launch("meta-1", "node-2", "node-3")
	c.awaitRefusal("waits for node-1, which")

	c.mustChange("accept-catalog", "--yes")
	require.NoError(t, c.Local.Await(t.Context(), c.Member("node-2")))
	_, err := c.DB(2).Exec("CREATE DATABASE later")
	require.NoError(t, err)
}

func TestAfterAPowerCutTheCatalogGoesOnWithoutOneNode(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 1, Nodes: 3, Shards: 2})
	c.mustWrite()
	c.Kill("meta-1", "node-1", "node-2", "node-3")
	c.reboot("meta-1")
	c.Restart("meta-1", "node-1", "node-2")
	c.requireWhole()
}

func TestAfterACrashTheCatalogWaitsForNoNode(t *testing.T) {
	t.Parallel()
	c := startWith(t, testcluster.Options{Metas: 3, Nodes: 3, Shards: 2})
	c.mustWrite()
	c.Kill(append([]string{"node-1", "node-2", "node-3"}, c.names...)...)
	c.Restart(append([]string{"node-1"}, c.names...)...)
	c.requireWhole()
}

// To the elected meta, pausing the others looks like waking up after they have founded a new era.
func TestAMetaThatHasLostTheOthersDoesNotCallTheCatalogBehind(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	elected, others := c.awaitSafe()
	addr := c.Member(elected).Advertise
	status, err := metarpc.Describe.Call(t.Context(), c.config.Client, addr, struct{}{})
	require.NoError(t, err)
	request := metarpc.Request[kv.Query]{Seen: topology.Witness{Cluster: status.Cluster.ID, Era: "later", Revision: 1000}}
	c.Freeze(others...)
	_, err = metarpc.Read.Call(t.Context(), c.config.Client, addr, request)
	require.True(t, fault.Is(err, fault.Unavailable), "%v", err)
}
