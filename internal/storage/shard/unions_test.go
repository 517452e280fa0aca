package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/unionfilter"
)

// unitedNights stores the numbers that leave less than 4 when divided by 8, as four nights with a union filter.
func unitedNights(t *testing.T, below int) *rig {
	r := newRig(t)
	for night := range 4 {
		r.linkKeys(below, below/20, func(n int) bool { return n%8 == night })
	}
	r.unite(1)
	return r
}

func (r *rig) unite(want int) {
	require.NoError(r.t, r.UniteFilters(context.Background(), 1))
	require.Len(r.t, r.unions.Of(key("")), want)
	names, err := r.fs.List(r.unions.dir)
	require.NoError(r.t, err)
	require.Len(r.t, names, want)
}

// requireFound stages every 101st number.
func (r *rig) requireFound(below int, stored func(n int) bool) {
	var want []string
	load := r.prepareKeys(below, below, func(n int) bool {
		if n%101 == 0 && stored(n) {
			want = append(want, fmt.Sprintf("%07d", n))
		}
		return n%101 == 0
	})
	keys, err := r.Conflicts(context.Background(), testShard, load.ID(), below)
	require.NoError(r.t, err)
	require.Len(r.t, keys, len(want))
	r.end(load, false)
}

func (r *rig) checkUnions() (denied error) {
	c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Denied: func(err error) { denied = err }})
	require.NoError(r.t, err)
	batches := c.Batches(r.layout(), false)
	for more := true; more; {
		batch, _, err := batches.Next(context.Background())
		require.NoError(r.t, err)
		more = batch != nil
	}
	require.NoError(r.t, c.Close())
	return denied
}

func inFourNights(n int) bool { return n%8 < 4 }

func TestAUnionFindsEveryKeyOfALongLoadAndSparesTheRuns(t *testing.T) {
	const below = 5 * unionfilter.MostPiled / 4
	r := unitedNights(t, below)
	r.requireFound(below, inFourNights)
	isRepeated := func(n int) bool { return n%100_003 == 0 && n%8 < 4 }
	long := r.prepareKeys(2*below, below, func(n int) bool { return n%8 >= 4 || n < below && isRepeated(n) })
	keys, err := r.Conflicts(t.Context(), testShard, long.ID(), below)
	require.NoError(t, err)
	require.Len(t, keys, 7)
	r.end(long, false)
	require.NoError(t, r.checkUnions())

	load := r.prepareKeys(below, below, func(n int) bool { return n%8000 == 5 })
	r.crash() // for an empty cache
	require.Eventually(t, func() bool { return r.Metrics().Table.InitialStatsCollectionComplete }, time.Minute, time.Millisecond, "Pebble reads each file")
	reads := r.countReads()
	require.Empty(t, r.conflicts(load))
	require.Less(t, reads.Load(), int64(10), "the runs have 80 filters")
}

// requireRead reads every 1,001st number by itself.
func (r *rig) requireRead(below int, stored func(n int) bool) {
	for n := 0; n < below; n += 1001 {
		_, found, err := r.Get(context.Background(), r.snapshot(), key(fmt.Sprintf("%07d", n)))
		require.NoError(r.t, err)
		require.Equal(r.t, stored(n), found, n)
	}
}

func TestAReadOfOneKeyOpensOnlyTheRunThatTheUnionNames(t *testing.T) {
	const below = 160_000
	r := unitedNights(t, below)
	require.NoError(t, r.Sync())
	r.crash() // for empty caches
	require.Eventually(t, func() bool { return r.Metrics().Table.InitialStatsCollectionComplete },
		time.Minute, time.Millisecond)
	reads := r.countReads()
	for n := 4; n < below; n += 1000 {
		_, found, err := r.Get(t.Context(), r.snapshot(), key(fmt.Sprintf("%07d", n)))
		require.NoError(t, err)
		require.False(t, found)
	}
	require.Zero(t, reads.Load())
	r.requireRead(below, inFourNights)
}

func TestRunsThatChangeUnderAUnionAreStillFound(t *testing.T) {
	const below = 40_000
	r := unitedNights(t, below)
	r.linkKeys(below, below, func(n int) bool { return n%8 == 4 })
	stored := func(n int) bool { return n%8 <= 4 }
	r.requireFound(below, stored)
	r.unite(2)
	r.collectAll(r.now())
	r.rewriteRuns(mergeSettled)
	r.requireFound(below, stored)
	r.unite(1)

	run := r.shard(testShard).runsOf(string(key("")))[0]
	union, err := r.writeUnion(t.Context(), r.shard(testShard), []*packed.Run{run}, nil, "one")
	require.NoError(t, err)
	require.True(t, union.Covers(run))
	namesake := *run
	namesake.KeySum++
	require.False(t, union.Covers(&namesake), "other keys under its id, count and bounds")
}

func (r *rig) overwrite(path string, change func([]byte) []byte) {
	f, err := r.fs.Open(path)
	require.NoError(r.t, err)
	old, err := io.ReadAll(f)
	require.NoError(r.t, errors.Join(err, f.Close()))
	f, err = r.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	_, err = f.Write(change(old))
	require.NoError(r.t, errors.Join(err, f.Sync(), f.Close()))
}

func TestADamagedUnionHidesNoKeyAndIsMadeAgain(t *testing.T) {
	const below = 40_000
	r := unitedNights(t, below)
	for _, harm := range []func([]byte) []byte{
		func(b []byte) []byte { clear(b[4096:8192]); return b },
		func(b []byte) []byte { b[2000] ^= 1; return b },
		func(b []byte) []byte { return b[:5000] },
	} {
		r.overwrite(r.unions.Of(key(""))[0].Path(), harm)
		r.requireRead(below, inFourNights)
		r.requireFound(below, inFourNights)
		require.Empty(t, r.unions.Of(key("")))
		r.unite(1)
	}
	r.overwrite(r.unions.Of(key(""))[0].Path(), func(b []byte) []byte { return b[:len(b)-1] })
	r.crash()
	r.requireFound(below, inFourNights)
	r.unite(1)
}

func TestAUnionThatIsWholeButWrongIsFoundByTheCheck(t *testing.T) {
	r := unitedNights(t, 40_000)
	union := r.unions.Of(key(""))[0]
	r.overwrite(union.Path(), func([]byte) []byte {
		var file bytes.Buffer
		b := unionfilter.NewBuilder(r.fs, "wrong", 4)
		for range 4 {
			b.Add([]uint64{1}, b.NewGroup())
		}
		require.NoError(t, errors.Join(b.Write(t.Context(), &file, union.Label()), b.Close()))
		return file.Bytes()
	})
	require.NoError(t, r.unions.open(r.fs, r.unions.dir))
	require.ErrorIs(t, r.checkUnions(), packed.ErrFilter)
	r.unite(1)
	require.NoError(t, r.checkUnions())
}

func TestABuildsSlicesAreUnitedOnlyWithLaterLoads(t *testing.T) {
	r := newRig(t)
	for n := range 8 {
		slice := r.claim(true)
		r.stage(slice, map[string]string{fmt.Sprint("a", n): "1", fmt.Sprint("z", n): "1"})
		r.prepare(slice)
		r.end(slice, true)
	}
	r.unite(0)
	for night := range leastUnited {
		load := r.claim(false)
		r.stage(load, map[string]string{fmt.Sprint("b", night): "1", fmt.Sprint("y", night): "1"})
		r.prepare(load)
		r.publish(load)
		r.end(load, true)
	}
	require.NoError(t, r.UniteFilters(t.Context(), 1, testTable))
	require.EqualValues(t, 2*leastUnited, r.unions.Of(key(""))[0].Keys(), "while the build runs")
	r.unite(2)
	require.EqualValues(t, 2*8, r.unions.Of(key(""))[0].Keys())
}

func TestSingleKeysAreFoundThroughAUnionAndWithoutItsFile(t *testing.T) {
	const below = 8000
	r := unitedNights(t, below)
	for range 2 {
		for n := 0; n < below; n += 37 {
			_, found, err := r.Get(t.Context(), r.snapshot(), key(fmt.Sprintf("%07d", n)))
			require.NoError(t, err)
			require.Equal(t, n%8 < 4, found, n)
		}
		require.NoError(t, r.fs.RemoveAll(r.unions.Of(key(""))[0].Path()))
	}
}

func TestADeletedNightIsCheckedWithoutTheOlderRunsButWithTheNewer(t *testing.T) {
	const below = 8000
	r := unitedNights(t, below)
	inFirstNight := func(n int) bool { return n%8 == 0 }
	var names []string
	for n := 0; n < below; n += 8 {
		names = append(names, fmt.Sprintf("%07d", n))
	}
	deletion := r.claim(false)
	r.stageDeletions(deletion, names...)
	r.publishAll(deletion)
	r.importAll(map[string]string{names[7]: "again"})

	require.NoError(t, r.fs.Remove(r.unions.Of(key(""))[0].Path()))
	require.Equal(t, names[7:8], r.conflicts(r.prepareKeys(below, below, inFirstNight)))
	require.Len(t, r.unions.Of(key("")), 1, "a check that had asked it would have missed its file")
}

// A crash or a snapshot can bring back entries that a run had lost, and it may then lose as many others.
// unionsAroundAPurge are of the same runs, before and after one has lost two entries.
func unionsAroundAPurge(t *testing.T) (older, newer *packed.Union, _ []*packed.Run) {
	r := unitedNights(t, 8000)
	older = r.unions.Of(key(""))[0]
	deletion := r.claim(false)
	r.stageDeletions(deletion, "0000008", "0000016")
	r.publishAll(deletion)
	r.collectAll(r.now())
	require.NoError(t, r.purge(t.Context(), r.shard(testShard)))

	runs := r.shard(testShard).runsOf(string(key("")))
	newer, err := r.writeUnion(t.Context(), r.shard(testShard), runs, nil, "newer")
	require.NoError(t, err)
	return older, newer, runs
}

func TestAUnionDoesNotSpeakForARunThatHadLostEntries(t *testing.T) {
	older, newer, runs := unionsAroundAPurge(t)
	covered, rest := newer.Split(runs)
	require.NotEmpty(t, covered)
	require.Len(t, rest, 1)
	require.EqualValues(t, 2, rest[0].Erased)
	require.True(t, older.Covers(rest[0]), "it has every key that the run ever had")
}

func TestManyNightsAreFoundThroughUnionsThatAbsorbEachOther(t *testing.T) {
	const nights, below = 40, 40 * 500
	r := newRig(t)
	for night := range nights {
		r.linkKeys(below, below, func(n int) bool { return n%(nights+1) == night })
		require.NoError(t, r.UniteFilters(t.Context(), 1))
		require.LessOrEqual(t, len(r.unions.Of(key(""))), maxUnions)
	}
	stored := func(n int) bool { return n%(nights+1) < nights }
	r.requireFound(below, stored)
	r.requireRead(below, stored)
	require.NoError(t, r.checkUnions())

	r.crash()
	require.Eventually(t, func() bool { return r.Metrics().Table.InitialStatsCollectionComplete }, time.Minute, time.Millisecond)
	reads := r.countReads()
	_, found, err := r.Get(t.Context(), r.snapshot(), key(fmt.Sprintf("%07d", 7*(nights+1)+nights)))
	require.NoError(t, err)
	require.False(t, found)
	require.Zero(t, reads.Load())
}

func TestADamagedUnionIsNotAbsorbed(t *testing.T) {
	const below = 16_000
	r := unitedNights(t, below)
	r.overwrite(r.unions.Of(key(""))[0].Path(), func(b []byte) []byte { b[2000] ^= 1; return b })
	for night := range 12 {
		r.linkKeys((night+2)*below, below, func(n int) bool { return n == 4+8*night || n >= (night+1)*below })
	}
	r.unite(0)
	r.unite(1)
	r.requireRead(below, func(n int) bool { return n%8 < 4 })
}
