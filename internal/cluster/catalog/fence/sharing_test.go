//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/test/mutation"
)

func (w *world) restamp(hold Hold) {
	w.must(func(tx *kv.Tx) error { _, err := Restamp(tx, hold); return err })
}

// publishAround has something happen between a publication's snapshot and its commit.
func (w *world) publishAround(hold Hold, meanwhile func()) {
	_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) error {
		err := Publish(tx, hold, Publication{}, now)
		meanwhile()
		meanwhile = func() {}
		return err
	})
	require.NoError(w, err)
}

// Each script reports whether the harm was done.
func TestWhatTheGuardsOfSharersStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, script := range map[string]func(*world) bool{
		"no-restart-after-a-rival": func(w *world) bool { // a correction goes on with rows that have changed
			rival, correction := w.share(), w.share()
			w.restamp(correction)
			require.True(w, w.contend(correction, rival))
			require.NoError(w, w.publish(rival, Publication{}))
			require.True(w, w.outwait(correction))
			return w.job(correction).Epoch == correction.Epoch
		},
		"no-conflict-with-a-new-version": func(w *world) bool { // a job reads at a version that a later publication lies below
			correction, load := w.share(), w.share()
			w.publishAround(load, func() { w.restamp(correction) })
			return w.table().LastLoad <= w.job(correction).Version
		},
		"no-running-load-below-settled": func(w *world) bool { // a rewrite's next pass would skip the load's rows as old
			load := w.share()
			var settled mvcc.Timestamp
			w.publishAround(load, func() {
				w.create("other")
				settled = get(w, func(tx *kv.Tx) mvcc.Timestamp { return SettledAt(tx, w.id, mvcc.At(w.state().Revision, 1)) })
			})
			return w.table().LastLoad <= settled
		},
		"no-wait-for-publication": func(w *world) bool { // a replica would purge rows that the oldest reader still sees
			load := w.share()
			var oldest past.Oldest
			w.publishAround(load, func() { w.create("other"); oldest = w.oldestIsNow() })
			return oldest.SeenByAll(w.id, w.table().LastLoad)
		},
		"no-conflict-with-a-slice": func(w *world) bool { // a slice's entries outlast a later deletion
			build, _ := w.build()
			load, first := w.share(), w.job(build)
			require.NoError(w, w.commitSlice(first))
			w.publishAround(load, func() {
				w.create("other")
				w.must(func(tx *kv.Tx) error {
					_, err := BeginStep(tx, build, first.Version, Step{Kind: Slice, Until: 2}, now)
					return err
				})
			})
			return w.table().LastLoad < w.job(build).Version
		},
	} {
		t.Run(guard, func(t *testing.T) {
			require.False(t, script(newWorld(t)))
			defer testhook.Set(guard)()
			require.True(t, script(newWorld(t)))
		})
	}
}
