package mvcc

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStoreThatCannotListItsFilesEndsWithTheCause(t *testing.T) {
	const child = "BULKHEAD_TEST_FULL_MANIFEST"
	if os.Getenv(child) == "" {
		cmd := exec.Command(os.Args[0], "-test.run", t.Name())
		cmd.Env = append(os.Environ(), child+"=1")
		out, err := cmd.CombinedOutput()
		require.EqualError(t, err, "exit status 1", "%s", out)
		require.Contains(t, string(out), "the disk is full")
		return
	}
	var full atomic.Bool
	options := StoreOptions(8 << 20)
	options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	db, err := pebble.Open("store", options)
	require.NoError(t, err)
	require.NoError(t, db.Set(Bare([]byte("key")), nil, pebble.Sync))
	full.Store(true)
	require.NoError(t, db.Flush())
}
