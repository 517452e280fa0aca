package sources_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func gzippedAt(t *testing.T, text string, second int64) string {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.ModTime = time.Unix(second, 0)
	_, err := packer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, packer.Close())
	return packed.String()
}

func TestAFileIsKnownHoweverItIsCompressed(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), generatedKey)
	text, standing := numbered(0, 50), importOf(c.url("in/*"), "skip_loaded")
	c.load(c.write("in/a.csv", text), "")
	require.NoError(t, os.Remove(c.path("in/a.csv")))
	for second := range int64(2) {
		c.refused(importOf(c.write("in/a.csv.gz", gzippedAt(t, text, 1+second)), ""), "already loaded", "skip_loaded")
		require.Equal(t, "0 files, 1 skipped, 0 ignored, 0 rows", fileCounts(c.job("%s", standing)))
	}
	c.write("in/b.csv.gz", gzippedAt(t, text, 9))
	c.refused(standing, "b.csv.gz", "under another name")
	c.requireCount(50)
}

func TestAnotherEditionOfALoadedFileIsRefused(t *testing.T) {
	t.Parallel()
	const header = "id,note\n"
	rows := func(first, end int) string { return strings.TrimPrefix(numbered(first, end), header) }
	for name, edition := range map[string]struct{ name, rows string }{
		"grown":                  {"a.csv", rows(100, 900)},
		"grown and rotated":      {"a.1.csv", rows(100, 900)},
		"grown at its top":       {"a.csv", rows(0, 200)},
		"cut short":              {"a.csv", rows(100, 101)},
		"corrected at both ends": {"a.csv", rows(0, 9) + rows(109, 191) + rows(10, 19)},
		"with other line ends":   {"b.csv", strings.ReplaceAll(rows(100, 200), "\n", "\r\n")},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			c.load(c.write("a.csv", header+rows(100, 200)), "")
			url := c.write(edition.name, header+edition.rows)
			for _, options := range []string{"", "skip_loaded", "dry_run"} {
				c.refused(importOf(url, options), "grown or changed", "replace_where")
			}
			c.load(url, "replace_where = 'id >= 0'")
			require.Equal(t, "1", c.load(url, "skip_loaded")["skipped_files"])
			c.requireCount(strings.Count(edition.rows, "\n"))
		})
	}
}

func TestANameMayBeUsedAgainForOtherRows(t *testing.T) {
	t.Parallel()
	const nights = 20 // more than a name remembers
	c := connect(t, shared.Get(t), keyless)
	for night := range nights {
		c.load(c.write("latest.csv", numbered(10*night, 10*night+10)), "skip_loaded, reused_names")
	}
	require.Equal(t, "1", c.load(c.write("latest.csv", numbered(0, 10)), "skip_loaded")["skipped_files"])
	c.requireCount(10 * nights)
}

func TestAGrownFileAddsItsNewRowsUnderAKeyOfItsOwn(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	for end := 10; end <= 30; end += 10 {
		c.load(c.write("a.csv", numbered(0, end)), "skip_loaded, on_duplicate = 'skip'")
	}
	c.requireCount(30)
	c.run("DELETE FROM t")
	c.refused(importOf(c.write("a.csv", numbered(0, 40)), "skip_loaded"), "grown or changed")
}

func TestAFolderSetsAFileApartOnlyIfItsRowsGetItsValue(t *testing.T) {
	t.Parallel()
	for ending, files := range map[string]struct{ own, lacking string }{
		"csv":   {"id,note\n1,a\n", "id\n2\n"},
		"jsonl": {`{"id": 1, "note": "a"}`, `{"id": 2, "note": "a"}` + "\n" + `{"id": 3}`},
	} {
		t.Run(ending, func(t *testing.T) {
			c := connect(t, shared.Get(t), keyless)
			c.load(c.write("note=5/own."+ending, files.own), "")
			for _, folder := range []string{"archive", "note=6"} {
				c.refused(importOf(c.write(folder+"/own."+ending, files.own), ""), "under another name")
			}
			for _, folder := range []string{"note=5", "note=6"} {
				c.load(c.write(folder+"/lacking."+ending, files.lacking), "")
			}
			c.refused(importOf(c.write("archive/note=6/lacking."+ending, files.lacking), ""), "under another name")
		})
	}
}

func TestTwoCopiesOfAFileInOneImportAreRefused(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{"the same": numbered(0, 9), "half sent": numbered(0, 5)} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, shared.Get(t), generatedKey)
			c.write("a.csv", numbered(0, 9))
			c.write("b.csv", second)
			for _, options := range []string{"", "skip_loaded", "dry_run", "replace_where = 'id >= 0'"} {
				c.refused(importOf(c.url("*.csv"), options), "a.csv and", "b.csv are the same file", "reload")
			}
			c.load(c.url("*.csv"), "reload")
		})
	}
}

func TestMarkLoadedKnowsAFileThatTheTableCouldNotRead(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless, ownRow)
	const former = "id,gone\n1,a\n"
	c.write("in/a.csv", former)
	c.write("in/broken.csv", "id,note\n1,\"a\n")
	c.load(c.url("in/*.csv"), "mark_loaded")
	c.refused(importOf(c.write("b.csv", former), "ignore_unknown_columns"), "under another name")
	c.write("in/broken.csv", "id,note\n1,\"a\n")
	require.Equal(t, "2", c.load(c.url("in/*.csv"), "skip_loaded")["skipped_files"])
}

func TestADeletedNightLoadsAgainWhateverElseHasHappened(t *testing.T) {
	t.Parallel()
	for _, table := range []string{notes, keyless, generatedKey} {
		c := connect(t, shared.Get(t), table)
		for night := range 2 {
			c.write(fmt.Sprint(night, ".csv"), numbered(10*night, 10*night+2))
		}
		place := "'" + c.url("backup") + "'"
		c.run(importOf(c.url("*.csv"), ""), "UPDATE t SET id = id + 100 WHERE id >= 10", "INSERT INTO t (id) VALUES (50)",
			"BACKUP TABLE t TO "+place, "DROP TABLE t", "RESTORE TABLE "+c.name+".t FROM "+place, "DELETE FROM t WHERE id < 10")
		c.load(c.url("0.csv"), "")
		c.refused(importOf(c.url("1.csv"), ""), "already loaded", "reload")
		c.requireCount(5)
	}
}

func TestANightlyStagingTableStopsOnlyANightThatComesAgain(t *testing.T) {
	t.Parallel()
	for table, set := range map[string]string{keyless: "", generatedKey: "", notes: "SET id = id + 100 * RUN"} {
		c := connect(t, shared.Get(t), table, keyedStaging)
		for run, night := range []int{5, 6, 7, 6} {
			url := c.write("tonight.csv", fmt.Sprintf("id,note\n%[1]d0,0\n1,%[1]d\n2,%[1]d\n", night))
			publish := "IMPORT INTO t " + strings.Replace(set, "RUN", fmt.Sprint(run), 1) + " FROM TABLE staging WHERE note > 0 WITH reused_names"
			c.run("DELETE FROM staging", intoStaging(url))
			if run < 3 {
				c.run(publish)
			}
			require.Regexp(t, "already copied|Duplicate", c.refused(publish).Message)
		}
		c.requireCount(6)
	}
}

func TestEachNightsLabelledCopyAttachesUntilALateFileComes(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, keyedStaging)
	copyOf := func(night int) string {
		return fmt.Sprintf(fromStaging+" WHERE id DIV 10 = %[1]d WITH label = '%[1]d'", night)
	}
	for night := range 3 {
		c.run(intoStaging(c.write(fmt.Sprint(night, ".csv"), numbered(10*night, 10*night+2))), copyOf(night))
	}
	c.run(intoStaging(c.write("late.csv", numbered(15, 16))))
	c.refused(copyOf(1), "other rows since")
	for _, night := range []int{0, 2} {
		require.Equal(t, "1", c.job("%s", copyOf(night))["attached"])
	}
}

func TestFilesThatOnlyRepeatAFewRowsMayBeAlikeInOneImport(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	for _, name := range []string{"a.csv", "b.csv"} {
		c.write(name, "id\n1\n1\n1\n2\n")
	}
	require.Equal(t, "8", c.load(c.url("*.csv"), "")["rows"])
	c.refused(importOf(c.write("c.csv", "id\n1\n1\n1\n2\n"), ""), "under another name")
}

func TestAFileIsKnownOnceSetGivesTheValueOfItsFolder(t *testing.T) {
	t.Parallel()
	const rows = "id\n1\n2\n"
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, day INT, hour INT, note TEXT)")
	for _, folder := range []string{"day=1/hour=1", "day=1/hour=2"} {
		c.run("IMPORT INTO t SET note = 'n' FROM '" + c.write(folder+"/a.csv", rows) + "'")
	}
	for folder, set := range map[string]string{"archive": "day = 1, hour = 1", "derived": "day = 1, hour = id DIV 9 + 1", "day=1": "hour = '02'"} {
		for _, options := range []string{"", " WITH skip_loaded"} {
			c.refused("IMPORT INTO t SET "+set+" FROM '"+c.write(folder+"/a.csv", rows)+"'"+options, "under another name", "reload")
		}
	}
	c.requireCount(4)
}
