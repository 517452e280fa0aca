//go:build linux

package disks

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/testcluster"
)

// loadNoise makes a table of about 400 bytes a row, which do not compress.
func (c *cluster) loadNoise(t *testing.T, table string, rows int) {
	text, noise := bytes.NewBufferString("id,note\n"), rand.NewChaCha8([32]byte{})
	for id, note := 0, make([]byte, 400); id < rows; id++ {
		_, _ = noise.Read(note) // it never fails
		fmt.Fprintf(text, "%d,%x\n", id, note)
	}
	c.exec(t, "CREATE TABLE "+table+" (id INT PRIMARY KEY, note TEXT)")
	c.exec(t, fmt.Sprintf("IMPORT INTO %s FROM '%s'", table, c.WriteFile(table+".csv", text.Bytes())))
	c.exec(t, "CHECK TABLE "+table)
}

func (c *cluster) exec(t *testing.T, statement string) {
	_, err := c.dbs[0].Exec(statement)
	require.NoError(t, err)
}

func TestReplicaThatIsTooFullForAnImportGetsToDropATable(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	c.exec(t, "SET GLOBAL version_retention_seconds = 2")
	c.loadNoise(t, "old", 150_000)
	require.NoError(t, c.disks["node-3"].Fill(80<<20))
	c.loadNoise(t, "tonight", 5000)
	c.exec(t, "DROP TABLE old")
	c.awaitHealth(t)
}

func TestAddedNodeIsAWayOutOfFullDisks(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	c.loadNoise(t, "t", 200_000)
	for _, node := range nodes {
		require.NoError(t, c.disks[node].Fill(46<<20))
	}
	require.Eventually(t, func() bool {
		_, err := c.dbs[0].Exec("REPLACE INTO t VALUES (-1, '')")
		return testcluster.ErrorCode(err) == 1021
	}, time.Minute, 100*time.Millisecond)

	grown, err := local.Up(t.Context(), local.Config{Dir: c.Local.Dir(), Nodes: len(nodes) + 1, Binary: testcluster.Binary(t), Tethered: true})
	require.NoError(t, err)
	c.Local.Members = append(c.Local.Members, grown.Members[len(c.Local.Members):]...)
	c.awaitHealth(t)
	c.exec(t, "REPLACE INTO t VALUES (-1, '')")
}
