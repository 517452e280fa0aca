package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
)

// costs are an import's, in counts that do not depend on the machine.
type costs struct {
	Requests, Read int64
	Sent           wire.Traffic
}

func costsOfImport(t *testing.T, config Config, files, rowsPerFile int) (spent costs, input int64) {
	spent = Compute(t, config, func(t *testing.T, c *Cluster) costs {
		for f := range files {
			c.WriteFile(fmt.Sprintf("night/%05d.csv", f), nightFile(f, rowsPerFile))
		}
		createTable(t, c)
		db := c.Nodes[0].DB("d")
		require.Zero(t, count(t, db, "SELECT COUNT(*) FROM t"))
		time.Sleep(10 * time.Second)
		before := wire.Sent()
		execute(t, db, "IMPORT INTO t FROM 's3://files/night/*.csv'")
		spent := costs{Sent: wire.Sent().Plus(-1, before)}
		spent.Requests, spent.Read = c.Served()
		require.Equal(t, files*rowsPerFile, count(t, db, "SELECT COUNT(*) FROM t"))
		return spent
	})
	t.Logf("%+v", spent)
	for f := range files {
		input += int64(len(nightFile(f, rowsPerFile)))
	}
	return spent, input
}

// nightFile has keys that do not compress, and take 8 bytes each.
func nightFile(file, rows int) string {
	var text strings.Builder
	text.WriteString("id,tracking\n")
	for row := uint64(file * rows); row < uint64((file+1)*rows); row++ {
		fmt.Fprintf(&text, "%d,T%018d\n", row*0x9e3779b97f4a7c15%(1<<62), row*0xbf58476d1ce4e5b9%(1<<59))
	}
	return text.String()
}

func TestANightReadsEachFileOnceAndSendsLittleBesideItsRows(t *testing.T) {
	t.Parallel()
	const nodes, shards, files, rowsPerFile = 12, 96, 1200, 800
	spent, input := costsOfImport(t, Config{Nodes: nodes, Shards: shards}, files, rowsPerFile)
	require.Equal(t, input, spent.Read)
	require.LessOrEqual(t, spent.Requests, int64(files+40), "besides the files, only the listing")
	require.LessOrEqual(t, spent.Sent.Calls, int64(1800))
	require.LessOrEqual(t, spent.Sent.Messages, int64(9000))
	require.LessOrEqual(t, spent.Sent.Bytes, int64(120*files*rowsPerFile))
}
