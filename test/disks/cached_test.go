//go:build linux

package disks

import (
	"crypto/rand"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/damage"
)

func TestScrubFindsDamageUnderACachedBlock(t *testing.T) {
	needDisks(t)
	disk, options := newDisk(t), mvcc.StoreOptions(32<<20)
	dir, value := filepath.Join(disk.Dir, "data"), make([]byte, 100<<10)
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db, err := damage.OpenPebble(dir, options)
	require.NoError(t, err)
	defer db.Close()
	_, _ = rand.Read(value)
	require.NoError(t, db.Set(mvcc.Bare([]byte("key")), value, pebble.Sync))
	require.NoError(t, db.Flush())
	scrub := func() error { return damage.ReadFiles(db, dir, options, func(int) error { return nil }) }
	require.NoError(t, scrub())

	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	require.NoError(t, disk.Rot(tables[0]))
	err = scrub()
	require.True(t, pebble.IsCorruptionError(err), err)
}
