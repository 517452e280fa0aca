//go:build linux

package promises

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

const nodes, firstShards = 6, 8

// cluster has three metas and three zones of two nodes, each in a network namespace of its own.
type cluster struct {
	*testcluster.Cluster
	binary    string
	hosts     map[string]*netns.Host
	pools     []*sql.DB
	remembers bool // the past, for longer than a round lasts
}

func startCluster(t *testing.T, remembers bool) *cluster {
	c := &cluster{binary: testcluster.Binary(t), hosts: map[string]*netns.Host{}, remembers: remembers}
	c.Cluster = testcluster.Start(t, testcluster.Options{
		Nodes: nodes, Metas: 3, Zones: 3, Shards: firstShards, Memory: "400MiB", Env: []string{"GOMAXPROCS=2"},
		Mutable: *without != "", Arrange: func(m *local.Member) { c.giveHost(t, m) },
	})
	for guard := range strings.FieldsFuncSeq(*without, func(r rune) bool { return r == ',' }) {
		c.Hook(guard)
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
	answer := c.insist(fmt.Sprintf("SET GLOBAL %s = %v", name, value))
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

// A fault strikes a member, and returns what ends it.
type fault struct {
	name   string
	role   string // of its victim, if only one will do
	strike func(c *cluster, t *testing.T, victim string) (heal func())
}

var faults = []fault{
	{"kill", "", ending((*testcluster.Cluster).Kill)},
	{"stop", "", ending((*testcluster.Cluster).Stop)},
	{"wipe", "", ending((*testcluster.Cluster).Wipe)},
	{"pause", "", func(c *cluster, _ *testing.T, victim string) func() {
		c.Pause(victim)
		return func() { c.Resume(victim) }
	}},
	{"cut", "", func(c *cluster, t *testing.T, victim string) func() { return c.cut(t, victim, netns.All) }},
	{"cut of replies", "", func(c *cluster, t *testing.T, victim string) func() {
		return c.cut(t, victim, netns.Replies)
	}},
	{"removal", local.RoleMeta, (*cluster).removeMeta},
	{"loss of the zone", local.RoleNode, (*cluster).loseZone},
}

func ending(end func(*testcluster.Cluster, ...string)) func(*cluster, *testing.T, string) func() {
	return func(c *cluster, _ *testing.T, victim string) func() {
		end(c.Cluster, victim)
		return func() { c.Launch(victim) }
	}
}

// cut drops packets between the victim and the other members. Clients still reach it.
func (c *cluster) cut(t *testing.T, victim string, packets netns.Packets) func() {
	var undos []netns.Undo
	drop := func(from, to string) {
		undo, err := netns.Drop(packets, c.hosts[from], c.hosts[to])
		require.NoError(t, err)
		undos = append(undos, undo)
	}
	for other := range c.hosts {
		if other != victim {
			drop(victim, other)
			drop(other, victim)
		}
	}
	return func() {
		for _, undo := range undos {
			require.NoError(t, undo())
		}
	}
}

// removeMeta takes a meta out of the catalog, and later adds it again with an empty disk.
func (c *cluster) removeMeta(t *testing.T, victim string) func() {
	change := func(args ...string) {
		out, err := c.command(t.Context(), args...).CombinedOutput()
		require.NoError(t, err, "%v: %s", args, out)
	}
	change("remove-meta", victim)
	c.Wipe(victim)
	return func() {
		change("add-meta", victim+"="+c.Member(victim).Advertise)
		c.Launch(victim)
	}
}

// loseZone keeps a zone's nodes away until the others have had time to rebuild its replicas.
func (c *cluster) loseZone(t *testing.T, victim string) func() {
	c.set(t, "replica_rebuild_seconds", 5)
	var lost []string
	for _, node := range c.Local.Nodes() {
		if node.Zone == c.Member(victim).Zone {
			lost = append(lost, node.Name)
		}
	}
	c.Kill(lost...)
	time.Sleep(20 * time.Second)
	return func() {
		c.Launch(lost...)
		c.set(t, "replica_rebuild_seconds", "DEFAULT")
	}
}

// strikeUntil causes one fault at a time. Some end before any lease can lapse, and some after.
func (c *cluster) strikeUntil(t *testing.T, end time.Time, random *rand.Rand, report *report) {
	for shards := firstShards; time.Now().Before(end); {
		c.awaitSafety(t)
		if random.IntN(12) == 0 && shards < 20 { // tables that are made or restored from now on have more
			shards += 3
			c.set(t, "shards", shards)
			c.awaitSafety(t)
		}
		time.Sleep(upTo(random, 3*time.Second))
		fault, victim := pick(random, faults...), pick(random, c.Local.Members...)
		for fault.role != "" && fault.role != victim.Role {
			victim = pick(random, c.Local.Members...)
		}
		lasts := upTo(random, pick(random, time.Second, 4*time.Second, 16*time.Second))
		t.Logf("%s %s of %s for %.1f s", time.Now().Format("15:04:05.000"), fault.name, victim.Name, lasts.Seconds())
		report.count(fmt.Sprintf("fault: %s of a %s", fault.name, victim.Role))
		heal := fault.strike(c, t, victim.Name)
		time.Sleep(lasts)
		heal()
	}
	c.awaitSafety(t)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
