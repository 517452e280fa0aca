package corrections

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const removeDuplicates = `DELETE FROM t WHERE id IN (
	SELECT id FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY note ORDER BY id) AS n FROM t) ranked WHERE n > 1)`

// diverting is a cluster on which node 1 diverts every write that reads rows, and node 2 none that is small.
func diverting(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4})
	c.Hook("divert-writes", "node-1")
	return c
}

// through returns the fixture as a client of another node has it.
func (f *fixture) through(node int) *fixture {
	other := *f
	other.db = f.Open(node, f.database)
	return &other
}

func (f *fixture) jobs(kind string) (states []string) {
	query := fmt.Sprintf("SHOW IMPORT JOBS WHERE kind = '%s' AND database_name = '%s' ORDER BY job_id", kind, f.database)
	for _, job := range f.query(query).Records("") {
		states = append(states, job["state"])
	}
	return states
}

func TestAJobFromAnyQueryWritesWhatATransactionWould(t *testing.T) {
	t.Parallel()
	c := diverting(t)
	for key, refusals := range map[string]int{", PRIMARY KEY (id)": 4, "": 3} {
		byJob, plain := fixtureOn(t, c, mixed+key), fixtureOn(t, c, mixed+key).through(2)
		for _, f := range []*fixture{byJob, plain} {
			f.load("", night(1, 0, 700, "a"), night(2, 700, 1400, "b"))
			f.exec("INSERT INTO t (id, night, code, kind) VALUES (5000, 3, 'É', 'bag'), (5001, 3, NULL, NULL)")
			f.exec("ALTER TABLE t ADD late INT DEFAULT 7")
			f.exec(`CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, label TEXT NOT NULL, weight DECIMAL(6,1),
				origin CHAR(3) DEFAULT 'OSL')`)
		}
		refused := 0
		for _, statement := range []string{
			"INSERT INTO u (label, weight) SELECT id % 9, AVG(night) FROM t GROUP BY id % 9 ORDER BY 1",
			"INSERT INTO u (label) SELECT DISTINCT note FROM t UNION ALL SELECT label FROM u ORDER BY 1 LIMIT 8",
			"UPDATE t JOIN u ON t.id % 20 = u.n SET t.kg = u.weight * 3, t.note = u.label, t.doc = JSON_ARRAY(u.n)",
			"UPDATE u, t SET t.late = t.late + 1 WHERE t.night <= u.n AND t.id % 2 = 0",
			"UPDATE t a JOIN t b ON b.id = a.id + 1 SET a.ratio = b.late",
			"UPDATE u LEFT JOIN t ON t.id = u.n * 100 SET t.kind = 'box'",
			"UPDATE t SET note = (SELECT MAX(label) FROM u WHERE n < t.id % 30) WHERE night = 2",
			"UPDATE t SET id = id + 100000, code = CONCAT('x', code) ORDER BY id LIMIT 50",
			"UPDATE t SET note = note WHERE night = 1",
			"UPDATE u SET n = n + 1000 WHERE n > 15",
			"UPDATE t SET code = 'c701' WHERE id IN (SELECT 100 + n FROM u)",
			"UPDATE t SET code = 'c60' WHERE id = 61",
			"UPDATE t JOIN u ON u.n = t.night SET t.note = REPEAT('x', 41)",
			"INSERT INTO t (id, night) SELECT 5001, COUNT(*) FROM u",
			"INSERT INTO t (id, night, note) SELECT -ROW_NUMBER() OVER (ORDER BY id), 4, code FROM t WHERE id % 5 = 0",
			"DELETE t FROM t JOIN u ON u.n > t.night WHERE t.id % 7 = 0",
			"DELETE FROM t WHERE night = 2 ORDER BY id DESC LIMIT 100",
			"DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE n > t.id % 18) AND FALSE",
			removeDuplicates,
			"INSERT INTO u (label) SELECT id FROM t",
		} {
			want := outcome(t, plain.db, statement, nil)
			require.Equal(t, want, outcome(t, byJob.db, statement, nil), statement)
			if strings.HasPrefix(want[0], "error") {
				refused++
			}
		}
		require.Equal(t, refusals, refused)
		byJob.check()
		require.Len(t, byJob.jobs("delete"), 4)
		require.Empty(t, plain.jobs("delete"))
		require.ErrorContains(t, byJob.try("DELETE t, u FROM t JOIN u ON n = id"), "more than one table")
		require.ErrorContains(t, byJob.try("INSERT INTO u (label) SELECT id FROM t FOR UPDATE"), "locking read")
	}
}

func TestAJobFromAQueryLosesNoOtherWrite(t *testing.T) {
	t.Parallel()
	c := diverting(t)
	for _, race := range []struct{ step, rival, want string }{
		{"after-diversion", "UPDATE t SET note = 'new' WHERE id = 7", "7,new!"},
		{"before-prepare", "UPDATE t SET note = 'new', code = 'other' WHERE id = 7", "7,new!"},
		{"after-diversion", "DELETE FROM t WHERE id = 7", "8,old!"},
		{"before-prepare", "DELETE FROM t WHERE id = 7", "8,old!"},
		{"after-diversion", "on_duplicate = 'replace'", "7,new"},
		{"after-diversion", "replace_where = 'id = 7'", "7,new"},
		{"after-diversion", "CREATE INDEX by_note ON t (note)", "7,old!"},
	} {
		f := fixtureOn(t, c, parcels)
		f.load("", night(1, 0, 100, "old"))
		held := f.Hook(race.step)
		done := f.begin("UPDATE t SET note = CONCAT(note, '!') WHERE id IN (SELECT id FROM t WHERE id < 50)")
		held.Reached()
		if strings.Contains(race.rival, "replace") {
			f.through(2).load(race.rival, night(1, 7, 8, "new"))
		} else {
			f.through(2).exec(race.rival)
		}
		held.Release()
		require.NoError(t, <-done, race)
		require.Equal(t, []string{race.want}, f.lines("SELECT id, note FROM t WHERE id >= 7 ORDER BY id LIMIT 1"), race)
		require.Equal(t, []string{"failed", "succeeded"}, f.jobs("update"), race)
		f.check()
	}
}

func TestImportsPassTheJobOfAStatement(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *testcluster.Cluster{"condition": asJobs, "query": diverting} {
		t.Run(name, func(t *testing.T) {
			f := fixtureOn(t, start(t), parcels)
			other := f.through(2)
			f.load("", night(1, 0, 100, "old"))
			held := f.Hook("before-publish", "node-1")
			done := f.begin("UPDATE t SET note = 'new', night = 5")
			held.Reached()
			other.load("", night(2, 100, 200, "old"))
			correction := other.begin(f.importing("on_duplicate = 'replace'", night(3, 0, 1, "last")))
			held.Release()
			require.NoError(t, <-done)
			require.NoError(t, <-correction)
			rows := slices.Concat(night(3, 0, 1, "last"), night(5, 1, 100, "new"), night(2, 100, 200, "old"))
			f.holds(rows...)

			held = f.Hook("before-publish", "node-1")
			done = f.begin("INSERT INTO t SELECT id + 200, 6, CONCAT('c', id + 200), 'copy' FROM t WHERE night = 2")
			held.Reached()
			other.load("", night(2, 200, 300, "old"))
			rival := other.begin(f.importing("", []string{"900,7,c350,rival"}))
			held.Release()
			require.NoError(t, <-done)
			require.Equal(t, 1062, testcluster.ErrorCode(<-rival))
			f.holds(slices.Concat(rows, night(2, 200, 300, "old"), night(6, 300, 400, "copy"))...)
		})
	}
}

func TestAJobFromAQueryOutlivesItsGatewayAndCanBeUndone(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, diverting(t), parcels)
	other, rows := f.through(2), slices.Concat(night(1, 0, 500, "a"), night(2, 500, 1000, "b"))
	f.load("", rows)
	for _, write := range []struct{ kind, statement string }{
		{"create", "CREATE TABLE totals AS SELECT note, COUNT(*) AS n FROM t GROUP BY note"},
		{"delete", removeDuplicates},
	} {
		held := f.Hook("after-claim", "node-1")
		lost := f.begin(write.statement)
		held.Reached()
		f.Kill("node-1")
		require.Error(t, <-lost)
		held.Release()
		require.Eventually(t, func() bool { return other.jobs(write.kind)[0] != "running" }, time.Minute, 50*time.Millisecond)
		f.Restart("node-1")
	}
	require.Equal(t, []string{"a,500", "b,500"}, other.lines("SELECT * FROM totals ORDER BY 1"))
	other.holds(rows[0], rows[500])
	other.exec("UNDO IMPORT JOB " + other.query("SHOW IMPORT JOBS WHERE kind = 'delete'").Records("")[0]["job_id"])
	other.holds(rows...)
}

func TestOneDeleteRemovesMoreDuplicatesThanATransactionHolds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "id BIGINT PRIMARY KEY, night INT, code VARCHAR(700), note VARCHAR(40), KEY (code), KEY (night, code)")
	f.load("", night(1, 0, 60_000, "a"), night(2, 60_000, 120_000, "b"))
	f.exec("UPDATE t SET code = RPAD(code, 400, '-')")
	require.EqualValues(t, 119_998, f.exec(removeDuplicates))
	require.Equal(t, []string{"succeeded"}, f.jobs("delete"))
	f.exec("CREATE UNIQUE INDEX by_note ON t (note)")
	require.Equal(t, []string{"0", "60000"}, f.lines("SELECT id FROM t ORDER BY id"))
	f.check()
}

func TestAJobFromAQueryComputesGeneratedColumns(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, diverting(t), parcels+", twice INT AS (2 * night) STORED, KEY (twice), UNIQUE ((UPPER(code)))")
	f.load("", night(1, 0, 10, "a"))
	f.exec("INSERT INTO t (id, night, code) SELECT 10, COUNT(*), 'new' FROM t")
	f.exec("UPDATE t a JOIN t b ON b.id = a.id + 10 SET a.night = b.twice, a.code = 'first'")
	require.Equal(t, 1062, testcluster.ErrorCode(f.try("UPDATE t SET code = 'NEW' WHERE id = 1")))
	f.exec("DELETE FROM t WHERE twice = 2")
	f.exec("CREATE TABLE u (half INT AS (twice / 2)) SELECT id, twice FROM t")
	require.Equal(t, []string{"20,0,40", "10,10,20"}, f.lines("SELECT * FROM u ORDER BY id"))
	f.check()
}
