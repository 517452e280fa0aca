//go:build linux

package memory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// restoring starts one node, and sends it the first lines of a dump.
func restoring(t *testing.T, mebibytes int) *workload {
	w := startWith(t, mebibytes, 1, 4)
	w.dbs[0].SetMaxOpenConns(1)
	w.do("/*!40103 SET @OLD_TIME_ZONE=@@TIME_ZONE */")
	w.do("/*!40014 SET @OLD_UNIQUE_CHECKS=@@UNIQUE_CHECKS, UNIQUE_CHECKS=0 */")
	return w
}

// dumped is an INSERT of 1 MB, as mysqldump writes them.
func dumped(table, row string) (insert string, rows int) {
	text := []byte("INSERT INTO " + table + " VALUES ")
	for ; len(text) < 1_000_000; rows++ {
		text = fmt.Appendf(text, row+",", rows)
	}
	return string(text[:len(text)-1]), rows
}

func TestADumpsInsertOfShortRowsFits(t *testing.T) {
	for name, c := range map[string]struct {
		mebibytes    int
		columns, row string
	}{
		"one column":           {256, "id INT PRIMARY KEY", "(%d)"},
		"past any transaction": {1024, "id INT PRIMARY KEY, s VARCHAR(500)," + listOf(64, "KEY k%d (s)"), "(%d,'" + strings.Repeat("x", 500) + "')"},
	} {
		t.Run(name, func(t *testing.T) {
			w := restoring(t, c.mebibytes)
			w.do("CREATE TABLE r (" + c.columns + ")")
			insert, rows := dumped("r", c.row)
			w.do(insert)
			require.Equal(t, rows, w.number("SELECT ROW_COUNT()"))
			require.Equal(t, rows, w.number("SELECT COUNT(*) FROM r"))
			require.Equal(t, rows-1, w.number("SELECT MAX(id) FROM r"))
			w.requirePeakBelow(c.mebibytes)
		})
	}
}

func TestOnlyARestoresInsertIsStoredInParts(t *testing.T) {
	w := restoring(t, 256)
	w.do("CREATE TABLE r (id INT PRIMARY KEY)")
	insert, rows := dumped("r", "(%d)")
	for _, between := range [][2]string{{"BEGIN", "COMMIT"}, {"/*!40014 SET UNIQUE_CHECKS=@OLD_UNIQUE_CHECKS */", "SET unique_checks = 0"}} {
		w.do(between[0])
		_, err := w.dbs[0].ExecContext(w.ctx, insert)
		require.EqualValues(t, 1038, testcluster.ErrorCode(err), err)
		w.do(between[1])
		require.Zero(t, w.number("SELECT COUNT(*) FROM r"))
	}

	w.do("INSERT INTO r VALUES (?)", rows-1)
	_, err := w.dbs[0].ExecContext(w.ctx, insert)
	require.EqualValues(t, 1062, testcluster.ErrorCode(err), err)
	require.ErrorContains(t, err, fmt.Sprintf("has stored the first %d rows", w.number("SELECT COUNT(*) FROM r")-1))
}

func TestTheLongestRowRestoresWithEveryByteEscaped(t *testing.T) {
	for _, mebibytes := range []int{256, 640} {
		w := restoring(t, mebibytes)
		length := mebibytes*mebibyte/40 - 100
		w.do("INSERT INTO t VALUES (1,0,_binary '" + strings.Repeat(`\0`, length) + "',NULL)")
		require.Equal(t, length, w.number("SELECT LENGTH(s) FROM t"))
		w.requirePeakBelow(mebibytes)
	}
}

func TestADumpReadsWhatLargerNodesImported(t *testing.T) {
	w := start(t, 256)
	w.fillLongest(3)
	w.read(1, 3, "SELECT /*!40001 SQL_NO_CACHE */ id, s, u FROM t ORDER BY id")
	require.Zero(t, w.refused.Load())
	w.requirePeakBelow(256)
}

func TestALongDocumentIsDumpedAndRestored(t *testing.T) {
	w := restoring(t, 256)
	w.do("CREATE TABLE j (id INT PRIMARY KEY, v JSON)")
	document := "[" + strings.Join(numbered(350_000, `{"a": %d}`), ", ") + "]"
	w.do("IMPORT INTO j FROM '" + w.WriteFile("j.jsonl", []byte(`{"id": 1, "v": `+document+"}\n")) + "'")
	w.do("INSERT INTO j VALUES (2,'" + document + "')")
	rows, err := w.dbs[0].QueryContext(w.ctx, "SELECT /*!40001 SQL_NO_CACHE */ * FROM `j`")
	require.NoError(t, err)
	defer rows.Close()
	id := 0
	for dumped := ""; rows.Next(); {
		require.NoError(t, rows.Scan(&id, &dumped))
		require.Zero(t, strings.Compare(document, dumped))
	}
	require.NoError(t, rows.Err())
	require.Equal(t, 2, id)
	w.requirePeakBelow(256)
}

func TestAnImportTakesNoRowThatWouldNotRestore(t *testing.T) {
	w := restoring(t, 256)
	load := func(length int) error {
		url := w.WriteFile("long.csv", []byte("id,n,s,u\n0,0,"+strings.Repeat("x", length)+",\n"))
		_, err := w.dbs[0].ExecContext(w.ctx, "IMPORT INTO t FROM '"+url+"' WITH max_bad_rows = 1")
		return err
	}
	require.ErrorContains(t, load(8*mebibyte), "--memory of 321MiB")
	longest := 256*mebibyte/40 - 100
	require.NoError(t, load(longest))
	w.do("INSERT INTO t VALUES (1,0,'" + strings.Repeat("x", longest) + "',NULL)")
}
