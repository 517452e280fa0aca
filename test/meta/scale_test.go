package meta

import (
	"errors"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/placement"
	"bulkhead/test/testcluster"
)

// A start must cost the meta a few writes in all, and a few bytes for each shard and node.
func TestManyNodesStartOnFewWritesAndBytes(t *testing.T) {
	const nodes, shards = 200, 4000
	meta := catalogtest.Start(t, catalogtest.Options{Nodes: nodes, Shards: shards})
	observer := meta.Connect(t)
	var group errgroup.Group
	for i := range nodes {
		config := catalog.Config{Metas: []string{meta.Addr}, Client: wire.NewClient(meta.TLS), Dir: t.TempDir()}
		group.Go(func() error { return actAsNode(t, config, i) })
	}
	require.NoError(t, group.Wait())
	now, _, err := observer.Now(t.Context())
	require.NoError(t, err)
	t.Logf("%d writes, %d bytes for each node", now.Revision(), meta.Sent()/nodes)
	require.Less(t, now.Revision(), int64(nodes), "a write for each node's join or births")
	require.Less(t, meta.Sent()/nodes, int64(40*shards), "the map twice over, uncompressed, takes 90 bytes a shard")
}

// BenchmarkThousandNodes starts 1,000 catalog clients at once against one meta process.
// Each joins, bootstraps the shards that it leads, and waits until all 8,000 are born.
func BenchmarkThousandNodes(b *testing.B) {
	const nodes, idle = 1000, 10 * time.Second
	certs := pki.Dir(b.TempDir())
	require.NoError(b, certs.Create(nil))
	tls, err := certs.Member()
	require.NoError(b, err)
	for b.Loop() {
		addr, usage := startMeta(b, certs, nodes)
		began, before := time.Now(), usage().CPUTime()
		var group errgroup.Group
		for i := range nodes {
			config := catalog.Config{Metas: []string{addr}, Client: wire.NewClient(tls), Dir: b.TempDir()}
			group.Go(func() error { return actAsNode(b, config, i) })
		}
		require.NoError(b, group.Wait())
		started := usage().CPUTime()
		b.ReportMetric(time.Since(began).Seconds(), "start-s")
		b.ReportMetric(started-before, "meta-start-cpu-s")
		time.Sleep(idle)
		b.ReportMetric((usage().CPUTime()-started)/idle.Seconds(), "meta-idle-cores")
		b.ReportMetric(float64(usage().ResidentMemory()>>20), "meta-MiB")
	}
}

func startMeta(b *testing.B, certs pki.Dir, nodes int) (addr string, usage func() procfs.ProcStat) {
	dir := b.TempDir()
	addr, err := local.ReserveAddr(dir)
	require.NoError(b, err)
	cmd := exec.CommandContext(b.Context(), testcluster.Binary(b), "meta", "--name", "meta", "--dir", b.TempDir(), "--certs", string(certs),
		"--listen", addr, "--http", "127.0.0.1:0", "--peers", "meta="+addr, "--nodes", strconv.Itoa(nodes), "--shards", "8000")
	exited, err := local.Launch{Tethered: true}.Start(cmd)
	require.NoError(b, err)
	b.Cleanup(func() { <-exited })
	process, err := procfs.NewProc(cmd.Process.Pid)
	require.NoError(b, err)
	return addr, func() procfs.ProcStat {
		stat, err := process.Stat()
		require.NoError(b, err)
		return stat
	}
}

func actAsNode(b testing.TB, config catalog.Config, i int) error {
	c, err := catalog.Connect(b.Context(), config)
	if err != nil {
		return err
	}
	b.Cleanup(func() { c.Close() })
	id, err := c.Join(b.Context(), placement.Node{Name: strconv.Itoa(i), Machine: strconv.Itoa(i / 4)})
	if err != nil {
		return err
	}
	await := func(done func([]placement.Shard) bool) []placement.Shard {
		m, changed := c.Map()
		for ; !done(m.Shards); m, changed = c.Map() {
			<-changed
		}
		return m.Shards
	}
	var led []int
	for number, shard := range await(func(all []placement.Shard) bool { return len(all) > 0 }) {
		if shard.Target[0] == id {
			led = append(led, number)
		}
	}
	_, _, usersErr := c.Users(b.Context())
	_, _, nowErr := c.Now(b.Context())
	if err := errors.Join(usersErr, nowErr, c.MarkBorn(b.Context(), led...)); err != nil {
		return err
	}
	await(func(all []placement.Shard) bool {
		return !slices.ContainsFunc(all, func(s placement.Shard) bool { return !s.Born })
	})
	return nil
}
