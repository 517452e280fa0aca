//go:build testhooks

package shuffle

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/pages"
)

func TestSpillLeavesTheLastOfTheDisk(t *testing.T) {
	defer testhook.Set("disk-full")()
	o := New(Config{Shards: 1, Streams: make([]pages.Layout, 1), Budget: new(Budget), Path: filepath.Join(t.TempDir(), "outputs")})
	w := o.NewWriter(1 << 10)
	require.NoError(t, w.Add(0, append(codec.AppendPrefix(nil, 0, 1, 1), "key"...), nil))
	_, _, err := w.Finish()
	require.True(t, fault.Is(err, fault.NoSpace), err)
	w.Close()
	require.NoError(t, o.Close())
	require.NoFileExists(t, o.Path)
}
