//go:build linux

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
)

func TestMemberThatIsNotWhoItSeems(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	// The other cluster is made beforehand, since a job's time counts while its strike holds it.
	other := testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 3, Shards: 2})
	other.Stop(names(other.Local.Members)...)
	for _, s := range []scenario{
		{1, kind{name: "a twin wakes", strike: (*trial).replaceAndWake}, 3, workload.RacedNight, prepared, leader, variant{}},
		{2, kind{name: "a foreign disk", strike: func(t *trial) { t.foreignDisk(other) }}, 3, workload.RacedNight, verified, electedMeta, variant{}},
	} {
		t.Run(s.kind.name, func(t *testing.T) {
			t.Parallel()
			new(results).hit(t, startCluster(t, s.nodes), s)
		})
	}
}

func (t *trial) awaitLog(text string) {
	require.Eventually(t.t, func() bool { return strings.Contains(t.Log(t.victim), text) }, time.Minute, 20*time.Millisecond, "%s never logs %q", t.victim, text)
}

// replaceAndWake starts an empty node under a frozen one's name. In the end that crashes, and the first wakes.
func (t *trial) replaceAndWake() {
	t.Pause(t.victim)
	m, ip := t.Member(t.victim), t.hosts[t.victim].IP
	frozen, pidFile := *m, filepath.Join(t.Local.Dir(), "run", t.victim+".pid")
	require.NoError(t.t, os.Rename(pidFile, pidFile+".frozen"))
	m.DataDir, m.Listen, m.Advertise, m.HTTPAddr, m.SQLAddr = m.DataDir+".twin", ip+":5200", ip+":5200", ip+":5002", ip+":5000"
	t.Launch(t.victim)
	t.heals = append(t.heals, func() {
		require.NoError(t.t, t.Local.Await(t.ctx, m))
		t.Kill(t.victim)
		*m = frozen
		require.NoError(t.t, os.Rename(pidFile+".frozen", pidFile))
		t.Resume(t.victim)
		t.awaitLog("this node has been replaced")
		t.Restart(t.victim)
	})
}

// foreignDisk restarts a meta on its namesake's disk from another cluster.
func (t *trial) foreignDisk(other *testcluster.Cluster) {
	t.Wipe(t.victim)
	require.NoError(t.t, os.CopyFS(t.Member(t.victim).DataDir, os.DirFS(other.Member(t.victim).DataDir)))
	t.Launch(t.victim)
	t.heals = append(t.heals, func() {
		t.awaitLog("holds another catalog")
		t.emptyDisk()
	})
}

func TestMachineMayBeLostWhileReplicasMove(t *testing.T) {
	t.Parallel()
	const shards, rows = 96, 200_000
	nodes := 0
	c := testcluster.Start(t, testcluster.Options{Nodes: 6, Shards: shards, Memory: "300MiB", Arrange: func(m *local.Member) {
		if m.Role == local.RoleNode {
			m.Machine, nodes = fmt.Sprint("machine-", nodes%3), nodes+1
		}
	}})
	text := []byte("id\n")
	for id := range rows {
		text = fmt.Appendln(text, id)
	}
	db := c.DB(1)
	for _, statement := range []string{
		"CREATE TABLE t (id INT PRIMARY KEY)", fmt.Sprintf("IMPORT INTO t FROM '%s'", c.WriteFile("t.csv", text)),
		"DRAIN NODE 'node-4'", "DRAIN NODE 'node-5'", "DRAIN NODE 'node-6'",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		report, err := sqlclient.Status(t.Context(), db)
		return err == nil && report.Nodes[3].Replicas+report.Nodes[4].Replicas+report.Nodes[5].Replicas <= shards*5/4
	}, time.Minute, time.Millisecond)
	c.Kill("node-2", "node-5")

	var count int
	require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM t").Scan(&count))
	require.Equal(t, rows, count)
}
