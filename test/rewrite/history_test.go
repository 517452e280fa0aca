package rewrite

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelsFilesAndTheCounterSurvive(t *testing.T) {
	w := newWorld(t)
	w.createParcels(10)
	before := w.parcels("before", 11, 20) + " WITH label = 'before'"
	during := w.parcels("during", 21, 30) + " WITH label = 'during'"
	undone := w.parcels("undone", 31, 40) + " WITH label = 'undone'"
	jobs := map[string]string{before: w.record(before)["job_id"]}
	wrong := w.record(undone)["job_id"]

	finish := w.hold("after-rewrite-copy", rescale)
	jobs[during] = w.record(during)["job_id"]
	w.exec("UNDO IMPORT JOB "+wrong, "INSERT INTO t (amount) VALUES (1)", "DELETE FROM t WHERE id = 41")
	require.NoError(t, finish())
	w.exec("ALTER TABLE t FORCE")

	for statement, id := range jobs {
		require.Equal(t, id, w.record(statement)["job_id"])
	}
	w.exec(undone, "INSERT INTO t (amount) VALUES (1)")
	all := w.record("IMPORT INTO t FROM '" + w.URL(w.database+"/*.csv") + "' WITH skip_loaded")
	require.Equal(t, "4", all["skipped_files"])
	w.want("SELECT COUNT(*), MAX(id) FROM t", "41 42")

	w.exec("DROP TABLE t", "UNDROP TABLE t")
	require.Equal(t, jobs[before], w.record(before)["job_id"])
	w.exec("TRUNCATE t")
	require.Equal(t, "10", w.record(before)["rows"])
}

func TestALongHistoryOfFilesSurvives(t *testing.T) {
	const files = 1500 // their records take several transactions
	w := newWorld(t)
	w.createParcels(1)
	for id := 2; id <= files; id++ {
		w.parcels(fmt.Sprint(id), id, id)
	}
	all := "IMPORT INTO t FROM '" + w.URL(w.database+"/*.csv") + "' WITH skip_loaded"
	w.exec(all, rescale)
	require.Equal(t, fmt.Sprint(files), w.record(all)["skipped_files"])
}

func TestACopyOfTheOldTableCannotTakeItsName(t *testing.T) {
	w := newWorld(t)
	w.createParcels(10)
	w.exec("CREATE TABLE c LIKE t", "IMPORT INTO c FROM TABLE t", rescale, "DELETE FROM t WHERE id = 1")
	w.refuse("RENAME TABLE t TO x, c TO t", "has changed since it was copied")
	w.exec("RENAME TABLE t TO u")
	w.refuse("RENAME TABLE u TO x, c TO u", "has changed since it was copied")
}

func TestThePastAndBackupsReachAcrossARewrite(t *testing.T) {
	w := newWorld(t)
	w.createParcels(10)
	place := "'" + w.URL(w.database+"-backups") + "'"
	backUp := "BACKUP TABLE t TO " + place
	now := func() string { return w.lines("SELECT NOW(6)")[0] }
	sums := func(table, want string) {
		t.Helper()
		w.want("SELECT COUNT(*), SUM(amount) FROM "+table, want)
	}
	earlier := w.record(w.parcels("earlier", 11, 20))["job_id"]
	w.exec(backUp)
	before := now()
	reader, err := w.db.Begin()
	require.NoError(t, err)
	var amount string
	require.NoError(t, reader.QueryRow("SELECT amount FROM t WHERE id = 1").Scan(&amount))

	finish := w.hold("after-rewrite-copy", rescale)
	w.exec("DELETE FROM t WHERE id <= 4", backUp)
	w.want("SHOW TABLES", "t")
	during := now()
	require.NoError(t, finish())
	later := w.record(w.parcels("later", 21, 24))["job_id"]
	w.exec(backUp, "UNDO IMPORT JOB "+later, backUp)

	require.NoError(t, reader.QueryRow("SELECT SUM(amount) FROM t").Scan(&amount))
	require.Equal(t, "25.00", amount)
	require.NoError(t, reader.Commit())
	sums("t AS OF TIMESTAMP '"+before+"'", "20 25.00")
	sums("t AS OF TIMESTAMP '"+during+"'", "16 20.00")
	sums("t AS OF TIMESTAMP '"+now()+"'", "16 20.000")
	w.refuse("UNDO IMPORT JOB "+earlier, "Error 1105", "since ALTER TABLE has rewritten its table")
	w.refuse("UNDROP TABLE t AS old", "no dropped table")
	for i, want := range []string{"20 25.00", "16 20.00", "20 25.000", "16 20.000"} {
		w.exec(fmt.Sprintf("RESTORE TABLE %s.t AS %[1]s.r%d FROM %s WITH backup = %[2]d", w.database, i+1, place))
		sums(fmt.Sprint("r", i+1), want)
	}
}
