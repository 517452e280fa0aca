package headroom

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestPebbleWaitsOutAFullDisk(t *testing.T) {
	for name, refused := range map[string]errorfs.Op{
		"a write to its log":      {Kind: errorfs.OpFileWrite, Path: ".log"},
		"the switch to a new log": {Kind: errorfs.OpCreate, Path: ".log"},
		"a write to its manifest": {Kind: errorfs.OpFileWrite, Path: "MANIFEST"},
		"a flush":                 {Kind: errorfs.OpFileWrite, Path: ".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var full atomic.Bool
			var refusals atomic.Int32
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == refused.Kind && strings.Contains(op.Path, refused.Path) {
					refusals.Add(1)
					return syscall.ENOSPC
				}
				return nil
			}))
			db, err := pebble.Open("store", &pebble.Options{FS: Patient(t.Context(), disk)})
			require.NoError(t, err)

			full.Store(true)
			done := make(chan error, 2)
			go func() {
				done <- db.Set([]byte("key"), []byte("value"), pebble.Sync)
				done <- db.Flush()
			}()
			require.Eventually(t, func() bool { return refusals.Load() >= 2 }, time.Minute, time.Millisecond)
			full.Store(false)
			require.NoError(t, <-done)
			require.NoError(t, <-done)
			require.NoError(t, db.Close())

			db, err = pebble.Open("store", &pebble.Options{FS: disk})
			require.NoError(t, err)
			value, closer, err := db.Get([]byte("key"))
			require.NoError(t, err)
			require.Equal(t, "value", string(value))
			require.NoError(t, closer.Close())
			require.NoError(t, db.Close())
		})
	}
}
