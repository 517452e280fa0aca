package rewrite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// awaitState waits until the latest rewrite is in a state.
func (w *world) awaitState(state string) (job map[string]string) {
	w.t.Helper()
	w.await("the rewrite is "+state, func() bool {
		if _, err := testcluster.Query(w.t.Context(), w.db, "SHOW IMPORT JOBS"); err != nil {
			return false
		}
		job = w.lastRewrite()
		require.NotEqual(w.t, "failed", job["state"], job["error"])
		return job["state"] == state
	})
	return job
}

// passes counts those that the nodes' logs show as published.
func (w *world) passes() (published int) {
	for node := 1; node <= 3; node++ {
		for line := range strings.Lines(w.Log(w.Node(node).Name)) {
			if strings.Contains(line, "published") && strings.Contains(line, "rewrite_pass") {
				published++
			}
		}
	}
	return published
}

// startSliced leaves a rewrite of eight ranges after its first pass, and then changes rows on both sides of that.
func (w *world) startSliced() (held *testcluster.Hook) {
	w.createParcels(4000)
	w.Hook("small-slices")
	held = w.Hook("after-rewrite-pass")
	w.background(rescale)
	held.Reached()
	w.exec("DELETE FROM t WHERE id % 10 = 0", "UPDATE t SET amount = 2.25 WHERE id % 10 = 1")
	return held
}

func (w *world) requireEachRangeCopiedOnce() {
	w.t.Helper()
	require.Equal(w.t, "3600", w.awaitState("succeeded")["rows"])
	w.want("SELECT COUNT(*), SUM(amount) FROM t", "3600 4900.000")
	w.check()
	require.LessOrEqual(w.t, w.passes(), 8)
}

func TestAFullRestartKeepsTheCopiedRanges(t *testing.T) {
	w := ownWorld(t)
	w.restartAll(w.startSliced())
	w.requireEachRangeCopiedOnce()
}

func TestAPausedRewriteOutlastsTheRetention(t *testing.T) {
	w := ownWorld(t)
	w.exec("SET GLOBAL version_retention_seconds = 1", "CREATE TABLE other (id INT PRIMARY KEY)")
	held := w.startSliced()
	id := w.lastRewrite()["job_id"]
	w.exec("PAUSE IMPORT JOB " + id)
	held.Release()
	then := "SELECT * FROM other AS OF TIMESTAMP '" + w.lines("SELECT NOW(6)")[0] + "'"
	w.await("the versions of other tables are gone", func() bool {
		w.exec("ALTER TABLE other COMMENT 'later'")
		_, err := w.db.Exec(then)
		return err != nil
	})
	w.want("SELECT SUM(amount) FROM t", "4900.00")
	w.exec("RESUME IMPORT JOB " + id)
	w.requireEachRangeCopiedOnce()
}

func TestARewriteThatAnOutageEndsLeavesItsRangesToAnHeir(t *testing.T) {
	w := ownWorld(t)
	w.Hook("long-passes")
	held := w.startSliced()
	first := w.lastRewrite()["job_id"]
	w.Kill(w.Node(2).Name, w.Node(3).Name)
	held.Release()
	require.NotEqual(t, first, w.awaitState("paused")["job_id"])
	w.Restart(w.Node(2).Name, w.Node(3).Name)
	w.exec(rescale)
	w.requireEachRangeCopiedOnce()
}

func TestACoordinatorThatIsLostLeavesNoTableFrozen(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(8)
	coordinator := w.Node(1).Name
	w.Hook("long-freeze", coordinator)
	frozen := w.Hook("before-rewrite-swap", coordinator)
	finish := w.background(rescale)
	frozen.Reached()
	successor := w.Hook("before-plan")
	w.Pause(coordinator)
	worldOn(w, 2).exec("UPDATE t SET amount = 3.25 WHERE id = 1")
	frozen.Release()
	w.Resume(coordinator)
	successor.Release()
	require.NoError(t, finish())
	w.want("SELECT SUM(amount) FROM t", "12.000")
}

// Beside faults, every pass takes seconds, however few rows it has. More of them would gain nothing.
func TestASmallTableTakesFewPassesEvenIfEachIsSlow(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(10_000)
	w.exec("SET GLOBAL bulk_rate_limit = 4000000") // which so few rows do not feel
	w.Hook("slow-passes")
	done := make(chan error, 1)
	go func() { done <- w.background(rescale)() }()
	writes := 0
	for ; len(done) == 0; writes++ {
		w.exec("UPDATE t SET amount = amount + 1 WHERE id = 1")
	}
	require.NoError(t, <-done)
	w.want("SELECT SUM(amount) FROM t", fmt.Sprintf("%d.000", 12_500+writes))
	turns := 1 + strings.Count(w.Log(w.Node(1).Name), "has not caught up")
	require.LessOrEqual(t, w.passes(), 1+2*turns, "the copy, and two passes in each turn")
}

func TestCancelLeavesTheTableAsItWas(t *testing.T) {
	for _, hook := range []string{"before-rewrite-scan", "after-rewrite-copy", "before-rewrite-swap"} {
		w := newWorld(t)
		w.createParcels(8)
		finish := w.hold(hook, rescale)
		w.exec("CANCEL IMPORT JOB " + w.lastRewrite()["job_id"])
		require.ErrorContains(t, finish(), "cancelled")
		w.exec("DELETE FROM t WHERE id = 1", "ALTER TABLE t COMMENT 'free'")
		w.want("SELECT SUM(amount) FROM t", "8.75")
	}
}

// restartAll kills all members, and releases a hook before it starts them again.
func (w *world) restartAll(held *testcluster.Hook) {
	var all []string
	for _, member := range w.Local.Members {
		all = append(all, member.Name)
	}
	w.Kill(all...)
	held.Release()
	w.Restart(all...)
}

func TestThePassThatWritersWaitForHasNoRateLimit(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(30_000)
	finish := w.hold("before-rewrite-turn", rescale)
	w.exec("SET GLOBAL bulk_rate_limit = 1", "UPDATE t SET amount = 2")
	require.NoError(t, finish())
	w.want("SELECT SUM(amount) FROM t", "60000.000")
}
