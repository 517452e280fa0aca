//go:build linux

package memory

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

// fillNumbers imports rows whose s is a few letters.
func (w *workload) fillNumbers(rows int) {
	csv := []byte("id,n,s,u\n")
	for id := range rows {
		csv = fmt.Appendf(csv, "%d,%d,x%d,\n", id, id*7919%rows, id)
	}
	w.do("IMPORT INTO t FROM '" + w.WriteFile("numbers.csv", csv) + "'")
}

func TestWhatGrowsWithAStatementsRowsIsCounted(t *testing.T) {
	w := start(t, 256)
	w.fillNumbers(20_000)
	for _, aggregate := range []string{"MAX(%s)", "JSON_ARRAYAGG(%s)", "JSON_OBJECTAGG(id, %s)", "GROUP_CONCAT(%s)"} {
		aggregate = fmt.Sprintf(aggregate, "CONCAT(id, SPACE(30000))")
		var groups int
		err := w.dbs[0].QueryRowContext(w.ctx, "SELECT COUNT(a) FROM (SELECT "+aggregate+" a FROM t GROUP BY n) g").Scan(&groups)
		if testcluster.ErrorCode(err) != 1038 {
			require.NoError(t, err)
			require.Equal(t, 20_000, groups)
		}
		w.requirePeakBelow(256, aggregate)
	}
}

func TestAnOrderedGroupConcatKeepsOnlyWhatItShows(t *testing.T) {
	w := start(t, 256)
	w.fillNumbers(20_000)
	var want []string
	for id := 19_999; id > 19_000; id-- {
		want = append(want, fmt.Sprint(id))
	}
	var got string
	require.NoError(t, w.dbs[0].QueryRowContext(w.ctx, "SELECT GROUP_CONCAT(id ORDER BY RPAD(LPAD(id, 6, '0'), 30000, 'x') DESC) FROM t").Scan(&got))
	require.Equal(t, strings.Join(want, ",")[:1024], got)
	w.requirePeakBelow(256)
}

func TestOnlyTheFirstWarningsAreKept(t *testing.T) {
	w := start(t, 256)
	w.fillNumbers(5000)
	w.dbs[0].SetMaxOpenConns(1)
	require.Zero(t, w.number("SELECT COUNT(STR_TO_DATE(s, '%Y-%m-%d')) FROM t"))
	warnings, err := w.dbs[0].QueryContext(w.ctx, "SHOW WARNINGS")
	require.NoError(t, err)
	defer warnings.Close()
	kept := 0
	for warnings.Next() {
		kept++
	}
	require.NoError(t, warnings.Err())
	require.InDelta(t, 1024, kept, 1)
}

func TestASortOfBuiltJSONSpills(t *testing.T) {
	w := start(t, 256)
	w.fillNumbers(20_000)
	rows, err := w.dbs[0].QueryContext(w.ctx, "SELECT JSON_OBJECT('n', n, 'list', JSON_ARRAY(CAST(n / 4 AS DECIMAL(10, 4)), NULL, JSON_ARRAY()), 'pad', SPACE(10000)) j FROM t ORDER BY n")
	require.NoError(t, err)
	defer rows.Close()
	n := 0
	for document := ""; rows.Next(); n++ {
		require.NoError(t, rows.Scan(&document))
		require.Equal(t, fmt.Sprintf(`{"n":%d,"pad":"","list":[%.4f,null,[]]}`, n, float64(n)/4), strings.ReplaceAll(document, " ", ""))
	}
	require.NoError(t, rows.Err())
	require.Equal(t, 20_000, n)
}

// Each shard's log has a Collect that rewrites hundreds of pages, and the node that returns applies them all at once.
func TestANodeCatchesUpWithCollectionsWithinItsMemory(t *testing.T) {
	t.Parallel()
	const shards, rowsEach = 12, 24_000
	w := startWith(t, 256, 3, shards)
	for file := range shards {
		csv := []byte("id,n,s,u\n")
		for row := range rowsEach {
			csv = fmt.Appendf(csv, "%d,0,%s,\n", file*rowsEach+row, base64.StdEncoding.EncodeToString(noise(750)))
		}
		w.WriteFile(fmt.Sprint(file, ".csv"), csv)
	}
	w.do("IMPORT INTO t FROM '" + w.URL("*.csv") + "' WITH binary_format = 'raw'")
	for file := range shards {
		w.do("UPDATE t SET n = 1 WHERE id % 40 = 0 AND id DIV ? = ?", rowsEach, file)
	}
	w.Kill("node-3")
	w.do("SET GLOBAL version_retention_seconds = 2")
	time.Sleep(25 * time.Second)
	w.Restart("node-3")
	time.Sleep(10 * time.Second)
	require.Equal(t, shards*rowsEach/40, w.number("SELECT SUM(n) FROM t"))
	margin.Below(t, w.peakOf(w.Node(3)), 256, "MiB")
}

// The groups take most of the memory before the sort has its first row.
func TestASortSpillsInWhatAGroupingLeaves(t *testing.T) {
	w := startWith(t, 256, 1, 4)
	w.fillNumbers(300_000)
	rows, err := w.dbs[0].QueryContext(w.ctx, "SELECT LPAD(n, 21, 0) k, SUM(id) total FROM t GROUP BY k ORDER BY total")
	require.NoError(t, err)
	defer rows.Close()
	groups, last := 0, -1
	for key, total := "", 0; rows.Next(); groups, last = groups+1, total {
		require.NoError(t, rows.Scan(&key, &total))
		require.Greater(t, total, last)
	}
	require.NoError(t, rows.Err())
	require.Equal(t, 300_000, groups)
}

func TestAnInsertOfGroupsDoesNotWaitForItsOwnWrites(t *testing.T) {
	w := startWith(t, 256, 1, 4)
	w.fillShort(200_000)
	w.do("CREATE TABLE summary (id INT PRIMARY KEY, total INT)")
	const groups = " INTO summary SELECT id, COUNT(*) FROM t GROUP BY id, id + 1"
	w.isTooLarge(w.ctx, "INSERT IGNORE"+groups) // which cannot be a job
	w.do("INSERT" + groups)
	w.requirePeakBelow(256)
}
