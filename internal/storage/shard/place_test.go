package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// unlinked returns a published load of one entry, of which the shard has not heard the outcome.
func (r *rig) unlinked(name, value string) *Load {
	load := r.claim(false)
	r.stage(load, map[string]string{name: value})
	r.prepare(load)
	r.publish(load)
	return load
}

func (r *rig) prepareShared(name string) *Load {
	load := r.claim(false)
	load.Shared, load.Job = true, uint64(load.Version)
	r.stage(load, map[string]string{name: "1"})
	r.prepare(load)
	return load
}

func (r *rig) endShared(load *Load) {
	published := r.claim(false)
	r.publish(published)
	r.do(Command{End: &End{Load: load.ID(), Published: true, Version: published.Version}})
}

func TestPlacedRunsAreListedOnlyByTheLink(t *testing.T) {
	for name, between := range map[string]func(*rig){
		"nothing": func(*rig) {}, "a crash": (*rig).crash, "a snapshot": (*rig).reinstall,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			load := r.unlinked("a", "1")
			require.NoError(t, r.Place(testShard, load.ID()))
			between(r)
			require.Empty(t, r.lanes())

			require.NoError(t, r.fs.Remove(r.path(testShard, load.Files[0].File)))
			ingests := r.Metrics().Ingest.Count
			r.end(load, true)
			require.NoError(t, r.Place(testShard, load.ID()), "one that comes too late")
			require.Equal(t, ingests, r.Metrics().Ingest.Count)
			require.NoError(t, r.Sync())
			between(r)
			r.sees(r.snapshot(), "a=1")
			require.Zero(t, r.count(kindSpan(testShard, kindPlaced)))
		})
	}
}

func TestPlacedRunsGoIfTheirLoadIsGivenUp(t *testing.T) {
	r := newRig(t)
	load := r.unlinked("a", "1")
	require.NoError(t, r.Place(testShard, load.ID()))
	r.crash()
	r.end(load, false)
	require.NoError(t, r.Sync())
	r.crash()
	r.sees(r.snapshot())
	require.Zero(t, r.count(dataSpan(testShard).packed()))
}

func TestStatementsPassALoadThatIsBeingPlaced(t *testing.T) {
	r := newRig(t)
	r.importAll(map[string]string{"gone": "1", "kept": "1"})
	load := r.claim(false)
	load.Shared = true
	r.stage(load, map[string]string{"new": "1"})
	r.stageDeletions(load, "gone")
	r.prepare(load)
	published := r.claim(false)
	r.publish(published)

	held, release, placed := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	hold := func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && r.onDisk.Swap(nil) != nil {
			close(held)
			<-release
		}
		return nil
	}
	r.onDisk.Store(&hold)
	go func() { placed <- r.Place(testShard, load.ID()) }()
	<-held
	r.write(put("written", "2"))
	for name, blocked := range map[string]bool{"kept": false, "written": false, "gone": true, "new": true} {
		_, found, err := r.Get(t.Context(), r.snapshot(), key(name))
		if blocked {
			require.Equal(t, load.ID(), *r.blocked(err).Load, name)
		} else {
			require.True(t, found, "%s: %v", name, err)
		}
	}
	close(release)
	r.do(Command{End: &End{Load: load.ID(), Published: true, Version: published.Version}})
	require.NoError(t, <-placed)
	r.sees(r.snapshot(), "kept=1", "new=1", "written=2")
}

// The placed run's keys lie between those of the runs that go.
func TestARewriteSparesAPlacedRun(t *testing.T) {
	for _, placedFirst := range []bool{true, false} {
		r := newRig(t)
		r.endShared(r.prepareShared("a"))
		long := r.prepareShared("b")
		r.endShared(r.prepareShared("c"))
		r.endShared(r.prepareShared("d"))
		if placedFirst {
			require.NoError(t, r.Place(testShard, long.ID()))
		}
		r.unpackAll()
		require.Empty(t, r.lanes())
		require.NoError(t, r.Place(testShard, long.ID()))
		require.NoError(t, r.Reclaim(t.Context()))

		require.NotZero(t, r.count(dataSpan(testShard).packed()))
		r.endShared(long)
		r.sees(r.snapshot(), "a=1", "b=1", "c=1", "d=1")
	}
}

func TestALinkAmongMergedBatchesDoesNotFlush(t *testing.T) {
	r := newRig(t)
	r.endShared(r.prepareShared("a"))
	long := r.prepareShared("b")
	for name := 'c'; name < 'c'+2*maxTinyRuns; name++ {
		r.endShared(r.prepareShared(string(name)))
	}
	require.NoError(t, r.db.Flush())
	flushes := r.Metrics().Flush.Count
	require.NoError(t, r.MergeSmallRuns(t.Context()))
	require.Less(t, len(r.lanes()[0]), maxTinyRuns)
	r.endShared(long)
	require.Equal(t, flushes, r.Metrics().Flush.Count)
}
