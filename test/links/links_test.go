//go:build linux

// Package links runs imports and statements over slow and cut links, with enough data for a link's rate to matter.
package links

import (
	"bytes"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

var noNamespaces error

func TestMain(m *testing.M) {
	noNamespaces = netns.Enter()
	os.Exit(m.Run())
}

type cluster struct {
	*testcluster.Cluster
	hosts map[string]*netns.Host
}

func start(t testing.TB) *cluster { return startWithMetas(t, 1) }

func startWithMetas(t testing.TB, metas int) *cluster {
	if noNamespaces != nil {
		unmet.Skip(t, "test/links needs user namespaces and iproute2:", noNamespaces)
	}
	c := &cluster{hosts: map[string]*netns.Host{}}
	disk := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	c.Cluster = testcluster.Start(t, testcluster.Options{
		StagesFiles: true,
		Metas:       metas, Env: []string{"GOMAXPROCS=2"}, Hooks: true, FindsSlowNodes: true,
		Arrange: func(m *local.Member) {
			host, err := netns.NewHost()
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, host.Close()) })
			c.hosts[m.Name] = host
			m.Prefix, m.Machine, m.DataDir = host.Prefix, m.Name, disk+"/"+m.Name
			m.Listen, m.Advertise, m.HTTPAddr = host.IP+":4200", host.IP+":4200", host.IP+":4002"
			if m.Role == local.RoleNode {
				m.SQLAddr = host.IP + ":4000"
			}
		},
	})
	_, err := c.DB(1).Exec("CREATE TABLE parcels (id INT PRIMARY KEY, note VARCHAR(200))")
	require.NoError(t, err)
	return c
}

// writeRows writes 110 bytes for each row, which compress by half at best.
func (c *cluster) writeRows(rows int) {
	const files = 24
	noise, note := rand.NewChaCha8([32]byte{}), make([]byte, 50)
	for file := range files {
		text := bytes.NewBufferString("id,note\n")
		for id := file; id < rows; id += files {
			_, _ = noise.Read(note) // it never fails
			fmt.Fprintf(text, "%d,%x\n", id, note)
		}
		c.WriteFile(fmt.Sprintf("part-%d.csv", file), text.Bytes())
	}
}

func (c *cluster) importRows(t testing.TB, rows int) {
	db := c.DB(1)
	_, err := db.Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s'", c.URL("part-*.csv")))
	require.NoError(t, err)
	var count int
	require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM parcels").Scan(&count))
	require.Equal(t, rows, count)
}

func (c *cluster) throttle(t testing.TB, rate string) {
	_, err := c.hosts["node-3"].Throttle(rate)
	require.NoError(t, err)
}

// stutter lets node 3 run for 50 ms after each pause.
func (c *cluster) stutter(t testing.TB, pause time.Duration) {
	victim, done := []*local.Member{c.Node(3)}, make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for t.Context().Err() == nil && c.Local.Signal(victim, syscall.SIGSTOP) == nil {
			time.Sleep(pause)
			_ = c.Local.Signal(victim, syscall.SIGCONT) // or else the next one fails too
			time.Sleep(50 * time.Millisecond)
		}
	}()
}

func TestNodeOnAModeratelySlowLinkStepsAside(t *testing.T) {
	const rows = 600_000
	c := start(t)
	c.Hook("no-slow-verdict") // the meta's could end the job before the node has its own
	c.writeRows(rows)
	c.throttle(t, "10mbit")
	c.importRows(t, rows)
	const stepsAside = "link is far slower"
	require.Contains(t, c.Log("node-3"), "this node's "+stepsAside)
	require.NotContains(t, c.Log("node-1")+c.Log("node-2"), "this node's "+stepsAside)
}

// BenchmarkImport times an import and its count while one node of three is slow.
func BenchmarkImport(b *testing.B) {
	const rows = 6_000_000
	for _, fault := range []string{"none", "killed", "stuttering", "10mbit", "50mbit", "200mbit", "1gbit"} {
		b.Run(fault, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				c := start(b)
				c.writeRows(rows)
				switch fault {
				case "none":
				case "killed":
					c.Kill("node-3")
				case "stuttering":
					c.stutter(b, 450*time.Millisecond)
				default:
					c.throttle(b, fault)
				}
				b.StartTimer()
				c.importRows(b, rows)
				b.StopTimer()
			}
		})
	}
}

// BenchmarkCutLink reports the slowest of the statements that the two ends of a cut link run in 10 s.
func BenchmarkCutLink(b *testing.B) {
	c := start(b)
	for from, to := range map[string]string{"node-1": "node-2", "node-2": "node-1"} {
		_, err := netns.Drop(netns.All, c.hosts[from], c.hosts[to])
		require.NoError(b, err)
	}
	var slowest time.Duration
	dbs := []*sql.DB{c.DB(1), c.DB(2)}
	for id, cut := 0, time.Now(); time.Since(cut) < 10*time.Second; id++ {
		for _, statement := range []string{"INSERT INTO parcels VALUES (?, '')", "SELECT * FROM parcels WHERE id = ?", "SELECT COUNT(*) FROM parcels WHERE id < ?"} {
			began := time.Now()
			_, err := dbs[id%2].Exec(statement, id)
			require.NoError(b, err)
			slowest = max(slowest, time.Since(began))
		}
	}
	b.ReportMetric(slowest.Seconds(), "s-slowest")
}
