package fence

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestTheSecondCheckOfKeysSeesEveryStagedRow(t *testing.T) {
	for hook, refusal := range map[string]string{
		"outputs-lost-while-staging":    "Duplicate entry",
		"no-shards-in-the-second-check": "verification failed",
	} {
		t.Run(hook, func(t *testing.T) {
			f, held, night := heldNight(t, "before-publish")
			f.Hook(hook, "node-2")
			batch := f.on(2).background(f.batch(row{5000, f.rows[0].code, "rival", 1}))
			f.awaitWait("2", "1")
			held.Release()
			succeeds(t, night)
			_, err := batch()
			require.ErrorContains(t, err, refusal)
			f.requireLoaded()
		})
	}
}

func TestAnImportAndALaterDeleteDoNotWaitForEachOther(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("INSERT INTO t VALUES (1, 'a', 'a', 1)")
	f.Hook("delete-as-job")
	checked, deleting := f.Hook("before-contend", "node-2"), f.Hook("after-claim", "node-1")
	f.rows = []row{newRow(2)}
	batch := f.on(2).background(f.batch(f.rows...))
	checked.Reached()
	f.background("DELETE FROM t WHERE zone = 1")
	deleting.Reached()
	checked.Release()
	succeeds(t, batch)
	deleting.Release()
	require.Equal(t, "succeeded", f.awaitJob("2", hasEnded)["state"])
	f.requireLoaded()
}

func TestTheSecondCheckOfADraftSeesEveryStagedRow(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	f.Hook("no-shards-in-the-second-check", "node-2")
	correction := f.on(2).background(f.batch(f.rows[0]) + " WITH on_duplicate = 'replace'")
	f.awaitWait("2", "1")
	held.Release()
	succeeds(t, night)
	_, err := correction()
	require.ErrorContains(t, err, "has not seen all the rows")
}

func TestABuildIsNotPublishedOnACheckThatAskedNoShard(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("INSERT INTO t VALUES (1, 'a', 'a', 100)")
	f.Hook("no-shards-in-the-last-check")
	_, err := f.db.Exec("ALTER TABLE t ADD CHECK (zone < 100)")
	require.ErrorContains(t, err, "verification failed")
}

func TestOneRivalWinsThoughAReaderIsLostDuringSlowStaging(t *testing.T) {
	for _, shards := range []int{1, 48} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			f := start(t, testcluster.Options{Nodes: 4, Shards: shards, StagesFiles: true}, 4000)
			f.exec("SET GLOBAL bulk_rate_limit = 1000000000") // so that neither is a batch, which its own node would read
			first := f.Hook("before-publish", "node-4")
			winner := row{5000, f.rows[0].code, "rival", 1}
			f.on(4).exec(f.batch(winner) + " WITH detached")
			first.Reached()

			reading, staging := f.Hook("before-input"), f.Hook("before-conflict-check")
			f.on(3).exec("IMPORT INTO t FROM '" + f.write(1, f.WriteFile) + "' WITH detached")
			reader := reading.Reached()
			reading.Release()
			staging.Reached()
			f.Kill(reader)
			staging.Release()
			f.Restart(reader)
			f.awaitJob("2", func(job map[string]string) bool { return job["waiting_for"] == "1" || hasEnded(job) })
			first.Release()

			states := []string{f.awaitJob("1", hasEnded)["state"], f.awaitJob("2", hasEnded)["state"]}
			require.ElementsMatch(t, []string{"succeeded", "failed"}, states)
			if states[0] == "succeeded" {
				f.rows = []row{winner}
			}
			f.requireLoaded()
		})
	}
}

func TestAPanicInPlanningFailsOnlyItsJob(t *testing.T) {
	f, held, night := heldNight(t, "before-claim")
	f.ExpectPanic()
	f.Hook("replanning-panics")
	f.on(2).exec("ALTER TABLE t COMMENT 'changed'")
	held.Release()
	_, err := night()
	require.ErrorContains(t, err, "the job failed")
	f.requireEmptyAndFree()
}

func TestAnImportBehindARewriteNoticesARenamedColumn(t *testing.T) {
	for _, hook := range []string{"before-plan", "before-claim"} {
		t.Run(hook, func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			held := f.Hook(hook, "node-1")
			batch := f.background(f.batch(newRow(1)) + " WITH ignore_unknown_columns")
			held.Reached()
			f.on(2).exec("ALTER TABLE t CHANGE zone area DECIMAL(9,2)")
			held.Release()
			_, err := batch()
			require.ErrorContains(t, err, "column zone of table t was changed")
		})
	}
}

func TestTablesThatAreCopiedTogetherAreOfOneMoment(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	for _, name := range []string{"u", "t2", "u2"} {
		f.exec("CREATE TABLE " + name + " LIKE t")
	}
	// The second table changes under its plan, so that its claim comes later than its partner's.
	planned, replanning, claimed := f.Hook("before-claim"), f.Hook("before-replan"), f.Hook("after-claim")
	copies := f.background("IMPORT INTO t2 FROM TABLE t ALSO INTO u2 FROM TABLE u")
	planned.Reached()
	f.awaitJob("2", func(job map[string]string) bool { return job["phase"] == "plan" })
	f.exec("ALTER TABLE u2 COMMENT 'changed'")
	planned.Release()
	claimed.Reached()
	tx, err := f.db.Begin()
	require.NoError(t, err)
	for _, name := range []string{"t", "u"} {
		_, err := tx.Exec("INSERT INTO " + name + " VALUES (1, 'a', 'a', 1)")
		require.NoError(t, err)
	}
	require.NoError(t, tx.Commit())
	claimed.Release()
	replanning.Release()
	succeeds(t, copies)
	require.Equal(t, f.rowsIn("t2"), f.rowsIn("u2"))
}

func TestADeleteThatGivesWayStaysAheadOfTheImportThatWaitsForIt(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("INSERT INTO t VALUES (1, 'a', 'twice', 1), (2, 'b', 'twice', 1)")
	f.Hook("delete-as-job")
	building := f.Hook("before-first-slice")
	build := f.on(3).background("CREATE UNIQUE INDEX by_ref ON t (ref)")
	building.Reached()
	deleting := f.Hook("after-claim", "node-1")
	deletion := f.background("DELETE FROM t WHERE zone = 1")
	deleting.Reached()
	f.rows = []row{newRow(1), newRow(3)}
	sameKey := f.on(2).background(f.batch(f.rows[0]))
	f.awaitWait("3", "2")
	require.NoError(t, f.impatient(f.batch(f.rows[1])))

	deleting.Release()
	f.awaitWait("2", "1")
	building.Release()
	_, err := build()
	requireCode(t, 1062, err)
	_, _ = deletion() // it gives no row
	succeeds(t, sameKey)
	f.requireLoaded()
}

func TestOnlyBatchesThatItAffectsWaitBehindACorrectionThatGaveWay(t *testing.T) {
	for _, undoes := range []bool{false, true} {
		t.Run(fmt.Sprint("undo ", undoes), func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			wrong := []row{{1, "a", "twice", 5}, {2, "b", "twice", 5}}
			night := f.batch(wrong...)
			f.exec(night)
			building := f.Hook("before-first-slice")
			f.on(3).background("CREATE UNIQUE INDEX by_ref ON t (ref)")
			building.Reached()
			f.rows = []row{newRow(10), {3, "c", "c", 5}, {4, "d", "d", 5}, {5, "b", "e", 6}}
			statements := []string{f.batch(f.rows[1]) + " WITH replace_where = 'zone = 5'", f.batch(f.rows[3])}
			passing := []row{f.rows[0], f.rows[2]} // the second meets the condition
			if undoes {
				f.rows, statements = append(wrong, f.rows[0]), []string{"UNDO IMPORT JOB 1", night + " WITH skip_loaded"}
				passing = passing[:1]
			}
			var waiting []awaited
			for i, statement := range statements {
				waiting = append(waiting, f.background(statement))
				f.awaitWait(fmt.Sprint(3+i), fmt.Sprint(2+min(i, 1)))
			}
			require.NoError(t, f.impatient(f.batch(passing...)))

			building.Release()
			for _, job := range waiting {
				succeeds(t, job)
			}
			f.requireLoaded()
		})
	}
}

func TestAWriteWhoseNodeIsLostBeforeItsClaimSparesALaterBatch(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"DELETE FROM t WHERE zone = 1", "UPDATE t SET zone = 2 WHERE zone = 1", "UNDO IMPORT JOB 1"} {
		t.Run(statement, func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			f.Hook("delete-as-job")
			f.Hook("write-as-job")
			f.exec(f.batch(newRow(1)))
			held := f.Hook("before-claim", "node-3")
			f.on(3).background(statement)
			held.Reached()
			f.exec(f.batch(newRow(2)))
			f.Kill("node-3")
			f.awaitJob("2", func(job map[string]string) bool { return job["state"] == "succeeded" })
			left, err := testcluster.Query(t.Context(), f.db, "SELECT id FROM t WHERE zone = 1")
			require.NoError(t, err)
			require.Equal(t, []string{"2"}, left.Lines(",", ""))
		})
	}
}

func TestAJobThatHasItsTableIsNotSaidToWaitForIt(t *testing.T) {
	_, held, night := heldNight(t, "after-claim")
	time.Sleep(3 * time.Second)
	held.Release()
	require.NotRegexp(t, `waited ([3-9]|\d\d+) s for its table`, succeeds(t, night)["slowed_by"])
}
