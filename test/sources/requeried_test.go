package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"bulkhead/test/testcluster"
)

const renumber = "UPDATE t SET id = id + 100"

func TestANightThatWasRenumberedBeforeARebuildIsNotLoadedAgain(t *testing.T) {
	t.Parallel()
	swap := []string{createFresh, fillFresh, swapFresh}
	for name, statements := range map[string][]string{
		"updated":            append([]string{renumber}, swap...),
		"in one transaction": {createFresh, "BEGIN", renumber, fillFresh, "COMMIT", swapFresh},
		"by an upsert":       append([]string{"INSERT INTO t VALUES (1, '') ON DUPLICATE KEY UPDATE id = 101", "DELETE FROM t WHERE id < 100"}, swap...),
		"by a query":         append([]string{"INSERT INTO t SELECT id + 100, note FROM t", "DELETE FROM t WHERE id < 100"}, swap...),
		"by a copy":          append([]string{createFresh, "IMPORT INTO fresh SET id = id + 100 FROM TABLE t", swapFresh, "DROP TABLE old"}, swap...),
		"then copied":        append([]string{renumber, createFresh, "IMPORT INTO fresh FROM TABLE t", swapFresh, "DROP TABLE old"}, swap...),
		"then restored":      append([]string{renumber, "BACKUP TABLE t TO $backups", "DROP TABLE t", "RESTORE TABLE $db.t FROM $backups"}, swap...),
		"then rewritten":     append([]string{renumber, "ALTER TABLE t MODIFY note TEXT"}, swap...),
		"between two":        append([]string{createFresh, fillFresh, swapFresh, "DROP TABLE old", renumber}, swap...),
		"on its way":         {"CREATE TABLE spare LIKE t", "INSERT INTO spare SELECT * FROM t", "UPDATE spare SET id = id + 100", "TRUNCATE t", "INSERT INTO t SELECT * FROM spare"},
		"refilled":           {renumber, createFresh, fillFresh, "DELETE FROM t", "INSERT INTO t SELECT * FROM fresh"},
		"source emptied":     {renumber, renameAway, createAgain, fillAgain, "DELETE FROM old"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), notes)
			url := c.write("a.csv", numbered(0, 5))
			c.load(url, "")
			c.rebuild(statements)
			c.refused(importOf(url, ""), "reload")
			c.refused(importOf(url, "on_duplicate = 'replace'"), "reload")
			c.load(c.write("b.csv", numbered(5, 9)), "")
		})
	}
}

func TestAJobNotesThatItRenumbers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	cluster.Hook("write-as-job")
	c := connect(t, cluster, notes)
	night := importOf(c.write("a.csv", numbered(0, 5)), "")
	c.run(night, renumber, createFresh, fillFresh, swapFresh)
	c.refused(night, "reload")
}

func TestOnlyACommittedRenumberingBlocksARebuiltTablesDeletedNight(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	night := importOf(c.write("a.csv", numbered(0, 5)), "")
	c.run(night, importOf(c.write("b.csv", numbered(5, 9)), ""))
	c.rebuild([]string{"UPDATE t SET id = id, note = ''", "BEGIN", renumber, "ROLLBACK", createFresh, fillFresh, swapFresh})
	c.run("DELETE FROM t WHERE id < 5", night)
}

func TestOneMendedKeyDoesNotStopARebuiltTablesStandingUpsert(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)", "INSERT INTO t VALUES (50, '')")
	upsert := func(rows int) string {
		return importOf(c.write("all.csv", numbered(1, rows)), "on_duplicate = 'replace'")
	}
	c.run(upsert(6), "UPDATE t SET id = 51 WHERE id = 50", createFresh, fillFresh, swapFresh)
	c.run(upsert(7))
	c.run(upsert(8))
	c.requireCount(8)
}

func TestAnUndoneFileThatAQueryPutBackIsNotLoadedAgain(t *testing.T) {
	t.Parallel()
	const undo, fromPast = "UNDO IMPORT JOB $job", "INSERT INTO t SELECT * FROM t AS OF '$then'"
	const backUp = "BACKUP TABLE t TO $backups"
	for name, statements := range map[string][]string{
		"as of":         {undo, fromPast},
		"by a spare":    {undo, "CREATE TABLE spare AS SELECT * FROM t AS OF '$then'", "INSERT INTO t SELECT * FROM spare"},
		"saved before":  {createFresh, fillFresh, undo, "INSERT INTO t SELECT * FROM fresh"},
		"copied before": {createFresh, "IMPORT INTO fresh FROM TABLE t", undo, "INSERT INTO t SELECT * FROM fresh"},
		"from a backup": {backUp, undo, "RESTORE TABLE $db.t AS $db.old FROM $backups", fillAgain},
		"then rebuilt":  {undo, fromPast, createFresh, fillFresh, swapFresh},
		"then copied":   {undo, fromPast, createFresh, "IMPORT INTO fresh FROM TABLE t", swapFresh},
		"then restored": {undo, backUp, fromPast, backUp, "DROP TABLE t", "RESTORE TABLE $db.t FROM $backups"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), keyless)
			url := c.write("a.csv", numbered(0, 5))
			job := c.load(url, "")
			c.rebuild(strings.Split(strings.NewReplacer("$job", job["job_id"], "$then", job["finished"]).Replace(strings.Join(statements, ";")), ";"))
			c.refused(importOf(url, ""), "reload")
			c.refused(importOf(url, "skip_loaded"), "mark_loaded")
			c.requireCount(5)
		})
	}
}

func TestAQueryOfAnotherPastLeavesAnUndoneFileFree(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	putBack := fmt.Sprintf("INSERT INTO t SELECT * FROM t AS OF '%s'", c.load(c.write("a.csv", numbered(0, 5)), "")["finished"])
	for night, options := range []string{"", "skip_loaded"} {
		url := c.write(fmt.Sprint(night, ".csv"), numbered(10+10*night, 15+10*night))
		c.run("UNDO IMPORT JOB "+c.load(url, "")["job_id"], "DELETE FROM t WHERE id < 5", putBack, "INSERT INTO t SELECT * FROM t LIMIT 1")
		c.load(url, options)
	}
}

func TestAQueryThatWasRolledBackHandsOnNoFile(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	standing := importOf(c.write("a.csv", numbered(0, 5)), "skip_loaded")
	c.rebuild([]string{standing, createFresh, "BEGIN", fillFresh, "ROLLBACK", swapFresh, standing})
	c.requireCount(5)
}

func TestTwoTablesOfOneDumpMayHaveTheSameRows(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	c.restore(keyedStaging, "INSERT INTO staging (id) VALUES (1)", keyless, "INSERT INTO t (id) VALUES (1)", "CREATE TABLE other LIKE t")
	c.refused(fromStaging, "from a dump", "reload")
	c.run("IMPORT INTO other FROM TABLE staging", "DELETE FROM staging", "INSERT INTO staging (id) VALUES (2)", fromStaging)
	c.requireCount(2)
}

func TestARebuildKeepsItsDoubtWhateverBecomesOfItsSources(t *testing.T) {
	t.Parallel()
	const backUp = "BACKUP TABLE fresh TO $backups"
	crowd := []string{createFresh, fillFresh}
	for day := range 20 {
		crowd = append(crowd, fmt.Sprintf("CREATE TABLE d%d LIKE t", day), fmt.Sprintf("IMPORT INTO d%d FROM $other", day), fmt.Sprintf("INSERT INTO fresh SELECT * FROM d%d", day))
	}
	for name, statements := range map[string][]string{
		"crowded":     append(crowd, swapFresh),
		"restored":    {createFresh, fillFresh, backUp, "DROP TABLE fresh", "RESTORE TABLE $db.fresh FROM $backups", swapFresh},
		"restored as": {createFresh, fillFresh, backUp, "DROP TABLE t", "RESTORE TABLE $db.fresh AS $db.t FROM $backups"},
		"moved": {
			createFresh, fillFresh, "BACKUP DATABASE $db TO $backups", "RESTORE DATABASE $db AS $db_new FROM $backups", "USE $db_new", swapFresh,
		},
		"renamed later": {
			"CREATE TABLE s LIKE t", "TRUNCATE t", "IMPORT INTO s FROM $file", "CREATE TABLE fresh AS SELECT * FROM s", "RENAME TABLE t TO older, s TO t", swapFresh,
		},
		"truncated": {
			"CREATE TABLE sofar AS SELECT * FROM t", "TRUNCATE t", "IMPORT INTO t FROM $other", "INSERT INTO sofar SELECT * FROM t",
			"CREATE TABLE fresh AS SELECT * FROM sofar", swapFresh,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), keyless)
			url := c.write("a.csv", numbered(0, 5))
			c.load(url, "")
			c.rebuild(strings.Split(strings.ReplaceAll(strings.Join(statements, ";"), "$file", "'"+url+"'"), ";"))
			c.refused(importOf(url, "skip_loaded"), "took the name")
		})
	}
}

func TestAStagingTableMayLookRowsUpInARestoredTarget(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, bareStaging)
	night := func(n int) []string {
		return []string{
			"TRUNCATE staging", "INSERT INTO staging SELECT * FROM t LIMIT 1",
			intoStaging(c.write(fmt.Sprint(n, ".csv"), numbered(10*n, 10*n+5))), "INSERT INTO t SELECT * FROM staging",
		}
	}
	c.run(night(0)...)
	c.rebuild(append(night(1), "BACKUP TABLE t TO $backups", "DROP TABLE t", "RESTORE TABLE $db.t FROM $backups"))
	for n := 2; n < 22; n++ { // more than a table has donors
		c.run(night(n)...)
	}
}

func TestALabelDoesNotAttachOverTheRowsOfASecondDump(t *testing.T) {
	t.Parallel()
	const labelled = fromStaging + " WITH label = 'night'"
	c := connect(t, shared.Get(t), keyless)
	c.restore(keyedStaging, "INSERT INTO staging (id) VALUES (1)")
	c.run(labelled, labelled, "DELETE FROM staging")
	c.restore("INSERT INTO staging (id) VALUES (2)")
	c.refused(labelled, "other rows since")
	c.run(fromStaging + " WITH label = 'next'")
	c.requireCount(2)
}
