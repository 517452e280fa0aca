package sources_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bulkhead/test/testcluster"
)

const (
	renameAway, createAgain, fillAgain = "RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "INSERT INTO t SELECT * FROM old"
	createFresh, fillFresh, swapFresh  = "CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t"
)

var rebuilds = map[string][]string{
	"swapped":            {createFresh, fillFresh, swapFresh, "DROP TABLE old"},
	"in two steps":       {createFresh, fillFresh, renameAway, "RENAME TABLE fresh TO t"},
	"dropped":            {createFresh, fillFresh, "DROP TABLE t", "RENAME TABLE fresh TO t"},
	"renamed first":      {renameAway, createAgain, fillAgain},
	"twice":              {createFresh, fillFresh, swapFresh, "DROP TABLE old", createFresh, fillFresh, swapFresh},
	"created as select":  {renameAway, "CREATE TABLE t AS SELECT * FROM old"},
	"created by a join":  {"CREATE TABLE fresh AS SELECT t.* FROM t, (SELECT 1) one", swapFresh},
	"truncated midway":   {renameAway, createAgain, fillAgain + " LIMIT 1", "TRUNCATE t", fillAgain},
	"dropped midway":     {renameAway, createAgain, "DROP TABLE t", createAgain, fillAgain},
	"archive name freed": {"CREATE TABLE old LIKE t", "DROP TABLE old", renameAway, createAgain, fillAgain},
	"renamed to and fro": {"RENAME TABLE t TO draft", "RENAME TABLE draft TO t", renameAway, createAgain, fillAgain},
	"refilled":           {createFresh, fillFresh, "TRUNCATE t", "INSERT INTO t SELECT * FROM fresh"},
	"refilled from a temporary table": {
		"CREATE TEMPORARY TABLE spare AS SELECT * FROM t", "TRUNCATE t", "INSERT INTO t SELECT * FROM spare", "DROP TABLE spare",
	},
	"refilled from a copy":   {createFresh, "IMPORT INTO fresh FROM TABLE t", "TRUNCATE t", "INSERT INTO t SELECT * FROM fresh"},
	"refilled by a copy":     {createFresh, fillFresh, "TRUNCATE t", "IMPORT INTO t FROM TABLE fresh"},
	"refilled from a backup": {"BACKUP TABLE t TO $backups", "TRUNCATE t", "RESTORE TABLE $db.t AS $db.old FROM $backups", fillAgain},
	"refilled after UNDROP":  {"TRUNCATE t", "UNDROP TABLE t AS old", fillAgain},
	"refilled after two restores": {
		"BACKUP TABLE t TO $backups", "TRUNCATE t", "RESTORE TABLE $db.t AS $db.first FROM $backups",
		"BACKUP TABLE first TO $backups", "RESTORE TABLE $db.first AS $db.old FROM $backups", fillAgain,
	},
	"refilled after a night":  {renameAway, createAgain, "IMPORT INTO t FROM $other", "DELETE FROM t", fillAgain},
	"its source is rewritten": {renameAway, createAgain, fillAgain, "ALTER TABLE old MODIFY id DECIMAL(20,1)", "DROP TABLE old"},
	"it is rewritten":         {renameAway, createAgain, fillAgain, "ALTER TABLE t MODIFY id DECIMAL(20,1)"},
	"it is copied": {
		renameAway, createAgain, fillAgain, "IMPORT INTO t FROM $other", "DELETE FROM t WHERE id = 99",
		createFresh, "IMPORT INTO fresh FROM TABLE t", "DROP TABLE t", "RENAME TABLE fresh TO t",
	},
}

func (c *client) rebuild(statements []string) {
	c.db.SetMaxOpenConns(1)
	names := strings.NewReplacer("$backups", "'"+c.url("backups")+"'", "$db", c.name, "$other", "'"+c.write("other.csv", numbered(99, 100))+"'")
	for _, statement := range statements {
		c.run(names.Replace(statement))
	}
}

func TestATableThatAQueryRebuiltRefusesItsOldFilesAndNoOthers(t *testing.T) {
	for name, statements := range rebuilds {
		for key, table := range map[string]string{"no key": keyless, "key": notes} {
			t.Run(name+", "+key, func(t *testing.T) {
				t.Parallel()
				c, standing := expiredFeed(t, table)
				c.rebuild(statements)
				c.load(c.writeAt(-2*time.Hour, "late.csv", numbered(30, 35)), "skip_loaded")
				c.refused(importOf(c.url("in/1.csv"), "skip_loaded"), "took the name", "mark_loaded")
				c.refused(importOf(c.url("in/2.csv"), ""))
				c.run(importOf(c.url("in/*.csv"), "mark_loaded"))
				c.write("in/3.csv", numbered(20, 25))
				c.run(standing)
				c.requireCount(15)
			})
		}
	}
}

func TestARebuildThatRunsAsAJobHandsOnItsFiles(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	cluster.Hook("write-as-job")
	cluster.Hook("always-group") // the first import is then a batch with no record
	for _, name := range []string{"swapped", "created as select", "refilled"} {
		c := connect(t, cluster, keyless)
		standing := importOf(c.write("a.csv", numbered(0, 5)), "skip_loaded")
		c.run(standing)
		c.rebuild(rebuilds[name])
		c.load(c.write("b.csv", numbered(5, 9)), "")
		c.refused(standing, "took the name")
		c.refused(importOf(c.url("a.csv"), ""), "took the name")
		c.load(c.write("c.csv", numbered(9, 12)), "")
	}
}

func TestARebuiltTableKeepsItsCorrections(t *testing.T) {
	t.Parallel()
	const autoKey = "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)"
	for _, table := range []string{notes, autoKey} {
		c := connect(t, shared.Get(t), table)
		night := importOf(c.write("a.csv", numbered(1, 6)), "")
		upsert := func(rows int) string {
			return importOf(c.write("all.csv", numbered(100, 100+rows)), "on_duplicate = 'replace'")
		}
		c.run(night, upsert(5), createFresh, "ALTER TABLE fresh MODIFY id BIGINT", "INSERT INTO fresh SELECT * FROM (SELECT * FROM t) d", swapFresh)
		c.run("DELETE FROM t WHERE id < 100", night, importOf(c.url("a.csv"), "replace_where = 'id < 100'"))
		for rows := 6; rows < 25; rows++ { // more than a name has marks
			c.run(upsert(rows))
		}
		c.requireCount(29)
	}
}

func TestANightThatARebuildRenumberedIsNotLoadedAgain(t *testing.T) {
	t.Parallel()
	for _, statements := range [][]string{
		{createFresh, "INSERT INTO fresh SELECT id + 100, note FROM t", swapFresh},
		{createFresh, fillFresh, swapFresh, "UPDATE t SET id = id + 100"},
		{createFresh, fillFresh, "DELETE FROM t", "INSERT INTO t SELECT id + 100, note FROM fresh"},
		{"CREATE TABLE spare AS SELECT id + 100 AS id, note FROM t", "DELETE FROM t", "INSERT INTO t SELECT * FROM spare"},
		{createFresh, "IMPORT INTO fresh FROM TABLE t", "DELETE FROM t", "INSERT INTO t SELECT id + 100, note FROM fresh"},
		{createFresh, fillFresh, "DELETE FROM t", "INSERT INTO t SELECT * FROM fresh", "UPDATE t SET id = id + 100"},
		{createFresh, "BEGIN", fillFresh, "DELETE FROM t", "INSERT INTO t SELECT id + 100, note FROM fresh", "COMMIT"},
		{"INSERT INTO t SELECT id + 100, note FROM t", "DELETE FROM t WHERE id < 100"},
	} {
		c := connect(t, shared.Get(t), notes)
		url := c.write("a.csv", numbered(0, 5))
		c.load(url, "")
		c.rebuild(statements)
		for _, options := range []string{"", "on_duplicate = 'replace'", "on_duplicate = 'skip'", "on_duplicate = 'update'"} {
			c.refused(importOf(url, options), "reload")
		}
		c.load(url, "replace_where = 'id >= 0'")
		c.requireCount(5)
	}
}

func TestABackupOfARebuiltTableKeepsItsOldFiles(t *testing.T) {
	t.Parallel()
	for _, inherits := range []bool{false, true} {
		c, standing := expiredFeed(t, keyless)
		backUp := "BACKUP TABLE t TO '" + c.url("backups") + "'"
		if c.run(createFresh, fillFresh, swapFresh, backUp); inherits {
			c.refused(standing, "took the name")
		}
		c.run(backUp, "DROP TABLE t", fmt.Sprintf("RESTORE TABLE %s.t FROM '%s'", c.name, c.url("backups")))
		c.refused(standing, "took the name")
		c.load(c.write("new.csv", numbered(20, 25)), "")
	}
}

func TestAStandingUpsertOverwritesNothingInARestoredRebuild(t *testing.T) {
	t.Parallel()
	c, standing := expiredFeed(t, notes)
	place := "'" + c.url("backups") + "'"
	c.run("UPDATE t SET note = 'mended'", createFresh, fillFresh, swapFresh, "BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
	c.refused(standing+", on_duplicate = 'replace'", "mark_loaded")
}

func TestAStandingUpsertOverwritesNothingInARebuildThatKnowsNoFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t))
	standing := importOf(c.write("a.csv", numbered(0, 2)), "skip_loaded, on_duplicate = 'replace'")
	c.restore(notes, "INSERT INTO t VALUES (1, 'mended')")
	c.run(createFresh, fillFresh, swapFresh)
	c.refused(standing, "mark_loaded")
}

func TestAFileThatWasUndoneBeforeARebuildLoadsAgain(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "skip_loaded"} {
		c := connect(t, shared.Get(t), keyless)
		c.load(c.write("a.csv", numbered(0, 5)), "")
		before, after := c.write("b.csv", numbered(5, 10)), c.write("c.csv", numbered(10, 15))
		c.run("UNDO IMPORT JOB " + c.load(before, "")["job_id"])
		c.run(createFresh)
		job := c.load(after, "")["job_id"]
		c.run(fillFresh, "UNDO IMPORT JOB "+job, fillFresh+" WHERE id = 0", swapFresh)
		c.load(before, options)
		c.refused(importOf(after, options), "took the name")
	}
}

func TestAQueryThatGaveNoRowHandsOnNoFile(t *testing.T) {
	t.Parallel()
	for _, empty := range [][]string{
		{"CREATE TABLE fresh AS SELECT * FROM t LIMIT 0"}, {"CREATE TABLE fresh AS SELECT * FROM t WHERE 1 = 0"}, {createFresh, fillFresh + " WHERE id < 0"},
	} {
		c := connect(t, shared.Get(t), keyless)
		standing := importOf(c.write("a.csv", numbered(0, 5)), "skip_loaded")
		c.run(standing)
		c.run(empty...)
		c.run(swapFresh, standing)
		c.requireCount(5)
	}
}

func TestAnUndoDoesNotDoubleAFileOfARebuiltTable(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	first, second := c.write("a.csv", numbered(0, 5)), c.write("b.csv", numbered(5, 10))
	c.run(importOf(first, ""), importOf(second, ""), createFresh, fillFresh, swapFresh, importOf(second, "replace_where = 'id >= 5'"))
	replaceFirst := func() (undo string) {
		return "UNDO IMPORT JOB " + c.load(c.write("c.csv", numbered(10, 15)), "replace_where = 'id < 5 OR id >= 10'")["job_id"]
	}
	c.run(replaceFirst()) // the second file was loaded again before that job
	undo := replaceFirst()
	c.load(first, "")
	c.refused(undo, "holds rows that the job removed again")
	c.requireCount(15)
}

func TestATableThatWasFilledAcrossATruncateDoubtsItsEarlierFiles(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	first := importOf(c.write("a.csv", numbered(0, 5)), "")
	c.run(createFresh, first, fillFresh, "TRUNCATE t", importOf(c.write("b.csv", numbered(5, 10)), ""), fillFresh)
	// A staging table that looks a row up there is not its heir for that.
	c.run("TRUNCATE t", "INSERT INTO t SELECT * FROM fresh LIMIT 1", importOf(c.write("c.csv", numbered(10, 15)), ""))
	c.run(swapFresh)
	c.refused(first, "took the name", "mark_loaded")
	c.requireCount(10)
}
