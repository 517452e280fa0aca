package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALoadGivesUpUnderHalfOfItsCoresToSortInMemory(t *testing.T) {
	const cores, shardBytes = 10, 1 << 20
	for fit, want := range map[int64]int{0: 0, 5: 0, 6: 6, 9: 9, 10: 0} {
		require.Equal(t, want, loadSortsAtOnce(cores, shardBytes, fit*loadSortBytes*shardBytes+shardBytes))
	}
}
