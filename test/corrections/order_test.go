package corrections

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// This file tests which imports wait for an earlier removal.

// sendBatch returns once a batch has ended or waits for another. finish returns the state in which it ends.
func (f *fixture) sendBatch(options string, lines []string) (waits bool, finish func() string) {
	id := f.query(f.importing(strings.TrimSuffix("detached, "+options, ", "), lines)).Records("")[0]["job_id"]
	state := func() string { return f.query("SHOW IMPORT JOB " + id).Records("")[0]["state"] }
	require.Eventually(f.t, func() bool {
		for _, waiter := range f.query("SHOW IMPORT QUEUE").Records("") {
			waits = waits || waiter["job_id"] == id
		}
		return waits || state() != "running"
	}, time.Minute, 10*time.Millisecond)
	return waits, func() string {
		require.Eventually(f.t, func() bool { return state() != "running" }, time.Minute, 10*time.Millisecond)
		return state()
	}
}

// behindADelete has night 1, which a job is deleting until finish, and one row of night 2.
func behindADelete(f *fixture) (finish func()) {
	f.load("", night(1, 0, 5, "old"), night(2, 5, 6, "old"))
	asJob, claimed := f.Hook("delete-as-job", "node-2"), f.Hook("after-claim", "node-2")
	deleted := f.through(2).begin("DELETE FROM t WHERE night = 1")
	claimed.Reached()
	asJob.Release()
	return func() {
		claimed.Release()
		require.NoError(f.t, <-deleted)
	}
}

// Each removal takes night 1, which has rows 0 to 3. Row 4 is of night 2.
var removals = map[string]func(*fixture) (finish func() error){
	"a job with a claim":    removalAt("DELETE FROM t WHERE night = 1", "after-claim"),
	"a job without a claim": removalAt("DELETE FROM t WHERE night = 1", "before-claim"),
	"a replace_where": func(f *fixture) func() error {
		return removalAt(f.importing("replace_where = 'night = 1'", nil), "before-publish")(f)
	},
	"a DELETE that waits": func(f *fixture) func() error {
		finishCorrection := behindACorrection(f)
		finishDelete := f.waiting("DELETE FROM t WHERE night = 1")
		finishCorrection()
		return finishDelete
	},
}

func removalAt(statement, step string) func(*fixture) func() error {
	return func(f *fixture) func() error {
		f.load("", night(1, 0, 4, "old"), night(2, 4, 5, "old"))
		asJob, held := f.Hook("delete-as-job", "node-3"), f.Hook(step, "node-3")
		removed := f.through(3).begin(statement)
		held.Reached()
		asJob.Release()
		return func() error {
			held.Release()
			return <-removed
		}
	}
}

func TestAnImportWaitsOnlyIfARemovalTakesARowWithItsKey(t *testing.T) {
	t.Parallel()
	for name, begin := range removals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := withHooks(t)
			for _, test := range []struct{ options, line, want string }{
				{"", "9,1,c9,later", "false succeeded [4,2,c4,old 9,1,c9,later]"},
				{"on_duplicate = 'replace'", "9,1,c9,later", "false succeeded [4,2,c4,old 9,1,c9,later]"},
				{"on_duplicate = 'replace'", "4,1,c4,later", "false succeeded [4,1,c4,later]"},
				{"on_duplicate = 'skip'", "4,1,c4,later", "false succeeded [4,2,c4,old]"},
				{"", "4,1,c4,later", "false failed [4,2,c4,old]"},
				{"", "1,1,c4,later", "false failed [4,2,c4,old]"},
				{"", "1,1,c1,later", "true succeeded [1,1,c1,later 4,2,c4,old]"},
				{"", "9,2,c1,later", "true succeeded [4,2,c4,old 9,2,c1,later]"},
				{"on_duplicate = 'skip'", "1,1,c1,later", "true succeeded [1,1,c1,later 4,2,c4,old]"},
				{"on_duplicate = 'replace'", "1,2,c1,later", "true succeeded [1,2,c1,later 4,2,c4,old]"},
				{"on_duplicate = 'replace'", "4,2,c1,later", "true succeeded [4,2,c1,later]"},
			} {
				f := fixtureOn(t, c, parcels)
				finishRemoval := begin(f)
				waits, finish := f.sendBatch(test.options, []string{test.line})
				require.NoError(t, finishRemoval(), test)
				state := finish()
				require.Equal(t, test.want, fmt.Sprint(waits, " ", state, " ", f.lines("SELECT * FROM t ORDER BY id")), test)
				f.check()
			}
		})
	}
}

func TestAnUndoHoldsUpOnlyTheImportsOfStoredKeys(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	id := f.query(f.importing("", night(1, 0, 2, "old"))).Records("")[0]["job_id"]
	var finish func() string
	require.NoError(t, f.racing("UNDO IMPORT JOB "+id, "after-claim", func(f *fixture) {
		f.load("", laterBatch)
		require.Equal(t, "1 1 0 0", f.load("on_duplicate = 'replace'", laterBatch[:1])) // a file that the table knows would wait
		_, finish = f.sendBatch("on_duplicate = 'skip'", night(1, 1, 2, "later"))
	}))
	require.Equal(t, "succeeded", finish())
	f.holds(append(night(1, 1, 2, "later"), laterBatch...)...)
}

func TestAnUpdateThatWaitsHoldsUpNoImport(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finishCorrection := behindACorrection(f)
	finishUpdate := f.waiting("UPDATE t SET note = 'changed' WHERE id IN (0, 1)")
	f.load("on_duplicate = 'replace'", night(1, 1, 2, "later"))
	finishCorrection()
	require.NoError(t, finishUpdate())
	require.Equal(t, []string{"changed", "later"}, f.lines("SELECT note FROM t WHERE id < 2 ORDER BY id"))
}

func TestADeleteThatGivesUpWaitingLeavesTheQueue(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finish := behindADelete(f)
	err := f.session(3, "SET innodb_lock_wait_timeout = 1").try("DELETE FROM t")
	require.Equal(t, 1213, testcluster.ErrorCode(err))
	f.load("on_duplicate = 'replace'", night(2, 5, 6, "later"))
	finish()
	f.holds("5,2,c5,later")
}

func TestADeleteWhosePlaceHasLapsedChangesNothing(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finishCorrection := behindACorrection(f)
	finishDelete := f.waiting("DELETE FROM t WHERE night = 1")
	finishCorrection()
	f.Pause("node-3")
	require.Equal(t, "0 0 1 0", f.load("on_duplicate = 'skip'", night(1, 1, 2, "later")))
	f.Resume("node-3")
	require.Equal(t, 1297, testcluster.ErrorCode(finishDelete()))
	require.Equal(t, []string{"5"}, f.lines("SELECT COUNT(*) FROM t"))
}

// Its job must not wait for the statement's own ticket.
func TestADeleteThatHasWaitedAndThenStarvesBecomesAJob(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	finishCorrection := behindACorrection(f)
	met, writing := f.Hook("after-meeting-a-job", "node-3"), f.through(2)
	f.Hook("job-is-quicker", "node-3") // and is turned away at first
	deleted := f.through(3).begin("DELETE FROM t WHERE night = 1")
	met.Reached()
	finishCorrection()
	held := f.Hook("before-prewrite", "node-3")
	met.Release()
	for len(f.jobs("delete")) == 1 && len(deleted) == 0 {
		if held.ReachedBy() == "" {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		writing.exec("UPDATE t SET note = LEFT(UUID(), 20) WHERE id = 1")
		time.Sleep(2 * time.Second)
		read := f.Hook("before-cleanup", "node-3")
		held.Release()
		read.Reached()
		held = f.Hook("before-prewrite", "node-3")
		read.Release()
	}
	held.Release()
	require.NoError(t, <-deleted)
	require.Equal(t, []string{"failed", "succeeded"}, f.jobs("delete"))
	f.holds("4,2,c4,old")
}
