package sources_test

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestEndlessInputStaysWithinMemory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads a process's peak memory from /proc")
	}
	const budget = 200 << 20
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

	for node := 1; node <= 3; node++ {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.Node(node).PID))
		require.NoError(t, err)
		peak, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		require.Less(t, peak<<10, budget, "node %d", node)
	}
}
