//go:build testhooks

package testhook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheWallClockJumps(t *testing.T) {
	require.True(t, divertClock())
	before := time.Now()
	defer Set("clock-behind")()
	clockShift.Store(wantedShift())
	after := time.Now()
	clockShift.Store(0)

	require.InDelta(t, -3600, after.Unix()-before.Unix(), 60)
	require.InDelta(t, 0, after.Sub(before).Seconds(), 60)
}
