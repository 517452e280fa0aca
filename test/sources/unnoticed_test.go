package sources_test

import (
	"fmt"
	"slices"
	"testing"

	"bulkhead/test/knownbug"
)

// Each scenario returns an import that stores rows which t still holds, or has deleted on purpose.
func TestRepeatsThatTheGuardStillMisses(t *testing.T) {
	for bug, scenario := range map[string]func(c *client) string{
		"night-renumbered-before-a-rebuild-loads-twice": func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "")
			c.run(notes, night, "UPDATE t SET id = id + 100", createFresh, fillFresh, swapFresh)
			return night
		},
		"undone-file-that-a-query-put-back-loads-twice": func(c *client) string {
			c.run(keyless)
			url := c.write("a.csv", numbered(0, 2))
			job := c.load(url, "")
			c.run("UNDO IMPORT JOB "+job["job_id"], "INSERT INTO t SELECT * FROM t AS OF '"+job["finished"]+"'")
			c.requireCount(2)
			return importOf(url, "")
		},
		"grown-file-under-another-set-loads-twice": func(c *client) string {
			c.run(keyless, importOf(c.write("a.csv", numbered(0, 9)), ""), "ALTER TABLE t ADD hub INT")
			return "IMPORT INTO t SET hub = 1 FROM '" + c.write("b.csv", numbered(0, 12)) + "'"
		},
		"grown-parquet-file-loads-twice-after-a-migration": func(c *client) string {
			type row struct {
				ID  int64  `parquet:"id"`
				Hub string `parquet:"hub"`
			}
			rows := []row{{1, "a"}, {2, "a"}, {3, "a"}, {4, "a"}, {5, "a"}}
			const options = "reused_names, ignore_unknown_columns"
			c.run(keyless, importOf(c.write("a.parquet", parquetOf(t, rows[:4])), options), "ALTER TABLE t ADD hub TEXT")
			return importOf(c.write("a.parquet", parquetOf(t, rows)), options)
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

func TestAQueryThatWasRolledBackHandsOnNoFile(t *testing.T) {
	c := connect(t, shared.Get(t), keyless)
	standing := importOf(c.write("a.csv", numbered(0, 5)), "skip_loaded")
	c.rebuild([]string{standing, createFresh, "BEGIN", fillFresh, "ROLLBACK", swapFresh})
	knownbug.Open(t, "rolled-back-query-hands-on-its-files", func() error {
		_, err := c.query(standing)
		return err
	})
}
