package fence

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/test/testcluster"
)

// startTwo also has a table u like t, and returns the FROM clause of the input.
func startTwo(t *testing.T) (f *fixture, from string) {
	f = start(t, testcluster.Options{}, 2000)
	f.exec("CREATE TABLE u LIKE t")
	return f, "FROM '" + f.write(4, f.WriteFile) + "'"
}

func intoBoth(from string) string { return "IMPORT INTO t " + from + " ALSO INTO u " + from }

// fromRows returns the FROM clause of a new file.
func (f *fixture) fromRows(rows ...row) string {
	text := "id,code,ref,zone\n"
	for _, r := range rows {
		text += fmt.Sprintf("%d,%s,%s,%d\n", r.id, r.code, r.ref, r.zone)
	}
	return "FROM '" + f.WriteFile(fmt.Sprint("joint/", rows[0].id, ".csv"), []byte(text)) + "'"
}

func (f *fixture) requireCounts(t, u int) {
	f.t.Helper()
	require.Equal(f.t, []int{t, u}, []int{f.rowsIn("t"), f.rowsIn("u")})
}

// columnOf runs a statement, and returns one column of its rows.
func (f *fixture) columnOf(statement, column string) (values []string) {
	f.t.Helper()
	result, err := testcluster.Query(f.t.Context(), f.db, statement)
	require.NoError(f.t, err)
	for _, record := range result.Records("") {
		values = append(values, record[column])
	}
	return values
}

func (f *fixture) requireRefusal(statement string, parts ...string) {
	f.t.Helper()
	_, err := f.job(statement)
	for _, part := range parts {
		require.ErrorContains(f.t, err, part)
	}
}

func TestSeveralTablesTakeLabelsDryRunsCorrectionsAndUndo(t *testing.T) {
	f, from := startTwo(t)
	some := from + " WHERE id < 500"
	night := "IMPORT INTO u " + some + " ALSO INTO t " + from + " WITH label = 'n'"
	require.Equal(t, []string{"500", "2000"}, f.columnOf(night+", dry_run", "rows"))
	f.requireCounts(0, 0)
	ids := f.columnOf(night, "job_id")
	reversed := "IMPORT INTO t " + from + " WITH label = 'n' ALSO INTO u " + some
	require.Equal(t, []string{ids[0], ids[0]}, f.columnOf(reversed, "joint_id"))
	f.requireRefusal(intoBoth(from)+" WITH label = 'n'", "another source")
	f.requireRefusal("IMPORT INTO t "+from+" WITH label = 'n'", "another source")
	f.requireRefusal(reversed+" WITH label = 'other'", "two values")
	f.requireRefusal(night+" ALSO INTO T "+from, "1066")
	f.requireRefusal(intoBoth(from)+" WITH dry_run", "t.PRIMARY", "u.PRIMARY")
	f.requireCounts(2000, 500)

	fix := "IMPORT INTO t " + some + " WITH replace_where = 'id < 1000' ALSO INTO u " + from + " WITH on_duplicate = 'replace'"
	fixes := f.columnOf(fix, "job_id")
	f.requireCounts(1500, 2000)
	f.exec("UPDATE u SET zone = zone + 1 WHERE id = 1")
	f.requireRefusal("UNDO IMPORT JOB "+fixes[0], "cannot be undone")
	f.requireCounts(1500, 2000)
	f.exec("UPDATE u SET zone = zone - 1 WHERE id = 1")
	require.Equal(t, []string{"u", "t"}, f.columnOf("UNDO IMPORT JOB "+fixes[1], "table_name"))
	f.requireCounts(2000, 500)
	f.exec("UNDO IMPORT JOB " + ids[0])
	f.requireCounts(0, 0)
	f.exec(night)
	f.requireLoaded()
	f.exec("TRUNCATE u")
	f.requireRefusal(night, "import only the tables that lack it")
}

func TestOneTablesFailureLoadsNone(t *testing.T) {
	f, from := startTwo(t)
	first := "IMPORT INTO t " + from + " WITH label = 'n' ALSO INTO u "
	f.requireRefusal(first+f.fromRows(newRow(7), newRow(7)), "1062", "Duplicate entry")
	f.requireRefusal(first+strings.Replace(from, "*", "none", 1), "none.csv")
	held := f.Hook("before-publish")
	ids := f.columnOf(first+from+" WITH detached", "job_id")
	held.Reached()
	f.exec("CANCEL IMPORT JOB " + ids[1])
	held.Release()
	require.Equal(t, []string{"cancelled"}, f.columnOf("SHOW IMPORT JOB "+ids[0], "state"))
	f.requireEmptyAndFree()
	f.exec(first + from)
	f.requireCounts(2000, 2000)
}

func TestSeveralTablesOutlastTheirCoordinator(t *testing.T) {
	for _, hook := range []string{"after-claim", "before-link"} {
		t.Run(hook, func(t *testing.T) {
			f, from := startTwo(t)
			held, night := f.Hook(hook, "node-1"), intoBoth(from)+" WITH label = 'n'"
			f.exec(night + ", detached")
			f.Restart(held.Reached())
			held.Release()
			f = f.on(2)
			f.exec(night)
			f.requireCounts(2000, 2000)
			f.requireLoaded()
		})
	}
}

// Job 1 is a batch with one of the night's keys. So u's job 3 waits for it, and t's job 2, which is ready, for job 3.
func TestAReadyTableWaitsForItsPartnerAndLetsBatchesPass(t *testing.T) {
	f, from := startTwo(t)
	held := f.Hook("before-publish", "node-2")
	f.on(2).exec("IMPORT INTO u " + f.fromRows(newRow(7)) + " WITH detached")
	held.Reached()
	night := intoBoth(from) + " WITH label = 'n'"
	f.exec(night + ", detached")
	f.awaitWait("3", "1")
	f.awaitWait("2", "3")
	f.Restart("node-1")
	f = f.on(3)
	f.exec("IMPORT INTO t " + f.fromRows(newRow(5000)))
	f.requireCounts(1, 0)
	f.exec("CANCEL IMPORT JOB 1")
	held.Release()
	f.exec(night)
	f.requireCounts(2001, 2000)
}

func TestAnIndexThatOneTableGainsAfterThePlanIsEnforced(t *testing.T) {
	f, from := startTwo(t)
	held := f.Hook("before-claim", "node-1")
	night := f.background("IMPORT INTO t " + from + " ALSO INTO u " + f.fromRows(row{1, "a", "same", 1}, row{2, "b", "same", 1}))
	held.Reached()
	f.on(2).exec("CREATE UNIQUE INDEX by_ref ON u (ref)")
	held.Release()
	_, err := night()
	require.ErrorContains(t, err, "by_ref")
	f.requireCounts(0, 0)
}

func TestOppositeOrdersAllEndAndReadersSeeEachWhole(t *testing.T) {
	const clients, rounds = 4, 3
	f, _ := startTwo(t)
	var statements errgroup.Group
	for client := range clients {
		db, tables := f.DB(1+client%3), []string{"t", "u", "t"}[client%2:]
		for round := range rounds {
			from := f.fromRows(newRow(client*rounds + round))
			statements.Go(func() error {
				_, err := db.Exec("IMPORT INTO " + tables[0] + " " + from + " ALSO INTO " + tables[1] + " " + from)
				return err
			})
		}
	}
	for _, migration := range []string{"RENAME TABLE t TO w, u TO t, w TO u", "CREATE UNIQUE INDEX by_ref ON u (ref)"} {
		statements.Go(func() error { _, err := f.db.Exec(migration); return err })
	}
	done := make(chan error, 1)
	go func() { done <- statements.Wait() }()
	for len(done) == 0 {
		require.Equal(t, []string{"0"}, f.columnOf("SELECT (SELECT COUNT(*) FROM t) - (SELECT COUNT(*) FROM u) AS d", "d"))
	}
	require.NoError(t, <-done)
	f.requireCounts(clients*rounds, clients*rounds)
	require.Equal(t, []string{"OK", "OK"}, f.columnOf("CHECK TABLE t, u", "Msg_text"))
}

func TestSixteenTablesLoadTogether(t *testing.T) {
	f, _ := startTwo(t)
	from := f.fromRows(newRow(1))
	all := "IMPORT INTO t " + from + " WITH label = 'n'"
	for i := range 15 {
		f.exec(fmt.Sprintf("CREATE TABLE t%d LIKE t", i))
		all += fmt.Sprintf(" ALSO INTO t%d %s", i, from)
	}
	f.requireRefusal(all+" ALSO INTO u "+from, "more than 16 tables")
	require.Equal(t, strings.Repeat("1", 16), strings.Join(f.columnOf(all, "rows"), ""))
	require.Equal(t, 1, f.rowsIn("t14"))
}
