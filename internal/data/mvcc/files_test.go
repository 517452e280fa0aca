package mvcc

import (
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/memory"
)

// Whoever has the memory may be waiting for the flush, by way of a lock or of Pebble's commits.
func TestAFlushNeverWaitsForMemory(t *testing.T) {
	const limit = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	synctest.Test(t, func(t *testing.T) {
		fs := Paced(vfs.NewMem())
		write := func(category vfs.DiskWriteCategory) (waited time.Duration) {
			began := time.Now()
			file, err := fs.Create("000001.sst", category)
			require.NoError(t, err)
			_, err = file.Write(make([]byte, 1<<20))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			return time.Since(began)
		}
		write(flushing)
		done := memory.TakeTurn(limit)
		require.Positive(t, write("pebble-compaction"))
		done()
		defer memory.TakeTurn(limit)()
		require.Zero(t, write(flushing))
	})
}
