package catalog_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

func TestLateNoteOfAnEarlierReleaseIsNoOldCopy(t *testing.T) {
	meta := catalogtest.Start(t, catalogtest.Options{})
	store := directStore{wire.NewClient(meta.TLS), meta.Addr}
	defer store.client.Close()
	connect := func(dir string) error {
		c, err := catalog.Connect(t.Context(), catalog.Config{Name: "lone", Metas: []string{meta.Addr}, Client: store.client, Dir: dir})
		if err != nil {
			return err
		}
		return c.Close()
	}
	node := meta.Connect(t)
	_, err := node.Join(t.Context(), placement.Node{Name: "lone", Addr: "127.0.0.1:1"})
	require.NoError(t, err)
	late, again := t.TempDir(), t.TempDir()
	require.NoError(t, connect(late))
	require.NoError(t, os.CopyFS(again, os.DirFS(late)))
	require.NoError(t, node.Publish(t.Context(), claim(t, node, createTable(t, node)).Hold(), catalog.Publication{}))
	require.ErrorContains(t, connect(late), "old copy")

	_, err = kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		fence.ChangeNodes(tx, func(n *placement.Node) { n.Starts = 0 })
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, connect(again))
}
