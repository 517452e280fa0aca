package sources_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"bulkhead/test/knownbug"
)

// Each scenario returns an import that stores rows which t still holds, or has deleted on purpose.
func TestRepeatsThatTheGuardStillMisses(t *testing.T) {
	for bug, scenario := range map[string]func(c *client) string{
		"renumbered-night-in-another-order-loads-twice": func(c *client) string {
			rows := linesOf(0, 1000, "%d,parcel")
			c.run(notes, importOf(c.write("a.csv", "id,note\n"+strings.Join(rows, "")), ""), "UPDATE t SET id = id + 5000")
			return importOf(c.write("a.csv", "id,note\n"+strings.Join(slices.Concat(rows[70:], rows[:70]), "")), "")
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
		"correction-of-a-row-that-is-renumbered-twice-loads-twice": func(c *client) string {
			correction := importOf(c.write("b.csv", "id,note\n100,mended\n"), "on_duplicate = 'update'")
			c.run(notes, importOf(c.write("a.csv", numbered(0, 1)), ""), "UPDATE t SET id = 100", correction, "UPDATE t SET id = 200")
			return correction
		},
		"undo-doubles-a-file-of-an-emptied-dump": func(c *client) string {
			c.restore(generatedKey, "INSERT INTO t (id, note) VALUES (0, 'parcel 0')")
			removal := c.load(c.write("none.csv", "id\n"), "replace_where = 'id < 10'")["job_id"]
			c.load(c.write("a.csv", numbered(0, 1)), "")
			return "UNDO IMPORT JOB " + removal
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
