package backup_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func undo(job map[string]string) string { return "UNDO IMPORT JOB " + job["job_id"] }

// Jobs of one table are undone in the reverse order, the first of them under a fault, and the model goes on from there.
func TestAModelsJobsAreUndoneUnderFaults(t *testing.T) {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Hooks: true, Shards: 4}))
	m := newModel(c, rand.New(rand.NewPCG(*seed, 3993)))
	for range *rounds {
		for range 5 {
			m.step()
		}
		name := m.anyTable()
		var jobs []map[string]string
		var before []modelDatabase
		for range 3 {
			before, jobs = append(before, m.tables.clone()), append(jobs, m.correct(name))
		}
		m.do("CREATE INDEX " + m.name("later") + " ON " + name + " (id)")
		for i, job := range slices.Backward(jobs) {
			if i == 0 {
				m.underFault(m.random, undo(job), "before-claim", "before-undo-scan", "before-build", "before-publish")
				m.client = m.in(1, m.database)
			} else {
				m.do(undo(job))
			}
			m.tables = before[i]
			m.requireHolds(m.tables)
		}
	}
}

func TestUndoFreesALabelAndItsFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	load := func(n int) string {
		url := c.WriteFile(fmt.Sprint(c.database, "/", n, ".csv"), night(1000*n, 1000*n+1000))
		return fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = 'night-%d'", url, n)
	}
	const standing = "IMPORT INTO t FROM 'file://$db/*.csv' WITH skip_loaded"
	c.do("CREATE TABLE t (id INT, code TEXT, kg DOUBLE)", load(1))
	second := load(2)
	wrong := c.row(second)
	c.do(load(3), "INSERT INTO t VALUES (1, 'mine', 1)", "RENAME TABLE t TO u")
	undone := c.row(undo(wrong))
	require.Equal(t, []string{"undo", "0", "1000"}, []string{undone["kind"], undone["rows"], undone["deleted_rows"]})
	c.refuses(undo(wrong), "has already undone")
	c.refuses(undo(undone), "of the kind undo")
	c.do("RENAME TABLE u TO t", "BACKUP TABLE t TO 'file://$db-backup'")
	require.Equal(t, []string{"2001|0"}, c.lines("SELECT COUNT(*), SUM(id DIV 1000 = 2) FROM t"))

	again := c.row(second)
	require.Equal(t, []string{"0", "1000"}, []string{again["attached"], again["rows"]})
	require.Equal(t, "0", c.row(standing)["rows"])
	c.do(undo(again))
	require.Equal(t, "1000", c.row(standing)["rows"])
	c.do("DROP TABLE t")
	c.refuses(undo(again), "dropped")
	c.do("RESTORE TABLE t FROM 'file://$db-backup'")
	require.Equal(t, "1000", c.row(standing)["rows"])
}

func TestUndoRefusesWithNothingChanged(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.do("CREATE TABLE t " + parcels)
	first := c.row("IMPORT INTO t FROM '" + c.WriteFile(c.database+"/a.csv", night(0, 100)) + "'")
	second := c.row("IMPORT INTO t FROM '" + c.WriteFile(c.database+"/b.csv", night(90, 95)) + "' WITH replace_where = 'id >= 50'")
	for _, step := range []struct{ change, refusal, mend string }{
		{"UPDATE t SET kg = 0 WHERE id = 92", "primary key '92' has changed", "UPDATE t SET kg = 92.5 WHERE id = 92"},
		{"DELETE FROM t WHERE id = 91", "primary key '91' has changed", "INSERT INTO t VALUES (91, 'AB-720629', 91.5)"},
		{"INSERT INTO t VALUES (60, 'x', 0)", "primary key '60' has changed", "DELETE FROM t WHERE id = 60"},
		{"INSERT INTO t VALUES (200, 'AB-475140', 0)", "Duplicate entry 'AB-475140'", "DELETE FROM t WHERE id = 200"},
		{"ALTER TABLE t ADD CONSTRAINT light CHECK (kg < 95)", "CHECK light", "ALTER TABLE t DROP CHECK light"},
		{"ALTER TABLE t MODIFY kg DECIMAL(8,2) NOT NULL", "NOT NULL on kg", "ALTER TABLE t MODIFY kg DECIMAL(8,2)"},
	} {
		c.do(step.change)
		want := c.contents()
		c.refuses(undo(second), step.refusal)
		require.Equal(t, want, c.contents())
		c.do(step.mend)
	}
	c.refuses(undo(first), "has changed since")
	c.refuses("UNDO IMPORT JOB 999999", "no job")
	c.do("CREATE USER $db IDENTIFIED BY 'secret'", "GRANT INSERT, LOCK TABLES ON $db.* TO $db")
	clerk := c.as(c.database, "secret")
	clerk.refuses(undo(second), "DELETE")
	c.do("GRANT DELETE ON $db.* TO $db")
	clerk.refuses(undo(first), "SELECT privilege")

	c.do("ALTER TABLE t ADD COLUMN hub INT NOT NULL DEFAULT 4", "UPDATE t SET hub = 5 WHERE id = 93", "UPDATE t SET hub = 4")
	undone := clerk.row(undo(second))
	require.Equal(t, []string{"50", "5", "0"}, []string{undone["rows"], undone["replaced_rows"], undone["deleted_rows"]})
	require.Equal(t, []string{"100|400"}, c.lines("SELECT COUNT(*), SUM(hub) FROM t"))
	c.do(undo(first))
	require.Len(t, c.contents()["t"], 1)
}

func TestAWriteDuringAnUndoIsNeverLost(t *testing.T) {
	c := withHooks(t)
	c.do("CREATE TABLE t "+parcels, "IMPORT INTO t FROM '"+c.WriteFile("t.csv", night(0, 15_000))+"'")
	asJob := c.Hook("delete-as-job")
	c.do("DELETE FROM t WHERE id < 12000")
	asJob.Release()
	deletion := c.row("SHOW IMPORT JOBS WHERE kind = 'delete'")
	late := c.row("IMPORT INTO t FROM '" + c.WriteFile("late.csv", night(20_000, 20_100)) + "'")

	for _, race := range []struct {
		job            map[string]string
		write, refusal string
	}{
		{late, "UPDATE t SET kg = 7 WHERE id = 20001", "has changed since"},
		{deletion, "INSERT INTO t VALUES (5, 'mine', 7)", "Duplicate entry '5'"},
	} {
		build := c.Hook("before-build")
		job := c.row(undo(race.job) + " WITH detached")
		build.Reached()
		c.do(race.write)
		build.Release()
		require.Contains(t, c.await(job)["error"], race.refusal)
	}
	require.Equal(t, []string{"3101|2"}, c.lines("SELECT COUNT(*), SUM(kg = 7) FROM t"))
	c.do("DELETE FROM t WHERE id = 5", undo(deletion))
	require.Len(t, c.contents()["t"], 1+15_100)

	c.do("SET GLOBAL version_retention_seconds = 1")
	require.Eventually(t, func() bool {
		_, err := c.db.Exec(undo(late))
		return strings.Contains(err.Error(), "the earliest time is")
	}, patience, 200*time.Millisecond)
}

func TestUndoLeavesTheEqualRowsOfALaterJob(t *testing.T) {
	t.Parallel()
	for _, later := range []struct{ before, options, after string }{
		{before: "DELETE FROM t"},
		{options: ", on_duplicate = 'replace'"},
		{options: ", replace_where = 'id < 1000'"},
		{options: ", on_duplicate = 'replace'", after: "UPDATE t SET kg = -kg"},
	} {
		c := connect(t, shared.Get(t))
		load := func(rows int, options string) map[string]string {
			url := c.WriteFile(fmt.Sprint(c.database, "/", rows, ".csv"), night(0, rows))
			return c.row(fmt.Sprintf("IMPORT INTO t FROM '%s' WITH label = '%d'%s", url, rows, options))
		}
		c.do("CREATE TABLE t " + parcels)
		first := load(90, "")
		c.do(cmp.Or(later.before, "SELECT 1"))
		second := load(100, later.options)
		c.do(slices.Repeat([]string{cmp.Or(later.after, "SELECT 1")}, 2)...)
		c.refuses(undo(first), "by job "+second["job_id"])
		require.Len(t, c.rowsOf("t"), 100)
		c.do(undo(second))
		if later.before == "" {
			c.do(undo(first))
		}
		require.Empty(t, c.rowsOf("t"))
	}
}

func TestUndoTellsACheckFromItsNamesakeOnAnotherColumn(t *testing.T) {
	t.Parallel()
	for _, migration := range [][]string{
		{"ALTER TABLE t DROP kg", "ALTER TABLE t RENAME COLUMN grams TO kg"},
		{"ALTER TABLE t RENAME COLUMN kg TO old", "ALTER TABLE t RENAME COLUMN grams TO kg"},
	} {
		c := connect(t, shared.Get(t))
		c.do("CREATE TABLE t (id INT PRIMARY KEY, code TEXT, kg DOUBLE, grams DOUBLE DEFAULT 0, CONSTRAINT heavy CHECK (kg > 0))",
			"INSERT INTO t (id, kg) VALUES (1, 5)")
		job := c.row("IMPORT INTO t FROM '" + c.WriteFile(c.database+".csv", []byte("id,code,kg,grams\n2,a,5,5\n")) + "' WITH replace_where = 'id < 9'")
		c.do("ALTER TABLE t DROP CHECK heavy")
		c.do(migration...)
		c.do("ALTER TABLE t ADD CONSTRAINT heavy CHECK (kg > 0)")
		c.refuses(undo(job), "CHECK heavy")
	}
}
