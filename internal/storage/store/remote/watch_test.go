package remote

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/placement"
)

func TestCallLeavesASilentNodeOnlyForAnotherLeader(t *testing.T) {
	config := wiretest.TLS(t)
	server, addr := wiretest.Serve(t, config)
	var asked atomic.Int32
	PingCall.Handle(server, func(ctx context.Context, none struct{}) (struct{}, error) {
		<-ctx.Done()
		return none, ctx.Err()
	})
	LeaderCall.Handle(server, func(context.Context, int) (placement.NodeID, error) {
		if asked.Add(1) == 1 {
			return 1, nil
		}
		return 3, nil
	})
	c, m := threeNodes()
	c.wire = wire.NewClient(config)
	defer c.wire.Close()
	for id, node := range m.Nodes {
		node.Addr = addr
		m.Nodes[id] = node
	}

	calls := 0
	require.NoError(t, c.OnShards(t.Context(), []int{0}, func(ctx context.Context, _ string, _ []int) error {
		if calls++; calls > 1 {
			return nil
		}
		<-ctx.Done()
		return errors.New("cut short")
	}))
	require.Equal(t, 2, calls)
	require.EqualValues(t, 2, asked.Load(), "the first answer named the silent node")
	require.Contains(t, c.group(m, []int{0}, nil), placement.NodeID(3))
}
