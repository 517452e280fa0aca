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

func TestLeaderWithAnIdleLogNoticesItsHungDisk(t *testing.T) {
	needDisks(t)
	c := startCluster(t)
	_, err := c.dbs[0].Exec("CREATE TABLE parcels (id INT PRIMARY KEY)")
	require.NoError(t, err)
	text := []byte("id\n")
	for id := range 1000 {
		text = fmt.Appendln(text, id)
	}
	c.awaitHealth(t)
	thaw, err := c.disks["node-3"].Hang()
	require.NoError(t, err)
	defer func() { require.NoError(t, thaw()) }()
	_, err = c.dbs[0].Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s'", c.WriteFile("parcels.csv", text)))
	require.NoError(t, err)

	require.Eventually(t, func() bool {
		report, err := sqlclient.Status(t.Context(), c.dbs[0])
		return err == nil && strings.HasPrefix(report.Unsafe, "node-3")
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
