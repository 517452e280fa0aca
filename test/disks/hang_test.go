//go:build linux

package disks

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
)

// A member whose disk hangs keeps its lease and answers every ping: the slowest member there is.
func TestHungDisk(t *testing.T) {
	runAll(t, []kind{
		{name: "hung: a node", victims: aNode, strike: hangUntilJobSucceeds, bearable: true},
		{name: "hung: a meta", victims: aMeta, strike: hangUntilJobSucceeds, bearable: true},
	})
}

// The node's logs have nothing to write that would show it the fault, and it is deleting a file when that strikes.
func TestIdleLeaderNoticesItsHungDisk(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	text := []byte("id\n")
	for id := range 1000 {
		text = fmt.Appendln(text, id)
	}
	source := c.WriteFile("parcels.csv", text)
	exec := func(format string, args ...any) {
		_, err := c.dbs[0].Exec(fmt.Sprintf(format, args...))
		require.NoError(t, err)
	}
	exec("CREATE TABLE earlier (id INT PRIMARY KEY)")
	exec("CREATE TABLE later (id INT PRIMARY KEY)")
	c.awaitHealth(t)
	exec("IMPORT INTO earlier FROM '%s'", source)
	time.Sleep(2500 * time.Millisecond) // its files have left the log, and go within the next 3 s
	thaw, err := c.disks["node-3"].Hang()
	require.NoError(t, err)
	defer func() { require.NoError(t, thaw()) }()
	time.Sleep(3 * time.Second)

	exec("IMPORT INTO later FROM '%s'", source)
	require.Eventually(t, func() bool {
		report, err := sqlclient.Status(t.Context(), c.dbs[0])
		return err == nil && strings.Contains(report.Unsafe, "node-3")
	}, time.Minute, 100*time.Millisecond)
}

func hangUntilJobSucceeds(t *trial, victims []string) {
	t.t.Log("hanging", victims)
	thaw, err := t.disks[victims[0]].Hang()
	require.NoError(t.t, err)
	defer func() { require.NoError(t.t, thaw()) }()
	t.resume()
	t.awaitEnd()
	t.awaitService()
	t.letGo(3 * time.Second)
}
