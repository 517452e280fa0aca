package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/damage"
)

func TestADamagedFileDoesNotWaitAWeekToBeReadAgain(t *testing.T) {
	yesterday := time.Now().Add(-24 * time.Hour)
	require.False(t, wholeDue(damage.Record{ScrubbedAt: yesterday}, yesterday, defaultInterval))
	require.True(t, wholeDue(damage.Record{ScrubbedAt: yesterday, File: "1.sst"}, yesterday, defaultInterval))
}

func TestALargeNodeIsScrubbedFaster(t *testing.T) {
	require.EqualValues(t, bytesPerSecond, paceFor(100e9))
	require.InDelta(t, 65e6, float64(paceFor(1.4e12)), 1e6)
}
