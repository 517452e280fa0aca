//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/test/mutation"
)

// Each script reports whether the harm was done.
func TestWhatTheGuardsOfBackupsStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	compat.Reach(compat.Newest)
	for guard, script := range map[string]func(*world) bool{
		"no-committing": func(w *world) bool { // a backup that the store has is cancelled
			hold := w.submitUnclaimed(Backup)
			w.must(func(tx *kv.Tx) error { return BeginCommit(tx, hold) })
			return w.apply(func(tx *kv.Tx) error { return Cancel(tx, hold.Job, now) }) == nil
		},
		"any-backup-becomes-the-base": func(w *world) bool { // the old chain goes on after a full backup
			w.mustOnce(func(tx *kv.Tx) error { past.KeepBase(tx, past.Base{Token: "full"}, ""); return nil })
			w.mustOnce(func(tx *kv.Tx) error { past.KeepBase(tx, past.Base{Token: "incremental"}, "old"); return nil })
			return get(w, func(tx *kv.Tx) past.Base { return past.FindBase(tx, "", order.Name{}) }).Token != "full"
		},
		"forget-a-renewed-entry": func(w *world) bool { // the next incremental backup misses an undo
			undo := func(tx *kv.Tx) error { tx.Put(historyChangedKey(w.id), true); return nil }
			w.mustOnce(undo)
			base := w.present()
			w.advanceTo(base)
			expired := get(w, past.Expired)
			w.mustOnce(undo)
			for _, entry := range expired {
				w.mustOnce(func(tx *kv.Tx) error { ForgetPast(tx, entry); return nil })
			}
			return !get(w, func(tx *kv.Tx) bool { return HistoryChanged(tx, w.id, base.Revision()) })
		},
	} {
		t.Run(guard, func(t *testing.T) {
			require.False(t, script(newWorld(t)))
			defer testhook.Set(guard)()
			require.True(t, script(newWorld(t)))
		})
	}
}
