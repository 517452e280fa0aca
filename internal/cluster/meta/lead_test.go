package meta

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
)

func TestALeadNeedsAMajorityOfItsOwnEra(t *testing.T) {
	follows := func(leader uint64, era string, index uint64) allegiance {
		mark := metarpc.Mark{Era: era, Member: 1, Log: metarpc.LogPosition{LastIndex: index}}
		return allegiance{Leader: leader, Mark: mark}
	}
	silent := allegiance{}
	for name, c := range map[string]struct {
		own    allegiance
		others map[string]allegiance
		marked uint64
	}{
		"alone":           {follows(1, "e", 5), nil, 5},
		"one is silent":   {follows(1, "e", 5), map[string]allegiance{"a": silent, "b": follows(1, "e", 4)}, 5},
		"a later mark":    {follows(1, "e", 5), map[string]allegiance{"a": follows(1, "e", 9), "b": silent}, 9},
		"one has left":    {follows(1, "e", 5), map[string]allegiance{"a": follows(2, "e", 5), "b": follows(1, "e", 5)}, 5},
		"both are silent": {follows(1, "e", 5), map[string]allegiance{"a": silent, "b": silent}, 0},
		"a successor":     {follows(1, "e", 5), map[string]allegiance{"a": follows(2, "e", 5), "b": silent}, 0},
		"another era":     {follows(1, "e", 5), map[string]allegiance{"a": follows(1, "f", 5), "b": silent}, 0},
		"it is deposed":   {follows(2, "e", 5), map[string]allegiance{"a": follows(2, "e", 5), "b": silent}, 0},
		"two of five": {
			follows(1, "e", 5), map[string]allegiance{"a": follows(1, "e", 5), "b": silent, "c": silent, "d": silent}, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			check := leadCheck{
				own:      func() allegiance { return c.own },
				others:   func() ([]string, int) { return slices.Sorted(maps.Keys(c.others)), len(c.others) / 2 },
				quickest: []string{"a", "removed"},
				limit:    10 * askOthersAfter,
				ask: func(ctx context.Context, addr string, done func(allegiance, error)) {
					switch theirs, listed := c.others[addr]; {
					case !listed:
						done(c.own, nil)
					case theirs == silent:
						context.AfterFunc(ctx, func() { done(theirs, ctx.Err()) })
					default:
						done(theirs, nil)
					}
				},
			}
			if c.marked != 0 {
				check.limit = time.Minute
			}
			marked, ok := check.confirm(t.Context())
			require.Equal(t, c.marked, marked)
			require.Equal(t, c.marked != 0, ok)
		})
	}
}

func TestAnOracleReadsAgainOnceAMarkHasPassedIt(t *testing.T) {
	t.Parallel()
	store, marked, leads := newStore(t), uint64(7), true
	o := &oracle{
		store: store, deposed: func() {}, applied: func() uint64 { return 7 },
		confirm: func(context.Context) (uint64, bool) { return marked, leads },
	}
	require.NoError(t, o.elect(t.Context()))
	stamp := func() metarpc.Stamps {
		stamps, err := o.serve(t.Context(), []metarpc.StampRequest{{Count: 1}})
		require.NoError(t, err)
		return stamps[0]
	}
	first := stamp()
	changed, err := store.touch(t.Context(), tables.SchemaStamp)
	require.NoError(t, err)
	require.Equal(t, first.First+1, stamp().First, "nobody has heard of the change")
	marked++
	require.Equal(t, changed, stamp().Schema)
	marked--
	require.Equal(t, changed, stamp().Schema, "another majority may lack that mark as yet")

	require.NoError(t, (&oracle{store: store}).elect(t.Context()))
	leads = false
	_, err = o.serve(t.Context(), []metarpc.StampRequest{{Count: 1}})
	require.ErrorIs(t, err, errNotElected)
}
