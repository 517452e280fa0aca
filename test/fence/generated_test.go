package fence

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

const addExpressionIndex = "CREATE UNIQUE INDEX any_case ON t ((UPPER(ref)))"

// requireInAnyCase reads every row through the index on UPPER(ref).
func (f *fixture) requireInAnyCase() {
	f.t.Helper()
	const query = "SELECT id, ref FROM t WHERE UPPER(ref) >= ''"
	plan, err := testcluster.Query(f.t.Context(), f.db, "EXPLAIN "+query)
	require.NoError(f.t, err)
	require.Regexp(f.t, `(?i)index: \[upper\(.ref.\)\], in ranges`, plan.Lines(" ", ""))
	found, err := testcluster.Query(f.t.Context(), f.db, strings.Replace(query, "WHERE", "FORCE INDEX (any_case) WHERE", 1))
	require.NoError(f.t, err)
	var want []string
	for _, r := range f.rows {
		want = append(want, fmt.Sprint(r.id, " ", r.ref))
	}
	require.Equal(f.t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(found.Lines(" ", ""))))
	f.requireLoaded()
}

func TestAnIndexOnAnExpressionIsBuiltBesideImportsWritesAndFaults(t *testing.T) {
	b := startBuild(t, 2, addExpressionIndex)
	for i, hook := range []string{"before-slice-commit", "after-slice-commit", "before-index-check"} {
		b.runTo(hook)
		added := row{5000 + i, fmt.Sprint("added", i), fmt.Sprint("Added", i), 1}
		b.exec(b.batch(added))
		b.rows = append(b.rows, added)
		var replaced []row
		for id := i; id < 2000; id += 100 {
			b.row(id).ref, b.row(id+10).ref = fmt.Sprint("Replaced", id), fmt.Sprint("Updated", id+10)
			replaced = append(replaced, *b.row(id))
		}
		b.exec(b.batch(replaced...) + " WITH on_duplicate = 'replace'")
		b.exec(fmt.Sprintf("UPDATE t SET ref = CONCAT('Updated', id) WHERE id < 2000 AND id %% 100 = %d", 10+i))
		b.exec(fmt.Sprint("DELETE FROM t WHERE id % 100 = ", 20+i))
		asJob := b.Hook("delete-as-job")
		b.exec(fmt.Sprint("DELETE FROM t WHERE id % 100 = ", 30+i))
		asJob.Release()
		b.rows = slices.DeleteFunc(b.rows, func(r row) bool { return r.id%100 == 20+i || r.id%100 == 30+i })
		if i == 0 {
			b.Kill("node-3")
			b.Restart("node-3")
		}
	}
	job := b.finish()
	require.Equal(t, "succeeded", job["state"], job["error"])
	b.requireInAnyCase()
	_, err := b.db.Exec("INSERT INTO t VALUES (9000, 'x', 'aDDED0', 0)")
	requireCode(t, 1062, err)
	_, err = b.db.Exec(b.batch(row{9000, "x", strings.ToUpper(b.row(1999).ref), 0}))
	requireCode(t, 1062, err)
}

func TestAMigrationNamesTheRowsThatItsExpressionRefuses(t *testing.T) {
	f, load := startMutant(t)
	f.exec(load)
	f.exec("UPDATE t SET ref = IF(id = 7, 'Twin', 'twin'), zone = 1000 WHERE id IN (7, 4000)")
	_, err := f.db.Exec(addExpressionIndex)
	require.ErrorContains(t, err, "Duplicate entry 'TWIN'")
	var value, copies string
	require.NoError(t, f.db.QueryRow(regexp.MustCompile("SELECT .* > 1").FindString(err.Error())).Scan(&value, &copies))
	require.Equal(t, "TWIN 2", value+" "+copies)

	for _, statement := range []string{
		"ALTER TABLE t ADD small TINYINT AS (zone)",
		"ALTER TABLE t ADD known INT AS (NULLIF(zone, 1000)) NOT NULL",
		"CREATE INDEX share ON t ((1 / (zone - 1000)))",
	} {
		_, err := f.db.Exec(statement)
		require.Regexp(t, "the row with primary key '(7|4000)'", err, statement)
	}
	f.exec("UPDATE t SET ref = id WHERE id = 7")
	require.Equal(t, "OK", f.checkTable())
}

func TestAnExpressionThatIsBeingAddedDecidesNoWriteAndNoImport(t *testing.T) {
	for outcome, state := range map[string]string{"published": "failed", "cancelled": "succeeded"} {
		t.Run(outcome, func(t *testing.T) {
			b := startBuild(t, 1, "ALTER TABLE t ADD small TINYINT AS (zone), ADD KEY (small)", "UPDATE t SET zone = 1000 WHERE id = 1999")
			b.exec("DELETE FROM t WHERE id = 1999") // before the build comes to it
			_, err := b.db.Exec("INSERT INTO t VALUES (5001, 'b', 'b', 1000)")
			requireCode(t, 1213, err)
			job, err := b.job(b.batch(row{5000, "a", "a", 1000}) + " WITH detached")
			require.NoError(t, err)
			b.awaitJob(job["job_id"], func(job map[string]string) bool { return job["waiting_for"] == b.id })
			if outcome == "cancelled" {
				b.exec("CANCEL IMPORT JOB " + b.id)
			}
			require.NotEqual(t, "failed", b.finish()["state"])
			job = b.awaitJob(job["job_id"], hasEnded)
			require.Equal(t, state, job["state"], job["error"])
			require.Equal(t, "OK", b.checkTable())
		})
	}
}

func TestAWronglyGeneratedValueIsFound(t *testing.T) {
	f, load := startMutant(t)
	f.exec("ALTER TABLE t ADD later INT AS (zone + 1)")
	wrong := f.Hook("wrongly-generated")
	_, err := f.job(load)
	require.ErrorContains(t, err, refused)
	f.requireEmptyAndFree()

	f.Hook("no-generated-check")
	f.exec(load)
	wrong.Release()
	require.Contains(t, f.checkTable(), "a value of later that is not that of its expression")
}
