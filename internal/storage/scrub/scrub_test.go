package scrub

import (
	"context"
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

func TestARecheckThatFailsSettlesNoDispute(t *testing.T) {
	p := Progress{Disputed: []string{"a"}}
	p.noteDisputes(nil, context.DeadlineExceeded)
	require.Equal(t, []string{"a"}, p.Disputed)
	p.noteDisputes(nil, nil)
	require.Empty(t, p.Disputed)
}
