package meta

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/test/testcluster"
)

// startWithSpares makes a cluster of so many metas, beside stopped ones with empty folders that make up five.
func startWithSpares(t *testing.T, metas int) *cluster {
	c := start(t, 5)
	c.Stop("node-1")
	for _, name := range slices.Backward(c.names[metas:]) {
		c.mustChange("remove-meta", name)
		c.Wipe(name)
		c.names = c.names[:len(c.names)-1]
	}
	c.Restart("node-1")
	c.requireMetas(c.names...)
	return c
}

func (c *cluster) change(args ...string) (string, error) {
	out, err := exec.Command(testcluster.Binary(c.t), append(args, "--dir", c.Local.Dir())...).CombinedOutput()
	return string(out), err
}

// mustChange leaves the flags with which the test starts metas as they are, and so out of date.
func (c *cluster) mustChange(args ...string) {
	c.t.Helper()
	out, err := c.change(args...)
	require.NoError(c.t, err, out)
}

func (c *cluster) add(name string) {
	c.mustChange("add-meta", name+"="+c.Member(name).Advertise)
}

// isAtRest allows the one reason that two metas always have against a restart.
func isAtRest(metas []catalog.MetaStatus) bool {
	reason := metarpc.Unsafe(metas)
	return reason == "" && len(metas) != 2 || strings.HasPrefix(reason, "there are two metas")
}

func (c *cluster) requireMetas(names ...string) {
	c.t.Helper()
	c.names = names
	c.await(fmt.Sprint("the metas are ", names), func(metas []catalog.MetaStatus) bool {
		return isAtRest(metas) && slices.EqualFunc(metas, names, func(m catalog.MetaStatus, name string) bool {
			return m.Name == name && m.Quorate && len(m.GivenUp) == 0
		})
	})
	c.mustWrite()
}

func TestEveryMetaIsReplacedWhileTheCatalogServes(t *testing.T) {
	t.Parallel()
	c := startWithSpares(t, 3)
	restoreOld := c.snapshotDisk("meta-3")
	stop := c.busy()
	c.Launch("meta-4") // before it is added
	c.add("meta-4")
	c.requireMetas("meta-1", "meta-2", "meta-3", "meta-4")
	c.add("meta-5")
	status, _ := c.change("status")
	require.Contains(t, status, "meta-5 was added, and does not run yet")
	c.Kill("meta-2")
	c.mustChange("remove-meta", "meta-2")
	c.Launch("meta-5")
	c.requireMetas("meta-1", "meta-3", "meta-4", "meta-5")
	c.mustChange("remove-meta", "meta-1")
	c.requireMetas("meta-3", "meta-4", "meta-5")
	t.Log("the longest wait for a timestamp:", stop())

	// The removed ones run, and with an old disk would be all of the metas that they know.
	c.Kill("meta-1", "meta-3", "meta-4", "meta-5")
	restoreOld()
	c.Launch("meta-1", "meta-2", "meta-3", "meta-4", "meta-5")
	c.requireMetas("meta-3", "meta-4", "meta-5")
	c.Kill("meta-3")
	c.check()
	c.NewDatabase()
}

func TestALoneMetaGrowsToThree(t *testing.T) {
	t.Parallel()
	c := startWithSpares(t, 1)
	out, err := c.change("remove-meta", "meta-1")
	require.ErrorContains(t, fmt.Errorf("%w: %s", err, out), "is the last one")
	c.Restart("meta-1") // now without a port for Raft
	stop := c.busy()
	for _, name := range []string{"meta-2", "meta-3"} {
		c.add(name)
		c.mustWrite()
		c.Launch(name)
		c.requireMetas(append(c.names, name)...)
	}
	c.Wipe("meta-1")
	stop()
	c.NewDatabase()
}

func TestALostMetaIsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	moved := c.Member("meta-3")
	elsewhere := "127.0.0.9" + moved.Advertise[len("127.0.0.1"):]
	for _, refused := range [][]string{
		{"add-meta", "meta-3=" + elsewhere}, {"add-meta", "meta-4=" + moved.Advertise}, {"add-meta", "meta-4=nowhere"},
		{"add-meta", "meta-4"}, {"remove-meta", "meta-4"},
	} {
		_, err := c.change(refused...)
		require.Error(t, err, refused)
	}
	c.Wipe("meta-3")
	c.mustWrite()
	out, _ := c.change("remove-meta", "meta-2")
	require.Contains(t, out, "only 1 of 2 metas would work")
	c.mustChange("give-up-meta", "meta-3", "--yes")
	moved.Listen, moved.Advertise = elsewhere, elsewhere
	c.Launch("meta-3")
	c.requireMetas(c.names...)
	c.Kill("meta-1")
	c.check()
	c.NewDatabase()
}

func TestAChangeOfTheMetasIsAudited(t *testing.T) {
	c := start(t, 3)
	c.mustChange("remove-meta", "meta-3")
	require.Regexp(t, `"statement ended".*"log":"audit".*"from":"127\.[^"]+","statement":"remove-meta meta-3","error":0`,
		c.Log("meta-1")+c.Log("meta-2")+c.Log("meta-3"))
}
