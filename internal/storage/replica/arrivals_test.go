package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotsArriveTogetherOnlyWhileAllLeaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all arrivals
		first, second := all.begin(40, 100), all.begin(40, 100)
		require.NotNil(t, second)
		require.Nil(t, all.begin(40, 100))
		first.advance(30)
		require.Nil(t, all.begin(40, 70))
		all.end(first)
		require.Nil(t, all.begin(40, 60))
		all.end(second)
		require.NotNil(t, all.begin(40, 0), "one always may")

		time.Sleep(arrivalStalls)
		require.NotNil(t, all.begin(40, 0), "a sender that has paused holds up no other")
	})
}
