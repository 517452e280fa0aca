package volatile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileOutlastsItsFolderButNotItsCluster(t *testing.T) {
	root = filepath.Join(t.TempDir(), "memory")
	cluster, other := t.TempDir(), t.TempDir()
	dir := filepath.Join(cluster, "node-1")
	first := Machine.Open(dir)
	require.NoError(t, first.WriteAt([]byte("b"), 1))
	first.Close()
	require.Error(t, first.WriteAt([]byte("c"), 1), "a write that is not kept must not pass for one that is")

	require.Empty(t, Machine.Open(filepath.Join(other, "node-1")).Read())
	running := Machine.Open(dir)
	require.Equal(t, []byte("\x00b"), running.Read())

	require.NoError(t, os.RemoveAll(cluster))
	Machine.Open(filepath.Join(other, "node-1"))
	require.Equal(t, []byte("\x00b"), running.Read(), "its member runs, perhaps where the folder can be seen")
	running.Close()
	Machine.Open(filepath.Join(other, "node-1"))
	files, err := os.ReadDir(root)
	require.NoError(t, err)
	require.Len(t, files, 2, "only the other cluster's file and its link")
}

func TestAFolderThatOthersCanWriteIsNotUsed(t *testing.T) {
	root = t.TempDir()
	require.NoError(t, os.Chmod(root, 0o777))
	file := Machine.Open(t.TempDir())
	require.Nil(t, file)
	require.NoError(t, file.WriteAt([]byte("a"), 0))
	require.Empty(t, file.Read())
}
