package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/test/knownbug"
)

// The finish ends with its node once it has raised the version, and before it has converted the tables.
func TestAnUpgradeIsUnderWayForAsLongAsItRefusesJobs(t *testing.T) {
	w, metas := newWorld(t), map[string]compat.Version{"meta": compat.Newest}
	w.mustOnce(func(tx *kv.Tx) error { topology.SetVersion(tx, 6); return nil })
	w.mustOnce(func(tx *kv.Tx) error { _, err := RaiseVersion(tx, metas, now); return err })
	reported := w.state().Map.Upgrade(metas)
	require.Equal(t, compat.Newest, reported.Newest)
	knownbug.Open(t, "upgrade-status-says-done-while-jobs-are-refused", func() error {
		if reported.Active < reported.Newest {
			return nil
		}
		return w.apply(checkConverted)
	})
}
