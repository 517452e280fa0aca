//go:build linux

package links

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node needs its peers' reports to judge its link, and on their shared connections those wait behind everything else.
func TestNodeJudgesItsLinkThoughItsConnectionsAreBackedUp(t *testing.T) {
	const rows, readers = 60_000, 200
	c := start(t)
	c.writeRows(rows)
	c.importRows(t, rows)
	_, err := c.DB(1).Exec("SET GLOBAL bulk_rate_limit = 10000") // a node looks at its link only during a job
	require.NoError(t, err)
	c.throttle(t, "1mbit")

	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	keepRunning := func(node int, statement string) {
		db := c.DB(node)
		clients.Go(func() {
			for t.Context().Err() == nil {
				_, _ = db.ExecContext(t.Context(), statement) // only its traffic matters
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	for range readers {
		keepRunning(3, "SELECT note FROM parcels ORDER BY id LIMIT 1 OFFSET 1000")
	}
	time.Sleep(3 * time.Second)
	keepRunning(1, "CREATE INDEX by_note ON parcels (note)")
	began := time.Now()
	require.Eventually(t, func() bool { return strings.Contains(c.Log("node-3"), "link is far slower") }, 30*time.Second, 100*time.Millisecond)
	t.Log("judged after", time.Since(began))
}
