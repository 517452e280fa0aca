package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

func TestOnlyAJobThatKeepsEndingItsCoordinatorsIsAborted(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*world, Job)
		want   JobState
	}{
		"they crash":           {func(*world, Job) {}, Failed},
		"they stop on purpose": {func(w *world, job Job) { get(w, func(tx *kv.Tx) any { Acquit(tx, job.Hold()); return nil }) }, Running},
		"each gets further": {func(w *world, job Job) {
			w.must(func(tx *kv.Tx) error { return Report(tx, job.Hold(), Progress{Mark: job.Epoch}, now) })
		}, Running},
		"it only waits": {func(w *world, job Job) {
			if job.Epoch == 1 {
				w.hold()
			}
			w.claim(job.Hold())
		}, Running},
		"it waited through all but the last": {func(w *world, job Job) {
			switch job.Epoch {
			case 1:
				w.hold()
				w.claim(job.Hold())
			case maxDeaths:
				w.must(func(tx *kv.Tx) error { return Cancel(tx, job.ID+1, now) })
				w.claim(job.Hold())
			}
		}, Running},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			job := w.job(w.submit(Import))
			for range maxDeaths {
				require.Equal(t, Running, job.State)
				test.before(w, job)
				seen := job.Hold()
				w.mustOnce(func(tx *kv.Tx) error {
					tx.Put(topology.NodeKey(1), placement.Node{ID: 1, Live: true, Incarnation: seen.Epoch})
					return nil
				})
				_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) (err error) {
					job, err = AdoptUnlessDeadly(tx, seen, 1, now)
					return err
				})
				require.NoError(t, err)
			}
			require.Equal(t, test.want, job.State)
		})
	}
}
