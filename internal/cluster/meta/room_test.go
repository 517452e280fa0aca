package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
)

func TestADipInADisksRoomCountsOnlyOnceItHasLasted(t *testing.T) {
	readings := diskReadings{}.add(placement.Disk{Used: 50, Free: 50}, 0)
	dip := placement.Disk{Used: 60, Free: 5}
	for now := time.Second; now <= dipTime; now += time.Second {
		readings = readings.add(dip, now)
		require.Equal(t, placement.Disk{Used: 60, Free: 40}, readings.roomiest())
	}
	require.Equal(t, dip, readings.add(dip, dipTime+time.Second).roomiest())
}
