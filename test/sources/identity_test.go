package sources_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/stretchr/testify/require"
)

func linesOf(first, end int, format string) (lines []string) {
	for id := first; id < end; id++ {
		lines = append(lines, fmt.Sprintf(format, id)+"\n")
	}
	return lines
}

func TestAnEditionUnderAnotherNameIsFoundByItsOtherRows(t *testing.T) {
	t.Parallel()
	rows := linesOf(0, 300, "%d,parcel")
	reversed := slices.Clone(rows)
	slices.Reverse(reversed)
	for name, edition := range map[string][]string{
		"mended at the top": slices.Concat([]string{"0,mended\n"}, rows[1:]),
		"mended at both":    slices.Concat([]string{"0,mended\n"}, rows[1:299], []string{"299,mended\n"}),
		"sorted anew":       reversed,
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			first, second := c.write("a.csv", "id,note\n"+strings.Join(rows, "")), c.write("b.csv", "id,note\n"+strings.Join(edition, ""))
			c.refused(importOf(c.url("*.csv"), ""), "the same file")
			c.load(first, "")
			c.refused(importOf(second, ""), "grown or changed")
			c.load(c.write("c.csv", numbered(300, 600)), "")
		})
	}
}

func TestSkipLoadedKnowsAnExpiredNightInAnotherOrder(t *testing.T) {
	t.Parallel()
	c, rows := connect(t, shared.Get(t), notes), linesOf(1000, 2000, "%d,parcel")
	standing := func(rows ...[]string) string {
		return importOf(c.write("a.csv", "id,note\n"+strings.Join(slices.Concat(rows...), "")), "skip_loaded")
	}
	c.run(standing(rows), "DELETE FROM t")
	c.refused(standing(rows[70:], rows[:70]), "grown or changed")
	c.run(standing(linesOf(2000, 3000, "%d,parcel")))
}

// In some nights, a row at an end is among those with the least hashes too.
func TestSkipLoadedKnowsEveryExpiredNightInAnotherOrder(t *testing.T) {
	t.Parallel()
	for night := range 30 {
		c, rows := connect(t, shared.Get(t), notes), linesOf(1000*night, 1000*night+1000, "%d,parcel")
		standing := func(rows ...[]string) string {
			return importOf(c.write("a.csv", "id,note\n"+strings.Join(slices.Concat(rows...), "")), "skip_loaded")
		}
		c.run(standing(rows), "DELETE FROM t")
		c.refused(standing(rows[500:], rows[:500]), "grown or changed")
	}
}

func TestNightsOfAFewKindsOfRowAreNoEditions(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	for night := 1; night <= 3; night++ {
		content := "id,note\n"
		for i := range 200 {
			content += fmt.Sprintf("%d,parcel\n", (i+5*night)%20)
		}
		c.load(c.write(fmt.Sprint(night, ".csv"), content), "")
	}
}

func TestAGrownFileIsKnownAfterAMigration(t *testing.T) {
	t.Parallel()
	for name, feed := range map[string]struct{ file, header, row, options, migration string }{
		"added":   {"a.csv", "id,note,hub\n", "%d,parcel,OSL", "ignore_unknown_columns", "ADD hub TEXT"},
		"dropped": {"a.csv", "id,note\n", "%d,parcel", "ignore_unknown_columns", "DROP note"},
		"renamed": {"a.csv", "", "%d,parcel", "header = false", "RENAME COLUMN note TO remark"},
		"json":    {"a.jsonl", "", `{"id": %d, "hub": "OSL"}`, "ignore_unknown_columns", "ADD hub TEXT"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), keyless)
			write := func(first, end int) string {
				return importOf(c.write(feed.file, feed.header+strings.Join(linesOf(first, end, feed.row), "")), "reused_names, "+feed.options)
			}
			c.run(write(0, 20), "ALTER TABLE t "+feed.migration)
			c.refused(write(0, 25), "grown or changed")
			c.run(write(25, 45))
		})
	}
}

func TestOnlyAStoredValueMakesAFileNew(t *testing.T) {
	t.Parallel()
	const table = "CREATE TABLE t (id INT, note TEXT, hub INT)"
	t.Run("a folder that only WHERE reads", func(t *testing.T) {
		c := connect(t, shared.Get(t), table)
		pruning := func(day string) string {
			return importOf(c.write("arrived="+day+"/a.csv", numbered(0, 2)), "") + " WHERE @arrived > 0"
		}
		c.run(pruning("1"))
		c.refused(pruning("2"), "already loaded")
	})
	t.Run("a folder's spelling", func(t *testing.T) {
		c := connect(t, shared.Get(t), table)
		c.load(c.write("hub=07/a.csv", numbered(0, 2)), "")
		c.refused(importOf(c.write("hub=7/a.csv", numbered(0, 2)), ""), "already loaded")
		c.load(c.write("hub=70/a.csv", numbered(0, 2)), "")
	})
	t.Run("the connection", func(t *testing.T) {
		c := connect(t, shared.Get(t), table)
		c.db.SetMaxOpenConns(1)
		setting := func(hub, url string) string { return "IMPORT INTO t SET hub = " + hub + " FROM '" + url + "'" }
		c.run(setting("1", c.write("a.csv", numbered(0, 9))), "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci")
		grown := c.write("b.csv", numbered(0, 12))
		c.refused(setting("1", grown), "grown or changed")
		c.run(setting("2", grown))
	})
	t.Run("an export's number", func(t *testing.T) {
		c := connect(t, shared.Get(t), keyless, "CREATE TABLE u LIKE t", "INSERT INTO u VALUES (1, 'a'), (2, 'b')")
		c.run("EXPORT INTO '"+c.url("out/1")+"' FROM TABLE u", "EXPORT INTO '"+c.url("out/2")+"' FROM TABLE u")
		c.refused(importOf(c.url("out/*/*.csv"), ""), "the same file")
	})
}

func TestAParquetFileThatIsCompressedAgainIsTheLoadedFile(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	type row struct {
		ID   int64  `parquet:"id"`
		Note string `parquet:"note"`
	}
	rows := []row{{1, "a"}}
	for id := range int64(12) {
		rows = append(rows, row{id + 1, "a"})
	}
	write := func(codec compress.Codec) string {
		var file bytes.Buffer
		require.NoError(t, parquet.Write(&file, rows, parquet.Compression(codec)))
		return importOf(c.write("a.parquet", file.String()), "skip_loaded")
	}
	c.run(write(&parquet.Snappy))
	require.Equal(t, "1", c.job("%s", write(&parquet.Zstd))["skipped_files"])
	rows[5].Note = "mended"
	c.refused(write(&parquet.Zstd), "grown or changed")
}

func TestAStandingUpsertOutlastsNewColumns(t *testing.T) {
	t.Parallel()
	for name, feed := range map[string]struct{ before, after string }{
		"by a header": {"t", "t"},
		"by a list":   {"t (note, id)", "t (note, id, hub)"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), notes)
			upsert := func(into string, first int) string {
				return "IMPORT INTO " + into + " FROM '" + c.write("all.csv", numbered(first, first+9)) + "' WITH on_duplicate = 'replace', skip_loaded"
			}
			c.run(upsert(feed.before, 0), "ALTER TABLE t ADD hub INT AFTER id")
			for night := 1; night <= 2; night++ {
				c.run(upsert(feed.after, 2*night+1))
			}
			c.requireCount(14)
		})
	}
}

func TestAStandingWhereOutlastsWhatItDoesNotDependOn(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.db.SetMaxOpenConns(1)
	standing := importOf(c.write("a.csv", numbered(0, 9)), "") + " WHERE id > 2 WITH skip_loaded"
	byText := importOf(c.write("b.csv", numbered(10, 19)), "") + " WHERE LOWER(@note) > 'a' WITH skip_loaded"
	c.run(standing, byText, "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "SET time_zone = '+01:00'")
	require.Equal(t, "1", c.job("%s, ignore_unknown_columns", standing)["skipped_files"])
	c.refused(byText, "another WHERE")
}
