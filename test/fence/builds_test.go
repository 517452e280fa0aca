package fence

import (
	"database/sql"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// build is an index build on a table of 2,000 rows, in eight slices.
type build struct {
	*fixture
	id    string
	held  *testcluster.Hook
	await func() (map[string]string, error)
}

// startBuild holds the build after so many slices have been committed.
func startBuild(t *testing.T, slices int, statement string, setUp ...string) *build {
	f := start(t, testcluster.Options{}, 2000)
	f.exec("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	for _, statement := range setUp {
		f.exec(statement)
	}
	f.Hook("small-slices")
	b := &build{fixture: f, id: "2", held: f.Hook("after-slice-commit"), await: f.background(statement)}
	b.held.Reached()
	for range slices - 1 {
		b.runTo("before-slice-commit")
		b.runTo("after-slice-commit")
	}
	return b
}

func (b *build) runTo(hook string) {
	next := b.Hook(hook)
	b.held.Release()
	next.Reached()
	b.held = next
}

func (b *build) finish() map[string]string {
	b.held.Release()
	return b.awaitJob(b.id, hasEnded)
}

func hasEnded(job map[string]string) bool { return job["finished"] != "" }

func (f *fixture) awaitJob(id string, until func(map[string]string) bool) (job map[string]string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		job, _ = f.job("SHOW IMPORT JOB " + id)
		return job != nil && until(job)
	}, 2*time.Minute, 20*time.Millisecond)
	return job
}

// batch returns the statement that imports some rows.
func (f *fixture) batch(rows ...row) string {
	text := "id,code,ref,zone\n"
	for _, r := range rows {
		text += fmt.Sprintf("%d,%s,%s,%d\n", r.id, r.code, r.ref, r.zone)
	}
	return "IMPORT INTO t FROM '" + f.WriteFile(fmt.Sprintf("batch-%s.csv", rows[0].code), []byte(text)) + "'"
}

func (f *fixture) row(id int) *row {
	for i := range f.rows {
		if f.rows[i].id == id {
			return &f.rows[i]
		}
	}
	return nil
}

func (b *build) requireExact() {
	b.t.Helper()
	job := b.finish()
	require.Equal(b.t, "succeeded", job["state"], job["error"])
	b.requireSorted("by_ref", "ref", byRef)
	b.requireLoaded()
}

func TestImportsRunAtEveryPointOfABuild(t *testing.T) {
	b := startBuild(t, 2, addIndex)
	for i, hook := range []string{"before-index-scan", "before-slice-commit", "before-index-check"} {
		b.runTo(hook)
		// Each loads a row on either side of the slices so far, and replaces one in each range.
		added := []row{{-1 - i, fmt.Sprint("low", i), fmt.Sprint("low", i), 1}, {5000 + i, fmt.Sprint("high", i), fmt.Sprint("high", i), 2}}
		b.exec(b.batch(added...))
		b.rows = append(b.rows, added...)
		var replaced []row
		for id := i; id < 2000; id += 100 {
			b.row(id).ref = fmt.Sprint("replaced", id)
			replaced = append(replaced, *b.row(id))
		}
		b.exec(b.batch(replaced...) + " WITH on_duplicate = 'replace'")
	}
	requireCode(t, 1205, b.impatient("ALTER TABLE t COMMENT 'too early'"))
	b.requireExact()
	_, err := b.db.Exec("INSERT INTO t VALUES (9000, 'x', 'low0', 0)")
	requireCode(t, 1062, err)
}

func TestABuildKeepsItsSlicesThroughAFullRestart(t *testing.T) {
	b := startBuild(t, 6, addIndex)
	members := []string{"node-1", "node-2", "node-3"}
	for _, meta := range b.Local.Metas() {
		members = append(members, meta.Name)
	}
	b.Kill(members...)
	b.held.Release()
	b.held = b.Hook("before-slice-commit")
	b.Restart(members...)
	b.held.Reached()
	b.runTo("after-slice-commit")
	b.runTo("before-slice-commit")
	b.runTo("after-slice-commit")
	b.Hook("before-index-scan") // a ninth slice would stop here
	b.requireExact()
	require.Equal(t, "2000", b.finish()["rows"])
}

// failedInOutage returns a build with hours of committed work that has ended since its shards lost their majority.
func failedInOutage(t *testing.T, statement string, setUp ...string) *build {
	b := startBuild(t, 1, statement, append(setUp, "SET GLOBAL bulk_stall_seconds = 15")...)
	b.Hook("long-slices")
	for range 3 {
		b.runTo("before-slice-commit")
		b.runTo("after-slice-commit")
	}
	b.Kill("node-2", "node-3")
	b.held.Release()
	_, err := b.await()
	requireCode(t, 1297, err)
	require.ErrorContains(t, err, "Job 3 keeps the progress")
	require.Equal(t, "failed", b.finish()["state"])
	b.id = "3"
	b.exec("SET GLOBAL bulk_stall_seconds = DEFAULT")
	return b
}

func (b *build) state() string {
	job, err := b.job("SHOW IMPORT JOB " + b.id)
	require.NoError(b.t, err)
	return job["state"]
}

func TestALongBuildEndsInAnOutageAndItsStatementGoesOnFromItsSlices(t *testing.T) {
	b := failedInOutage(t, addIndex)
	b.Restart("node-2", "node-3")
	b.rows = append(b.rows, row{-1, "late", "late", 1})
	b.exec(b.batch(*b.row(-1)))
	b.exec("UPDATE t SET ref = 'moved' WHERE id = 5")
	b.row(5).ref = "moved"
	require.Equal(t, "paused", b.state())

	b.held, b.await = b.Hook("after-slice-commit"), b.background(addIndex)
	b.held.Reached()
	for range 3 {
		b.runTo("before-slice-commit")
		b.runTo("after-slice-commit")
	}
	b.Hook("before-index-scan") // a fifth slice would stop here
	b.requireExact()
	_, err := b.await()
	require.ErrorIs(t, err, sql.ErrNoRows)
}

func TestWhatALongBuildLeavesInAnOutageHoldsUpNothing(t *testing.T) {
	for name, meet := range map[string]func(*build){
		"a migration": func(b *build) {
			b.exec("ALTER TABLE t COMMENT 'in the outage'")
			b.Restart("node-2", "node-3")
		},
		"a duplicate": func(b *build) {
			b.Restart("node-2", "node-3")
			b.exec("INSERT INTO t VALUES (5000, 'twin', '" + b.row(1).ref + "', 0)")
		},
		"an import": func(b *build) {
			b.Restart("node-2", "node-3")
			b.exec(b.batch(row{5000, "twin", b.row(1).ref, 0}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := failedInOutage(t, addIndex)
			meet(b)
			require.Equal(t, "cancelled", b.state())
			b.exec("DELETE FROM t WHERE id = 5000")
			b.exec(addIndex)
			b.requireSorted("by_ref", "ref", byRef)
		})
	}
}

func TestABuildIsPausedAndResumed(t *testing.T) {
	b := startBuild(t, 4, addIndex)
	b.runTo("before-slice-commit")
	b.awaitJob(b.id, func(job map[string]string) bool {
		progress, _ := strconv.ParseFloat(job["progress"], 64)
		return progress > 0.4 && progress <= 0.5
	})
	b.exec("PAUSE IMPORT JOB " + b.id)
	b.held.Release()
	b.rows = append(b.rows, row{5000, "paused", "paused", 1})
	b.exec(b.batch(*b.row(5000)))
	b.exec("UPDATE t SET ref = 'moved' WHERE id = 1100")
	b.row(1100).ref = "moved"
	requireCode(t, 1205, b.impatient("ALTER TABLE t COMMENT 'too early'"))
	job, err := b.job("SHOW IMPORT JOB " + b.id)
	require.NoError(t, err)
	require.Equal(t, "paused", job["state"])
	_, err = b.db.Exec(b.batch(row{5001, "collides", "paused", 1}))
	requireCode(t, 1205, err)
	require.ErrorContains(t, err, "job 2, which is paused")
	_, err = b.db.Exec("PAUSE IMPORT JOB 1")
	require.ErrorContains(t, err, "already ended")

	b.exec("RESUME IMPORT JOB " + b.id)
	b.requireExact()
}

func TestAnImportThatCollidesWithAnUnfinishedIndexWaitsForItsOutcome(t *testing.T) {
	for outcome, state := range map[string]string{"published": "failed", "cancelled": "succeeded"} {
		t.Run(outcome, func(t *testing.T) {
			b := startBuild(t, 4, "ALTER TABLE t ADD UNIQUE by_ref (ref), ADD KEY by_note (note)",
				"ALTER TABLE t ADD note VARCHAR(700) COLLATE utf8mb4_0900_ai_ci")
			long := b.WriteFile("long.csv", []byte("id,code,ref,zone,note\n5003,d,d,1,"+strings.Repeat("\uFDFA", 700)+"\n"))
			var waiting []string
			for _, statement := range []string{
				b.batch(row{5000, "a", b.row(1).ref, 1}),
				b.batch(row{5001, "b", "twice", 1}, row{5002, "c", "twice", 1}),
				"IMPORT INTO t FROM '" + long + "'",
			} {
				job, err := b.job(statement + " WITH detached")
				require.NoError(t, err)
				job = b.awaitJob(job["job_id"], func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
				require.Equal(t, "running", job["state"], job["error"])
				waiting = append(waiting, job["job_id"])
			}
			b.exec(b.batch(row{6000, "passes", "passes", 1}))
			_, err := b.db.Exec(b.batch(*b.row(2)))
			requireCode(t, 1062, err) // its primary key decides at once

			if outcome == "cancelled" {
				b.exec("CANCEL IMPORT JOB " + b.id)
			}
			b.finish()
			for _, id := range waiting {
				job := b.awaitJob(id, hasEnded)
				require.Equal(t, state, job["state"], job["error"])
				require.NotContains(t, job["error"], "being built")
			}
			require.Equal(t, "OK", b.checkTable())
		})
	}
}

// The build has not read the stored row yet, so nothing tells the import of the duplicate.
func importHiddenDuplicate(t *testing.T, guardsOut ...string) (*build, map[string]string) {
	b := startBuild(t, 2, addIndex)
	for _, guard := range guardsOut {
		b.Hook(guard)
	}
	b.exec(b.batch(row{-1, "a", b.row(1900).ref, 1}))
	return b, b.finish()
}

func TestTheCheckFindsADuplicateThatAnImportBrought(t *testing.T) {
	b, job := importHiddenDuplicate(t)
	require.Contains(t, job["error"], "Duplicate entry '"+b.row(1900).ref+"' for key 't.by_ref'")
	listed, err := b.job("SHOW IMPORT ERRORS " + b.id)
	require.NoError(t, err)
	require.Regexp(t, "primary keys ('-1' and '1900'|'1900' and '-1')", listed["cause"])
	require.Equal(t, "OK", b.checkTable())
}

func TestADuplicateSlipsInWithNoIndexCheck(t *testing.T) {
	b, job := importHiddenDuplicate(t, "no-index-check")
	require.Equal(t, "succeeded", job["state"])
	require.Contains(t, b.checkTable(), "by_ref")
}

func TestTheCheckFindsAnEntryThatADeletionBuried(t *testing.T) {
	b := startBuild(t, 2, addIndex)
	b.exec("INSERT INTO t VALUES (-1, 'a', '" + b.row(1900).ref + "', 1)")
	b.exec("DELETE FROM t WHERE id = 1900")
	require.Contains(t, b.finish()["error"], "Duplicate entry '"+b.row(1900).ref+"' for key 't.by_ref'")
	_, err := b.await()
	requireCode(t, 1062, err)
}

func TestAFailedBuildListsTheDuplicatesOfAllSlices(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'near' WHERE id IN (620, 621)", "UPDATE t SET ref = 'far' WHERE id IN (1, 1999)")
	require.Contains(t, b.finish()["error"], "found 2 duplicate keys")
}

func TestAnIndexIsNotRemovedUnderAnImport(t *testing.T) {
	b := startBuild(t, 2, addIndex)
	b.rows = append(b.rows, row{5000, "a", "a", 1})
	staged := b.Hook("before-publish")
	imported := b.background(b.batch(*b.row(5000)))
	staged.Reached()
	b.exec("CANCEL IMPORT JOB " + b.id)
	require.Equal(t, "cancelled", b.finish()["state"])
	staged.Release()
	_, err := imported()
	require.NoError(t, err)
	b.exec(addIndex)
	b.requireSorted("by_ref", "ref", byRef)
	b.requireLoaded()
}

func TestADeletionOfDuplicatesWaitsForTheBuild(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'twice' WHERE id >= 1998")
	b.Hook("delete-as-job")
	b.background("DELETE FROM t WHERE id >= 1998")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
	require.Equal(t, "failed", b.finish()["state"])
	job := b.awaitJob("3", hasEnded)
	require.Equal(t, "2", job["deleted_rows"], job["error"])
}

func TestATriedDeletionKeepsItsPlaceWhenItGivesWay(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'twice' WHERE id >= 1998")
	b.Hook("job-is-quicker")
	b.background("DELETE FROM t WHERE id >= 1998")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
	time.Sleep(2 * time.Second) // well past the wait of a job that is only tried
	b.finish()
	job := b.awaitJob("3", hasEnded)
	require.Equal(t, "2", job["deleted_rows"], job["error"])
}

func TestATriedDeletionThatRunsAgainLeavesImportedRowsAlone(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'twice' WHERE id >= 1998")
	b.Hook("job-is-quicker")
	deleted := b.background("DELETE FROM t WHERE id >= 1998")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
	b.exec(b.batch(row{id: 5000, code: "new", ref: "new", zone: 1}))
	b.exec("PAUSE IMPORT JOB " + b.id)
	_, err := deleted()
	require.ErrorIs(t, err, sql.ErrNoRows, "a DELETE that succeeds gives no row")
	left, err := testcluster.Query(t.Context(), b.db, "SELECT id FROM t WHERE id >= 1998")
	require.NoError(t, err)
	require.Equal(t, []string{"5000"}, left.Lines(",", ""))
}

func TestAnUpdateThatGivesWayLeavesImportedRowsAlone(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'twice' WHERE id >= 1998")
	b.Hook("job-is-quicker")
	b.background("UPDATE t SET zone = -1 WHERE id >= 1998")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id })
	b.exec(b.batch(row{id: 5000, code: "new", ref: "new", zone: 1}))
	b.finish()
	job := b.awaitJob("3", hasEnded)
	require.Equal(t, "succeeded 2", job["state"]+" "+job["rows"], job["error"])
}

func TestAnUpdateThatGivesWayOutlastsANewColumnAndTheRetention(t *testing.T) {
	b := startBuild(t, 1, "ALTER TABLE t ADD g VARCHAR(80) AS (CONCAT(UPPER(ref), zone)) STORED, ADD UNIQUE (g)")
	b.exec("INSERT INTO t (id, code, ref, zone) VALUES (-1, 'x', 'taken', -1)")
	b.Hook("job-is-quicker")
	b.background("UPDATE t SET zone = -1, ref = IF(id = 1998, 'taken', 'free') WHERE id >= 1998")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id })
	b.exec(b.batch(row{id: 5000, code: "new", ref: "new", zone: 1}))
	b.exec("REPLACE INTO t (id, code, ref, zone) VALUES (-1, 'x', 'x', -1)")
	b.exec("SET GLOBAL version_retention_seconds = 1")
	time.Sleep(6 * time.Second) // for the safe points to move
	require.Equal(t, "succeeded", b.finish()["state"])
	job := b.awaitJob("3", hasEnded)
	require.Equal(t, "succeeded 2", job["state"]+" "+job["rows"], job["error"])
	var values string
	require.NoError(t, b.db.QueryRow("SELECT GROUP_CONCAT(g ORDER BY id) FROM t WHERE id >= 1998").Scan(&values))
	require.Equal(t, "TAKEN-1,FREE-1,NEW1", values)
}

func TestATriedDeletionThatGivesWayKeepsToLockWaitTimeout(t *testing.T) {
	b := startBuild(t, 1, addIndex, "UPDATE t SET ref = 'twice' WHERE id >= 1998")
	b.Hook("job-is-quicker")
	db := b.Open(1, testcluster.Database)
	db.SetMaxOpenConns(1)
	_, err := db.ExecContext(t.Context(), "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1")
	require.NoError(t, err)
	go func() { _, _ = db.ExecContext(t.Context(), "DELETE FROM t WHERE id >= 1998") }()
	require.Equal(t, "failed", b.awaitJob("3", hasEnded)["state"])
}

func TestAnUnfinishedIndexIsNotTrustedToNoticeANightThatComesTwice(t *testing.T) {
	f := start(t, testcluster.Options{}, 100)
	f.exec("CREATE TABLE keyless (id BIGINT, code TEXT, ref VARCHAR(64) NOT NULL, zone INT)")
	load := "IMPORT INTO keyless FROM '" + f.write(2, f.WriteFile) + "'"
	f.exec(load)
	held := f.Hook("before-index-scan")
	built := f.background("CREATE UNIQUE INDEX by_ref ON keyless (ref)")
	held.Reached()
	f.WriteFile("night/more.csv", []byte("id,code,ref,zone\n500,a,a,1\n"))
	_, err := f.db.Exec(load)
	require.ErrorContains(t, err, "reload")
	held.Release()
	_, err = built()
	require.ErrorIs(t, err, sql.ErrNoRows)
}

func TestAnUnfinishedIndexDoesNotMakeItsColumnRequired(t *testing.T) {
	b := startBuild(t, 2, "ALTER TABLE t ADD UNIQUE by_ref (ref), ADD UNIQUE (extra)", "ALTER TABLE t ADD extra INT")
	b.rows = append(b.rows, row{5000, "a", "a", 1})
	b.exec(b.batch(*b.row(5000)))
	b.requireExact()
}

func TestACopyThatGaveWayReadsItsSourceAgain(t *testing.T) {
	b := startBuild(t, 2, addIndex, "CREATE TABLE source LIKE t", "INSERT INTO source VALUES (5000, 'a', 'twice', 1), (5001, 'b', 'twice', 1)")
	copied := b.background("IMPORT INTO t FROM TABLE source WITH on_duplicate = 'replace'")
	b.awaitJob("3", func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
	b.exec("UPDATE source SET ref = 'once' WHERE id = 5001")
	b.finish()
	_, err := copied()
	require.NoError(t, err)
	b.rows = append(b.rows, row{5000, "a", "twice", 1}, row{5001, "b", "once", 1})
	b.requireExact()
}

func TestWritesSupersedeASliceThatWasBuiltAhead(t *testing.T) {
	f := start(t, testcluster.Options{}, 2000)
	f.exec("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	f.Hook("small-slices")
	b := &build{fixture: f, id: "2", held: f.Hook("before-slice-commit")}
	waiting := f.Hook("slice-built-ahead")
	b.await = f.background(addIndex)
	b.held.Reached()
	waiting.Reached()
	waiting.Release()
	// The second slice has read these rows, and will be linked long after they have changed.
	b.exec("UPDATE t SET ref = CONCAT('moved', id) WHERE id BETWEEN 200 AND 599")
	for id := 200; id < 600; id++ {
		b.row(id).ref = fmt.Sprint("moved", id)
	}
	b.requireExact()
}
