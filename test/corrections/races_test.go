package corrections

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// tryOnce runs a write in a transaction, which the server does not repeat, and returns its error's number.
func (f *fixture) tryOnce(statement string) int {
	tx, err := f.db.BeginTx(f.t.Context(), nil)
	require.NoError(f.t, err)
	if _, err = tx.Exec(statement); err != nil {
		require.NoError(f.t, tx.Rollback())
		return testcluster.ErrorCode(err)
	}
	return testcluster.ErrorCode(tx.Commit())
}

func TestWritesThatMeetAConditionWaitForItsJob(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 3, "old"), night(2, 3, 5, "old"))
	early, err := f.db.Begin()
	require.NoError(t, err)
	_, err = early.Exec("UPDATE t SET code = 'early' WHERE id = 0")
	require.NoError(t, err)
	locking, err := f.db.Begin()
	require.NoError(t, err)
	_, err = locking.Exec("SELECT * FROM t WHERE id = 2 FOR UPDATE")
	require.NoError(t, err)

	hook := f.Hook("after-claim")
	job := f.begin(f.importing("replace_where = 'night = 1'", night(1, 0, 2, "new")))
	hook.Reached()
	require.Equal(t, 1213, testcluster.ErrorCode(early.Commit()))
	for _, statement := range []string{
		"UPDATE t SET note = 'x' WHERE id = 1", "UPDATE t SET night = 2 WHERE id = 1", "UPDATE t SET night = 1 WHERE id = 3",
		"DELETE FROM t WHERE id = 2", "INSERT IGNORE INTO t VALUES (9, 1, 'c9', '')", "REPLACE INTO t VALUES (9, 2, 'c1', '')",
	} {
		require.Equal(t, 1213, f.tryOnce(statement), statement)
	}
	f.exec("UPDATE t SET note = 'during' WHERE id = 4")
	waiting := []<-chan error{f.begin("UPDATE t SET note = CONCAT(note, '+') WHERE id = 1"), f.begin("INSERT INTO t VALUES (9, 1, 'c9', 'after')")}
	f.holds(slices.Concat(night(1, 0, 3, "old"), []string{"3,2,c3,old", "4,2,c4,during"})...)
	hook.Release()
	for _, done := range append(waiting, job) {
		require.NoError(t, <-done)
	}
	require.Equal(t, 1213, testcluster.ErrorCode(locking.Commit()))
	f.holds("0,1,c0,new", "1,1,c1,new+", "3,2,c3,old", "4,2,c4,during", "9,1,c9,after")
}

func TestWritesOfTheInputsKeysComeBeforeTheJobOrWait(t *testing.T) {
	for option, want := range map[string][]string{
		"replace": {"0,2,c0,new", "1,2,c1,new", "2,2,c2,new+", "3,2,c3,new"},
		"skip":    {"0,1,moved,old", "1,2,c1,new", "2,1,c2,old+", "3,1,other,before"},
	} {
		f := newFixture(t, parcels)
		f.load("", night(1, 0, 3, "old"))
		claimed, drafted := f.Hook("after-claim"), f.Hook("after-draft")
		job := f.begin(f.importing(fmt.Sprintf("on_duplicate = '%s'", option), night(2, 0, 4, "new")))
		claimed.Reached()
		f.exec("UPDATE t SET code = 'moved' WHERE id = 0")
		f.exec("DELETE FROM t WHERE id = 1")
		f.exec("INSERT INTO t VALUES (3, 1, 'other', 'before')")
		claimed.Release()
		drafted.Reached()
		require.Equal(t, 1213, f.tryOnce("DELETE FROM t WHERE id = 0"))
		publishing := f.Hook("before-publish")
		drafted.Release()
		publishing.Reached()
		require.Equal(t, 1213, f.tryOnce("DELETE FROM t WHERE id = 0"))
		waiting := f.begin("UPDATE t SET note = CONCAT(note, '+') WHERE id = 2")
		publishing.Release()
		require.NoError(t, <-job)
		require.NoError(t, <-waiting)
		f.holds(want...)
	}
}

// The draft's files are published as they are, unless such writes have changed what is to be skipped.
func TestWritesWhileTheDraftIsBuiltCount(t *testing.T) {
	t.Run("small", writeWhileTheDraftIsBuilt)
	t.Run("large", func(t *testing.T) {
		shared.Get(t).Hook("keep-small-drafts")
		writeWhileTheDraftIsBuilt(t)
	})
}

func writeWhileTheDraftIsBuilt(t *testing.T) {
	for _, option := range []string{"replace", "skip"} {
		for _, write := range []string{"DELETE FROM t WHERE id = 7", "INSERT INTO t VALUES (700, 1, 'c700', 'old')", "UPDATE t SET night = 3 WHERE id = 7"} {
			f := newFixture(t, parcels)
			f.load("", night(1, 0, 100, "old"))
			hook := f.Hook("before-prepare")
			job := f.begin(f.importing(fmt.Sprintf("on_duplicate = '%s'", option), night(2, 0, 1000, "new")))
			hook.Reached()
			f.exec(write)
			want := night(2, 0, 1000, "new")
			for _, line := range f.lines("SELECT id, night, code, note FROM t WHERE '" + option + "' = 'skip'") {
				id, _ := strconv.Atoi(strings.Split(line, ",")[0])
				want[id] = line
			}
			hook.Release()
			require.NoError(t, <-job)
			f.holds(want...)
		}
	}
}

func TestACancelledJobRemovesNothingAndFreesItsRows(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 50, "old"))
	for _, point := range []string{"after-draft", "after-restamp", "before-publish"} {
		hook := f.Hook(point)
		job := f.query(f.importing("on_duplicate = 'replace', replace_where = 'id >= 25', detached", night(2, 25, 75, "new"))).Records("")[0]
		hook.Reached()
		f.exec("CANCEL IMPORT JOB " + job["job_id"])
		require.Zero(t, f.tryOnce("REPLACE INTO t VALUES (30, 1, 'c30', 'old')"))
		hook.Release()
		f.holds(night(1, 0, 50, "old")...)
	}
}

func TestAConditionEndsWithItsJob(t *testing.T) {
	f := newFixture(t, parcels)
	hook := f.Hook("before-publish")
	job := f.begin(f.importing("replace_where = 'night = 1'", night(1, 0, 2, "new")))
	hook.Reached()
	f.exec("CREATE TABLE twin LIKE t")
	require.Zero(t, f.tryOnce("INSERT INTO twin VALUES (1, 1, 'a', 'b')"))
	build := f.begin("CREATE INDEX by_note ON t (note)")
	require.Eventually(t, func() bool { return len(f.lines("SHOW IMPORT QUEUE")) > 0 }, time.Minute, 10*time.Millisecond)
	hook.Release()
	require.NoError(t, errors.Join(<-job, <-build))
	require.Zero(t, f.tryOnce("DELETE FROM t WHERE id = 0"))
	f.holds("1,1,c1,new")
}

func TestSteadyUpdatesDoNotStarveAJob(t *testing.T) {
	const rows = 20_000
	f := newFixture(t, parcels)
	f.load("", night(1, 0, rows, "0"))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for id := range 4 {
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				_, err := f.db.Exec("UPDATE t SET code = ?, note = 'hot' WHERE id = ?", fmt.Sprint("hot", id, "-", n), id)
				assert.NoError(t, err)
			}
		})
	}
	for _, options := range []string{"on_duplicate = 'replace'", "on_duplicate = 'skip'", "replace_where = 'night = 1'", "on_duplicate = 'replace'"} {
		f.load(options, night(1, 0, rows, strings.Fields(options)[0]))
	}
	defer f.Hook("delete-as-job").Release()
	require.EqualValues(t, rows, f.exec("DELETE FROM t WHERE night = 1"))
	stop()
	writers.Wait()
	f.holds()
}

func TestAnotherNodeFinishesTheJob(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true}), parcels)
	f.load("", night(1, 0, 2000, "0"))
	watcher := f.Open(2, f.database)
	for i, point := range []string{"after-draft", "after-restamp", "before-publish"} {
		hook, note := f.Hook(point, "node-1"), fmt.Sprint(i+1)
		statement := f.importing("on_duplicate = 'replace', replace_where = 'night = 1', label = '"+point+"'", night(1, 0, 1000, "superseded"), night(1, 0, 1000, note))
		f.exec(statement + ", detached")
		hook.Reached()
		f.Kill("node-1")
		hook.Release()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		result, err := testcluster.Query(ctx, watcher, statement)
		cancel()
		require.NoError(t, err, point)
		require.Equal(t, fmt.Sprint("1000 0 1000 ", max(2000-1000*i, 1000)), counts(result.Records("")[0]))
		f.Restart("node-1")
		f.db = f.Open(1, f.database)
		f.holds(night(1, 0, 1000, note)...)
	}
}

func TestADryRunOutlivesTheNodeWithItsDraft(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Hooks: true}), parcels)
	f.load("", night(1, 0, 1000, "old"))
	hook := f.Hook("after-draft")
	statement := f.importing("on_duplicate = 'replace', dry_run", night(1, 500, 2000, "new"))
	job := f.begin(statement)
	hook.Reached()
	f.Restart("node-2")
	hook.Release()
	require.NoError(t, <-job)
	require.Equal(t, "1500 500 0 0", counts(f.query("SHOW IMPORT JOBS WHERE kind = 'dry_run'").Records("")[0]))
}

func TestAGeneratedIDNeverTakesAWritersRowForItsOwn(t *testing.T) {
	for _, option := range []string{"replace", "skip"} {
		f := newFixture(t, "id BIGINT AUTO_INCREMENT PRIMARY KEY, night INT, code TEXT, note TEXT")
		hook := f.Hook("before-prepare")
		job := f.begin(f.importing(fmt.Sprintf("on_duplicate = '%s'", option), []string{`\N,1,a,input`, `\N,1,b,input`}))
		hook.Reached()
		f.exec("INSERT INTO t VALUES (2, 1, 'c', 'by hand')")
		hook.Release()
		require.Equal(t, 1062, testcluster.ErrorCode(<-job))
		f.holds("2,1,c,by hand")
	}
}

func TestATableCannotBringBackItsOwnRows(t *testing.T) {
	f := newFixture(t, parcels)
	for _, option := range []string{"replace", "skip"} {
		require.ErrorContains(t, f.try(fmt.Sprintf("IMPORT INTO t FROM TABLE t WITH on_duplicate = '%s'", option)), "would undo")
	}
}
