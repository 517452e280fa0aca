package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
)

func TestTheMetasClockIsTakenFromTheQuickestQuestion(t *testing.T) {
	const ms = time.Millisecond
	var b backdating
	zero := time.Now()
	ask := func(clock uint64, asked, read, answered time.Duration) bool {
		return b.setClock(metarpc.Backdated{Clock: clock, Now: read}, zero.Add(asked), zero.Add(answered))
	}
	require.False(t, ask(1, 0, 900*ms, 901*ms), "its clock was not known")
	require.False(t, ask(1, 1000*ms, 1001*ms, 1002*ms), "the first question was slow")
	require.True(t, ask(1, 2000*ms, 2500*ms, 3000*ms))
	require.Equal(t, zero.Add(-ms), b.began)
	require.False(t, ask(1, 4000*ms, 4200*ms, 4002*ms), "it has run fast")
	require.True(t, ask(1, 5000*ms, 5200*ms, 5002*ms))
	require.False(t, ask(2, 6000*ms, 6200*ms, 6002*ms), "another term")
}
