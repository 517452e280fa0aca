package sources_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bulkhead/test/knownbug"
)

// Each scenario returns an import that stores rows which t still holds.
func TestRepeatsThatTheGuardStillMisses(t *testing.T) {
	t.Parallel()
	for bug, scenario := range map[string]func(c *client) string{
		"file-that-shares-only-some-rows-passes-for-new": func(c *client) string {
			c.run(keyless, importOf(c.write("a.csv", numbered(0, 100)), ""))
			return importOf(c.write("b.csv", numbered(50, 900)), "")
		},
		"renumbered-parquet-file-passes-for-new-after-a-migration": func(c *client) string {
			type row struct {
				ID  int64  `parquet:"id"`
				Hub string `parquet:"hub"`
			}
			rows := []row{{1, "a"}, {2, "a"}, {3, "a"}, {4, "a"}, {5, "a"}}
			c.run(notes, importOf(c.write("a.parquet", parquetOf(t, rows[:4])), "ignore_unknown_columns"), renumber, "ALTER TABLE t ADD hub TEXT")
			return importOf(c.write("b.parquet", parquetOf(t, rows)), "")
		},
		"file-passes-for-new-beside-rows-from-an-unrelated-table": func(c *client) string {
			url := c.write("a.csv", numbered(0, 5))
			c.run(keyless, bareStaging, intoStaging(url), "INSERT INTO t SELECT * FROM staging")
			return importOf(url, "")
		},
		"file-passes-for-new-beside-its-exported-rows": func(c *client) string {
			for night := range 3 {
				c.write(fmt.Sprint(night, ".csv"), numbered(100*night, 100*night+100))
			}
			c.run(notes, importOf(c.url("*.csv"), ""), "EXPORT INTO '"+c.url("out")+"' FROM TABLE t", "DROP TABLE t")
			c.run(keyless, importOf(c.url("out/*.csv"), ""))
			return importOf(c.url("1.csv"), "skip_loaded")
		},
		"night-renumbered-before-it-had-a-key-loads-twice": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(0, 5)), "")
			c.run(keyless, load, renumber, "CREATE TABLE fresh (id INT PRIMARY KEY, note TEXT)", fillFresh, swapFresh)
			return load
		},
		"unmarked-file-passes-for-new-after-a-dump": func(c *client) string {
			c.restore(keyless, "INSERT INTO t VALUES (0, 'parcel 0'), (1, 'parcel 1')")
			c.run(importOf(c.writeAt(-time.Hour, "a.csv", numbered(0, 1)), "mark_loaded"))
			return importOf(c.writeAt(time.Hour, "b.csv", numbered(1, 2)), "")
		},
	} {
		t.Run(bug, func(t *testing.T) {
			c := connect(t, shared.Get(t))
			repeat := scenario(c)
			before := c.lines("SELECT COUNT(*) FROM t")
			_, _ = c.query(repeat) // a refusal is as right as to skip the file
			knownbug.Open(t, bug, func() error {
				if after := c.lines("SELECT COUNT(*) FROM t"); !slices.Equal(before, after) {
					return fmt.Errorf("%s rows have become %s", before, after)
				}
				return nil
			})
		})
	}
}
