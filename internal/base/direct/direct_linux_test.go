package direct

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestACachedBeginningDoesNotDrawTheFileIntoTheCache(t *testing.T) {
	const size = 48 << 20 // several times what a kernel reads ahead
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
	plain, err := os.Open(path)
	require.NoError(t, err)
	defer plain.Close()
	fd := int(plain.Fd())
	require.NoError(t, plain.Sync())
	if Evict(fd); mostlyCached(fd, size) || Set(fd, true) != nil || Set(fd, false) != nil {
		t.Skip("this file system cannot be read past the cache")
	}
	_, err = io.CopyN(io.Discard, plain, 128<<10)
	require.NoError(t, err)

	f, err := Open(t.Context(), vfs.Default, path)
	require.NoError(t, err)
	defer f.Close()
	n, err := io.Copy(io.Discard, io.NewSectionReader(f, 0, size))
	require.NoError(t, err)
	require.EqualValues(t, size, n)
	require.False(t, mostlyCached(fd, size))
}
