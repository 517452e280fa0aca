package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

func TestALateOrAbsentReplicaIsJoinedByTheNext(t *testing.T) {
	type answer struct {
		after time.Duration
		err   error
	}
	down, damaged := fault.New(fault.Unavailable, "down"), fault.New(fault.Corrupt, "no good copy")
	for name, c := range map[string]struct {
		replicas [3]answer
		want     answer
	}{
		"prompt":  {[3]answer{{time.Second, nil}, {0, damaged}}, answer{time.Second, nil}},
		"damaged": {[3]answer{{time.Second, damaged}}, answer{time.Second, damaged}},
		"late":    {[3]answer{{time.Hour, nil}, {time.Second, nil}}, answer{6 * time.Second, nil}},
		"absent":  {[3]answer{{time.Hour, nil}, {0, down}, {time.Second, nil}}, answer{6 * time.Second, nil}},
		"outage":  {[3]answer{{0, down}, {0, down}, {0, down}}, answer{0, down}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, late := time.Now(), make(chan struct{})
			defer time.AfterFunc(5*time.Second, func() { close(late) }).Stop()
			err := askInTurn(t.Context(), []placement.NodeID{0, 1, 2}, late, func(ctx context.Context, node placement.NodeID) error {
				wait.Sleep(ctx, c.replicas[node].after)
				return c.replicas[node].err
			})
			require.ErrorIs(t, err, c.want.err, name)
			require.Equal(t, c.want.after, time.Since(began), name)
		})
	}
}

func TestTheLastTenthOfAFleetGetsLittlePatience(t *testing.T) {
	patience := map[int]time.Duration{}
	for answered := 1; answered <= 400; answered++ {
		if after, begins := patienceAfter(answered, 400, time.Second); begins {
			patience[answered] = after
		}
	}
	require.Equal(t, map[int]time.Duration{200: time.Second, 360: time.Second / 5}, patience)
}
