package ops

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

func load(t *testing.T, dir string) *local.Cluster {
	c, err := local.Load(dir)
	require.NoError(t, err)
	return c
}

func TestUpAndDown(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	up := []string{"up", "--dir", dir, "--port", "0", "--memory", "256MiB", "--shards", "6"}
	t.Cleanup(func() { require.NoError(t, local.Down(context.Background(), dir)) })
	start(t, up...).exits(0)
	start(t, "sql", "--dir", dir, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (2), (3)").exits(0)
	intact := func() {
		require.JSONEq(t, `[{"n":3}]`, start(t, "sql", "--dir", dir, "--json", "SELECT COUNT(*) n FROM d.t").exits(0).stdout.String())
		start(t, "status", "--dir", dir, "--wait", "1m").exits(0)
	}
	intact()
	info, err := os.Stat(filepath.Join(dir, "cluster.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	before := load(t, dir)
	require.Len(t, before.Members, 6)
	lost := []*local.Member{before.Metas()[1], before.Nodes()[0]}
	require.NoError(t, before.Kill(lost...))
	for _, m := range lost {
		require.NoError(t, os.RemoveAll(m.DataDir))
	}
	start(t, up...).exits(0)
	for i, m := range load(t, dir).Members {
		old := before.Members[i]
		require.Equal(t, old.SQLAddr, m.SQLAddr)
		require.Equal(t, old == lost[0] || old == lost[1], m.PID != old.PID, m.Name)
	}
	intact()

	require.NoError(t, before.Signal(before.Nodes()[:1], syscall.SIGSTOP))
	start(t, "down", "--dir", dir).exits(0)
	for _, m := range before.Members {
		pid, err := before.Running(m)
		require.NoError(t, err)
		require.Zero(t, pid, m.Name)
	}
	start(t, "status", "--dir", dir).exits(75)
	start(t, "up", "--dir", dir).exits(0)
	intact()

	require.Contains(t, start(t, "up", "--dir", dir, "--meta", "5").exits(1).stderr.String(), "cannot change")
	require.NoError(t, before.Kill(lost[1]))
	require.NoError(t, os.WriteFile(filepath.Join(lost[1].DataDir, "member.json"), []byte(`{"format":99}`), 0o600))
	require.Contains(t, start(t, "up", "--dir", dir).exits(1).stderr.String(), "data format 99")
}

func TestUpDoesNotTakeAnotherClusterForItsOwn(t *testing.T) {
	t.Parallel()
	up := func(dir, port string) {
		t.Cleanup(func() { require.NoError(t, local.Down(context.Background(), dir)) })
		start(t, "up", "--dir", dir, "--port", port, "--meta", "1", "--nodes", "1", "--memory", "256MiB", "--shards", "2").exits(0)
	}
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	up(first, "0")
	start(t, "down", "--dir", first).exits(0)
	_, port, _ := strings.Cut(load(t, first).Nodes()[0].SQLAddr, ":")
	up(second, port)
	require.Contains(t, start(t, "up", "--dir", first).exits(1).stderr.String(), "address already in use")
}

func TestDrainAndGiveUp(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Nodes: 5}))
	s.run("import", "t", s.file(1, 1000)).exits(0)
	require.Equal(t, health.Drained, decode[health.Node](s.run("drain", "node-2", "--json", "--wait", "2m").exits(0)).State)
	s.Wipe("node-2")
	s.run("status", "--wait", "1m").exits(0)

	s.Wipe("node-3")
	s.run("give-up", "node-3").exits(2)
	require.Eventually(t, func() bool {
		_, metrics := get(t, s.Node(1), "/metrics", s.Local.MonitorPassword)
		return strings.Contains(metrics, "bulkhead_nodes_down 1")
	}, time.Minute, 200*time.Millisecond, "a node that holds its lease cannot be given up")
	s.run("give-up", "node-3", "--yes").exits(0)
	report := decode[health.Report](s.run("status", "--wait", "2m", "--json").exits(0))
	require.Empty(t, report.Problems)
	require.True(t, load(t, s.Local.Dir()).Nodes()[2].Retired, "up would start it again")
	require.Equal(t, 1000, s.count())
}

func TestStartingMembersSayWhomTheyWaitFor(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Nodes: 1, Metas: 3}))
	s.Kill("meta-1", "meta-2", "meta-3", "node-1")
	s.Launch("meta-1", "meta-2", "node-1")
	require.Eventually(t, func() bool { return strings.Contains(s.Log("node-1"), "has not joined yet") }, time.Minute, 100*time.Millisecond)

	missing := "the meta at " + s.Member("meta-3").Advertise + " does not answer"
	require.Contains(t, s.Log("node-1"), missing)
	for _, ask := range [][2]string{{"meta-1", "/readyz"}, {"node-1", "/readyz"}, {"node-1", "/"}} {
		status, body := get(t, s.Member(ask[0]), ask[1], s.Local.MonitorPassword)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, missing)
		require.Contains(t, body, "connection refused")
	}
	advice := s.run("status").exits(75).stderr.String()
	require.Contains(t, advice, "/readyz")
	require.Contains(t, advice, "bulkhead give-up-meta meta-3 --yes")

	s.Launch("meta-3")
	require.Regexp(t, `meta-3 .* \(devel\)`, s.run("status", "--wait", "1m").exits(0).stdout.String(), "a meta's version")
	status, _ := get(t, s.Node(1), "/", s.Local.MonitorPassword)
	require.Equal(t, http.StatusOK, status)
}

func TestNodeOfANewClusterSaysThatOthersAreMissing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 2})
	c.Wipe("meta-1", "node-1", "node-2")
	c.Local.Founded = false
	c.Launch("meta-1", "node-1")
	require.Eventually(t, func() bool {
		_, after, _ := strings.Cut(c.Log("node-1"), `"serving"`)
		return strings.Contains(after, "as many nodes")
	}, time.Minute, 100*time.Millisecond)
	_, body := get(t, c.Node(1), "/readyz", c.Local.MonitorPassword)
	require.Contains(t, body, "--nodes says: 1 so far")
}

// A replica votes only once it has caught up, and SQL answers before that.
func TestNewClusterBearsTheLossOfANodeAtOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Fill: func(dir string) {
		late := filepath.Join(dir, "hooks", "node-3", "before-survey")
		require.NoError(t, os.MkdirAll(filepath.Dir(late), 0o700))
		require.NoError(t, os.WriteFile(late, nil, 0o600))
		go func() {
			for wait.Sleep(t.Context(), 10*time.Millisecond) {
				if _, err := os.Stat(late + ".reached"); err == nil {
					time.AfterFunc(3*time.Second, func() { _ = os.Remove(late) }) // the test may be over
					return
				}
			}
		}()
	}})
	c.Kill("node-1")
	db := c.DB(2)
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY)")
	require.NoError(t, err)
	var rows int
	require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM t").Scan(&rows), "it reads every shard")
}

func TestDrainEndsWhenItIsTakenBack(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Nodes: 4}))
	s.Kill("node-4") // so that the replicas have nowhere to go
	drain := start(t, "drain", "node-2", "--wait", "1m", "--dir", s.Local.Dir())
	require.Eventually(t, func() bool { return strings.Contains(drain.stderr.String(), "replicas to go") }, time.Minute, 10*time.Millisecond)
	s.run("sql", "UNDRAIN NODE 'node-2'").exits(0)
	require.Contains(t, drain.exits(1).stderr.String(), "node-2 is no longer draining")
}

func TestDrainOfANodeThatIsDownEndsWhenItIsTakenBack(t *testing.T) {
	t.Parallel()
	s := newSession(t, testcluster.Start(t, testcluster.Options{Nodes: 4}))
	s.Kill("node-3", "node-4") // so that the replicas have nowhere to go
	drain := start(t, "drain", "node-3", "--wait", "40s", "--dir", s.Local.Dir())
	require.Eventually(t, func() bool { return strings.Contains(drain.stderr.String(), "replicas to go") }, time.Minute, 10*time.Millisecond)
	s.run("sql", "UNDRAIN NODE 'node-3'").exits(0)
	require.Contains(t, drain.exits(1).stderr.String(), "node-3 is no longer draining")
}
