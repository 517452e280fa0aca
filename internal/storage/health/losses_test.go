package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

func TestOnlyALaterWholeJobVouchesForTheForgottenOnes(t *testing.T) {
	old, recent, lost := catalog.Job{ID: 3, Version: mvcc.At(30, 0)}, catalog.Job{ID: 8, Version: mvcc.At(80, 0)}, catalog.Job{ID: 9, Version: mvcc.At(90, 0)}
	isMissing := func(load placement.Load) bool { return load == lost.Load() }
	forgotten := fence.Forgotten{LastID: 5, Revision: 60}
	require.Equal(t, evidence.LostJobs{Through: 5, Listed: []uint64{9}}, lostJobs([]catalog.Job{old, lost}, isMissing, 9, forgotten))
	require.Equal(t, evidence.LostJobs{Listed: []uint64{9}}, lostJobs([]catalog.Job{old, recent, lost}, isMissing, 9, forgotten))
	require.Equal(t, evidence.LostJobs{Listed: []uint64{9}}, lostJobs([]catalog.Job{old, lost}, isMissing, 9, fence.Forgotten{}))
}

func TestALostUndoTakesTheJobsWhoseRowsItBroughtBack(t *testing.T) {
	night, undo := catalog.Job{ID: 1, Version: mvcc.At(10, 0)}, catalog.Job{ID: 3, Kind: fence.Undo, Version: mvcc.At(30, 0)}
	isMissing := func(load placement.Load) bool { return load == undo.Load() }
	require.True(t, lostJobs([]catalog.Job{night, undo}, isMissing, 3, fence.Forgotten{}).Has(night.ID))
}
