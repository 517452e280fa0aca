package rewrite

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// backfilling has every UPDATE that node 1 is sent run as a backfill. It returns a client of another node.
func (w *world) backfilling() (other *world) {
	w.Hook("write-as-job", w.Node(1).Name)
	w.Hook("backfill-any-rows")
	return worldOn(w, 2)
}

func TestABackfillLetsWritesGoOnAndTakesEffectAtItsEnd(t *testing.T) {
	for _, hook := range []string{"before-rewrite-scan", "after-rewrite-pass", "before-rewrite-turn"} {
		t.Run(hook, func(t *testing.T) {
			w := newWorld(t)
			w.createParcels(2000)
			other := w.backfilling()
			w.Hook("small-slices")
			w.exec("ALTER TABLE t ADD touched DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP",
				"ALTER TABLE t ADD twice DECIMAL(12,2) AS (amount * 2)")
			const set = " SET amount = amount + id % 3, code = IF(id % 3, CONCAT(code, '+'), code) " +
				"WHERE amount < 5 AND id % 7"
			finish := w.hold(hook, "UPDATE t"+set)
			other.exec("UPDATE t SET amount = 9 WHERE id % 10 = 1", "UPDATE t SET amount = 2 WHERE id % 10 = 2",
				"DELETE FROM t WHERE id % 10 = 3", "INSERT INTO t (amount) VALUES (1)", w.parcels("batch", 3000, 3100),
				"CREATE TABLE model LIKE t",
				"INSERT INTO model (id, code, amount, touched) SELECT id, code, amount, touched FROM t")
			const all = "SELECT id, code, amount, twice, touched > '2021-01-01' FROM %s ORDER BY id"
			before := w.lines(fmt.Sprintf(all, "t"))
			require.NoError(t, finish())

			const notLater = " AND id < 3000" // as the batch's rows are
			picked := w.lines("SELECT COUNT(*) FROM model WHERE amount < 5 AND id % 7" + notLater)[0]
			same := w.lines("SELECT COUNT(*) FROM model WHERE amount < 5 AND id % 7 AND id % 3 = 0" + notLater)[0]
			other.exec("UPDATE model" + set + notLater)
			w.want(fmt.Sprintf(all, "t"), w.lines(fmt.Sprintf(all, "model"))...)
			job := w.lastRewrite()
			require.Equal(t, []string{picked, same}, []string{job["rows"], job["duplicate_rows"]})
			w.check()

			w.exec("UNDO IMPORT JOB " + job["job_id"])
			w.want(fmt.Sprintf(all, "t"), before...)
			w.check()
		})
	}
}

// A changed row's earlier copy is found by converting it again, so chance must give it the same values.
func TestABackfillOfRandomValuesKeepsTheirIndexesRight(t *testing.T) {
	for _, guarded := range []bool{true, false} {
		t.Run(fmt.Sprint(guarded), func(t *testing.T) {
			w := newWorld(t)
			w.createParcels(2000)
			other := w.backfilling()
			w.exec("ALTER TABLE t ADD token CHAR(36) UNIQUE, MODIFY code VARCHAR(40) DEFAULT (UUID())")
			if !guarded {
				w.Hook("no-draw-by-key")
			}
			finish := w.hold("after-rewrite-copy",
				"UPDATE t SET token = UUID(), code = DEFAULT, amount = FLOOR(RAND() * 1e7)")
			other.exec("UPDATE t SET amount = 2 WHERE id % 10 = 2", "DELETE FROM t WHERE id % 10 = 3")
			if !guarded {
				require.True(t, finish() != nil || w.record("CHECK TABLE t")["Msg_text"] != "OK")
				return
			}
			require.NoError(t, finish())
			w.want("SELECT COUNT(DISTINCT token), COUNT(DISTINCT code), SUM(token = code) FROM t", "1800 1800 0")
			w.want("SELECT COUNT(DISTINCT amount) > 1700 FROM t", "1")
			w.check()
		})
	}
}

func TestABackfillThatFailsChangesNothing(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	other := w.backfilling()
	for update, code := range map[string]int{
		"SET amount = amount * 1e6":                                             1264,
		"SET code = LEFT(code, 2)":                                              1062,
		"SET amount = NULLIF(amount, 500)":                                      1048,
		"SET amount = 1 WHERE CAST(amount AS SIGNED) * 1000000000000000000 > 0": 1690,
	} {
		finish := w.hold("after-rewrite-copy", "UPDATE t "+update)
		other.exec("INSERT INTO t VALUES (10, 'c10', 500)")
		err := finish()
		require.Equal(t, code, testcluster.ErrorCode(err), "%s: %v", update, err)
		w.want("SELECT SUM(amount), MAX(LENGTH(code)) FROM t", "510.00 3")
		other.exec("DELETE FROM t WHERE id = 10")
	}
}

func TestUndoReachesAcrossBackfills(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	other := w.backfilling()
	w.exec("ALTER TABLE t FORCE")
	night := w.parcels("night", 11, 20) + " WITH label = 'night'"
	undoNight := "UNDO IMPORT JOB " + w.record(night)["job_id"]
	undoFix := "UNDO IMPORT JOB " + w.record(w.parcels("fix", 1, 1) + " WITH replace_where = 'id < 3'")["job_id"]
	w.exec("UPDATE t SET amount = 2 WHERE id > 4")
	undoFirst := "UNDO IMPORT JOB " + w.lastRewrite()["job_id"]
	w.exec("ALTER TABLE t ADD late INT DEFAULT 7", "UPDATE t SET amount = 3 WHERE id IN (3, 4)")
	other.exec("INSERT INTO t (id, amount) VALUES (30, 100)", "UPDATE t SET code = 'mine' WHERE id = 5")

	w.refuse(undoNight, "primary key", "has changed since")
	w.refuse(undoFirst, "primary key '5' has changed since")
	other.exec("UPDATE t SET code = 'c5' WHERE id = 5")
	w.exec(undoFirst, undoFix, undoNight)
	w.refuse(undoFirst, "already undone")
	w.want("SELECT COUNT(*), SUM(amount), SUM(late) FROM t", "9 113.50 63")
	w.exec(night)
	w.want("SELECT COUNT(*) FROM t", "19")
	w.check()
}

func TestABackfillIsUndoneAfterOneOfItsColumnsIsDropped(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	w.backfilling()
	w.exec("UPDATE t SET code = id, amount = IF(id = 1, 9, amount)")
	w.exec("ALTER TABLE t DROP code", "UNDO IMPORT JOB "+w.lastRewrite()["job_id"])
	w.want("SELECT SUM(amount) FROM t", "10.00")
	w.check()
}

func TestALockingReadDoesNotOutlastABackfill(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	w.exec("CREATE TABLE bills (amount DECIMAL(10,2) PRIMARY KEY)")
	tx, err := w.backfilling().db.Begin()
	require.NoError(t, err)
	_, err = tx.Exec("INSERT INTO bills SELECT amount FROM t WHERE id = 1 FOR SHARE")
	require.NoError(t, err)
	w.exec("UPDATE t SET amount = 2")
	require.Equal(t, 1213, testcluster.ErrorCode(tx.Commit()))
}

func TestAFileWhoseUniqueValuesABackfillChangedIsNotLoadedTwice(t *testing.T) {
	w := newWorld(t)
	w.createParcels(8)
	w.backfilling()
	numbered := w.load("numbered", "code,amount", "x,1")
	w.exec(numbered, "UPDATE t SET code = CONCAT(code, '+')")
	w.refuse(numbered, "reload")
}

func TestOnlyAnUpdateOfMostOfALargeTableIsABackfill(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(600_000)
	w.Hook("write-as-job")
	w.exec("UPDATE t SET amount = 2 WHERE id <= 270000", "DROP TABLE t")
	w.createParcels(600_000)
	w.exec("UPDATE t SET amount = 2 WHERE id > 100000")
	var kinds []string
	for _, job := range w.query("SHOW IMPORT JOBS WHERE kind IN ('update', 'rewrite') ORDER BY job_id").Records("") {
		kinds = append(kinds, job["kind"])
	}
	require.Equal(t, []string{"update", "rewrite"}, kinds)
	w.want("SELECT SUM(amount) FROM t", "1125000.00")
}

func TestABackfillOutlastsAFullRestartOnAGrownClusterAndIsAppliedOnce(t *testing.T) {
	w := ownWorld(t)
	w.createParcels(4000)
	other := w.backfilling()
	w.exec("SET GLOBAL shards = 7")
	w.Hook("small-slices")
	held := w.Hook("after-rewrite-pass")
	w.background("UPDATE t SET amount = amount + 1, code = LEFT(UUID(), 18)")
	held.Reached()
	other.exec("DELETE FROM t WHERE id % 10 = 0", "UPDATE t SET amount = 2.25 WHERE id % 10 = 1")
	w.restartAll(held)
	job := w.awaitState("succeeded")
	require.Equal(t, "3600", job["rows"])
	w.want("SELECT SUM(amount), MIN(LENGTH(code)) FROM t", "8500.00 18")
	w.check()
	w.exec("UNDO IMPORT JOB " + job["job_id"])
	w.want("SELECT SUM(amount), SUM(code = CONCAT('c', id)) FROM t", "4900.00 3600")
}
