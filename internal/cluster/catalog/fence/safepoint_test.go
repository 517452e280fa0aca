package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func (w *world) advanceTo(limit mvcc.Timestamp) past.SafePoints {
	get(w, func(tx *kv.Tx) mvcc.Timestamp {
		return AdvanceSafePoint(tx, past.Limits{Floor: limit, Tables: limit}, new(placement.Map))
	})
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
		want := past.SafePoints{Floor: job.Version - 1, Default: far, Held: map[schema.TableID]mvcc.Timestamp{w.id: job.Version - 1}}
		if source != "file:///night" {
			require.Equal(t, job.Version-1, w.advanceTo(far).Of(other), "any table may be the source")
			w.must(func(tx *kv.Tx) error { return past.AddPin(tx, past.SourcePin(job.ID, job.Version, from)) })
			want.Held[from] = job.Version
		}
		require.Equal(t, want, w.advanceTo(far))

		require.NoError(t, w.publish(hold, Publication{}))
		w.settle(hold)
		require.Equal(t, past.SafePoints{Floor: far, Default: far}, w.advanceTo(far))
	}
}
