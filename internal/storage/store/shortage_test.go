package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

func TestThePastIsGivenUpOldestFirstAndOnlyForAGain(t *testing.T) {
	relics := []shard.Relic{{Ended: mvcc.At(30, 0), Bytes: 1}, {Ended: mvcc.At(10, 5), Bytes: 100}, {Ended: mvcc.At(20, 0), Bytes: 100}}
	require.Zero(t, worthGivingUp(nil, 0, 1000))
	require.Zero(t, worthGivingUp(relics, 2000, 1000))
	require.Equal(t, mvcc.At(11, 0), worthGivingUp(relics, 1000, 40))
	require.Equal(t, mvcc.At(21, 0), worthGivingUp(relics, 100, 1000), "the last would add next to nothing")
	require.Equal(t, mvcc.At(31, 0), worthGivingUp(relics, 0, 1000))
}
