package durable

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
)

func TestReplaceMakesNothingInTheSharedTemporaryFolder(t *testing.T) {
	dir, shared := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", shared)
	long := time.Unix(1, 0)
	require.NoError(t, os.Chtimes(shared, long, long))
	require.NoError(t, Replace(filepath.Join(dir, "catalog.json"), nil, 0o600))
	after, err := os.Stat(shared)
	require.NoError(t, err)
	require.True(t, after.ModTime().Equal(long))
}

func TestOnlyDraftsAreRemoved(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "store"), 0o700))
	for _, name := range []string{"catalog.json", "store/damage.json"} {
		path := filepath.Join(dir, name)
		require.NoError(t, Replace(path, nil, 0o600))
		draft, err := renameio.TempFile(filepath.Dir(path), path)
		require.NoError(t, err)
		require.NoError(t, draft.File.Close())
		RemoveDrafts(dir)
		require.NoFileExists(t, draft.Name())
		require.FileExists(t, path)
	}
}
