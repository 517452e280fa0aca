package local

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClustersPlannedAtOnceShareNoPort(t *testing.T) {
	clusters, errs := make([]*Cluster, 4), make([]error, 4)
	var planning sync.WaitGroup
	for i, nodes := range []int{MaxNodes, 400, 3, 3} {
		dir := t.TempDir()
		planning.Go(func() { clusters[i], errs[i] = plan(Config{Dir: dir, Nodes: nodes, Port: FreePorts}) })
	}
	planning.Wait()
	owners := map[string]string{}
	for i, c := range clusters {
		require.NoError(t, errs[i])
		for _, m := range c.Members {
			for _, addr := range []string{m.Listen, m.HTTPAddr, m.SQLAddr} {
				require.True(t, addr == "" || owners[addr] == "", "%s and %s both have %s", owners[addr], m.DataDir, addr)
				owners[addr] = m.DataDir
			}
		}
	}
}

func TestPortsComeBackWhenTheFolderGoes(t *testing.T) {
	kept, deleted := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", t.TempDir())
	first, err := reservePorts(deleted, 1, func(int) bool { return false })
	require.NoError(t, err)
	elsewhere := func(port int) bool { return port < first[0] || port >= first[0]+blockSize }

	_, err = reservePorts(kept, 1, elsewhere)
	require.ErrorContains(t, err, "too few free ports")
	require.NoError(t, os.RemoveAll(deleted))
	require.NoError(t, os.Mkdir(deleted, 0o700), "a new folder of the same name holds nothing")
	second, err := reservePorts(kept, 1, elsewhere)
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestPlanKeepsWhatTheFolderHas(t *testing.T) {
	dir := t.TempDir()
	old, err := plan(Config{Dir: dir, Port: FreePorts, FileRoot: "/data", Memory: 1 << 30, Arrange: func(m *Member) { m.Advertise = "proxy-of-" + m.Name }})
	require.NoError(t, err)
	require.NoError(t, old.save())

	grown, err := plan(Config{Dir: dir, Nodes: 5})
	require.NoError(t, err)
	require.Len(t, grown.Nodes(), 5)
	require.Equal(t, old.Members, grown.Members[:6])
	require.Equal(t, []any{old.Password, "/data", int64(1 << 30)}, []any{grown.Password, grown.FileRoot, grown.Memory})
	require.Contains(t, grown.MetaAddrs(), "proxy-of-meta-1")

	for _, changed := range []Config{{Nodes: 2}, {Metas: 5}, {Shards: 7}, {Port: 4000}} {
		changed.Dir = dir
		_, err := plan(changed)
		require.Error(t, err, "%+v", changed)
	}
}
