package sources_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

func TestEndlessInputStaysWithinMemory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Memory: "200MiB"})
	c := connect(t, cluster, notes, "SET GLOBAL bulk_workers = 64")
	endless := func(start, repeated string) string {
		return gzipped(t, start) + strings.Repeat(gzipped(t, strings.Repeat(repeated, 4<<20/len(repeated))), 250)
	}
	for name, file := range map[string]struct{ content, cause string }{
		"quote": {endless("id,note\n1,\"", "2,x\n"), "still not closed"},
		"row":   {endless("id,note\n1,", "x"), "longer than 16 MiB"},
		"blank": {endless("id,note\n", strings.Repeat(" ", 999)+"\n"), "expand"},
	} {
		for i := range 40 {
			c.write(fmt.Sprintf("%s-%d.csv.gz", name, i), file.content)
		}
		c.refused(importOf(c.url(name+"-*"), "max_bad_rows = 10"), name+"-", file.cause)
	}
	c.load(c.write("good.csv", numbered(0, 10)), "")
	c.requireCount(10)
	requirePeaksBelow(t, cluster, 200<<20)
}

func TestLongestRowsStayWithinMemory(t *testing.T) {
	for _, mebibytes := range []int{256, 640} {
		t.Run(fmt.Sprint(mebibytes), func(t *testing.T) { importLongestRows(t, mebibytes) })
	}
}

// importLongestRows imports rows of nearly a fortieth of the nodes' memory, which is the most that they take.
func importLongestRows(t *testing.T, mebibytes int) {
	cluster := testcluster.Start(t, testcluster.Options{Memory: fmt.Sprint(mebibytes, "MiB")})
	c := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, k INT, body LONGTEXT)")
	const rows = 24
	noise := make([]byte, base64.StdEncoding.DecodedLen(mebibytes<<20/40-1000))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	body := base64.StdEncoding.EncodeToString(noise)
	for id := range rows {
		c.write(fmt.Sprintf("%d.csv", id), fmt.Sprintf("id,k,body\n%d,1,%s\n", id, body))
	}
	c.load(c.url("*.csv"), "")
	c.lines("CREATE INDEX by_k ON t (k)")
	require.Contains(t, c.lines("CHECK TABLE t")[0], "|OK")
	require.Equal(t, []string{fmt.Sprint(rows * len(body))}, c.lines("SELECT SUM(LENGTH(body)) FROM t"))
	requirePeaksBelow(t, cluster, mebibytes<<20)
}

func TestSelectOfLongRowsStaysWithinMemory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Memory: "256MiB"})
	c := connect(t, cluster, "CREATE TABLE t (id INT PRIMARY KEY, k INT, body LONGTEXT, KEY by_k (k))")
	const rows = 300
	for id := range rows {
		c.write(fmt.Sprintf("%d.csv", id), fmt.Sprintf("id,k,body\n%d,1,%s\n", id, strings.Repeat("x", 1<<20)))
	}
	c.load(c.url("*.csv"), "")
	require.Len(t, c.lines("SELECT * FROM t"), rows)
	require.Len(t, c.lines("SELECT * FROM t FORCE INDEX (by_k) WHERE k = 1"), rows)
	requirePeaksBelow(t, cluster, 256<<20)
}

func requirePeaksBelow(t *testing.T, cluster *testcluster.Cluster, budget int) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("reads a process's peak memory from /proc")
	}
	peak := 0
	for _, node := range cluster.Local.Nodes() {
		peak = max(peak, cluster.PeakMemory(node.Name))
	}
	margin.Below(t, float64(peak)/(1<<20), float64(budget)/(1<<20), "MiB")
}
