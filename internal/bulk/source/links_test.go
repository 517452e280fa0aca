package source

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALinkThatIsSwappedInAfterTheCheckIsNotFollowed(t *testing.T) {
	for swapped, target := range map[string]string{"night": "cluster", "night/key": "../cluster/key"} {
		root := t.TempDir()
		for _, dir := range []string{"cluster", "night"} {
			require.NoError(t, os.Mkdir(filepath.Join(root, dir), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(root, dir, "key"), nil, 0o600))
		}
		f, err := newFolder(Config{FileRoot: root, Forbidden: []string{filepath.Join(root, "cluster")}})
		require.NoError(t, err)
		resolved, err := f.resolve(filepath.Join(root, "night/key"))
		require.NoError(t, err)

		require.NoError(t, os.RemoveAll(filepath.Join(root, swapped)))
		require.NoError(t, os.Symlink(target, filepath.Join(root, swapped)))
		_, err = f.openResolved(resolved, 0)
		require.Error(t, err, swapped)
	}
}
