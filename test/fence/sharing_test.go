package fence

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// on returns the fixture with its statements, and so their jobs' coordinators, on another node.
func (f *fixture) on(node int) *fixture {
	other := *f
	other.db = f.DB(node)
	return &other
}

// heldNight is job 1, which node-1 holds at a hook.
func heldNight(t *testing.T, hook string) (f *fixture, held *testcluster.Hook, await func() (map[string]string, error)) {
	f = start(t, testcluster.Options{}, 2000)
	held = f.Hook(hook, "node-1")
	await = f.background("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	held.Reached()
	return f, held, await
}

func newRow(id int) row { return row{id, fmt.Sprint("code", id), fmt.Sprint("ref", id), 1} }

func (f *fixture) rowsIn(table string) (n int) {
	f.t.Helper()
	require.NoError(f.t, f.DB(3).QueryRow("SELECT COUNT(*) FROM "+table).Scan(&n))
	return n
}

// awaitWait returns once a job waits for another.
func (f *fixture) awaitWait(id, blocker string) {
	f.t.Helper()
	f.on(3).awaitJob(id, func(job map[string]string) bool { return job["waiting_for"] == blocker })
}

func succeeds(t *testing.T, await func() (map[string]string, error)) map[string]string {
	t.Helper()
	job, err := await()
	require.NoError(t, err)
	return job
}

func TestBatchesPassANightAndTheBuildThatWaitsForIt(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	writer, err := f.DB(3).Begin()
	require.NoError(t, err)
	_, err = writer.Exec("INSERT INTO t VALUES (7000, 'code7000', 'ref7000', 1)")
	require.NoError(t, err)

	f.on(2).exec(f.batch(newRow(5000)))
	require.Equal(t, 1, f.rowsIn("t"), "a reader sees the batch, and does not wait for the night")
	require.NoError(t, writer.Commit(), "the batch has none of its keys")
	requireCode(t, 1205, f.impatient("ALTER TABLE t COMMENT 'too early'"))

	build := f.on(3).background(addIndex)
	f.awaitWait("3", "1")
	f.on(2).exec(f.batch(newRow(5001)))
	_, err = f.on(2).job(f.batch(row{5002, "other", "other", 1}, newRow(5000)))
	requireCode(t, 1062, err)

	held.Release()
	succeeds(t, night)
	_, _ = build() // it gives no row
	f.rows = append(f.rows, newRow(5000), newRow(5001), newRow(7000))
	f.requireSorted("by_ref", "ref", byRef)
	f.requireLoaded()
}

func TestAWaitingMigrationKeepsLaterImportsBack(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	migration := f.on(3).background("ALTER TABLE t COMMENT 'second'")
	require.Eventually(t, func() bool { _, err := f.job("SHOW IMPORT QUEUE"); return err == nil }, time.Minute, 20*time.Millisecond)
	batch := f.on(2).background(f.batch(newRow(5000)))
	f.awaitJob("2", func(job map[string]string) bool { return job["phase"] == "claim" })
	held.Release()
	succeeds(t, night)
	_, _ = migration()
	require.Equal(t, "1", succeeds(t, batch)["replans"])
}

func TestOfTwoImportsThatWantOneValueOneWins(t *testing.T) {
	for _, nightWins := range []bool{true, false} {
		t.Run(fmt.Sprint("the night wins: ", nightWins), func(t *testing.T) {
			f, held, night := heldNight(t, "before-publish")
			rival := row{5000, f.rows[0].code, "rival", 1}
			batch := f.on(2).background(f.batch(rival))
			f.awaitWait("2", "1")
			f.on(3).exec(f.batch(newRow(5001)))
			if nightWins {
				held.Release()
				succeeds(t, night)
				_, err := batch()
				requireCode(t, 1062, err)
			} else {
				f.on(3).exec("CANCEL IMPORT JOB 1")
				succeeds(t, batch)
				f.rows = []row{rival}
			}
			f.rows = append(f.rows, newRow(5001))
			f.requireLoaded()
		})
	}
}

func TestRivalsThatFindEachOtherDoNotDeadlock(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	held := f.Hook("before-conflict-check")
	a, b := row{1, "same", "a", 1}, row{2, "same", "b", 1}
	file := func(r row) string {
		return "IMPORT INTO t FROM '" + f.WriteFile(r.ref+".csv", fmt.Appendf(nil, "id,code,ref,zone\n%d,%s,%s,1\n", r.id, r.code, r.ref)) + "'"
	}
	first, second := f.background(file(a)), f.on(2).background(file(b))
	held.Reached()
	for _, id := range []string{"1", "2"} {
		f.awaitJob(id, func(job map[string]string) bool { return job["phase"] == "build" })
	}
	held.Release()
	_, errA := first()
	_, errB := second()
	if f.rows = []row{a}; errA != nil {
		f.rows, errA, errB = []row{b}, errB, errA
	}
	require.NoError(t, errA)
	requireCode(t, 1062, errB)
	f.requireLoaded()
}

func TestAWaitingRivalOutlivesItsCoordinator(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	f.on(2).background(f.batch(row{5000, f.rows[0].code, "rival", 1}))
	f.awaitWait("2", "1")
	f.Kill("node-2")
	held.Release()
	succeeds(t, night)
	require.Contains(t, f.awaitJob("2", hasEnded)["error"], "Duplicate entry")
	f.Restart("node-2")
	f.requireLoaded()
}

// No key of this table notices a row that comes twice.
func TestOfTwoImportsOfOneFileOneWins(t *testing.T) {
	for _, guard := range []string{"", "no-search-for-rival-files"} {
		t.Run(guard, func(t *testing.T) {
			f := start(t, testcluster.Options{}, 0)
			if guard != "" {
				f.Hook(guard)
			}
			f.exec("CREATE TABLE log (line INT)")
			statement := "IMPORT INTO log FROM '" + f.WriteFile("log.csv", []byte("line\n1\n2\n")) + "'"
			held := f.Hook("before-publish", "node-1")
			first := f.background(statement)
			held.Reached()
			second := f.on(2).background(statement)
			f.awaitJob("2", func(job map[string]string) bool { return job["waiting_for"] == "1" || hasEnded(job) })
			held.Release()
			succeeds(t, first)
			if _, err := second(); guard == "" {
				require.ErrorContains(t, err, "job 1 already loaded")
				require.Equal(t, 2, f.rowsIn("log"))
			} else {
				require.Equal(t, 4, f.rowsIn("log"))
			}
		})
	}
}

func TestSkipLoadedLeavesOutWhatARivalLoads(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	url := f.WriteFile("night/late.csv", []byte("id,code,ref,zone\n5000,code5000,ref5000,1\n"))
	second := f.on(2).background("IMPORT INTO t FROM '" + strings.Replace(url, "late", "*", 1) + "' WITH skip_loaded")
	f.awaitWait("2", "1")
	held.Release()
	succeeds(t, night)
	require.Equal(t, "1", succeeds(t, second)["rows"])
	f.rows = append(f.rows, newRow(5000))
	f.requireLoaded()
}

func TestEveryOverlappingImportIsRemembered(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("CREATE TABLE log (line INT)")
	var statements []string
	var awaits []func() (map[string]string, error)
	for i := range 24 { // more than can share the table
		statements = append(statements, "IMPORT INTO log FROM '"+f.WriteFile(fmt.Sprint(i, ".csv"), fmt.Appendln(nil, "line\n", i))+"'")
		awaits = append(awaits, f.on(1+i%3).background(statements[i]))
	}
	for _, await := range awaits {
		succeeds(t, await)
	}
	for _, statement := range statements {
		_, err := f.job(statement)
		require.ErrorContains(t, err, "already loaded")
	}
	require.Equal(t, len(statements), f.rowsIn("log"))
}

func TestBatchesPassAnExpiryUnlessTheyTakeTheKeyOfARowThatItRemoves(t *testing.T) {
	f := start(t, testcluster.Options{}, 40_000)
	f.exec("IMPORT INTO t FROM '" + f.write(4, f.WriteFile) + "'")
	// This batch has checked its rows before the expiry begins.
	early := f.Hook("before-publish", "node-3")
	old := row{5_000_000, "old", "old", 7}
	unaware := f.on(3).background(f.batch(old))
	early.Reached()
	held := f.Hook("before-publish", "node-1")
	expiry := f.background("DELETE FROM t WHERE zone < 40")
	held.Reached()
	early.Release()
	succeeds(t, unaware)

	fresh := row{5_000_001, "fresh", "fresh", 5}
	f.on(2).exec(f.batch(fresh))
	require.Equal(t, 40_002, f.rowsIn("t"))
	// And this one takes the key and the value of a row that is about to go.
	again := f.rows[slices.IndexFunc(f.rows, func(r row) bool { return r.zone < 40 })]
	again.zone = 45
	reload := f.on(2).background(f.batch(again))
	f.awaitWait("5", "3")

	held.Release()
	_, _ = expiry()
	succeeds(t, reload)
	f.rows = append(slices.DeleteFunc(f.rows, func(r row) bool { return r.zone < 40 }), old, fresh, again)
	f.requireLoaded()
}

func TestCorrectionsRunBesideANightAndTakeTurnsAtOneRow(t *testing.T) {
	f, held, night := heldNight(t, "before-publish")
	const replace = " WITH on_duplicate = 'replace'"
	f.on(2).exec(f.batch(newRow(5000), newRow(5001)))
	f.on(2).exec(f.batch(row{5000, "second", "second", 2}) + replace)

	// This one has read row 5001, and the next must not replace it unbeknown to it.
	reading := f.Hook("before-publish", "node-2")
	first := f.on(2).background(f.batch(row{5001, "early", "early", 3}) + replace)
	reading.Reached()
	f.rows[0].code = "corrected"
	last := row{5001, "late", "late", 4}
	second := f.on(3).background(f.batch(last, f.rows[0]) + replace)
	f.awaitJob("5", func(job map[string]string) bool { return job["waiting_for"] != "" })
	reading.Release()
	succeeds(t, first)
	f.awaitWait("5", "1")
	held.Release()
	succeeds(t, night)
	require.Equal(t, "2", succeeds(t, second)["replaced_rows"])
	f.rows = append(f.rows, row{5000, "second", "second", 2}, last)
	f.requireLoaded()
}
