package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/placement"
)

func TestTheLastRoundHasFewPullsUnderWayBesideStatements(t *testing.T) {
	var peers []placement.NodeID
	for id := range placement.NodeID(400) {
		peers = append(peers, id)
	}
	for besideStatements, want := range map[bool]int64{true: 41, false: 399} {
		synctest.Test(t, func(t *testing.T) {
			gate, c := yield.NewGate(), &collector{session: &session{Worker: new(Worker)}}
			if besideStatements {
				gate.Statement()
			}
			var begun atomic.Int64
			go c.lastRound(gate.EnterJob(t.Context()), peers, func(_ context.Context, _ placement.NodeID, answered func()) {
				begun.Add(1)
				answered()
				time.Sleep(time.Millisecond)
			})
			synctest.Wait()
			require.Equal(t, want, begun.Load())
			time.Sleep(time.Second)
			require.EqualValues(t, len(peers)-1, begun.Load())
		})
	}
}
