//go:build linux

package links

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that pauses for so long keeps its lease, and its link is not to blame.
const starved = 950 * time.Millisecond

func TestStarvedCoordinatorLosesItsJob(t *testing.T) {
	const rows = 60_000
	c := start(t)
	c.writeRows(rows)
	db := c.DB(1)
	_, err := db.Exec("SET GLOBAL bulk_rate_limit = 10000")
	require.NoError(t, err)
	_, err = c.DB(3).Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s' WITH detached", c.URL("part-*.csv")))
	require.NoError(t, err)
	c.stutter(t, starved)
	require.Eventually(t, func() bool { return strings.Contains(c.Log("node-1")+c.Log("node-2"), "coordinating") }, 2*time.Minute, 100*time.Millisecond)

	_, err = db.Exec("SET GLOBAL bulk_rate_limit = DEFAULT")
	require.NoError(t, err)
	c.awaitRows(t, rows)
}

func TestBuildsDoNotWaitForAStarvedWorkersOutput(t *testing.T) {
	const rows = 60_000
	c := start(t)
	c.writeRows(rows)
	held := c.Hook("before-output", "node-3")
	_, err := c.DB(1).Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s' WITH detached", c.URL("part-*.csv")))
	require.NoError(t, err)
	held.Reached()
	c.stutter(t, starved)
	c.awaitRows(t, rows)
}

func (c *cluster) awaitRows(t *testing.T, rows int) {
	db := c.DB(1)
	require.Eventually(t, func() bool {
		var count int
		return db.QueryRow("SELECT COUNT(*) FROM parcels").Scan(&count) == nil && count == rows
	}, 2*time.Minute, 100*time.Millisecond)
}

// Only the node that has a dry run's draft can do its tasks again.
func TestDryRunKeepsTheOutputOfAStarvedNodeThatHasItsDraft(t *testing.T) {
	c := start(t)
	c.writeRows(60_000)
	db := c.DB(1)
	_, err := db.Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s'", c.URL("part-*.csv")))
	require.NoError(t, err)
	drafted, ended := c.Hook("after-draft"), make(chan error, 1)
	go func() {
		_, err := db.Exec(fmt.Sprintf("IMPORT INTO parcels FROM '%s' WITH dry_run, reload, on_duplicate = 'replace'", c.URL("part-*.csv")))
		ended <- err
	}()
	drafted.Reached()
	c.stutter(t, starved)
	require.Eventually(t, func() bool { return strings.Contains(c.Log("meta-1"), `"slow":true`) }, 2*time.Minute, 100*time.Millisecond)
	drafted.Release()
	require.NoError(t, <-ended)
	require.NotContains(t, c.Log("node-1"), "a worker's output is lost; its tasks run again")
}
