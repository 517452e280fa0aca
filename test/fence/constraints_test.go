package fence

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const (
	addNote        = "ALTER TABLE t ADD note VARCHAR(20) DEFAULT 'old'"
	addConstraints = "ALTER TABLE t ADD CONSTRAINT small CHECK (zone < 100), MODIFY note VARCHAR(20) NOT NULL DEFAULT 'old'"
)

func (f *fixture) count(where string) (rows int) {
	f.t.Helper()
	require.NoError(f.t, f.db.QueryRow("SELECT COUNT(*) FROM t WHERE "+where).Scan(&rows))
	return rows
}

func TestAConstraintFailsOnAStoredRowAndLeavesNothingBehind(t *testing.T) {
	f := start(t, testcluster.Options{}, 2000)
	f.exec("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	f.exec("ALTER TABLE t ADD note VARCHAR(20)")
	f.exec("UPDATE t SET note = 'x' WHERE id <> 77")
	f.exec("UPDATE t SET zone = 100 WHERE id = 1234")
	before, err := f.job("SHOW CREATE TABLE t")
	require.NoError(t, err)
	for statement, want := range map[string]struct {
		code int
		text string
	}{
		"MODIFY note VARCHAR(20) NOT NULL":                              {1138, "primary key '77' has NULL in column 'note'"},
		"CHANGE note remark TEXT NOT NULL":                              {1138, "column 'remark'"},
		"ADD CHECK (zone < 100), ADD UNIQUE (ref)":                      {3819, "'t_chk_1' is violated by the row with primary key '1234'"},
		"ADD CHECK (id <> 5)":                                           {3819, "'5'"},
		"ADD kg INT NOT NULL CHECK (kg > 0)":                            {3819, "t_chk_1"},
		"RENAME COLUMN zone TO area, ADD CHECK (area BETWEEN 0 AND 99)": {3819, "'1234'"},
		"ADD CHECK (zone * 9223372036854775807 > 0 OR zone = 0)":        {1690, "fails on a stored row"},
		"ADD CHECK (area > 0)":                                          {3820, "non-existing column"},
		"ADD CHECK (zone < RAND())":                                     {1235, "RAND"},
	} {
		_, err := f.db.Exec("ALTER TABLE t " + statement)
		requireCode(t, want.code, err)
		require.ErrorContains(t, err, want.text)
	}
	after, err := f.job("SHOW CREATE TABLE t")
	require.NoError(t, err)
	require.Equal(t, before, after)
	f.exec("INSERT INTO t VALUES (5000, 'a', 'a', 500, NULL)")

	f.exec("DELETE FROM t WHERE note IS NULL OR zone >= 100")
	f.exec("ALTER TABLE t CHANGE note remark TEXT NOT NULL, ADD CHECK (zone < 100), ADD kg INT UNSIGNED DEFAULT 1 NOT NULL CHECK (kg > 0)")
	f.exec("ALTER TABLE t DROP CHECK t_chk_1, ADD CHECK (remark <> '' AND zone < 200), ADD none INT CHECK (none > 0)")
	for values, code := range map[string]int{"1, NULL, 1": 1048, "200, 'x', 1": 3819, "1, 'x', 0": 3819} {
		_, err := f.db.Exec("INSERT INTO t (id, code, ref, zone, remark, kg) VALUES (5001, 'b', 'b', " + values + ")")
		requireCode(t, code, err)
	}
	f.exec("INSERT INTO t (id, code, ref, zone, remark) VALUES (5001, 'b', 'b', 150, 'x')")
}

// A write or an import that breaks a constraint which is being added waits for the migration's outcome.
func TestNoRowSlipsPastAConstraintAfterItsScan(t *testing.T) {
	for _, outcome := range []string{"published", "cancelled", "no-unproven-write-check", "no-unproven-load-check"} {
		t.Run(outcome, func(t *testing.T) {
			b := startBuild(t, 1, addConstraints, addNote)
			b.runTo("after-index-check")
			b.exec("INSERT INTO t VALUES (5000, 'a', 'a', 99, 'new')")
			b.exec(b.batch(row{5001, "b", "b", 99}))
			b.exec(b.batch(row{1, "c", "c", 99}) + " WITH on_duplicate = 'replace'")
			if outcome == "no-unproven-write-check" || outcome == "no-unproven-load-check" {
				b.Hook(outcome)
				b.exec(map[string]string{
					"no-unproven-write-check": "UPDATE t SET zone = 100 WHERE id = 2", "no-unproven-load-check": b.batch(row{5002, "d", "d", 100}),
				}[outcome])
				require.Equal(t, "succeeded", b.finish()["state"])
				require.Equal(t, 1, b.count("zone >= 100"), "without the guard")
				return
			}

			writes := map[string]int{"INSERT INTO t VALUES (5002, 'd', 'd', 100, 'x')": 3819, "UPDATE t SET note = NULL WHERE id = 2": 1048}
			for statement := range writes {
				tx, err := b.db.Begin()
				require.NoError(t, err)
				_, err = tx.Exec(statement)
				requireCode(t, 1213, err)
				require.ErrorContains(t, err, "being added")
				require.NoError(t, tx.Rollback())
			}
			var waiting []string
			for i, options := range []string{"", ", on_duplicate = 'replace'", ", on_duplicate = 'skip'"} {
				job, err := b.job(b.batch(row{6000 + i, fmt.Sprint("e", i), "e", 100}) + " WITH detached" + options)
				require.NoError(t, err)
				job = b.awaitJob(job["job_id"], func(job map[string]string) bool { return job["waiting_for"] == b.id || hasEnded(job) })
				require.Equal(t, "running", job["state"], job["error"])
				waiting = append(waiting, job["job_id"])
			}
			if outcome == "cancelled" {
				b.exec("CANCEL IMPORT JOB " + b.id)
			}
			b.finish()
			for _, id := range waiting {
				require.Equal(t, map[string]string{"published": "failed", "cancelled": "succeeded"}[outcome], b.awaitJob(id, hasEnded)["state"])
			}
			for statement, code := range writes {
				if _, err := b.db.Exec(statement); outcome == "published" {
					requireCode(t, code, err)
				} else {
					require.NoError(t, err)
				}
			}
			require.Equal(t, map[string]int{"published": 0, "cancelled": 5}[outcome], b.count("zone >= 100 OR note IS NULL"))
		})
	}
}

func TestATransactionFromBeforeAConstraintCannotCommitUnderIt(t *testing.T) {
	f := start(t, testcluster.Options{}, 4)
	tx, err := f.DB(2).Begin()
	require.NoError(t, err)
	_, err = tx.Exec("INSERT INTO t VALUES (1, 'a', 'a', 100)")
	require.NoError(t, err)
	f.exec("ALTER TABLE t ADD CHECK (zone < 100)")
	requireCode(t, 1213, tx.Commit())
}

func TestAConstraintIsProvenThroughTheLossOfItsCoordinator(t *testing.T) {
	for zone, state := range map[int]string{99: "succeeded", 100: "failed"} {
		t.Run(state, func(t *testing.T) {
			b := startBuild(t, 1, addConstraints, addNote, fmt.Sprint("UPDATE t SET zone = ", zone, " WHERE id = 7"))
			b.runTo("before-index-check")
			b.Kill("node-1")
			b.db = b.DB(2)
			require.Equal(t, state, b.finish()["state"])
			if _, err := b.db.Exec("UPDATE t SET zone = 100 WHERE id = 8"); state == "succeeded" {
				requireCode(t, 3819, err)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestCheckTableCountsTheRowsThatHaveSlippedPastEachConstraint(t *testing.T) {
	b := startBuild(t, 1, addConstraints, addNote)
	b.runTo("after-index-check")
	b.Hook("no-unproven-write-check")
	b.exec("UPDATE t SET zone = 100 WHERE id IN (2, 3)")
	b.exec("UPDATE t SET note = NULL WHERE id IN (3, 4, 5)")
	require.Equal(t, "succeeded", b.finish()["state"])
	findings := func() string {
		result, err := testcluster.Query(t.Context(), b.db, "CHECK TABLE t")
		require.NoError(t, err)
		return fmt.Sprint(result.Lines(" ", ""))
	}
	require.Contains(t, findings(), "is broken by 2 rows, which may stop the restore")
	require.Contains(t, findings(), "is broken by 3 rows, which queries may overlook")
	b.Hook("no-tests-of-rows")
	require.NotContains(t, findings(), "is broken", "without the guard")
}
