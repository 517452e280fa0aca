package corrections

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const mixed = `id BIGINT NOT NULL, night INT NOT NULL CHECK (night < 100), code VARCHAR(40) COLLATE utf8mb4_0900_ai_ci,
	note VARCHAR(40) DEFAULT 'none', kg DECIMAL(8,2), ratio DOUBLE, kind ENUM('box', 'bag'), doc JSON, seen TIMESTAMP NULL,
	touched DATETIME(6) DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP(6), UNIQUE KEY by_code (code), KEY by_night (night)`

// asJobs is a cluster on which node 1 runs every write as a job that it can, and node 2 none that is small.
func asJobs(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4})
	c.Hook("write-as-job", "node-1")
	return c
}

// outcome is what a client can tell of a statement.
func outcome(t *testing.T, db *sql.DB, statement string, args []any) []string {
	var answer string
	if result, err := db.Exec(statement, args...); err == nil {
		affected, _ := result.RowsAffected()
		answer = fmt.Sprint(affected, " rows")
	} else {
		t.Log(err)
		answer = fmt.Sprint("error ", testcluster.ErrorCode(err))
	}
	seen := []string{answer}
	for _, query := range []string{
		"SELECT id, night, code, note, kg, ratio, kind, doc, seen, late, touched > '2021-01-01' FROM t ORDER BY id, code",
		"SELECT label, weight, origin, COUNT(DISTINCT n) FROM u GROUP BY 1, 2, 3 ORDER BY 1, 2, 3",
	} {
		result, err := testcluster.Query(t.Context(), db, query)
		require.NoError(t, err)
		seen = append(seen, result.Lines(",", `\N`)...)
	}
	return seen
}

func TestAJobWritesWhatATransactionWould(t *testing.T) {
	t.Parallel()
	checkJobsAgainstTransactions(t, asJobs(t), ", PRIMARY KEY (id)", "")
}

func TestABackfillWritesWhatATransactionWould(t *testing.T) {
	t.Parallel()
	c := asJobs(t)
	c.Hook("backfill-any-rows")
	checkJobsAgainstTransactions(t, c, ", PRIMARY KEY (id)")
	require.GreaterOrEqual(t, len(fixtureOn(t, c, parcels).lines("SHOW IMPORT JOBS WHERE kind = 'rewrite'")), 10)
}

func checkJobsAgainstTransactions(t *testing.T, c *testcluster.Cluster, keys ...string) {
	for _, key := range keys {
		byJob, plain := fixtureOn(t, c, mixed+key), fixtureOn(t, c, mixed+key)
		plain.db = c.Open(2, plain.database)
		for _, f := range []*fixture{byJob, plain} {
			f.load("", night(1, 0, 700, "a"), night(2, 700, 1400, "b"))
			f.exec("INSERT INTO t (id, night, code, kind) VALUES (5000, 3, 'É', 'bag'), (5001, 3, NULL, NULL)")
			f.exec("ALTER TABLE t ADD late INT DEFAULT 7")
			f.exec("CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, label TEXT NOT NULL, weight DECIMAL(6,1), origin CHAR(3) DEFAULT 'OSL')")
		}
		for _, step := range []struct {
			statement string
			args      []any
		}{
			{"UPDATE t SET note = 'a', late = 7 WHERE night < 3 AND id % 2 = 0", nil},
			{"UPDATE t SET kg = id / 7, ratio = kg * 1e-1, kind = IF(id % 3, 'box', 2) WHERE id >= ? AND id < ?", []any{100, 900}},
			{"UPDATE t p SET p.night = p.night + 10, code = CONCAT(?, p.code) WHERE p.night = 2 ORDER BY id", []any{"it's "}},
			{"UPDATE t SET doc = JSON_OBJECT('kg', kg), seen = '2027-03-01 12:00:00', note = DEFAULT WHERE kg > 100", nil},
			{"UPDATE t SET code = UPPER(code), late = late + 1 WHERE code IN ('e', 'C5')", nil},
			{"UPDATE t SET id = id + 100000, touched = '2020-05-05' WHERE id < 50", nil},
			{"UPDATE t SET late = late, note = note", nil},
			{"UPDATE t SET late = NULL", nil},
			{"UPDATE t SET note = 'x' WHERE FALSE", nil},
			{"UPDATE t SET code = 'c701' WHERE night = 1", nil},
			{"UPDATE t SET code = 'c60' WHERE id = 61", nil},
			{"UPDATE t SET night = NULLIF(night, 3)", nil},
			{"UPDATE t SET night = night * 10", nil},
			{"UPDATE t SET note = REPEAT('x', id % 42)", nil},
			{"UPDATE t SET missing = 1", nil},
			{"UPDATE t SET note = u.label", nil},
			{"INSERT INTO u (label, weight) SELECT code, kg * 2 FROM t WHERE kg IS NOT NULL AND id < ?", []any{300}},
			{"INSERT INTO u (weight, label) SELECT 1.25, 'constant' FROM t WHERE night = 3", nil},
			{"INSERT INTO u SELECT NULL, p.kind, late, LEFT(note, 3) FROM t AS p WHERE kind = 'bag'", nil},
			{"INSERT INTO u (label) SELECT code FROM t", nil},
			{"INSERT INTO u (label) SELECT id, code FROM t", nil},
			{"INSERT INTO t (id, night, note) SELECT -id, 50, code FROM t WHERE night = 12", nil},
			{"INSERT INTO t SELECT * FROM t WHERE id = 5001", nil},
			{"INSERT INTO t SELECT t.* FROM t WHERE id = 5000", nil},
		} {
			want := outcome(t, plain.db, step.statement, step.args)
			require.Equal(t, want, outcome(t, byJob.db, step.statement, step.args), step.statement)
		}
		byJob.check()
		jobs := "SHOW IMPORT JOBS WHERE kind IN ('update', 'rewrite', 'insert') AND database_name = '%s'"
		require.Empty(t, plain.lines(fmt.Sprintf(jobs, plain.database)))
		require.GreaterOrEqual(t, len(byJob.lines(fmt.Sprintf(jobs, byJob.database))), 18)
	}
}

func TestAnUpdateJobHoldsItsRowsStillAndOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, asJobs(t), parcels)
	f.load("", night(1, 0, 500, "old"), night(2, 500, 1000, "old"))
	held := f.Hook("before-publish")
	lost := f.begin("UPDATE t SET night = 3, note = UUID() WHERE night = 1")
	held.Reached()
	f.db = f.Open(2, f.database)
	f.exec("UPDATE t SET note = 'beside' WHERE id = 500")
	tx, err := f.db.Begin()
	require.NoError(t, err)
	_, err = tx.Exec("UPDATE t SET code = 'mine' WHERE id = 7")
	require.Equal(t, 1213, testcluster.ErrorCode(err))
	require.NoError(t, tx.Rollback())
	waiting := f.begin("UPDATE t SET code = 'later' WHERE id = 8")
	require.Equal(t, []string{"1,500", "2,500"}, f.lines("SELECT night, COUNT(*) FROM t GROUP BY 1 ORDER BY 1"))

	f.Kill("node-1")
	require.Error(t, <-lost)
	held.Release()
	require.NoError(t, <-waiting)
	require.Equal(t, []string{"2,500,2", "3,500,500"}, f.lines("SELECT night, COUNT(*), COUNT(DISTINCT note) FROM t GROUP BY 1 ORDER BY 1"))
	require.Equal(t, []string{"8,3"}, f.lines("SELECT id, night FROM t WHERE code = 'later'"))
	f.Restart("node-1")
	f.check()
}

func TestAWriteThatIsTooLargeForATransactionBecomesAJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "id BIGINT PRIMARY KEY, night INT NOT NULL, code VARCHAR(40), note MEDIUMTEXT")
	f.load("", night(1, 0, 1000, "short"))
	err := f.try("UPDATE IGNORE t SET note = REPEAT('x', 110000)")
	require.Equal(t, 1197, testcluster.ErrorCode(err))
	require.ErrorContains(t, err, "cannot run as a job either: a job with REPLACE, IGNORE")
	require.EqualValues(t, 1000, f.exec("UPDATE t SET note = REPEAT('x', 70000)"))

	f.exec("CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, note MEDIUMTEXT)")
	result, err := f.db.Exec("INSERT INTO u (note) SELECT note FROM t")
	require.NoError(t, err)
	first, _ := result.LastInsertId()
	require.Equal(t, []string{fmt.Sprint(first, ",70000000")}, f.lines("SELECT MIN(n), SUM(LENGTH(note)) FROM u"))
	result, err = f.db.Exec("INSERT INTO u (note) SELECT CONCAT(id, note) FROM t ORDER BY id DESC")
	require.NoError(t, err)
	first, _ = result.LastInsertId()
	inOrder := fmt.Sprintf("SELECT COUNT(*) FROM u WHERE note LIKE CONCAT(999 + %d - n, 'x%%')", first)
	require.Equal(t, []string{"1000"}, f.lines(inOrder))
	kinds := f.query("SHOW IMPORT JOBS WHERE database_name = '" + f.database + "' ORDER BY job_id").Records("")
	require.Equal(t, "update insert", strings.Join([]string{kinds[1]["kind"], kinds[2]["kind"]}, " "))
}

// The try as a transaction raises the counter. If the job drew new values, they would be those that later rows give.
func TestALargeInsertThatGivesSomeIDsNumbersTheOthersAsMySQLWould(t *testing.T) {
	t.Parallel()
	f := newFixture(t, parcels)
	f.load("", night(1, 1, 1501, "short"))
	f.exec("CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, id BIGINT, note MEDIUMTEXT)")
	f.exec("INSERT INTO u SELECT IF(id > 1400 OR id % 100 = 0, id, NULL), id, REPEAT('x', 70000) FROM t ORDER BY id")
	require.Equal(t, []string{"1500"}, f.lines("SELECT COUNT(*) FROM u WHERE n = id"))
	require.Len(t, f.lines("SHOW IMPORT JOBS WHERE kind = 'insert' AND database_name = '"+f.database+"'"), 1)
}

func TestAFileWhoseRowsAJobGaveOtherKeysIsNotLoadedTwice(t *testing.T) {
	t.Parallel()
	checkRekeyedFilesAreRefused(t, asJobs(t))
}

func TestAFileWhoseRowsAJobFromAQueryGaveOtherKeysIsNotLoadedTwice(t *testing.T) {
	t.Parallel()
	checkRekeyedFilesAreRefused(t, diverting(t))
}

func checkRekeyedFilesAreRefused(t *testing.T, c *testcluster.Cluster) {
	const rest = "night INT NOT NULL, code VARCHAR(40), note VARCHAR(40)"
	for columns, statements := range map[string][]string{
		"id BIGINT PRIMARY KEY, " + rest:     {"UPDATE t SET id = id + 1000"},
		"id BIGINT NOT NULL UNIQUE, " + rest: {"UPDATE t SET id = id + 1000"},
		"id BIGINT, " + rest:                 {"UPDATE t SET note = 'new'"},
		"id BIGINT NOT NULL, " + rest + ", a BIGINT AS (id + 1), b BIGINT AS (a + 1) STORED PRIMARY KEY": {
			"UPDATE t SET id = id + 1000",
		},
		"id BIGINT AUTO_INCREMENT PRIMARY KEY, " + rest: {
			"INSERT INTO t (night, code) SELECT night, code FROM t", "DELETE FROM t WHERE id < 100",
		},
	} {
		f := fixtureOn(t, c, columns)
		load := f.importing("", night(1, 1, 100, "old"))
		f.exec(load)
		for _, statement := range statements {
			f.exec(statement)
		}
		require.ErrorContains(t, f.try(load), "reload", columns)
	}
}

func TestAnUpdateJobIsUndone(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, asJobs(t), parcels)
	rows := night(1, 0, 300, "old")
	f.load("", rows)
	require.EqualValues(t, 100, f.exec("UPDATE t SET code = IF(id < 100, CONCAT('new', id), code) WHERE id < 200"))
	f.exec("UNDO IMPORT JOB 2")
	f.holds(rows...)
}

func TestJobsOfStatementsOutlastANodeThatIsKilledInAnyStep(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, asJobs(t), parcels)
	f.exec("CREATE TABLE u (n INT AUTO_INCREMENT PRIMARY KEY, id BIGINT, night INT, UNIQUE (id, night))")
	f.load("", night(0, 0, 2000, "old"))
	for round, hook := range []string{"after-claim", "before-build", "after-prepare"} {
		for _, statement := range []string{"UPDATE t SET night = night + 1, code = UUID()", "INSERT INTO u (id, night) SELECT id, night FROM t"} {
			held := f.Hook(hook)
			done := f.begin(statement)
			held.Reached()
			f.Kill("node-2")
			held.Release()
			require.NoError(t, <-done, "%s at %s", statement, hook)
			f.Restart("node-2")
			f.check()
		}
		require.Equal(t, []string{fmt.Sprint(round+1, ",2000")}, f.lines("SELECT night, COUNT(DISTINCT code) FROM t GROUP BY 1"))
		require.Equal(t, []string{fmt.Sprint(2000 * (round + 1))}, f.lines("SELECT COUNT(*) FROM u"))
	}
}
