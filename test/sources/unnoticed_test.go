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
