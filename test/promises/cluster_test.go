//go:build linux

package promises

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

const nodes = 6

// cluster has three metas and three zones of two nodes, each in a network namespace of its own.
type cluster struct {
	*testcluster.Cluster
	binary    string // of the release that it runs, or is being upgraded to
	hosts     map[string]*netns.Host
	pools     []*sql.DB
	bucket    bucket
	remembers bool // the past, for longer than a round lasts
	quiet     bool // it has few jobs, and so time for many reads
}

func startCluster(t *testing.T, remembers bool) *cluster {
	c := &cluster{binary: testcluster.Binary(t), hosts: map[string]*netns.Host{}, remembers: remembers}
	c.bucket = startBucket(t)
	c.Cluster = testcluster.Start(t, testcluster.Options{
		Nodes: nodes, Metas: 3, Zones: 3, Shards: *firstShards, Memory: "400MiB",
		FileRoot: c.bucket.folder, Env: append(testcluster.S3Env(c.bucket.endpoint), "GOMAXPROCS=2"),
		Hooks: *hooks != "", FindsSlowNodes: *hooks != "", Mutable: *without != "", Arrange: func(m *local.Member) { c.giveHost(t, m) },
	})
	for hook := range strings.FieldsFuncSeq(*without+","+*hooks, func(r rune) bool { return r == ',' }) {
		c.Hook(hook)
	}
	for node := range nodes {
		db := c.DB(node + 1)
		db.SetMaxIdleConns(16)
		c.pools = append(c.pools, db)
	}
	if !remembers {
		c.set(t, "version_retention_seconds", 3)
		c.set(t, "bulk_rate_limit", 4_000_000) // under any limit, even a small table is indexed in slices
	}
	return c
}

func (c *cluster) giveHost(t *testing.T, m *local.Member) {
	host, err := netns.NewHost()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	c.hosts[m.Name] = host
	m.Prefix, m.Machine = host.Prefix, m.Name
	m.Listen, m.Advertise, m.HTTPAddr = host.IP+":4200", host.IP+":4200", host.IP+":4002"
	if m.Role == local.RoleNode {
		m.SQLAddr = host.IP + ":4000"
	}
}

func (c *cluster) set(t *testing.T, name string, value any) {
	c.require(t, fmt.Sprintf("SET GLOBAL %s = %v", name, value))
}

func (c *cluster) require(t *testing.T, text string) {
	answer := c.insist(text)
	require.Equal(t, Done, answer.Outcome, "%s", answer.Request)
}

// command runs the binary as a client of the cluster.
func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.binary, append(args, "--dir", c.Local.Dir())...)
}

// awaitSafety waits until the cluster says that one member may go.
func (c *cluster) awaitSafety(t *testing.T) {
	out, err := c.command(t.Context(), "status", "--wait", Deadline.String()).CombinedOutput()
	require.NoError(t, err, "%s: the cluster did not recover: %s", Late, out)
}

func appendUnder[T any](mu *sync.Mutex, list *[]T, item T) {
	mu.Lock()
	defer mu.Unlock()
	*list = append(*list, item)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
