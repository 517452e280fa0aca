package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
)

func TestFullStopRaisesAnEarlierCatalogsVersion(t *testing.T) {
	w := newWorld(t)
	w.must(func(tx *kv.Tx) error {
		tx.Put(topology.ClusterKey, map[string]any{"Format": 1, "ID": "old"})
		return nil
	})
	w.must(func(tx *kv.Tx) error { return topology.BeginEra(tx, "era") })
	w.must(func(tx *kv.Tx) error {
		c, err := topology.ReadCluster(tx)
		require.Equal(t, "old", c.ID)
		require.Equal(t, compat.Oldest, c.Version)
		return err
	})
}

func TestRecordWithAnUnknownFieldIsNotRewritten(t *testing.T) {
	w := newWorld(t)
	w.must(func(tx *kv.Tx) error {
		tx.Put(topology.ClusterKey, map[string]any{"Format": 1, "Later": true})
		return nil
	})
	w.refused(w.apply(func(tx *kv.Tx) error { return topology.BeginEra(tx, "era") }), fault.Corrupt)
}
