package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// isFrozen reports whether a transaction's write of t is refused.
func (w *world) isFrozen(write string) bool {
	tx, err := w.db.Begin()
	require.NoError(w.t, err)
	_, err = tx.Exec(write)
	require.NoError(w.t, err)
	err = tx.Commit()
	if err != nil {
		require.Equal(w.t, 1213, testcluster.ErrorCode(err), "%v", err)
	}
	return err != nil
}

func (w *world) sumIs(want string) bool { return w.lines("SELECT SUM(amount) FROM t")[0] == want }

// Each scenario starts from eight parcels, and reports whether all came out right. It must do so only with its guard.
func TestEachGuardIsNeeded(t *testing.T) {
	const raise = "UPDATE t SET amount = 3.25 WHERE id = 1"
	for guard, scenario := range map[string]func(*world) bool{
		"no-freeze-for-a-rewrite": func(w *world) bool {
			w.Hook("long-freeze")
			finish := w.hold("before-rewrite-swap", rescale)
			refused := w.isFrozen(raise)
			require.NoError(w.t, finish())
			return refused && w.sumIs("10.000") || w.sumIs("12.000")
		},
		"no-thaw-check-at-the-swap": func(w *world) bool {
			finish := w.hold("before-rewrite-swap", rescale)
			w.exec(raise) // it waits until the rewrite has given up its turn
			require.NoError(w.t, finish())
			return w.sumIs("12.000")
		},
		"no-load-check-in-a-catch-up": func(w *world) bool {
			finish := w.hold("before-rewrite-turn", rescale)
			empty := w.parcels("empty", 1, 0)
			w.exec(empty)
			require.NoError(w.t, finish())
			return w.record(empty + " WITH skip_loaded")["skipped_files"] == "1"
		},
	} {
		t.Run(guard, func(t *testing.T) {
			for _, guarded := range []bool{true, false} {
				w := newWorld(t)
				w.createParcels(8)
				if !guarded {
					w.Hook(guard)
				}
				require.Equal(t, guarded, scenario(w))
			}
		})
	}
}

func worldOn(w *world, node int) *world {
	return &world{w.Cluster, w.t, w.database, w.Open(node, w.database)}
}

func TestVerificationStopsABrokenRewrite(t *testing.T) {
	for _, bug := range []string{"rewrite-misses-deletions", "rewrite-misplaces-deletions"} {
		t.Run(bug, func(t *testing.T) {
			w := newWorld(t)
			w.createParcels(2000)
			w.Hook("small-slices")
			w.Hook(bug)
			finish := w.hold("after-rewrite-pass", "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, amount)")
			w.exec("DELETE FROM t WHERE id <= 100")
			require.ErrorContains(t, finish(), "verification failed")
			w.want("SELECT COUNT(*) FROM t", "1900")
			w.check()
		})
	}
}

func TestATransactionThatSpansTheSwapStartsAgain(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	tx, err := w.db.Begin()
	require.NoError(t, err)
	_, err = tx.Exec("UPDATE t SET amount = 2 WHERE id = 1")
	require.NoError(t, err)
	w.exec(rescale)
	require.Equal(t, 1213, testcluster.ErrorCode(tx.Commit()))
}

func TestOtherMigrationsWaitForARewrite(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	finish := w.hold("after-rewrite-copy", rescale)
	index := w.background("CREATE INDEX late ON t (code, amount)")
	second := w.background("ALTER TABLE t MODIFY code CHAR(4)")
	id := w.lastRewrite()["job_id"]
	w.await("both wait for it", func() bool {
		waiting := 0
		for _, waiter := range w.query("SHOW IMPORT QUEUE").Records("") {
			if waiter["waiting_for"] == id {
				waiting++
			}
		}
		return waiting == 2
	})
	require.NoError(t, finish())
	require.NoError(t, index())
	require.NoError(t, second())
	w.want("SELECT amount FROM t FORCE INDEX (late) WHERE code = 'c3'", "1.250")
	w.check()
}
