package migrate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAQueuedDefaultMustFitTheColumnAtItsTurn(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	_, release := w.holdImport("after-claim")
	waiters := w.enqueue("ALTER TABLE parcels DROP note, ADD note INT", "ALTER TABLE parcels ALTER note SET DEFAULT 'none', ADD INDEX k (code)")
	release()
	require.NoError(t, <-waiters[0])
	require.Equal(t, 1067, testcluster.ErrorCode(<-waiters[1]))
}
