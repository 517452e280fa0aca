//go:build linux

package faults

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/storage/health"
	"bulkhead/test/faults/netns"
	"bulkhead/test/faults/workload"
	"bulkhead/test/testcluster"
)

const (
	nodePort = 4200
	diskSize = 2 << 30
)

// cluster has three metas, and gives every member its own network namespace and its own disk.
type cluster struct {
	*testcluster.Cluster
	hosts map[string]*netns.Host
	dbs   []*sql.DB
	store *objectStore
	// previous is read again after the next fault, which must not cost it anything.
	previous *workload.Round
}

func startCluster(t *testing.T, nodes int) *cluster {
	shards := 12
	if nodes == foreignNodes {
		shards = foreignShards
	}
	return startSharded(t, nodes, shards)
}

func startSharded(t *testing.T, nodes, shards int) *cluster {
	c := &cluster{hosts: map[string]*netns.Host{}, store: startObjectStore(t)}
	disks := t.TempDir()
	c.Cluster = testcluster.Start(t, testcluster.Options{
		StagesFiles: true,
		Nodes:       nodes, Metas: 3, Shards: shards, Memory: "200MiB", Hooks: true, FindsSlowNodes: true,
		FileRoot: c.store.bucketDir, Env: append(testcluster.S3Env(c.store.url), "GOMAXPROCS=2"),
		Arrange: func(m *local.Member) {
			host, err := netns.NewHost()
			require.NoError(t, err)
			disk := filepath.Join(disks, m.Name)
			require.NoError(t, os.Mkdir(disk, 0o700))
			require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", diskSize)))
			t.Cleanup(func() {
				require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH))
				require.NoError(t, host.Close())
			})
			c.hosts[m.Name] = host
			m.Prefix, m.Machine, m.DataDir = host.Prefix, m.Name, filepath.Join(disk, "data")
			m.Listen, m.HTTPAddr = fmt.Sprint(host.IP, ":", nodePort), host.IP+":4002"
			if m.Advertise = m.Listen; m.Role == local.RoleNode {
				m.SQLAddr = host.IP + ":4000"
			}
		},
	})
	c.dbs = pools(c.Cluster)
	return c
}

func pools(c *testcluster.Cluster) (dbs []*sql.DB) {
	for i := range c.Local.Nodes() {
		db := c.DB(i + 1)
		db.SetMaxIdleConns(16)
		dbs = append(dbs, db)
	}
	return dbs
}

func names(members []*local.Member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

// awaitHealth waits until the cluster says that it can bear the next fault.
func (c *cluster) awaitHealth(t *testing.T) health.Report {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		report, err := sqlclient.Status(ctx, c.dbs[0])
		cancel()
		if err == nil && report.SafeToRestart {
			return report
		}
		require.True(t, time.Now().Before(deadline), "the cluster did not recover: %v %s %q", err, report.Unsafe, report.Problems)
	}
}

// set changes a cluster-wide setting, through whichever node can.
func (c *cluster) set(ctx context.Context, name string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for i := 0; ; i++ {
		try, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := c.dbs[i%len(c.dbs)].ExecContext(try, fmt.Sprintf("SET GLOBAL %s = %v", name, value))
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// files lists what matches a pattern in a member's data folder.
func (c *cluster) files(member, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.Member(member).DataDir, pattern)) // the patterns are valid
	return paths
}
