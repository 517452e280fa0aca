package gateway

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/deadline"
)

func TestAStatementWaitsUntilAnotherHasEndedOrHadItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		door, began := turnstile{make(chan struct{}, 1), cutOff.Load, func() bool { return false }}, time.Now()
		door.enter(t.Context())()
		leaveLate := door.enter(t.Context())
		require.Zero(t, time.Since(began))
		defer door.enter(t.Context())()
		require.Equal(t, longestTurn, time.Since(began))
		leaveLate()
		require.Len(t, door.turns, 1)

		cutOff.Store(true)
		door.enter(t.Context())()
		require.Equal(t, longestTurn+deadline.Call, time.Since(began))
		cutOff.Store(false)
		time.Sleep(3 * longestTurn)
		require.Empty(t, door.turns)
	})
}
