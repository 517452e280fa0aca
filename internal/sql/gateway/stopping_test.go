package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/txn"
)

func TestOnlyAStoppingNodeMakesAnInterruptionRetryable(t *testing.T) {
	life, stop := context.WithCancel(t.Context())
	g := &Gateway{life: life}
	require.ErrorContains(t, g.unlessStopping(toMySQL(context.Canceled)), "errno 1317")
	stop()
	require.ErrorContains(t, g.unlessStopping(toMySQL(context.Canceled)), "errno 1297")
	require.ErrorContains(t, g.unlessStopping(toMySQL(txn.ErrUnknown)), "errno 1180")
}

func TestKilledStatementIsNotCalledRetryable(t *testing.T) {
	ctx, kill := context.WithCancel(t.Context())
	redirect := fault.New(fault.NotLeader, "shard 6 has no leader")
	require.ErrorContains(t, toMySQL(unlessInterrupted(ctx, redirect)), "errno 1297")
	kill()
	require.ErrorContains(t, toMySQL(unlessInterrupted(ctx, redirect)), "errno 1317")
	require.ErrorContains(t, toMySQL(unlessInterrupted(ctx, txn.ErrUnknown)), "errno 1180")
	require.NoError(t, unlessInterrupted(ctx, nil))
}
