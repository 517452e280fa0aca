package corrections

import (
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/storage/health"
	"bulkhead/test/testcluster"
)

// This file tests when a write is a job, and when a transaction.

// loading returns a LOAD DATA of some lines.
func (f *fixture) loading(how string, lines ...string) string {
	name := rand.Text()
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(strings.Join(lines, "\n") + "\n") })
	f.t.Cleanup(func() { mysql.DeregisterReaderHandler(name) })
	return fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' %s INTO TABLE t FIELDS TERMINATED BY ','", name, how)
}

// session returns the fixture with one connection, which has run some statements.
func (f *fixture) session(node int, statements ...string) *fixture {
	one := f.through(node)
	one.db.SetMaxOpenConns(1)
	for _, statement := range statements {
		one.exec(statement)
	}
	return one
}

func (f *fixture) awaitRow(query string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return len(f.lines(query)) > 0 }, time.Minute, 10*time.Millisecond, query)
}

func TestAWriteThatFitsATransactionPassesAWaitingMigration(t *testing.T) {
	f := newFixture(t, "id INT PRIMARY KEY, night INT, code TEXT, note TEXT, KEY by_night (night)")
	f.load("", night(1, 0, 15_000, "old"))
	held := f.Hook("after-claim", "node-2")
	defer held.Release()
	imported := f.through(2).begin(f.importing("", night(2, 20_000, 40_000, "new")))
	held.Reached()
	migrated := f.through(2).begin("DROP INDEX by_night ON t")
	f.awaitRow("SHOW IMPORT QUEUE")

	writer := f.session(1, "SET lock_wait_timeout = 1")
	require.EqualValues(t, 1, writer.exec(f.loading("", "50000,3,a,b")))
	require.EqualValues(t, 15_000, writer.exec("DELETE FROM t WHERE night = 1"))
	require.NotContains(t, f.jobs("delete"), "succeeded")
	held.Release()
	require.NoError(t, <-imported)
	require.NoError(t, <-migrated)
	require.Equal(t, []string{"20001"}, f.lines("SELECT COUNT(*) FROM t"))
}

func TestALargeDeleteIsAJobWhateverItsTableIsDoing(t *testing.T) {
	for _, where := range []string{"night = 1", "night IN (SELECT 1)"} {
		f := newFixture(t, "id INT PRIMARY KEY, night INT, code TEXT, note TEXT")
		f.load("", night(1, 0, 130_000, "old"), night(2, 130_000, 130_001, "old"))
		held := f.Hook("after-claim", "node-2")
		corrected := f.through(2).begin(f.importing("on_duplicate = 'replace'", night(2, 130_000, 130_001, "new")))
		held.Reached()
		deleted := f.begin("DELETE FROM t WHERE " + where)
		require.Eventually(t, func() bool { return len(deleted)+len(f.jobs("delete")) > 0 }, time.Minute, 10*time.Millisecond)
		time.Sleep(2 * job.TriedWait)
		held.Release()
		require.NoError(t, <-corrected)
		require.NoError(t, <-deleted)
		require.Equal(t, []string{"succeeded"}, f.jobs("delete"), where)
		f.holds("130000,2,c130000,new")
	}
}

func TestADeleteThatOnlyStalledStaysATransaction(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	f.load("", night(1, 0, 2, "old"))
	held := f.Hook("after-stamp", "node-1")
	done := f.begin("DELETE FROM t WHERE id = 0")
	held.Reached()
	began := time.Now()
	require.Equal(t, []string{"0", "1"}, f.through(2).lines("SELECT id FROM t ORDER BY id")) // which ends the stalled commit
	time.Sleep(time.Until(began.Add(6 * time.Second)))
	held.Release()
	require.NoError(t, <-done)
	require.Empty(t, f.jobs("delete"))
	f.holds("1,1,c1,old")
}

func TestAStarvedUpdateBecomesAJob(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels)
	f.load("", night(0, 0, 10_000, "old"))
	var writers sync.WaitGroup
	var ended atomic.Bool
	var added atomic.Int64
	for id := range 3 {
		writer := f.through(2)
		writers.Go(func() {
			for !ended.Load() && assert.NoError(t, writer.try("UPDATE t SET night = night + 1 WHERE id = ?", id)) {
				added.Add(1)
			}
		})
	}
	f.awaitRow("SELECT id FROM t WHERE night > 0")
	err := f.try("UPDATE t SET note = 'new'")
	ended.Store(true)
	writers.Wait()
	require.NoError(t, err)
	require.Equal(t, []string{fmt.Sprint("10000,", added.Load())}, f.lines("SELECT COUNT(*), SUM(night) FROM t WHERE note = 'new'"))
}

func TestWhatTheWorkersCannotPlanIsAJobFromAQuery(t *testing.T) {
	f := newFixture(t, "id INT PRIMARY KEY, day DATE, shown TEXT, twice INT AS (id * 2) STORED, token BLOB DEFAULT (RANDOM_BYTES(16))")
	f.exec("INSERT INTO t (id, day) VALUES (1, '2027-01-05')")
	defer f.Hook("write-as-job").Release()
	f.exec("INSERT INTO t (id, day) SELECT id + 1, day FROM t")
	f.exec("UPDATE t SET id = id + 10, twice = DEFAULT")
	f.exec("UPDATE t SET shown = DATE_FORMAT(day, GET_FORMAT(DATE, 'EUR'))")
	require.Equal(t, []string{"22,05.01.2027,16", "24,05.01.2027,16"}, f.lines("SELECT twice, shown, LENGTH(token) FROM t ORDER BY id"))
	require.Equal(t, []string{"succeeded", "succeeded"}, f.jobs("update"))
}

func TestALoadFollowsTheOrderOfItsLines(t *testing.T) {
	for _, test := range []struct{ how, lines, want string }{
		{"REPLACE", "1,A 2,A 2,B", "2,B"},
		{"REPLACE", `\N,A 1,B \N,C`, "1,B 2,C"},
		{"", `\N,A 10,B \N,C`, "1,A 10,B 11,C"},
		{"", `0,A 10,B 0,C`, "1,A 10,B 11,C"},
		{"", `10,A 5,B \N,C`, "5,B 10,A 11,C"},
	} {
		f := newFixture(t, "id INT AUTO_INCREMENT PRIMARY KEY, code CHAR(1) UNIQUE")
		f.exec(f.loading(test.how, strings.Fields(test.lines)...))
		require.Equal(t, strings.Fields(test.want), f.lines("SELECT * FROM t ORDER BY id"), test)
	}
}

func TestAWriteThatFitsATransactionNeedsNoRoomForAJob(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), "id INT PRIMARY KEY, night INT, code TEXT, note TEXT")
	f.load("", night(1, 0, 15_000, "old"))
	f.Hook("disk-full")
	require.EqualValues(t, 1, f.exec(f.loading("", "50000,3,a,b")))
	require.EqualValues(t, 15_000, f.exec("DELETE FROM t WHERE night = 1"))
	require.Empty(t, f.jobs("delete"))
}

func TestALargeWriteWaitsForTheJobThatHoldsItsRows(t *testing.T) {
	f := newFixture(t, "id INT PRIMARY KEY, night INT, code TEXT, note TEXT")
	f.load("", night(1, 0, 15_000, "old"), night(2, 15_000, 130_000, "old"))
	held := f.Hook("after-claim", "node-2")
	defer held.Release()
	defer f.Hook("delete-as-job").Release()
	deleted := f.through(2).begin("DELETE FROM t WHERE night = 1")
	held.Reached()
	updated := f.session(1, "SET innodb_lock_wait_timeout = 1").begin("UPDATE t SET note = 'new'")
	f.awaitRow("SHOW IMPORT QUEUE")
	held.Release()
	require.NoError(t, <-deleted)
	require.NoError(t, <-updated)
	require.Equal(t, []string{"new,115000"}, f.lines("SELECT note, COUNT(*) FROM t GROUP BY note"))
}

func TestALongReplaceIsAJobUnlessItsOrderMatters(t *testing.T) {
	lines := night(1, 0, 140_000, "old") // more than are sorted in memory
	for last, want := range map[string]string{"0,1,c0,new": "140002 rows", "0,1,other,new": "error 1235"} {
		f := newFixture(t, parcels)
		require.Equal(t, want, f.told(f.loading("REPLACE", append(lines, last)...)+" WITH label = 'night'"))
	}
}

func TestASmallLoadRepliesAsItsTransactionWould(t *testing.T) {
	f := newFixture(t, "code INT PRIMARY KEY CHECK (code > 0), id INT AUTO_INCREMENT UNIQUE").session(1, "INSERT INTO t (code) VALUES (7)")
	f.exec(f.loading("IGNORE", `7,\N`, `8,\N`))
	require.Equal(t, []string{"8"}, f.lines("SELECT code FROM t WHERE id = LAST_INSERT_ID()"))
	require.Equal(t, "error 3819", f.told(f.loading("", `-1,\N`)))
}

func TestALoadsJobRepliesAsItsTransactionWould(t *testing.T) {
	for _, key := range []string{"UNIQUE (id)", "KEY (id)", "KEY (code, id)"} {
		f := newFixture(t, "code INT PRIMARY KEY CHECK (code > 0), id INT AUTO_INCREMENT, "+key).session(1, "INSERT INTO t (code) VALUES (7)")
		f.exec(f.loading("IGNORE", `7,\N`, `19,\N`, `10,\N`, `11,\N`, `12,\N`) + " WITH label = 'night'")
		require.Equal(t, []string{"19"}, f.lines("SELECT code FROM t WHERE id = LAST_INSERT_ID()"), key)
		f.exec(f.loading("IGNORE", `7,\N`) + " WITH label = 'nothing new'")
		require.Equal(t, []string{"19"}, f.lines("SELECT code FROM t WHERE id = LAST_INSERT_ID()"), key)
		require.Equal(t, "error 3819", f.told(f.loading("", `-1,\N`)+" WITH label = 'bad'"))
	}
}

func TestAJobNumbersARowFromTheGivenIDBeforeIt(t *testing.T) {
	f := newFixture(t, parcels)
	f.load("", night(1, 0, 20, "old"))
	f.exec("CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, id INT)")
	defer f.Hook("write-as-job").Release()
	f.exec("INSERT INTO u SELECT IF(id % 2, NULL, id + 1), id FROM t")
	require.Equal(t, []string{"20"}, f.lines("SELECT COUNT(*) FROM u WHERE n = id + 1"))
}

func TestASerializableCopyThatIsTooLargeIsToldWhy(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), parcels+", long_note MEDIUMTEXT")
	f.load("", night(1, 0, 1000, "old"))
	err := f.session(1, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE").
		try("INSERT INTO t (id, night, long_note) SELECT id + 1000, 2, REPEAT('x', 110000) FROM t")
	require.ErrorContains(t, err, "SERIALIZABLE")
	require.Empty(t, f.jobs("insert"))
}

func TestKillQueryStopsACostlyLoadInATransaction(t *testing.T) {
	f := newFixture(t, "id INT, digest TEXT")
	writer := f.session(1, "BEGIN")
	id := writer.lines("SELECT CONNECTION_ID()")[0]
	var lines []string
	for id := range 100_000 { // many minutes of work
		lines = append(lines, fmt.Sprint(id, ",", id))
	}
	done := writer.begin(f.loading("", lines...) + " (id, @k) SET digest = SHA2(REPEAT(@k, 2000000), 512)")
	time.Sleep(2 * time.Second) // so that the file has been sent
	require.Eventually(t, func() bool { return len(done) > 0 || f.try("KILL QUERY "+id) != nil }, 30*time.Second, 100*time.Millisecond)
	err := <-done
	require.EqualValues(t, 1317, testcluster.ErrorCode(err), err)
}

func TestAWriteIsSampledWhicheverNodeIsDown(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Memory: "400MiB"}), "id INT PRIMARY KEY, night INT, code TEXT, note TEXT")
	f.load("", night(1, 0, 20_000, "old"))
	f.exec("CREATE TABLE archive (id INT, note TEXT)")
	report, err := sqlclient.Status(t.Context(), f.db)
	require.NoError(t, err)
	holds := func(node health.Node) bool { return node.Replicas > 0 }
	f = f.through(1 + slices.IndexFunc(report.Nodes, func(node health.Node) bool { return !holds(node) }))
	for _, node := range report.Nodes {
		if holds(node) {
			f.Kill(node.Name)
			require.EqualValues(t, 20_000, f.exec("INSERT INTO archive SELECT id, REPEAT(note, 900) FROM t"))
			f.Restart(node.Name)
		}
	}
}
