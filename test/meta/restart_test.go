package meta

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/test/testcluster"
)

func TestEachMetaRestartsOnABadDisk(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	restore := c.oldCopies("meta-1")
	stop := c.busy()

	restore()
	c.Launch("meta-1")
	c.awaitSafe()

	c.Wipe("meta-2")
	c.Launch("meta-2")
	c.awaitSafe()

	c.Kill("meta-3")
	logs, err := filepath.Glob(filepath.Join(c.Member("meta-3").DataDir, "*", "etcd", "member", "wal", "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(logs[0], []byte(strings.Repeat("damage", 1000)), 0o600))
	c.Launch("meta-3")
	c.awaitSafe()
	stop()
	c.requireWhole()
}

// Plain Raft loses the write here: the meta that forgot it and the one that never had it are a majority.
func TestForgetfulMetaAndLaggingMetaElectNobody(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	elected, others := c.awaitSafe()
	forgetful, lagging := others[0], others[1]
	c.Pause(forgetful)
	restore := c.copyDisks(forgetful)
	c.Resume(forgetful)
	c.Kill(lagging)
	c.mustWrite()

	c.Pause(elected)
	restore()
	c.Launch(forgetful, lagging)
	c.requireStopped()
	metas := c.await("both wait", func([]catalog.MetaStatus) bool { return true })
	require.NotEmpty(t, metarpc.Unsafe(metas))

	c.Resume(elected)
	c.requireWhole()
}

func TestTheOneGoodDiskLeads(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"keeps running", "restarts too"} {
		t.Run(survivor, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3)
			restore := c.oldCopies("meta-1")
			c.Kill("meta-2")
			c.mustWrite()
			if survivor == "restarts too" {
				c.Kill("meta-1", "meta-3")
			}
			restore()
			c.Wipe("meta-2")
			c.Launch(c.names...)
			c.requireWhole()
			require.Contains(t, c.Log("meta-3"), "founding the catalog again")
		})
	}
}

func TestKillingAllMetasLosesNoWrite(t *testing.T) {
	t.Parallel()
	for _, metas := range []int{1, 3} {
		c := start(t, metas)
		c.exec("SET GLOBAL version_retention_seconds = 1") // so that kills also land in compactions
		stop := c.busy()
		for round := range 4 {
			c.Kill(c.names...)
			c.Launch(c.names...)
			// The second and third kills land while the metas are finding each other.
			time.Sleep(time.Duration(round) * 450 * time.Millisecond)
		}
		stop()
		c.requireWhole()
		for _, name := range c.names {
			require.NotContains(t, c.Log(name), "damaged")
		}
	}
}

func TestFiveMetasBearOneDownAndOneRestarted(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	elected, others := c.awaitSafe()
	stop := c.busy()
	c.Kill(others[0])
	c.Wipe(elected)
	c.Launch(elected)
	c.await("the restarted one votes", func(metas []catalog.MetaStatus) bool {
		for _, m := range metas {
			if m.Name == elected {
				return m.Quorate
			}
		}
		return false
	})
	c.Kill(others[1])
	c.mustWrite()
	c.Launch(others[0], others[1])
	stop()
	c.requireWhole()
}

func TestGivingUpLostMetas(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	elected, others := c.awaitSafe()
	c.mustWrite()
	require.True(t, fault.Is(c.catalog.GiveUpMeta(t.Context(), others[0]), fault.BadInput), "it is running")

	c.Wipe(others...)
	c.requireStopped()
	require.NoError(t, c.catalog.GiveUpMeta(t.Context(), others[0]))
	c.requireStopped()
	require.NoError(t, c.catalog.GiveUpMeta(t.Context(), others[1]))
	c.requireAlone()

	c.Kill(elected)
	c.Launch(elected)
	c.requireAlone()

	c.Launch(others...)
	c.await("both count again", func(metas []catalog.MetaStatus) bool {
		for _, m := range metas {
			if !m.Quorate || len(m.GivenUp) > 0 {
				return false
			}
		}
		return true
	})
	c.Kill(elected)
	c.mustWrite()
	c.check()
}

// requireAlone is requireWhole for the last meta, which it is not safe to restart.
func (c *cluster) requireAlone() {
	c.t.Helper()
	metas := c.await("it is elected", func(metas []catalog.MetaStatus) bool { return slices.ContainsFunc(metas, isElected) })
	require.Contains(c.t, metarpc.Unsafe(metas), "every meta that remains is needed")
	c.mustWrite()
	c.check()
	c.NewDatabase()
}

func TestStatusCallsNoRestartSafeOnceAllMetasAreNeeded(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	giveUp := func(name string) {
		c.Kill(name)
		c.mustWrite()
		require.NoError(t, c.catalog.GiveUpMeta(t.Context(), name))
	}
	giveUp("meta-5")
	giveUp("meta-4")
	c.awaitSafe()
	giveUp("meta-3")
	out, err := exec.Command(testcluster.Binary(t), "status", "--dir", c.Local.Dir()).CombinedOutput()
	require.Contains(t, string(out), "meta-3 is given up, so every meta that remains is needed", err)
}

func TestCatalogFromOldCopiesIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	restore := c.oldCopies(c.names...)
	c.NewDatabase()
	require.NoError(t, c.catalog.Close())
	restore()
	c.Launch(c.names...)

	// The running node refuses it, and so does a newcomer.
	_, err := c.DB(1).Exec("CREATE DATABASE later")
	require.ErrorContains(t, err, "the catalog is behind")
	old := c.config
	c.config.Dir = t.TempDir()
	_, err = c.tryConnect(c.config)
	require.ErrorContains(t, err, "the catalog is behind")

	// Once that node has forgotten, the newcomer takes the catalog past every revision that was seen.
	c.Wipe("node-1")
	c.Restart("node-1")
	c.catalog = c.connect(c.config)
	for range 50 {
		c.mustWrite()
	}
	_, err = c.tryConnect(old)
	require.ErrorContains(t, err, "the catalog is behind")
}

func TestTotalLossIsAnError(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	db := c.DB(1)
	require.NoError(t, db.Ping())
	c.Wipe(c.names...)
	c.Launch(c.names...)
	require.Eventually(t, func() bool {
		return strings.Contains(c.Log("meta-1"), "the catalog is lost")
	}, patience, 50*time.Millisecond)
	c.requireStopped()
}

func TestANodeThatSleptWhileAnOldCatalogOvertookItRefusesThat(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	restore := c.oldCopies(c.names...)
	c.NewDatabase()
	require.NoError(t, c.catalog.Close())
	restore()
	c.Freeze("node-1")
	c.Launch(c.names...)

	// A newcomer that no node can warn takes the catalog past every revision that the nodes have seen.
	old := c.config
	c.config.Dir = t.TempDir()
	c.catalog = c.connect(c.config)
	for range 50 {
		c.mustWrite()
	}
	c.Resume("node-1")
	_, err := c.DB(1).Exec("CREATE DATABASE later")
	require.ErrorContains(t, err, "the catalog is behind")
	_, err = c.tryConnect(old)
	require.ErrorContains(t, err, "the catalog is behind")
}
