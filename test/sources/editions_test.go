package sources_test

import (
	"fmt"
	"testing"
)

func TestALoadedNameWithOtherRowsIsInDoubtWhereNoKeyWouldNotice(t *testing.T) {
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
	c := connect(t, shared.Get(t), "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT NOT NULL UNIQUE, note TEXT)")
	c.load(c.write("today.csv", numbered(0, 5)), "")
	c.load(c.write("today.csv", numbered(5, 9)), "")
}

func TestAReusedNameIsInDoubtThroughAStagingTable(t *testing.T) {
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
