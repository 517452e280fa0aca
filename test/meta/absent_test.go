package meta

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
)

func (c *cluster) timesPrepared(name string) int {
	return strings.Count(c.Log(name), "another can restart without the absent ones")
}

// A paused meta stands for one that runs on behind a cut. It is the elected one, and still believes so when it returns.
func TestTheLastMajorityRestartsInTurn(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		metas  int
		paused bool
	}{{3, false}, {3, true}, {5, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c := start(t, test.metas)
			c.Stop("node-1")
			restore := map[string]func(){}
			c.Kill(c.names...)
			for _, name := range c.names {
				restore[name] = c.copyDisks(name)
			}
			c.Launch(c.names...)
			elected, others := c.awaitSafe()
			c.mustWrite()
			left := others[test.metas/2-1:]
			absent := append([]string{elected}, others[:test.metas/2-1]...)
			prepared := c.timesPrepared(left[1])
			if test.paused {
				c.Pause(absent...)
			} else {
				c.Kill(absent...)
			}
			for turn, spoil := range []func(name string){
				func(name string) { restore[name]() }, func(name string) { c.Wipe(name) }, func(string) {},
			} {
				restarted, survivor := left[turn%2], left[1-turn%2]
				require.Eventually(t, func() bool { return c.timesPrepared(survivor) > prepared }, patience, 50*time.Millisecond)
				c.mustWrite()
				c.Kill(restarted)
				prepared = c.timesPrepared(restarted)
				spoil(restarted)
				began := time.Now()
				c.Launch(restarted)
				c.check() // which gives up after 30 s
				t.Logf("the catalog served %v after the restart", time.Since(began))
			}
			c.mustWrite()
			if test.paused {
				c.Resume(absent...)
			} else {
				c.Launch(absent...)
			}
			c.check()
			c.Restart("node-1")
			c.requireWhole()
		})
	}
}

func TestFourOfFiveGoOnAfterAPowerCutThoughOneDiskIsOld(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	restore := c.oldCopies("meta-1")
	c.Pause("meta-2", "meta-3")
	c.mustWrite() // which only meta-4 will have
	c.Pause(c.names...)
	c.Kill(c.names...)
	restore()
	c.Launch("meta-1", "meta-2", "meta-3", "meta-4")
	c.await("one is elected", func(metas []catalog.MetaStatus) bool { return slices.ContainsFunc(metas, isElected) })
	c.check()
	c.mustWrite()
	c.Launch("meta-5")
	c.requireWhole()
}

func TestAMetaThatIsStoppedJustAfterAnotherWasLostComesBack(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	_, others := c.awaitSafe()
	c.Kill(others[0])
	c.mustWrite()
	c.Stop(others[1])
	c.Wipe(others[1])
	c.Launch(others[1])
	c.check()
}
