//go:build linux

// Package disks cuts the power of members' disks and fills them, under the workload
// and the checker of the fault suite. docs/testing.md describes it.
package disks

import (
	"context"
	"database/sql"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/storage/health"
	"bulkhead/test/disks/loopdisk"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

const diskSize = 1 << 30

var noDisks error

func TestMain(m *testing.M) {
	noDisks = loopdisk.Enter()
	os.Exit(m.Run())
}

func needDisks(t *testing.T) {
	if noDisks != nil {
		unmet.Skip(t, "test/disks needs root, loop devices and mkfs.ext4:", noDisks)
	}
	t.Parallel()
}

func newDisk(t *testing.T) *loopdisk.Disk {
	disk, err := loopdisk.New(t.TempDir(), diskSize)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

// cluster has three nodes and three metas, each with its own disk.
type cluster struct {
	*testcluster.Cluster
	disks map[string]*loopdisk.Disk
	dbs   []*sql.DB
	// previous is read again after the next fault, which must not cost it anything.
	previous *workload.Round
}

var (
	nodes    = []string{"node-1", "node-2", "node-3"}
	metas    = []string{"meta-1", "meta-2", "meta-3"}
	everyone = append(nodes[:3:3], metas...)
)

func startCluster(t *testing.T) *cluster {
	c := &cluster{disks: map[string]*loopdisk.Disk{}}
	c.Cluster = testcluster.Start(t, testcluster.Options{
		StagesFiles: true,
		Nodes:       len(nodes), Metas: len(metas), Memory: "200MiB", Hooks: true, FindsSlowNodes: true, Env: []string{"GOMAXPROCS=2"},
		Arrange: func(m *local.Member) {
			c.disks[m.Name] = newDisk(t)
			m.Machine, m.DataDir = m.Name, filepath.Join(c.disks[m.Name].Dir, "data")
		},
	})
	for i := range nodes {
		c.dbs = append(c.dbs, c.DB(i+1))
		c.dbs[i].SetMaxIdleConns(16)
	}
	return c
}

// cutPower freezes members first, so that none lives to see its disk fail, and their connections fall silent.
func (c *cluster) cutPower(t *testing.T, members []string) {
	c.For(t).Pause(members...)
	for _, member := range members {
		// The signal takes a moment. Once one thread has stopped, the others stop as they leave the kernel.
		process, err := procfs.NewProc(c.Member(member).PID)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			stat, err := process.Stat()
			return err == nil && stat.State == "T"
		}, time.Minute, 200*time.Microsecond, "%s does not freeze", member)
		require.NoError(t, c.disks[member].CutPower())
	}
}

func (c *cluster) powerOn(t *testing.T, members []string) {
	c.For(t).Kill(members...)
	for _, member := range members {
		require.NoError(t, c.disks[member].PowerOn())
	}
	c.For(t).Launch(members...)
}

// awaitHealth waits until the cluster says that it can bear the next fault.
func (c *cluster) awaitHealth(t *testing.T) (report health.Report) {
	for deadline := time.Now().Add(2 * time.Minute); !report.SafeToRestart; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var err error
		report, err = sqlclient.Status(ctx, c.dbs[0])
		cancel()
		require.True(t, time.Now().Before(deadline), "the cluster did not recover: %v %s %q", err, report.Unsafe, report.Problems)
	}
	return report
}
