// Package testcluster starts real clusters for tests: one process per member,
// with real sockets and disks. The processes end with the test, however it ends.
//
// Members are named meta-1, meta-2, ... and node-1, node-2, .... Where a method
// takes a node's number, it counts from 1 as the names do.
package testcluster

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
)

// Database exists in every test cluster.
const Database = "test"

// Options describes a cluster. The zero value is three nodes and one meta.
type Options struct {
	Nodes    int
	Metas    int
	Zones    int
	Shards   int    // default 12, which keeps small tests quick
	Memory   string // per node, default "1GiB"
	FileRoot string // default: a new folder, see Cluster.WriteFile
	Env      []string
	Hooks    bool // run the build with the testhooks tag
	Mutable  bool // as Hooks, and the rows of package mutation are hooks too
	// FindsSlowNodes is for a cluster with hooks. Without it, a busy machine takes no job from the node that holds it at one.
	FindsSlowNodes bool
	// StagesFiles has all but the tiniest imports stage files, as a night does. Otherwise small ones come through the logs.
	StagesFiles bool
	Arrange     func(*local.Member)
	Binary      string           // default: a build of this checkout
	Fill        func(dir string) // puts data or credentials into the cluster's folder before it starts
}

// Cluster is a running cluster. Its methods fail the test that it is bound to.
type Cluster struct {
	// Local has the addresses, folders and credentials.
	Local *local.Cluster

	t            testing.TB
	expectsPanic bool
}

// Start starts a cluster that lasts as long as the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := launch(t.TempDir(), options)
	if cluster != nil {
		t.Cleanup(func() { require.NoError(t, cluster.Kill(cluster.Members...)) })
	}
	return bind(t, cluster, err)
}

func launch(dir string, options Options) (*local.Cluster, error) {
	if options.StagesFiles && !options.Hooks && !options.Mutable {
		options.Hooks, options.FindsSlowNodes = true, true
	}
	binary, err := options.build()
	if err != nil {
		return nil, err
	}
	memory, err := humanize.ParseBytes(cmp.Or(options.Memory, "1GiB"))
	if err != nil {
		return nil, err
	}
	fileRoot := cmp.Or(options.FileRoot, filepath.Join(dir, "files"))
	if err := os.MkdirAll(fileRoot, 0o700); err != nil {
		return nil, err
	}
	dir = filepath.Join(dir, "cluster")
	if options.Fill != nil {
		options.Fill(dir)
	}
	cluster, err := local.Up(context.Background(), local.Config{
		Dir: dir, Nodes: options.Nodes, Metas: cmp.Or(options.Metas, 1), Shards: cmp.Or(options.Shards, 12),
		Zones: options.Zones, Port: local.FreePorts, FileRoot: fileRoot, Memory: int64(memory),
		Binary: cmp.Or(options.Binary, binary), Env: slices.Concat(isolatedAWS, options.Env), Tethered: true,
		Arrange: func(m *local.Member) {
			if options.Hooks || options.Mutable {
				m.Env = append(m.Env, "BULKHEAD_HOOKS="+hookDir(dir, m))
			}
			if options.Arrange != nil {
				options.Arrange(m)
			}
			addressByMachine(m)
		},
	})
	if err != nil {
		return cluster, err
	}
	if (options.Hooks || options.Mutable) && !options.FindsSlowNodes {
		if err := setForGood(cluster, "no-slow-verdict"); err != nil {
			return cluster, err
		}
	}
	if options.StagesFiles {
		if err := setForGood(cluster, fewInlineLoads); err != nil {
			return cluster, err
		}
	}
	db, err := cluster.Target(cluster.Nodes()[0]).Open()
	if err != nil {
		return cluster, err
	}
	defer db.Close()
	_, err = db.Exec("CREATE DATABASE IF NOT EXISTS " + Database)
	return cluster, err
}

// bind ties a cluster to a test, which gets the members' logs if it fails.
func bind(t testing.TB, cluster *local.Cluster, launchErr error) *Cluster {
	t.Helper()
	c := &Cluster{Local: cluster, t: t}
	if cluster != nil {
		t.Cleanup(func() { reportLogs(t, cluster, c.expectsPanic) })
	}
	require.NoError(t, launchErr, "start the cluster")
	return c
}

// For returns the same cluster, bound to a subtest.
func (c *Cluster) For(t testing.TB) *Cluster { return &Cluster{Local: c.Local, t: t} }

// Member finds a member by name.
func (c *Cluster) Member(name string) *local.Member {
	c.t.Helper()
	i := slices.IndexFunc(c.Local.Members, func(m *local.Member) bool { return m.Name == name })
	require.GreaterOrEqual(c.t, i, 0, "no member %q", name)
	return c.Local.Members[i]
}

// Node finds a node by its number, from 1.
func (c *Cluster) Node(node int) *local.Member {
	c.t.Helper()
	return c.Member(fmt.Sprintf("node-%d", node))
}

func (c *Cluster) members(names []string) (members []*local.Member) {
	c.t.Helper()
	for _, name := range names {
		members = append(members, c.Member(name))
	}
	return members
}

// DB connects as root to a node, in Database. Arguments are sent as text; for
// server-side prepares or other driver settings, open DSN yourself.
func (c *Cluster) DB(node int) *sql.DB { return c.Open(node, Database) }

// Open is DB in another database.
func (c *Cluster) Open(node int, database string) *sql.DB {
	c.t.Helper()
	target := c.Local.Target(c.Node(node))
	target.Database = database
	db, err := target.Open()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

// DSN is go-sql-driver's address of a node, for root.
func (c *Cluster) DSN(node int, database string) string {
	return fmt.Sprintf("%s:%s@tcp(%s)/%s", c.Local.User, c.Local.Password, c.Node(node).SQLAddr, database)
}

var databases atomic.Int64

// NewDatabase makes an empty database, for a test that shares its cluster, and returns its name.
func (c *Cluster) NewDatabase() string {
	c.t.Helper()
	name := fmt.Sprintf("test%d", databases.Add(1))
	_, err := c.DB(1).Exec("CREATE DATABASE " + name)
	require.NoError(c.t, err)
	return name
}

// WriteFile writes a file below the file root, and returns its file:// URL.
func (c *Cluster) WriteFile(name string, content []byte) string {
	c.t.Helper()
	writeFile(c.t, filepath.Join(c.Local.FileRoot, name), content)
	return c.URL(name)
}

// URL is the file:// URL of a name or pattern below the file root.
func (c *Cluster) URL(pattern string) string {
	return "file://" + filepath.Join(c.Local.FileRoot, pattern)
}

func writeFile(t testing.TB, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// Kill ends members with SIGKILL. All are paused first, so that none lives to see another's port close.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	c.Pause(names...)
	require.NoError(c.t, c.Local.Kill(c.members(names)...))
}

// Stop ends members as `bulkhead down` would.
func (c *Cluster) Stop(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Local.Stop(c.members(names)...))
}

// Pause freezes members until Resume.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Local.Signal(c.members(names), syscall.SIGSTOP))
}

// Freeze is Pause that returns once every thread has stopped, so that the members' folders stand still.
func (c *Cluster) Freeze(names ...string) {
	c.Pause(names...)
	runs := func(thread string) bool {
		stat, _ := os.ReadFile(thread)
		return !strings.Contains(string(stat), ") T ")
	}
	for _, m := range c.members(names) {
		require.Eventually(c.t, func() bool {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", m.PID))
			return !slices.ContainsFunc(threads, runs)
		}, time.Minute, 10*time.Millisecond)
	}
}

// Resume wakes paused members.
func (c *Cluster) Resume(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Local.Signal(c.members(names), syscall.SIGCONT))
}

// Wipe kills members and empties their disks.
func (c *Cluster) Wipe(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	for _, m := range c.members(names) {
		require.NoError(c.t, os.RemoveAll(m.DataDir))
	}
}

// Launch starts members that are not running, without waiting for them.
func (c *Cluster) Launch(names ...string) {
	c.t.Helper()
	_, err := c.Local.Start(c.members(names)...)
	require.NoError(c.t, err)
}

// Restart kills members if they run, starts them, and waits until SQL answers.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	c.Launch(names...)
	require.NoError(c.t, c.Local.Await(context.Background(), c.members(names)...))
}

// addressByMachine gives each named machine a loopback address of its own, so that its nodes count as a separate computer.
func addressByMachine(m *local.Member) {
	if m.Role == local.RoleNode && m.Machine != "" && m.Advertise == m.Listen {
		hash := crc32.ChecksumIEEE([]byte(m.Machine))
		m.Listen = strings.Replace(m.Listen, "127.0.0.1", fmt.Sprintf("127.1.%d.%d", byte(hash>>8), byte(hash)), 1)
		m.Advertise = m.Listen
	}
}
