//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/test/mutation"
)

// Each attempt reports whether a publish got through that must not.
func TestEachGuardIsWhatStopsAWrongPublish(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, attempt := range map[string]func(*world, Hold) bool{
		"no-generation-compare": func(w *world, hold Hold) bool {
			w.migrate("alter", w.comment("x"))
			_, err := w.tryClaim(hold, Claim{Table: w.id, Generation: 1})
			return err == nil && w.publish(hold, Publication{}) == nil
		},
		"no-epoch-check": func(w *world, hold Hold) bool {
			w.claim(hold)
			w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, hold, 2); return err })
			_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) error { return Publish(tx, hold, Publication{}, now) })
			return err == nil
		},
		"no-publish-abort-exclusion": func(w *world, hold Hold) bool {
			w.claim(hold)
			return w.abort(hold) == nil && w.publish(hold, Publication{}) == nil
		},
	} {
		t.Run(guard, func(t *testing.T) {
			w := newWorld(t)
			require.False(t, attempt(w, w.submit(Import)))
			defer testhook.Set(guard)()
			w = newWorld(t)
			require.True(t, attempt(w, w.submit(Import)))
		})
	}
}

// Each script reports whether the harm was done.
func TestWhatTheScriptedGuardsStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	beginSecond := func(w *world, first Job) {
		_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) error {
			_, err := BeginStep(tx, first.Hold(), first.Version, Step{Kind: Slice, Until: 2}, now)
			return err
		})
		require.NoError(w, err)
	}
	// inSecondSlice returns a build's record as it was in each of its slices.
	inSecondSlice := func(w *world) (first, second Job) {
		build, _ := w.build()
		first = w.job(build)
		require.NoError(w, w.commitSlice(first))
		beginSecond(w, first)
		return first, w.job(build)
	}
	for guard, script := range map[string]func(*world) bool{
		"no-late-slice-check": func(w *world) bool { // a slice is committed that nobody has staged
			first, second := inSecondSlice(w)
			require.NoError(w, w.commitSlice(first))
			return w.job(second.Hold()).Build.Done == 2
		},
		"no-late-step-check": func(w *world) bool { // the shards drop a slice that its coordinator is still at work on
			first, second := inSecondSlice(w)
			beginSecond(w, first)
			return w.outcome(second) == Aborted
		},
		"no-generation-for-the-check": func(w *world) bool { // a writer that missed the last slice may still commit
			build, _ := w.build()
			during := w.table().Generation
			w.finishSlices(build)
			return w.table().Generation == during
		},
		"no-publication-order": func(w *world) bool { // a confirmed load is hidden again
			load, table := w.submit(Import), w.table().Clone()
			table.LastLoad = 2 * w.claim(load).Job.Version
			w.mustOnce(func(tx *kv.Tx) error { tables.Put(tx, table); return nil })
			_ = w.publish(load, Publication{})
			return w.table().LastLoad < table.LastLoad
		},
	} {
		t.Run(guard, func(t *testing.T) {
			require.False(t, script(newWorld(t)))
			defer testhook.Set(guard)()
			require.True(t, script(newWorld(t)))
		})
	}
}
