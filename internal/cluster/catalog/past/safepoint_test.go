package past

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func TestNoSafePointFallsOrPassesAPin(t *testing.T) {
	const tables = 4
	store, random := new(kv.Memory), rand.New(rand.NewPCG(1, 2))
	apply := func(transition func(*kv.Tx) error) error {
		_, err := kv.Update(t.Context(), store, transition)
		return err
	}
	var pins []Pin
	var before SafePoints
	for now := mvcc.Timestamp(20); now < 1000; now++ {
		pin := Pin{ID: fmt.Sprint(now), At: now - mvcc.Timestamp(random.IntN(15))}
		for range random.IntN(6) {
			pin.Tables = []schema.TableID{schema.TableID(random.IntN(tables))}
			pin.Durable = random.IntN(2) == 0
		}
		if random.IntN(8) == 0 && apply(func(tx *kv.Tx) error { return AddPin(tx, pin) }) == nil {
			pins = append(pins, pin)
		}
		if i := random.IntN(30); i < len(pins) {
			require.NoError(t, apply(func(tx *kv.Tx) error { RemovePin(tx, pins[i].ID); return nil }))
			pins = append(pins[:i], pins[i+1:]...)
		}
		limit := now - mvcc.Timestamp(random.IntN(10))
		var after SafePoints
		require.NoError(t, apply(func(tx *kv.Tx) error {
			Advance(tx, Limits{Floor: limit, Tables: limit}, new(placement.Map), nil)
			return nil
		}))
		require.NoError(t, apply(func(tx *kv.Tx) error { after = ReadSafePoints(tx); return nil }))
		for table := range schema.TableID(tables) {
			want := max(limit, before.Of(table))
			for _, pin := range pins {
				if pin.covers([]schema.TableID{table}) {
					want = min(want, pin.At)
				}
			}
			require.Equal(t, want, after.Of(table))
			require.GreaterOrEqual(t, after.Of(table), before.Of(table))
		}
		before = after
	}
}

func TestTheFloorStaysBelowAJobsDraft(t *testing.T) {
	_, err := kv.Update(t.Context(), new(kv.Memory), func(tx *kv.Tx) error {
		floor := Advance(tx, Limits{Floor: 100, Tables: 100}, new(placement.Map), []JobVersion{{ID: 1, Table: 1, Draft: 20, Version: 50}})
		require.Less(t, floor, mvcc.Timestamp(20))
		return nil
	})
	require.NoError(t, err)
}
