package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/storage/store/remote"
)

func TestJobsGiveWayToAGatewaysReadsThatOtherNodesAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	s := c.stores[0]
	require.Eventually(t, func() bool {
		_, answered := s.GetHere(t.Context(), remote.Key{Key: c.key(1)})
		return !answered && yield.BesideStatements(s.Gate().EnterJob(t.Context()))
	}, 10*time.Second, 10*time.Millisecond)
}
