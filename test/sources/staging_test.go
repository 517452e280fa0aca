package sources_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const fromStaging = "IMPORT INTO t FROM TABLE staging"

func intoStaging(url string) string { return "IMPORT INTO staging FROM '" + url + "'" }

func TestAStandingImportGoesThroughAStagingTableWithNoKey(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	const stage = "IMPORT INTO staging FROM TABLE source"
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE staging LIKE t", "CREATE TABLE source LIKE t", "INSERT INTO source (id) VALUES (1), (2)")
	c.run(stage+" WHERE id = 1", fromStaging, "TRUNCATE staging", stage+" WHERE id = 2", fromStaging, "TRUNCATE staging", stage)
	c.refused(fromStaging, "reload")
}

func TestATableFromADumpTakesNoUnknownFileThroughAStagingTable(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE staging (id INT, note TEXT)")
	c.db.SetMaxOpenConns(1)
	url := c.write("a.csv", numbered(1, 2))
	c.run("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET UNIQUE_CHECKS = 0", keyless, "INSERT INTO t (id) VALUES (1)", "SET UNIQUE_CHECKS = 1", intoStaging(url))
	c.refused(fromStaging, "does not know which files", "mark_loaded")
	c.run(importOf(url, "mark_loaded"), "TRUNCATE staging", intoStaging(c.write("b.csv", numbered(2, 3))), fromStaging)
}

func TestAnUndoneNightDoesNotPassForLoadedWithTheNextOne(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
	url := c.write("a.csv", numbered(1, 2))
	c.run(intoStaging(url))
	c.run("UNDO IMPORT JOB " + c.job(fromStaging)["job_id"])
	again := c.job(fromStaging)["job_id"]
	c.run(importOf(url, "skip_loaded"), "UNDO IMPORT JOB "+again, "DELETE FROM staging", intoStaging(c.write("b.csv", numbered(2, 3))), fromStaging)
	require.Equal(t, "1", c.load(url, "skip_loaded")["rows"])
}

func TestASecondCopyOfARenumberedTableIsRefused(t *testing.T) {
	t.Parallel()
	const standing = fromStaging + " WITH on_duplicate = 'replace'"
	for _, columns := range []string{"id INT PRIMARY KEY, note TEXT", "id INT, note TEXT", "id INT, note CHAR(1) PRIMARY KEY"} {
		c := connect(t, shared.Get(t), notes, "CREATE TABLE staging ("+columns+")", "INSERT INTO staging VALUES (1, 'a')", fromStaging, standing)
		place := "'" + c.url("backup") + "'"
		c.run("BACKUP TABLE staging TO "+place, "UPDATE staging SET id = 2")
		c.refused(standing, "already copied", "reload")
		c.run("BACKUP TABLE staging TO "+place, "DROP TABLE staging", "RESTORE TABLE "+c.name+".staging FROM "+place)
		c.refused(fromStaging, "already copied", "reload")
		c.run("DELETE FROM t", fromStaging)
	}
}

func TestARenumberedTableDoesNotComeAgainThroughAStagingTable(t *testing.T) {
	t.Parallel()
	const stage = "IMPORT INTO staging FROM TABLE source"
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t", "CREATE TABLE source LIKE t", "INSERT INTO source (id) VALUES (1)")
	c.run(stage, fromStaging, "UPDATE source SET id = 2", "TRUNCATE staging", stage)
	c.refused(fromStaging, "reload")
}

func TestARemovalIsNotUndoneOnceItsRowsHaveComeBackAndMoved(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", numbered(1, 2))
	c.load(url, "")
	removal := c.load(c.write("wrong.csv", numbered(5, 6)), "replace_where = 'id < 9'")["job_id"]
	c.load(url, "")
	c.run("UPDATE t SET id = 11 WHERE id = 1")
	c.refused("UNDO IMPORT JOB "+removal, "holds rows that the job removed again")
}

func TestARemovalIsNotUndoneOnceAQueryHasBroughtItsRowsBack(t *testing.T) {
	t.Parallel()
	for _, table := range []string{keyless, generatedKey, "CREATE TABLE t (k INT AUTO_INCREMENT, id INT, note TEXT, PRIMARY KEY (id, k), KEY (k))"} {
		c := connect(t, shared.Get(t), table, bareStaging)
		url := c.write("a.csv", numbered(1, 3))
		c.run(importOf(url, ""), intoStaging(url))
		undo := "UNDO IMPORT JOB " + c.load(c.write("half.csv", numbered(2, 3)), "replace_where = 'id < 9'")["job_id"]
		c.run("INSERT INTO t (id, note) SELECT id + 10, note FROM staging", "INSERT INTO t (id, note) SELECT * FROM staging WHERE id = 1")
		c.run("ALTER TABLE t ADD hub INT", "UPDATE t SET hub = 1 WHERE id = 1")
		c.refused(undo, "has been inserted since")
		c.run("DELETE FROM t WHERE id = 1", undo)
		require.Equal(t, []string{"1", "2", "11", "12"}, c.lines("SELECT id FROM t ORDER BY id"))
	}
}

func TestARemovalIsUndoneAfterAnotherNightWasLoadedAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.load(c.write("a.csv", numbered(1, 3)), "")
	other := c.write("b.csv", numbered(3, 5))
	c.load(other, "")
	removal := c.load(c.write("wrong.csv", numbered(0, 1)), "replace_where = 'id < 3'")["job_id"]
	c.run(importOf(other, "replace_where = 'id > 2'"), "UNDO IMPORT JOB "+removal)
	require.Equal(t, []string{"1", "2", "3", "4"}, c.lines("SELECT id FROM t ORDER BY id"))
}

func TestANightThatWasNeverCopiedDoesNotPassForLoaded(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"emptied":            {"DELETE FROM staging WHERE id > 0", "inside"},
		"restored":           {"backup", "DELETE FROM staging", "inside", "backup", "DROP TABLE staging", "restore", "skip"},
		"after the next":     {"beyond", "DELETE FROM staging WHERE id < 4"},
		"with nothing to go": {"DELETE FROM staging WHERE id > 0"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
			url := c.write("a.csv", numbered(1, 4))
			named := map[string]string{
				"inside":  intoStaging(c.write("b.csv", numbered(2, 3))),
				"beyond":  intoStaging(c.write("c.csv", numbered(5, 6))),
				"skip":    intoStaging(url) + " WITH skip_loaded",
				"backup":  "BACKUP TABLE staging TO '" + c.url("backup") + "'",
				"restore": "RESTORE TABLE " + c.name + ".staging FROM '" + c.url("backup") + "'",
			}
			c.run(intoStaging(url))
			for _, step := range steps {
				c.run(cmp.Or(named[step], step))
			}
			c.run(fromStaging)
			if _, refusal := c.query(importOf(url, "skip_loaded")); refusal != nil {
				require.Regexp(t, "^Error 1062|never copied", refusal.Error())
				c.load(url, "reload, on_duplicate = 'skip'")
			}
			require.Len(t, c.lines("SELECT id FROM t WHERE id < 4"), 3)
		})
	}
}

func TestADeletedNightStaysLoadedIfItWasCopiedOrItsTableIsReplaced(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE staging LIKE t")
	for night := range 3 {
		c.run("DELETE FROM staging", intoStaging(c.write(fmt.Sprint(night, ".csv"), numbered(night, night+1))), fromStaging)
	}
	require.Equal(t, "0", c.load(c.url("*.csv"), "skip_loaded")["rows"])
	c.load(c.write("3.csv", numbered(3, 4)), "")
	c.run("DELETE FROM t WHERE id IN (0, 3)")
	for range 2 {
		c.run("CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh, "DROP TABLE old")
		require.Equal(t, "0", c.load(c.url("*.csv"), "skip_loaded")["rows"])
	}
}

func TestANightThatLeftFromAmongAnothersKeysDoesNotPassForLoaded(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"", "INSERT INTO staging (id) VALUES (2)"} {
		c := connect(t, shared.Get(t), notes, keyedStaging)
		url := c.write("a.csv", "id\n1\n3\n")
		c.run(intoStaging(url), cmp.Or(other, intoStaging(c.write("b.csv", "id\n2\n"))), "DELETE FROM staging WHERE id <> 2", fromStaging)
		c.load(url, "skip_loaded")
		c.requireCount(3)
	}
}

func TestANightWhoseKeysAreUnknownDoesNotPassForLoaded(t *testing.T) {
	t.Parallel()
	for _, steps := range [][]string{{"both"}, {"first", "second", "UPDATE staging SET id = 4 WHERE id = 3"}} {
		c := connect(t, shared.Get(t), notes, keyedStaging)
		url := c.write("a.csv", numbered(1, 3))
		named := map[string]string{"first": intoStaging(url), "second": intoStaging(c.write("b.csv", numbered(3, 4))), "both": intoStaging(c.url("*.csv"))}
		for _, step := range append(steps, "DELETE FROM staging WHERE id < 3", fromStaging) {
			c.run(cmp.Or(named[step], step))
		}
		if _, refusal := c.query(importOf(url, "skip_loaded")); refusal != nil {
			require.ErrorContains(t, refusal, "never copied")
			c.load(url, "")
		}
		c.requireCount(3)
	}
}

func TestANightThatItsStagingTableHasCleanedStaysLoaded(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 100)
	for _, staging := range []string{keyedStaging, bareStaging, numberedStaging, "CREATE TABLE staging (id INT, note VARCHAR(100), PRIMARY KEY (note, id))"} {
		for _, bad := range []string{"id < 255", "id > 253", "id = 254"} {
			c := connect(t, shared.Get(t), notes, staging)
			url := c.write("a.csv", fmt.Sprintf("id,note\n253,%[1]s\n254,%[1]s\n255,%[1]s\n", long))
			c.run(intoStaging(url), "DELETE FROM staging WHERE "+bad, upsert)
			require.Equal(t, "0", c.load(url, "skip_loaded")["rows"])
		}
	}
}

func TestSkipLoadedLoadsADeletedNightOfWhichACopyBroughtNoRow(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE staging LIKE t")
	url := c.write("a.csv", numbered(0, 2))
	standing := importOf(url, "skip_loaded")
	c.run(intoStaging(url), "DELETE FROM staging", fromStaging, standing, standing)
	c.requireCount(2)
	c.run("DELETE FROM t", "CREATE TABLE fresh LIKE t", copyToFresh, swapInFresh, standing)
	c.requireCount(0)
}

func TestARemovalIsNotUndoneOnceAClientHasInsertedItsRowsAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.load(c.write("a.csv", numbered(1, 2)), "")
	undo := "UNDO IMPORT JOB " + c.load(c.write("wrong.csv", numbered(5, 6)), "replace_where = 'id < 9'")["job_id"]
	c.run("INSERT INTO t VALUES (1, 'parcel 1')")
	c.refused(undo, "has been inserted since", "reload")
}

func TestARepairOfANewNightDoesNotStopItsCopy(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging)
	c.run(intoStaging(c.write("a.csv", numbered(1, 2))), fromStaging, "DELETE FROM staging", intoStaging(c.write("b.csv", numbered(2, 4))), "SELECT SLEEP(0.2)")
	then := c.lines("SELECT CAST(NOW(6) AS CHAR)")[0]
	c.run("SELECT SLEEP(0.2)", "DELETE FROM staging WHERE id = 2", "INSERT INTO staging SELECT * FROM staging AS OF TIMESTAMP '"+then+"' WHERE id = 2", fromStaging)
	c.requireCount(3)
}

func TestADeletedNightComesBackThroughAStagingTableWithNoKey(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, bareStaging)
	url := c.write("a.csv", "id\n1\n3\n")
	c.run(importOf(url, ""), "INSERT INTO t (id) VALUES (2)", "DELETE FROM t WHERE id <> 2", intoStaging(url))
	c.run(fromStaging)
	c.requireCount(3)
}

func TestARemovalIsUndoneAfterAQueryAndAnotherNightsReload(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	other := c.write("b.csv", numbered(3, 5))
	c.run(importOf(c.write("a.csv", numbered(1, 3)), ""), importOf(other, ""), "INSERT INTO t (id) SELECT 9")
	removal := c.load(c.write("wrong.csv", numbered(0, 1)), "replace_where = 'id < 3'")["job_id"]
	c.load(other, "replace_where = 'id > 2'")
	c.run("UNDO IMPORT JOB " + removal)
	c.requireCount(4)
}

func TestACopyOfAnEmptyTableKeepsItsMarkedFilesUnderItsName(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, "CREATE TABLE staging LIKE t")
	url := c.write("a.csv", numbered(0, 2))
	c.run(intoStaging(url)+" WITH mark_loaded", fromStaging, "RENAME TABLE staging TO old, t TO staging")
	require.Equal(t, "0", c.job("%s WITH skip_loaded", intoStaging(url))["rows"])
}

func TestACopyOfAnEmptiedTableDoesNotVouchForItsMarkedNight(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging, "INSERT INTO staging (id) VALUES (0), (1)")
	url := c.write("a.csv", numbered(0, 2))
	c.run(intoStaging(url)+" WITH mark_loaded", "DELETE FROM staging WHERE id < 2", fromStaging, importOf(url, "skip_loaded"))
	c.requireCount(2)
}

func TestASecondCopyDoesNotVouchForANightWhoseFirstWasUndone(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ key, change, options string }{
		"an update": {"note", "UPDATE staging SET id = 9 WHERE id = 3", ""},
		"a query":   {"id", "INSERT INTO staging SELECT 9, 'other'", " WITH reload"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note VARCHAR(20), PRIMARY KEY ("+test.key+"))",
				"CREATE TABLE staging (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(20) NOT NULL UNIQUE)")
			url, place := c.write("a.csv", numbered(1, 3)), "'"+c.url("backup")+"'"
			c.run(intoStaging(url))
			undo := "UNDO IMPORT JOB " + c.job(fromStaging)["job_id"]
			c.run(intoStaging(c.write("b.csv", numbered(3, 5))), "DELETE FROM staging WHERE id < 3", test.change, fromStaging+test.options, undo)
			require.Equal(t, "2", c.load(url, "skip_loaded, dry_run")["rows"])
			c.run("BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
			require.Equal(t, "2", c.load(url, "skip_loaded")["rows"])
			require.Equal(t, "0", c.load(c.url("*.csv"), "skip_loaded")["rows"])
		})
	}
}

func TestARenumberingInAStagingTableStopsNoRepairOfAnEarlierNight(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging)
	earlier, renumbered := c.write("a.csv", numbered(1, 3)), c.write("b.csv", numbered(3, 5))
	c.run(intoStaging(earlier), fromStaging, "DELETE FROM staging", intoStaging(renumbered), "UPDATE staging SET id = id + 10", fromStaging)
	c.load(earlier, "on_duplicate = 'replace'")
	c.run("DELETE FROM staging", "INSERT INTO staging (id) VALUES (3), (4)", fromStaging)
	c.refused(importOf(renumbered, "on_duplicate = 'replace'"), "already loaded", "reload")
}
