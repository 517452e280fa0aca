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
	const away, like, fill = "RENAME TABLE t TO old", "CREATE TABLE t LIKE old", "INSERT INTO t SELECT * FROM old"
	rebuiltBy := func(statements ...string) func(c *client) string {
		return func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "skip_loaded")
			c.run(append([]string{keyless, night}, statements...)...)
			return night
		}
	}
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
		"rebuilt-table-with-a-key-loads-an-expired-night": func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "skip_loaded")
			c.run(notes, night, importOf(c.write("b.csv", numbered(2, 4)), ""), "DELETE FROM t WHERE id < 2")
			c.run("CREATE TABLE fresh LIKE t", "INSERT INTO fresh SELECT * FROM t", "RENAME TABLE t TO old, fresh TO t")
			return night
		},
		"table-refilled-by-a-query-loads-its-files-twice": func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "skip_loaded")
			c.run(keyless, night, "CREATE TABLE spare LIKE t", "INSERT INTO spare SELECT * FROM t", "TRUNCATE t", "INSERT INTO t SELECT * FROM spare")
			return night
		},
		"table-rebuilt-by-create-as-select-loads-its-files-twice":  rebuiltBy(away, "CREATE TABLE t AS SELECT * FROM old"),
		"table-truncated-during-its-rebuild-loads-its-files-twice": rebuiltBy(away, like, "TRUNCATE t", fill),
		"table-dropped-during-its-rebuild-loads-its-files-twice":   rebuiltBy(away, like, "DROP TABLE t", like, fill),
		"table-rebuilt-after-a-rename-loads-its-files-twice": func(c *client) string {
			night := "IMPORT INTO %s FROM '" + c.write("a.csv", numbered(0, 2)) + "' WITH skip_loaded"
			c.run("CREATE TABLE draft (id INT, note TEXT)", fmt.Sprintf(night, "draft"), "RENAME TABLE draft TO t", away, like, fill)
			return fmt.Sprintf(night, "t")
		},
		"table-filled-after-its-first-import-loads-its-files-twice": func(c *client) string {
			night := rebuiltBy(away, like)(c)
			c.run(importOf(c.write("b.csv", numbered(2, 4)), ""), fill)
			return night
		},
		"table-renamed-to-a-name-just-dropped-loads-its-files-twice": rebuiltBy("CREATE TABLE old LIKE t", "DROP TABLE old", away, like, fill),
		"night-renumbered-through-another-table-loads-twice": func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "")
			c.run(notes, night, "CREATE TABLE spare LIKE t", "INSERT INTO spare SELECT * FROM t", "DELETE FROM t", "INSERT INTO t SELECT id + 100, note FROM spare")
			return night
		},
		"night-renumbered-through-a-subquery-loads-twice": func(c *client) string {
			night := importOf(c.write("a.csv", numbered(0, 2)), "")
			c.run(notes, night, "CREATE TABLE ids (old INT, new INT)", "INSERT INTO ids VALUES (0, 100), (1, 101)")
			c.run("INSERT INTO t SELECT new, (SELECT note FROM t AS was WHERE was.id = old) FROM ids", "DELETE FROM t WHERE id < 100")
			return night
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
