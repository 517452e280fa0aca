//go:build linux

package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/netns"
)

func TestAZoneCrashesWhileAnotherRunsOnBehindACut(t *testing.T) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 3)
	away, crashing, staying := []string{"node-1", "meta-1"}, []string{"node-2", "meta-2"}, []string{"node-3", "meta-3"}
	db := c.dbOf("node-3")
	execAll(t, db, "CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE)")
	confirmed := 0
	write := func() {
		for range 30 {
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				_, err := db.Exec("REPLACE INTO t VALUES (?, ?)", confirmed, confirmed)
				require.NoError(t, err)
			}, promised, 100*time.Millisecond)
			confirmed++
		}
	}
	c.awaitHealth(t)
	old := t.TempDir()
	c.Kill(crashing...)
	for _, name := range crashing {
		require.NoError(t, os.CopyFS(filepath.Join(old, name), os.DirFS(c.Member(name).DataDir)))
	}
	c.Launch(crashing...)
	c.awaitHealth(t)
	write()

	timesSpared := func() int { return strings.Count(c.Log("meta-3"), `"absent":["meta-1"]`) }
	spared := timesSpared()
	var heals []netns.Undo
	for _, inside := range away {
		for _, outside := range append(crashing, staying...) {
			for _, link := range [][2]string{{inside, outside}, {outside, inside}} {
				heal, err := netns.Drop(netns.All, c.hosts[link[0]], c.hosts[link[1]])
				require.NoError(t, err)
				heals = append(heals, heal)
			}
		}
	}
	for _, disk := range []string{"old", "empty"} {
		write()
		require.Eventually(t, func() bool { return timesSpared() > spared }, promised, 50*time.Millisecond)
		spared = timesSpared()
		c.Wipe(crashing...)
		for _, name := range crashing {
			if disk == "old" {
				require.NoError(t, os.CopyFS(c.Member(name).DataDir, os.DirFS(filepath.Join(old, name))))
			}
		}
		c.Launch(crashing...)
	}
	write()
	for _, heal := range heals {
		require.NoError(t, heal())
	}
	c.awaitHealth(t)
	c.Kill(staying...)
	var rows int
	require.NoError(t, c.dbOf("node-1").QueryRow("SELECT COUNT(*) FROM t").Scan(&rows))
	require.Equal(t, confirmed, rows)
}
