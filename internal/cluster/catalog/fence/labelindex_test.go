package fence

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
)

// forgotten loads a label, and has the history forget its job.
func (w *world) forgotten(label string) uint64 {
	job, _, err := w.trySubmit(Job{Kind: Import, Label: label})
	require.NoError(w, err)
	w.claim(job.Hold())
	require.NoError(w, w.publish(job.Hold(), Publication{}))
	w.settle(job.Hold())
	for _, job := range get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 0) }) {
		w.must(func(tx *kv.Tx) error { Forget(tx, job); return nil })
	}
	return job.ID
}

// labelCounter counts the labels that are read through it.
type labelCounter struct {
	kv.Store
	labels int
}

func (c *labelCounter) Read(ctx context.Context, q kv.Query) (kv.Result, error) {
	result, err := c.Store.Read(ctx, q)
	for _, entry := range result.Entries {
		if strings.HasPrefix(entry.Key, labelPrefix) {
			c.labels++
		}
	}
	return result, err
}

func TestFindingAJobReadsNoOtherLabel(t *testing.T) {
	w := newWorld(t)
	first := w.forgotten("first")
	last := w.forgotten("last")
	for id, labels := range map[uint64]int{first: 1, last + 1: 0} {
		counter := &labelCounter{Store: w.store}
		_, err := kv.Update(t.Context(), counter, func(tx *kv.Tx) error {
			_, err := FindJob(tx, id)
			return err
		})
		require.Equal(t, id == first, err == nil)
		require.Equal(t, labels, counter.labels)
	}
}

func TestTheLabelIndexFollowsTheLabels(t *testing.T) {
	w := newWorld(t)
	id := w.forgotten("night")
	find := func(tx *kv.Tx) error {
		_, err := FindJob(tx, id)
		return err
	}
	repairs := func(tx *kv.Tx) []LabelIndexRepair { return LabelIndexRepairs(tx, Marks(tx)) }
	repair := func() {
		for _, r := range get(w, repairs) {
			w.must(func(tx *kv.Tx) error { r.Apply(tx); return nil })
		}
	}
	require.Empty(t, get(w, repairs))

	w.must(func(tx *kv.Tx) error { tx.DeletePrefix(labelIndexPrefix); return nil }) // as 0.8.0 left it
	again, attached, err := w.trySubmit(Job{Kind: Import, Label: "night"})
	require.NoError(t, err)
	require.Equal(t, []any{true, id, Succeeded}, []any{attached, again.ID, again.State})
	repair()
	w.must(find)

	w.migrate("truncate", Truncate(theName))
	w.expire(mvcc.At(1000, 0))
	w.refused(get(w, find), fault.NotFound)
	repair()
	require.Empty(t, get(w, func(tx *kv.Tx) []kv.Entry { return tx.Scan(labelIndexPrefix) }))
}
