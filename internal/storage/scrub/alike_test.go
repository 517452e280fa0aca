package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/packed"
)

func TestOnlyRunsThatAllReplicasHaveAreCommon(t *testing.T) {
	night := func(name uint64) packed.StoredRun { return packed.StoredRun{Name: name, Hash: 1, Entries: 100} }
	of := func(runs ...packed.StoredRun) digest { return digest{Stored: &packed.StoredHash{Runs: runs}} }
	batches := packed.StoredRun{Name: 9, Hash: 2, Entries: 10}
	hashes := map[placement.NodeID]digest{1: of(night(1), batches), 2: of(night(2), batches), 3: of(night(3))}
	want := map[placement.NodeID][]packed.StoredRun{1: {night(1)}, 2: {night(2)}, 3: {night(3)}}
	require.Equal(t, want, commonRuns(hashes))

	hashes[3] = of(night(3), packed.StoredRun{Name: 8, Hash: 3, Entries: 100})
	require.Nil(t, commonRuns(hashes), "most would be decoded anyway")
}
