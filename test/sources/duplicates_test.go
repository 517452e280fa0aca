package sources_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const uniqueNotes = "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200), UNIQUE KEY by_note (note))"

func TestFailedIndexBuildListsItsDuplicates(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	c.load(c.write("a.csv", numbered(0, 5000)), "")
	c.lines("INSERT INTO t SELECT id + 10000, note FROM t WHERE id < 50")
	c.lines("INSERT INTO t SELECT id + 20000, 'parcel 49' FROM t WHERE id < 30")
	failure := c.refused("CREATE UNIQUE INDEX by_note ON t (note)", "Duplicate entry 'parcel 0' for key 't.by_note'", "found 50 duplicate keys:")
	require.EqualValues(t, 1062, failure.Number)
	report := c.errorsOf(failure.Message)
	require.Len(t, strings.Split(report, "\n"), 50)
	for id := range 49 {
		require.Regexp(t, fmt.Sprintf(`'parcel %d' for .* keys ('%[1]d' and '%[2]d'|'%[2]d' and '%[1]d'); duplicate key \d+ of 50`, id, id+10000), report)
	}
	require.Regexp(t, `'parcel 49' for .* keys ('\d+' and ){10}more;`, report)

	c.lines("RENAME TABLE t TO old")
	c.lines(uniqueNotes)
	require.Regexp(t, `\.old\|0\|.*'parcel 7' for .* keys ('7' and '10007'|'10007' and '7');`, c.errorsOf(c.refused(copyOld, "found 50 duplicate keys:").Message))
}

func TestFailedImportListsItsDuplicates(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), uniqueNotes, "INSERT INTO t VALUES (9000, 'parcel 5')")
	c.load(c.write("earlier.csv", numbered(100, 140)), "")
	c.write("night/a.csv", numbered(0, 200)+"bad,row\n")
	c.write("night/b.csv", numbered(160, 200)+"300,parcel 1\n100,other\n")
	for _, options := range []string{"max_bad_rows = 1", "max_bad_rows = 1, dry_run"} {
		// Forty rows are stored and forty repeated, in two indexes. Two more collide by their notes.
		failure := c.refused(importOf(c.url("night/*.csv"), options), "Duplicate entry '100' for key 't.PRIMARY'", "a.csv, line 102 and ", " 162 duplicate keys:")
		require.EqualValues(t, 1062, failure.Number)
		report := c.errorsOf(failure.Message)
		require.Len(t, strings.Split(report, "\n"), 1+80+160+1+2+1)
		for _, want := range []string{
			`a.csv\|202\|id\|"bad"`,
			`a.csv\|7\|.*'parcel 5' .* already has under primary key '9000', in the row with primary key '5'; duplicate key \d+ of 162`,
			`a.csv\|3\|.*'parcel 1' .* primary key '1';`, `b.csv\|42\|.*'parcel 1' .* primary key '300';`, `b.csv\|43\|.*'100' .* already has`,
		} {
			require.Regexp(t, want, report)
		}
	}
	c.requireCount(41)
}

func TestTheListOfDuplicatesHasALimit(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	c.load(c.write("a.csv", numbered(0, 60000)), "")
	for rows, total := range map[int]string{3000: "found 3000 duplicate keys, of which 1000 are listed", 60000: "found at least "} {
		failure := c.refused(importOf(c.write(fmt.Sprint(rows, ".csv"), numbered(0, rows)), ""), total)
		require.Len(t, strings.Split(c.errorsOf(failure.Message), "\n"), 1000)
	}
}
