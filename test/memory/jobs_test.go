//go:build linux

package memory

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobsOnLongDefaultsStayWithinTheMemory(t *testing.T) {
	const rows, length = 600, 800_000
	w := startWith(t, 256, 1, 1)
	w.fillNumbers(rows)
	w.do(fmt.Sprintf("ALTER TABLE t ADD terms LONGTEXT DEFAULT (REPEAT('x', %d))", length))
	w.do("CREATE TABLE short (id INT PRIMARY KEY, terms CHAR(1))")
	for _, table := range []string{"imported", "copied"} {
		w.do(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, terms LONGTEXT DEFAULT (CONCAT(UUID(), REPEAT('x', %d))))", table, length-36))
	}
	for _, job := range []string{
		"IMPORT INTO t (id, n) FROM '" + w.WriteFile("none.csv", []byte("id,n\n")) + "' WITH replace_where = 'id % 3 = 1 AND terms <> ''old'''",
		"IMPORT INTO short FROM TABLE t WITH max_bad_rows = 1000, ignore_unknown_columns",
		"IMPORT INTO imported FROM '" + w.URL("numbers.csv") + "' WITH ignore_unknown_columns",
		"IMPORT INTO copied (id) FROM TABLE t WITH ignore_unknown_columns",
	} {
		w.do(job)
		w.requirePeakBelow(256, job)
	}
	require.Equal(t, rows*2/3, w.number("SELECT COUNT(*) FROM t WHERE id % 3 <> 1"))
	require.Equal(t, rows*2/3, w.number("SELECT COUNT(*) FROM t"))
	require.Equal(t, rows*length, w.number("SELECT SUM(LENGTH(terms)) FROM imported"))
	require.Equal(t, rows*2/3*length, w.number("SELECT SUM(LENGTH(terms)) FROM copied"))
}

func TestTheMostBadRowsStayWithinTheMemory(t *testing.T) {
	const most = 100_000
	w := startWith(t, 256, 1, 1)
	labels := make([]string, 30)
	for i := range labels {
		labels[i] = fmt.Sprintf("'status number %d'", i)
	}
	w.do("CREATE TABLE e (id INT, status ENUM(" + strings.Join(labels, ", ") + "))")
	load := func(files string) error {
		_, err := w.dbs[0].ExecContext(w.ctx, fmt.Sprintf("IMPORT INTO e FROM '%s' WITH max_bad_rows = %d", w.URL(files), most))
		return err
	}
	w.WriteFile("bad.csv", []byte("id,status\n"+strings.Repeat("1,unknown\n", 20_000_000)))
	require.ErrorContains(t, load("bad.csv"), "one more bad row than max_bad_rows")
	w.requirePeakBelow(256)

	csv := []byte("id,status\n")
	for id := range most {
		csv = fmt.Appendf(csv, "%d,status number 1\n0,%s\n", id, base64.StdEncoding.EncodeToString(noise(48)))
	}
	w.WriteFile("half-0.csv", []byte("id,status\n"+strings.Repeat("1,status number 1\n", 4*most))) // so that the other is not the first task's
	w.WriteFile("half-1.csv", csv)
	require.NoError(t, load("half-*.csv"))
	require.Equal(t, 5*most, w.number("SELECT COUNT(*) FROM e"))
	listed, err := w.dbs[0].QueryContext(w.ctx, "SHOW IMPORT ERRORS 2")
	require.NoError(t, err)
	defer listed.Close()
	n := 0
	for line, cause := 0, ""; listed.Next(); n++ {
		require.NoError(t, listed.Scan(new(string), &line, new(string), &cause))
		require.Equal(t, 2*n+3, line)
		require.Contains(t, cause, "is not a")
	}
	require.NoError(t, listed.Err())
	require.Equal(t, most, n)
	w.requirePeakBelow(256)
}

func TestLongRowsOfOverlappingNightsAreHeldOneAtATime(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	for night := range 16 {
		csv := fmt.Appendf(nil, "id,n,s,u\n%d,0,%x,\n%d,0,%x,\n", night, noise(3*mebibyte), 100+night, noise(3*mebibyte))
		w.do("IMPORT INTO t FROM '" + w.WriteFile(fmt.Sprint(night, ".csv"), csv) + "'")
	}
	require.Equal(t, 32*6*mebibyte, w.number("SELECT SUM(LENGTH(s)) FROM t"))
	w.requirePeakBelow(256)
}
