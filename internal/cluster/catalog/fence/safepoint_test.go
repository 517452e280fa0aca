package fence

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

func (w *world) advanceTo(limit mvcc.Timestamp) SafePoints {
	get(w, func(tx *kv.Tx) mvcc.Timestamp { return AdvanceSafePoint(tx, Limits{limit, limit}, new(placement.Map)) })
	return w.state().SafePoints
}

func TestAJobHoldsOnlyTheTablesThatItUses(t *testing.T) {
	far := mvcc.At(1000, 0)
	for _, source := range []string{"file:///night", CopySource + "d.source"} {
		w := newWorld(t)
		from, other := w.id+1, w.id+2
		hold := w.submit(Import)
		job := w.claim(hold).Job
		job.Source = source
		w.must(func(tx *kv.Tx) error { tx.Put(activeKey(job.ID), job); return nil })
		want := SafePoints{Floor: job.Version - 1, Default: far, Held: map[schema.TableID]mvcc.Timestamp{w.id: job.Version - 1}}
		if source != "file:///night" {
			require.Equal(t, job.Version-1, w.advanceTo(far).Of(other), "any table may be the source")
			w.must(func(tx *kv.Tx) error { return AddPin(tx, SourcePin(job.ID, job.Version, from)) })
			want.Held[from] = job.Version
		}
		require.Equal(t, want, w.advanceTo(far))

		require.NoError(t, w.publish(hold, Publication{}))
		w.settle(hold)
		require.Equal(t, SafePoints{Floor: far, Default: far}, w.advanceTo(far))
	}
}

func TestNoSafePointFallsOrPassesAPin(t *testing.T) {
	const tables = 4
	w, random := newWorld(t), rand.New(rand.NewPCG(1, 2))
	var pins []Pin
	var before SafePoints
	for now := mvcc.Timestamp(20); now < 1000; now++ {
		pin := Pin{ID: fmt.Sprint(now), At: now - mvcc.Timestamp(random.IntN(15))}
		for range random.IntN(6) {
			pin.Tables = []schema.TableID{schema.TableID(random.IntN(tables))}
			pin.Durable = random.IntN(2) == 0
		}
		if random.IntN(8) == 0 && w.apply(func(tx *kv.Tx) error { return AddPin(tx, pin) }) == nil {
			pins = append(pins, pin)
		}
		if i := random.IntN(30); i < len(pins) {
			w.must(func(tx *kv.Tx) error { RemovePin(tx, pins[i].ID); return nil })
			pins = append(pins[:i], pins[i+1:]...)
		}
		limit := now - mvcc.Timestamp(random.IntN(10))
		after := w.advanceTo(limit)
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
