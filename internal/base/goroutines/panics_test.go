package goroutines

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestAPanicFailsItsGroupAndStopsTheRest(t *testing.T) {
	group, ctx := NewGroup(t.Context())
	group.Go(func() error { <-ctx.Done(); return ctx.Err() })
	group.Go(func() error { panic("a bad value") })
	err := group.Wait()
	require.ErrorContains(t, err, "a bad value")
	require.True(t, fault.Is(err, fault.Internal))
}
