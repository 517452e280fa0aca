package sources_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestALoadedNameWithOtherRowsIsInDoubtWhereNoKeyWouldNotice(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{
		"one row in the middle of both": numbered(1000, 1500) + "250,again\n" + numbered(1500, 2000)[len("id,note\n"):],
		"every row corrected":           "id,note\n0,mended\n1,mended\n",
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			url := c.write("today.csv", numbered(0, 500))
			c.load(url, "")
			c.write("today.csv", second)
			for _, options := range []string{"", "skip_loaded", "dry_run", "label = 'next'"} {
				c.refused(importOf(url, options), "reused_names", "replace_where")
			}
			c.requireCount(500)
			c.run("DELETE FROM t", importOf(url, ""))
		})
	}
}

func TestAFeedThatReusesItsNameKeepsTheRestOfItsGuard(t *testing.T) {
	t.Parallel()
	const days = 20 // more than a name has marks
	c := connect(t, shared.Get(t), generatedKey)
	url := c.url("today.csv")
	for day := range days {
		c.write("today.csv", numbered(10*day, 10*day+10))
		c.run(importOf(url, "reused_names, skip_loaded"), importOf(url, "reused_names, skip_loaded"))
	}
	c.refused(importOf(url, "reused_names"), "already loaded")
	c.write("today.csv", numbered(10*days-5, 10*days+5))
	c.refused(importOf(url, "reused_names"), "grown or changed")
	c.requireCount(10 * days)

	c.run("DELETE FROM t WHERE id >= 10")
	c.refused(importOf(c.write("today.csv", "id\n5\n"), ""), "reused_names")

	removal := c.load(c.write("none.csv", "id\n"), "replace_where = 'id < 10'")["job_id"]
	c.run(importOf(c.write("today.csv", numbered(900, 910)), "reused_names"), "UNDO IMPORT JOB "+removal)
}

func TestAUniqueKeySettlesAReusedName(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT NOT NULL UNIQUE, note TEXT)")
	c.load(c.write("today.csv", numbered(0, 5)), "")
	c.load(c.write("today.csv", numbered(5, 9)), "")
}

func TestAReusedNameIsInDoubtThroughAStagingTable(t *testing.T) {
	t.Parallel()
	const publish = "IMPORT INTO t FROM TABLE staging"
	c := connect(t, shared.Get(t), generatedKey, "CREATE TABLE staging (id INT, note TEXT)")
	stage := func(day int, options string) {
		c.run("DELETE FROM staging", fmt.Sprintf("IMPORT INTO staging FROM '%s' %s", c.write("today.csv", numbered(day, day+1)), options))
	}
	stage(1, "")
	c.run(publish)
	stage(2, "")
	c.refused(publish, "a file of table staging", "reused_names")
	c.run(publish + " WITH reused_names")
	stage(3, "WITH reused_names")
	c.run(publish)
	c.requireCount(3)
}

func TestOnlyOtherValuesOfTheSameFoldersMakeAFileNew(t *testing.T) {
	t.Parallel()
	const table, rows = "CREATE TABLE t (id INT, night INT, zone INT)", "id\n1\n2\n"
	for _, folders := range [][2]string{
		{"night=1", "archive"}, {"archive", "night=1"}, {"night=1", "zone=1"}, {"night=1/zone=1", "night=1"}, {"night=1", "night=1/zone=1"},
	} {
		t.Run(fmt.Sprint(folders), func(t *testing.T) {
			c := connect(t, shared.Get(t), table, "CREATE TABLE staging LIKE t")
			first, second := c.write(folders[0]+"/a.csv", rows), c.write(folders[1]+"/a.csv", rows)
			c.refused(importOf(c.url("**/a.csv"), ""), "the same file")
			c.load(first, "")
			c.refused(importOf(second, ""), "already loaded", "reload")
			c.refused(importOf(second, "skip_loaded"), "already loaded", "reload")
			c.run("IMPORT INTO staging FROM '" + second + "'")
			c.refused("IMPORT INTO t FROM TABLE staging", "already copied")
			c.requireCount(2)
		})
	}
	t.Run("many nights", func(t *testing.T) {
		c := connect(t, shared.Get(t), table)
		for night := range 20 {
			c.load(c.write(fmt.Sprintf("night=%d/a.csv", night), rows), "")
			c.write(fmt.Sprintf("more/night=%d/a.csv", 100+night), rows)
		}
		c.load(c.url("more/*/a.csv"), "")
		c.load(c.write("night=200/a.csv", rows), "")
		c.run("DELETE FROM t WHERE night <> 0")
		c.refused(importOf(c.write("archive/a.csv", rows), ""), "already loaded")
	})
}

func TestAGrownFileIsKnownUnderAnotherNameAndAnotherSet(t *testing.T) {
	t.Parallel()
	for name, feed := range map[string]struct {
		first, second string
		isNew         bool
	}{
		"gained":           {first: "", second: "SET hub = 1"},
		"lost":             {first: "SET hub = 1", second: ""},
		"one more":         {first: "SET hub = 1", second: "SET hub = 1, night = 2"},
		"spelt otherwise":  {first: "SET hub = 1", second: "SET hub = '1'"},
		"another function": {first: "SET note = TRIM(@note)", second: "SET note = UPPER(TRIM(@note))"},
		"another value":    {first: "SET night = 1", second: "SET night = 2, hub = 1", isNew: true},
		"another constant": {first: "SET note = CONCAT('1-', @note)", second: "SET note = CONCAT('2-', @note)", isNew: true},
		"another sum":      {first: "SET night = 1", second: "SET night = 1 + 1", isNew: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note TEXT, hub INT, night INT)")
			c.run(fmt.Sprintf("IMPORT INTO t %s FROM '%s'", feed.first, c.write("a.csv", numbered(0, 9))))
			if second := fmt.Sprintf("IMPORT INTO t %s FROM '%s'", feed.second, c.write("b.csv", numbered(0, 12))); feed.isNew {
				c.run(second)
			} else {
				c.refused(second, "grown or changed")
			}
		})
	}
}

func TestSnapshotsThatBeginAlikeOutlastAChangeOfTheirSet(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note TEXT, hub INT, night INT)")
	snapshot := func(set string, night int) string {
		return fmt.Sprintf("IMPORT INTO t SET "+set+" FROM '%s' WITH ", night, c.write(fmt.Sprint(night, ".csv"), numbered(0, 9+night)))
	}
	c.load(c.write("first.csv", numbered(0, 8)), "")
	c.refused(snapshot("night = %d", 0)+"skip_loaded", "reload")
	c.refused(snapshot("night = %d", 1)+"skip_loaded", "reload")
	c.run(snapshot("night = %d", 1) + "reload")
	for night := 2; night < 20; night++ { // more than a digest has marks
		c.run(snapshot("night = %d", night) + "skip_loaded")
	}
	c.run("DELETE FROM t WHERE night IS NULL", snapshot("hub = 1, night = %d", 20)+"skip_loaded", snapshot("hub = 1, night = %d", 21)+"skip_loaded")
}

func TestAGrownParquetFileIsKnownAfterAMigration(t *testing.T) {
	t.Parallel()
	type row struct {
		Line int64  `parquet:"line"`
		ID   int64  `parquet:"id"`
		Hub  string `parquet:"hub"`
	}
	const options = "ignore_unknown_columns"
	for columns, migration := range map[string]string{
		"line INT, id INT": "ADD hub TEXT", "id INT, hub TEXT": "ADD line INT", "line INT, id INT, hub TEXT": "DROP line",
	} {
		c := connect(t, shared.Get(t), "CREATE TABLE t ("+columns+")")
		file := func(name string, first, count int64) string {
			var rows []row
			for line := range count {
				rows = append(rows, row{line, first + line, "a"})
			}
			return importOf(c.write(name, parquetOf(t, rows)), options)
		}
		c.run(file("a.parquet", 10, 5), file("b.parquet", 20, 5), "ALTER TABLE t "+migration)
		c.refused(file("c.parquet", 10, 7), "grown or changed")
		c.run(file("d.parquet", 30, 5))
	}
}

func TestParquetFeedsThatFillOtherColumnsAreNoEditions(t *testing.T) {
	t.Parallel()
	type heat struct {
		Sensor int64 `parquet:"sensor"`
		Heat   int64 `parquet:"heat"`
	}
	type damp struct {
		Sensor int64 `parquet:"sensor"`
		Damp   int64 `parquet:"damp"`
	}
	type both struct {
		Sensor int64 `parquet:"sensor"`
		Heat   int64 `parquet:"heat"`
		Damp   int64 `parquet:"damp"`
	}
	const table, options = "CREATE TABLE t (sensor INT, heat INT, damp INT)", "ignore_unknown_columns"
	heats, damps := parquetOf(t, []heat{{1, 5}, {2, 6}, {3, 7}, {4, 8}}), parquetOf(t, []damp{{1, 9}, {2, 8}, {3, 7}, {4, 6}})
	wide := []both{{1, 5, 0}, {2, 6, 0}, {3, 7, 0}, {4, 8, 0}, {5, 9, 0}}

	c := connect(t, shared.Get(t), table)
	c.run(importOf(c.write("heat.parquet", heats), ""), importOf(c.write("damp.parquet", damps), ""))
	c.requireCount(8)

	// A file that has gained a field is still an edition, and so is one of which the table takes other fields.
	c.run("TRUNCATE t", importOf(c.url("heat.parquet"), ""))
	c.refused(importOf(c.write("grown.parquet", parquetOf(t, wide)), ""), "grown or changed")
	c.run("TRUNCATE t", "ALTER TABLE t DROP damp", importOf(c.write("wide.parquet", parquetOf(t, wide[:4])), options))
	c.run("ALTER TABLE t DROP heat, ADD damp INT")
	c.refused(importOf(c.url("grown.parquet"), options), "grown or changed")
}

func TestAMendedFileIsKnownByItsLastRowsOnceItsKeysAreGone(t *testing.T) {
	t.Parallel()
	for change, options := range map[string]string{renumber: "", "DELETE FROM t": "skip_loaded"} {
		c := connect(t, shared.Get(t), notes)
		c.run(importOf(c.write("a.csv", numbered(0, 20)), ""), change)
		c.refused(importOf(c.write("b.csv", numbered(1, 20)), options), "grown or changed")
	}
}

func TestANightIsKnownInAnyOrderOnceItsKeysAreGone(t *testing.T) {
	t.Parallel()
	const count = 3000
	type row struct {
		ID   int64  `parquet:"id"`
		Note string `parquet:"note"`
	}
	for suffix, write := range map[string]func([]row) string{
		".parquet": func(rows []row) string { return parquetOf(t, rows) },
		".csv": func(rows []row) string {
			lines := []string{"id,note"}
			for _, r := range rows {
				lines = append(lines, fmt.Sprint(r.ID, ",", r.Note))
			}
			return strings.Join(lines, "\n")
		},
	} {
		night := func(step int64, note string) string {
			rows := make([]row, count)
			for i := range rows {
				rows[i] = row{(int64(i)*step + step/2) % count, note}
			}
			return write(rows)
		}
		for change, options := range map[string]string{"UPDATE t SET id = id + 5000": "", "DELETE FROM t": "skip_loaded"} {
			c := connect(t, shared.Get(t), notes)
			c.run(importOf(c.write("a"+suffix, night(1, "first")), ""), change)
			c.refused(importOf(c.write("b"+suffix, night(77, "first")), options), "grown or changed")
			c.load(c.write("c"+suffix, night(1, "second")), options)
		}
	}
}
