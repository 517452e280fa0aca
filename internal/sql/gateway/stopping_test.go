package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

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
