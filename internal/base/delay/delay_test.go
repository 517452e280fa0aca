package delay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWaitCountsOnlyWhileACoreIsIdleForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ledger Ledger
		ctx, first := ledger.Run(t.Context(), 1)
		_, second := ledger.Run(t.Context(), 1)
		reading := Begin(ctx, Input)
		time.Sleep(time.Second)
		require.Equal(t, Totals{Busy: time.Second, Wanted: time.Second}, ledger.Totals(), "the other call has the core")

		staging := Begin(ctx, Replicas)
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, ledger.Waiting(Replicas))
		for _, end := range []func(){reading, staging, first, second, Begin(t.Context(), Memory)} {
			end()
		}
		time.Sleep(time.Hour)
		lost := [causes]time.Duration{Input: time.Second, Replicas: time.Second}
		require.Equal(t, Totals{Busy: 3 * time.Second, Wanted: 3 * time.Second, Lost: lost}, ledger.Totals())
	})
}

func TestExplain(t *testing.T) {
	node := func(busy, input, replicas int) Totals {
		s := func(seconds int) time.Duration { return time.Duration(seconds) * time.Second }
		return Totals{Busy: s(busy), Wanted: s(busy), Lost: [causes]time.Duration{Input: s(input), Replicas: s(replicas)}}
	}
	usual := node(20, 1, 1)
	require.Empty(t, Explain(nil))
	require.Empty(t, Explain(map[string]Totals{"a": {}}))
	require.Empty(t, Explain(map[string]Totals{"a": usual, "b": usual, "c": node(22, 1, 1)}))
	require.Equal(t, "it waited 60% of its time for its input files", Explain(map[string]Totals{"a": node(20, 12, 1)}))
	require.Equal(t, "d took 20 s longer than most nodes, mostly waiting for the replicas' disks and links; c took 10 s longer than most nodes",
		Explain(map[string]Totals{"a": usual, "b": usual, "c": node(30, 1, 1), "d": node(40, 1, 21), "e": usual}))
}
