//go:build testhooks

package mvcc

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestAFlushOfTinyRunsMakesAFileForEach(t *testing.T) {
	const indexes = 200
	options := StoreOptions(32 << 20)
	options.FS = vfs.NewMem()
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	for index := range uint32(indexes) {
		page := make([]byte, RunKeyLen+1)
		copy(page, PackedStart)
		binary.BigEndian.PutUint32(page[IndexKeyLen-4:], index)
		require.NoError(t, db.Set(Bare(page), []byte("a few rows"), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	knownbug.Open(t, "small-imports-into-many-tables-make-a-file-for-every-few-rows", func() error {
		if files := db.Metrics().Total().TablesCount; files >= indexes {
			return fmt.Errorf("%d tiny runs of one shard take %d files", indexes, files)
		}
		return nil
	})
}
