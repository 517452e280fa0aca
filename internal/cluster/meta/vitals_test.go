package meta

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// It is not parallel, since it takes over the process's log.
func TestEveryLapseThatIsStoredIsLoggedOnce(t *testing.T) {
	c := newDrainedCluster(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	defer slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	slog.SetDefault(slog.New(slog.NewTextHandler(file, nil)))

	looked := c.state()
	c.change(func(tx *kv.Tx) { topology.Join(tx, []placement.Node{{Name: "e"}}) }) // its lapse is one that the look misses
	require.NoError(t, c.judgeNodes(c.state()))
	c.clock.elapsed.Add(int64(time.Minute))
	require.NoError(t, c.judgeNodes(looked))
	require.NoError(t, c.judgeNodes(looked))
	require.NoError(t, c.judgeNodes(c.state()))

	logged, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	for _, node := range c.state().Map.Nodes {
		require.False(t, node.Live)
		require.Equal(t, 1, strings.Count(string(logged), "node="+node.Name+" live=false"), node.Name)
	}
}
