package meta

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/test/knownbug"
)

// The two sides of the cut are paused in turn. To the pair that looks like one meta that is down, which they must bear.
func TestMetasThatWereGivenUpBehindACutServeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Stop("node-1")
	behindTheCut := c.connect(catalog.Config{Client: c.config.Client, Dir: t.TempDir(), Metas: c.config.Metas[1:]})
	c.Kill("meta-1")
	c.Pause("meta-2", "meta-3")
	c.Launch("meta-1")
	for _, name := range []string{"meta-2", "meta-3"} {
		require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), name) == nil }, patience, 50*time.Millisecond)
	}
	c.await("the last one goes on alone", func(metas []catalog.MetaStatus) bool { return metas[0].Elected })
	survivors := c.connect(catalog.Config{Client: c.config.Client, Dir: t.TempDir(), Metas: c.config.Metas[:1]})
	require.NoError(t, survivors.CreateDatabase(t.Context(), catalog.Database{Name: "confirmed"}))
	c.Pause("meta-1")
	c.Resume("meta-2", "meta-3")

	knownbug.Open(t, "given-up-metas-make-a-second-catalog", func() error {
		for range 3 {
			if _, view, err := behindTheCut.Now(t.Context()); err == nil {
				if _, found := view.Database("confirmed"); !found {
					return errors.New("they serve a catalog that lacks a confirmed write")
				}
			}
		}
		return nil
	})
}

func (c *cluster) awaitGivenUp(name string, by ...int) {
	c.await(name+" is given up", func(metas []catalog.MetaStatus) bool {
		return !slices.ContainsFunc(by, func(i int) bool { return !metas[i].Quorate || !slices.Contains(metas[i].GivenUp, name) })
	})
}

func TestAMetaThatStartsLaterLearnsOfAGiveUp(t *testing.T) {
	for told, later := range map[string]string{"meta-1": "meta-2", "meta-2": "meta-1"} { // one of them founds the catalog again
		t.Run(told, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3)
			c.Stop("node-1")
			c.Pause("meta-1", "meta-2", "meta-3")
			c.Kill("meta-1", "meta-2", "meta-3")
			c.Launch(told)
			require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-3") == nil }, patience, 50*time.Millisecond)
			c.Launch(later)
			c.awaitGivenUp("meta-3", 0, 1)
		})
	}
}

func TestAGiveUpOutlastsTheReturnOfAMajority(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Stop("node-1")
	c.Kill("meta-3")
	c.Pause("meta-2")
	c.await("there is no leader", func(metas []catalog.MetaStatus) bool { return metas[0].Live && !metas[0].Quorate })
	require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-3") == nil }, patience, 50*time.Millisecond)
	c.Resume("meta-2")
	c.awaitGivenUp("meta-3", 0, 1)
}

func TestAGiveUpThatIsPassedOnLateSparesTheReplacement(t *testing.T) {
	t.Parallel()
	c := start(t, 5)
	others := []string{"meta-2", "meta-3", "meta-4"}
	c.Stop("node-1")
	c.Wipe("meta-5")
	c.Pause(others...)
	c.await("there is no leader", func(metas []catalog.MetaStatus) bool { return metas[0].Live && !metas[0].Quorate })
	giveUp := func() bool { return c.catalog.GiveUpMeta(t.Context(), "meta-5") == nil }
	require.Eventually(t, giveUp, patience, 50*time.Millisecond)
	c.Pause("meta-1")
	c.Resume(others...)
	c.await("one is elected", func(metas []catalog.MetaStatus) bool { return slices.ContainsFunc(metas, isElected) })
	require.Eventually(t, giveUp, patience, 50*time.Millisecond)
	isGivenUp := func(m catalog.MetaStatus) bool { return len(m.GivenUp) > 0 }
	c.Launch("meta-5")
	c.await("the replacement counts", func(metas []catalog.MetaStatus) bool {
		return metas[4].Quorate && !slices.ContainsFunc(metas, isGivenUp)
	})
	c.Kill("meta-5")
	c.Resume("meta-1")
	c.await("meta-1 follows a leader", func(metas []catalog.MetaStatus) bool { return metas[0].Quorate })
	time.Sleep(3 * time.Second) // for it to pass the give-up on
	c.await("nobody is given up", func(metas []catalog.MetaStatus) bool { return !slices.ContainsFunc(metas, isGivenUp) })
}
