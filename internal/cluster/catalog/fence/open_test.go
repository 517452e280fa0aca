//go:build testhooks

package fence

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
	"bulkhead/test/knownbug"
)

func TestADeleteThatGivesWayLosesItsPlace(t *testing.T) {
	w := newWorld(t)
	w.build()
	deletion, _, err := w.trySubmit(Job{Kind: Delete, Coordinator: 1, Shared: true})
	require.NoError(t, err)
	_, err = w.tryClaim(deletion.Hold(), Claim{Table: w.id, Generation: w.table().Generation, Removes: &schema.Condition{Expression: "true"}})
	require.NoError(t, err)
	load := w.share()
	require.True(t, w.contend(load, deletion.Hold()))
	w.mustOnce(func(tx *kv.Tx) error { return GiveWay(tx, deletion.Hold()) })
	knownbug.Open(t, "delete-that-gives-way-removes-the-import-that-waited-for-it", func() error {
		if w.outwait(load) && w.publish(load, Publication{}) == nil {
			return errors.New("the import was published before the DELETE for which it waited")
		}
		return nil
	})
}

func TestACancelledBuildHoldsUpBatches(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	night, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
	require.NoError(t, err)
	_, err = w.tryClaim(night.Hold(), Claim{Table: w.id, Generation: w.table().Generation, Bytes: 1 << 30})
	require.NoError(t, err)
	require.NoError(t, w.cancel(build))
	batch, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
	require.NoError(t, err)
	knownbug.Open(t, "cancelled-build-makes-every-batch-wait-for-the-night", func() error {
		if w.claim(batch.Hold()).Blocker != nil {
			return errors.New("the batch waits for the night")
		}
		return nil
	})
}
