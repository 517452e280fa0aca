package sources_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

const fromStaging = "IMPORT INTO t FROM TABLE staging"

func intoStaging(url string) string { return "IMPORT INTO staging FROM '" + url + "'" }

func TestAStandingImportGoesThroughAStagingTableWithNoKey(t *testing.T) {
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging (id INT, note TEXT)")
	const publish = fromStaging + " WITH on_duplicate = 'replace'"
	for night := range 4 {
		c.write(fmt.Sprint(night, ".csv"), numbered(night, night+1))
		c.run("TRUNCATE staging", intoStaging(c.url("*.csv")), publish)
	}
	c.requireCount(4)
	c.run("TRUNCATE staging", intoStaging(c.url("*.csv")), "UPDATE staging SET id = id + 100")
	c.refused(publish, "loaded one of its files")
}

func TestATableDoesNotComeTwiceThroughAStagingTable(t *testing.T) {
	const stage = "IMPORT INTO staging FROM TABLE source"
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE staging LIKE t", "CREATE TABLE source LIKE t", "INSERT INTO source (id) VALUES (1), (2)")
	c.run(stage+" WHERE id = 1", fromStaging, "TRUNCATE staging", stage+" WHERE id = 2", fromStaging, "TRUNCATE staging", stage)
	c.refused(fromStaging, "reload")
}

func TestATableFromADumpTakesNoUnknownFileThroughAStagingTable(t *testing.T) {
	c := connect(t, shared.Get(t), "CREATE TABLE staging (id INT, note TEXT)")
	c.db.SetMaxOpenConns(1)
	url := c.write("a.csv", numbered(1, 2))
	c.run("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET UNIQUE_CHECKS = 0", keyless, "INSERT INTO t (id) VALUES (1)", "SET UNIQUE_CHECKS = 1", intoStaging(url))
	c.refused(fromStaging, "does not know which files", "mark_loaded")
	c.run(importOf(url, "mark_loaded"), "TRUNCATE staging", intoStaging(c.write("b.csv", numbered(2, 3))), fromStaging)
}

func TestAnUndoneNightDoesNotPassForLoadedWithTheNextOne(t *testing.T) {
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
	url := c.write("a.csv", numbered(1, 2))
	c.run(intoStaging(url))
	c.run("UNDO IMPORT JOB " + c.job(fromStaging)["job_id"])
	again := c.job(fromStaging)["job_id"]
	c.run(importOf(url, "skip_loaded"), "UNDO IMPORT JOB "+again, "DELETE FROM staging", intoStaging(c.write("b.csv", numbered(2, 3))), fromStaging)
	c.refused(importOf(url, "skip_loaded"), "undone", "reload")
}

func TestASecondCopyOfARenumberedTableIsRefused(t *testing.T) {
	const standing = fromStaging + " WITH on_duplicate = 'replace'"
	for _, columns := range []string{"id INT PRIMARY KEY, note TEXT", "id INT, note TEXT", "id INT, note CHAR(1) PRIMARY KEY"} {
		c := connect(t, shared.Get(t), notes, "CREATE TABLE staging ("+columns+")", "INSERT INTO staging VALUES (1, 'a')", fromStaging, standing)
		c.run("UPDATE staging SET id = 2")
		c.refused(standing, "already copied", "reload")
		place := "'" + c.url("backup") + "'"
		c.run("BACKUP TABLE staging TO "+place, "DROP TABLE staging", "RESTORE TABLE "+c.name+".staging FROM "+place)
		c.refused(fromStaging, "already copied", "reload")
		c.run("DELETE FROM t", fromStaging)
	}
}

func TestARenumberedTableDoesNotComeAgainThroughAStagingTable(t *testing.T) {
	const stage = "IMPORT INTO staging FROM TABLE source"
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t", "CREATE TABLE source LIKE t", "INSERT INTO source (id) VALUES (1)")
	c.run(stage, fromStaging, "UPDATE source SET id = 2", "TRUNCATE staging", stage)
	c.refused(fromStaging, "reload")
}

func TestAStandingCopyGoesOnWhileItsSourceKeepsItsKeys(t *testing.T) {
	threeNights := func(key, change string) (err error) {
		c := connect(t, shared.Get(t), notes, "CREATE TABLE staging (id INT "+key+", note TEXT)")
		for night := 0; night < 3 && err == nil; night++ {
			c.run(change, fmt.Sprintf("INSERT INTO staging (id) SELECT %d", night))
			_, err = c.query(fromStaging + " WITH on_duplicate = 'replace'")
		}
		return err
	}
	require.NoError(t, threeNights("PRIMARY KEY", "UPDATE staging SET note = 'x'"))
	knownbug.Open(t, "standing-copy-from-a-written-table-with-no-key-needs-reload", func() error {
		return threeNights("", "DELETE FROM staging")
	})
}

func TestANightlyUpsertFromACleanedStagingTableNeedsNoOption(t *testing.T) {
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging (id INT, note TEXT)")
	stage := func(night int) {
		url := shared.Get(t).WriteFile(fmt.Sprintf("cleaned-%d.csv", night), fmt.Appendf(nil, "id,note\n%d,a\n%d,a\n", night, night+1))
		c.run("DELETE FROM staging", "IMPORT INTO staging FROM '"+url+"'", "UPDATE staging SET note = 'b'")
	}
	stage(1)
	c.run(fromStaging + " WITH on_duplicate = 'replace'")
	stage(2)
	knownbug.Open(t, "nightly-upsert-from-a-cleaned-staging-table-is-refused", func() error {
		_, err := c.query(fromStaging + " WITH on_duplicate = 'replace'")
		return err
	})
}

func TestARemovalIsNotUndoneOnceItsRowsHaveComeBackAndMoved(t *testing.T) {
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", numbered(1, 2))
	c.load(url, "")
	removal := c.load(c.write("wrong.csv", numbered(5, 6)), "replace_where = 'id < 9'")["job_id"]
	c.load(url, "")
	c.run("UPDATE t SET id = 11 WHERE id = 1")
	knownbug.Open(t, "undo-of-a-removal-still-doubles-a-night", func() error {
		if _, err := c.query("UNDO IMPORT JOB " + removal); err == nil {
			return fmt.Errorf("one row became %v", c.lines("SELECT id FROM t"))
		}
		return nil
	})
}

func TestANightThatWasNeverCopiedDoesNotPassForLoaded(t *testing.T) {
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
	url := c.write("a.csv", numbered(1, 2))
	c.run(intoStaging(url), "DELETE FROM staging", intoStaging(c.write("b.csv", numbered(2, 3))), fromStaging)
	knownbug.Open(t, "night-that-was-never-copied-counts-as-loaded", func() error {
		if _, refusal := c.query(importOf(url, "skip_loaded")); refusal == nil && len(c.lines("SELECT id FROM t")) < 2 {
			return errors.New("skip_loaded left out a night that the table never had")
		}
		return nil
	})
}
