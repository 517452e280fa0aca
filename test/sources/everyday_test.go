package sources_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The guard against repeats must not stand in the way of these.

// stageNight fills a new staging table with some rows of a query and a new file.
func (c *client) stageNight(night int) error {
	c.run("CREATE TABLE stage LIKE manual", "INSERT INTO stage SELECT * FROM manual")
	_, err := c.query("IMPORT INTO stage FROM '" + c.write(fmt.Sprint(night, ".csv"), numbered(10*night, 10*night+5)) + "'")
	return err
}

var manualRows = []string{"CREATE TABLE manual (id INT, note TEXT)", "INSERT INTO manual VALUES (999, '')"}

func TestAStagingTableIsSwappedInByTwoStatements(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string][]string{
		"drop":    {"DROP TABLE t", "RENAME TABLE stage TO t"},
		"renames": {"RENAME TABLE t TO old", "RENAME TABLE stage TO t", "DROP TABLE old"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), keyless)
			c.run(manualRows...)
			for night := range 4 {
				require.NoError(t, c.stageNight(night))
				c.run(swap...)
			}
			c.requireCount(6)
		})
	}
}

func TestAStagingTableThatFirstReplacedNoneIsUsedAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), manualRows...)
	require.NoError(t, c.stageNight(0))
	c.run("RENAME TABLE stage TO t")
	require.NoError(t, c.stageNight(1))
}

func TestARebuildThatFirstDropsItsLastArchiveAsksForItsFiles(t *testing.T) {
	t.Parallel()
	c, standing := expiredFeed(t, keyless)
	for range 2 {
		c.run("DROP TABLE IF EXISTS old", "RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "INSERT INTO t SELECT * FROM old")
		c.refused(standing, "took the name")
		c.run(importOf(c.url("in/*.csv"), "mark_loaded"))
	}
}

func TestOnlyAQueryThatHandsOnRowsOfItsTableBlocksADeletedNight(t *testing.T) {
	t.Parallel()
	for query, blocks := range map[string]bool{
		"SELECT * FROM other o WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = o.id)": false,
		"SELECT * FROM other WHERE id NOT IN (SELECT id FROM t)":                     false,
		"SELECT o.* FROM other o LEFT JOIN t ON t.id = o.id WHERE t.id IS NULL":      false,
		"SELECT MAX(id) + 1, '' FROM t":                                              false,
		"SELECT o.id + t.id, t.note FROM other o, t":                                 true,
		"SELECT id + 100, note FROM (SELECT * FROM t) d":                             true,
		"SELECT id + 100, MAX(note) FROM t GROUP BY id":                              true,
		"SELECT 100 + ROW_NUMBER() OVER (), MAX(note) OVER (PARTITION BY id) FROM t": true,
		"SELECT * FROM other UNION ALL SELECT id + 100, note FROM t":                 true,
		"SELECT * FROM v": true,
		"SELECT id + (SELECT MAX(id) FROM t), id IN (SELECT id FROM t) FROM other":                                                  false,
		"SELECT o.id, (SELECT note FROM t WHERE t.id = o.id - 500) FROM other o":                                                    true,
		"SELECT o.id, MAX((SELECT note FROM t WHERE t.id = o.id - 500)) FROM other o GROUP BY o.id":                                 true,
		"SELECT o.id, x.n FROM other o, LATERAL (SELECT MAX(note) AS n FROM t WHERE t.id = o.id - 500) x":                           true,
		"SELECT x.* FROM t, LATERAL (SELECT t.id + 100 AS a, t.note AS b) x":                                                        true,
		"SELECT j.* FROM t, JSON_TABLE(JSON_OBJECT('a', id + 100, 'b', note), '$' COLUMNS (a INT PATH '$.a', b TEXT PATH '$.b')) j": true,
		"WITH RECURSIVE r AS (SELECT * FROM v UNION ALL SELECT * FROM r WHERE id < 0) SELECT * FROM r":                              true,
	} {
		c := connect(t, shared.Get(t), notes, "CREATE TABLE other LIKE t", "INSERT INTO other VALUES (500, '')", "CREATE VIEW v AS SELECT id + 100 AS id, note FROM t")
		night := importOf(c.write("a.csv", numbered(0, 5)), "")
		c.run(night, "INSERT INTO t "+query, "DELETE FROM t WHERE id < 5")
		if _, err := c.query(night); blocks {
			require.ErrorContains(t, err, "a query has since inserted", query)
		} else {
			require.NoError(t, err, query)
		}
	}
}

func TestALabelAttachesAlthoughItsWhereIsNoLongerRecognized(t *testing.T) {
	t.Parallel()
	const alter = "ALTER TABLE t MODIFY night DECIMAL(9,1)"
	for name, feed := range map[string]struct {
		where                   string
		skips, alters, restores bool
	}{
		"clock":    {where: "night < YEAR(NOW())", restores: true},
		"altered":  {where: "night < 5", alters: true, restores: true},
		"skipping": {where: "night < 5", alters: true, skips: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT PRIMARY KEY, night INT)")
			c.writeAt(-time.Hour, "in/1.csv", "id,night\n1,1\n")
			statement := "IMPORT INTO t FROM '" + c.url("in/*.csv") + "' WHERE " + feed.where + " WITH "
			if feed.skips {
				statement += "skip_loaded, "
				c.run(statement + "label = 'earlier'")
			}
			statement += "label = 'n'"
			if c.run(statement); feed.alters {
				c.run(alter)
			}
			if place := "'" + c.url("backups") + "'"; feed.restores {
				c.run("BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place)
			}
			c.writeAt(time.Hour, "in/2.csv", "id,night\n2,9999\n")
			require.Equal(t, "1", c.job("%s", statement)["attached"])
			c.writeAt(-time.Hour, "in/late.csv", "id,night\n3,1\n")
			c.refused(statement, "has not had")
		})
	}
}

func TestAParquetFileThatDiffersInAnUnreadColumnIsNotSkipped(t *testing.T) {
	t.Parallel()
	type row struct {
		ID  int64 `parquet:"id"`
		Day int64 `parquet:"day"`
	}
	c := connect(t, shared.Get(t), keyless)
	snapshot := func(day int64) string {
		var rows []row
		for id := range int64(12) {
			rows = append(rows, row{id, day})
		}
		return importOf(c.write("today.parquet", parquetOf(t, rows)), "skip_loaded, reused_names, ignore_unknown_columns")
	}
	c.run(snapshot(1))
	c.refused(snapshot(2), "grown or changed")
}

func TestFilesThatOnlyEndAlikeAreNoEditions(t *testing.T) {
	t.Parallel()
	for name, feed := range map[string]struct{ footer, set, rest string }{
		"bad rows": {footer: "page %d,end", rest: "WITH max_bad_rows = 4,"},
		"filtered": {footer: "%d,test", rest: "WHERE note <> 'test' WITH"},
		"hubs":     {footer: "%d,sold out", set: "SET src = SOURCE_FILE()", rest: "WITH"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note TEXT, src TEXT)")
			for n := range 2 {
				c.write(fmt.Sprint(n, ".csv"), numbered(300*n, 300*n+300)+strings.Join(linesOf(9000, 9004, feed.footer), ""))
				c.run(fmt.Sprintf("IMPORT INTO t %s FROM '%s' %s skip_loaded", feed.set, c.url("*.csv"), feed.rest))
			}
		})
	}
}
