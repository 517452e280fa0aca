package meta

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/test/knownbug"
)

// giveUpBehindACut has meta-1 go on alone while the others are paused, and returns a client of those.
func (c *cluster) giveUpBehindACut() (behindTheCut *catalog.Catalog) {
	t := c.t
	c.Stop("node-1")
	behindTheCut = c.connect(catalog.Config{Client: c.config.Client, Dir: t.TempDir(), Metas: c.config.Metas[1:]})
	c.Kill("meta-1")
	c.Pause("meta-2", "meta-3")
	c.Launch("meta-1")
	for _, name := range []string{"meta-2", "meta-3"} {
		require.Eventually(t, func() bool { return c.catalog.GiveUpMeta(t.Context(), name) == nil }, patience, 50*time.Millisecond)
	}
	c.await("the last one goes on alone", func(metas []catalog.MetaStatus) bool { return metas[0].Elected })
	survivors := c.connect(catalog.Config{Client: c.config.Client, Dir: t.TempDir(), Metas: c.config.Metas[:1]})
	require.NoError(t, survivors.CreateDatabase(t.Context(), catalog.Database{Name: "confirmed"}))
	return behindTheCut
}

func TestMetasThatWereGivenUpBehindACutStopOnceItHeals(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.giveUpBehindACut()
	c.Resume("meta-2", "meta-3")
	c.await("they have joined it, or wait for the operator", func(metas []catalog.MetaStatus) bool {
		return metas[0].Elected && !slices.ContainsFunc(metas, func(m catalog.MetaStatus) bool {
			return !m.Foreign && !slices.Equal(m.Cluster.Eras, metas[0].Cluster.Eras)
		})
	})
}

// The call is the one that give-up-meta makes once it has failed to reach the meta itself.
func TestAMetaThatOnlyANodeReachesCannotBeGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	c.Kill("meta-3")
	require.Eventually(t, func() bool {
		reached, _ := metarpc.Sight.Call(t.Context(), c.config.Client, c.Member("node-1").Advertise, c.config.Metas[1])
		return reached == "meta-2"
	}, patience, 50*time.Millisecond)
	_, err := metarpc.GiveUp.Call(t.Context(), c.config.Client, c.config.Metas[0], "meta-2")
	require.ErrorContains(t, err, "reaches it")
}

// The two sides of the cut are paused in turn. To the pair that looks like one meta that is down, which they must bear.
func TestMetasThatWereGivenUpBehindACutServeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	behindTheCut := c.giveUpBehindACut()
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
