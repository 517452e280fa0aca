package shard

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/packed"
)

// longRun is one load that is long enough to be read from its file.
type longRun struct {
	*rig
	names   []string
	entries map[string]string
}

func newLongRun(t *testing.T) longRun { return newRunOf(t, 40_000) }

func newRunOf(t *testing.T, entries int) longRun {
	l := longRun{rig: newRig(t), entries: map[string]string{}}
	random := rand.New(rand.NewPCG(1, 2))
	for range entries {
		l.entries[fmt.Sprintf("%016x", random.Uint64())] = fmt.Sprint(random.Uint64())
	}
	l.names = slices.Sorted(maps.Keys(l.entries))
	l.importAll(l.entries)
	return l
}

func (l longRun) purgeEvery(step, from, to int) {
	var gone []string
	for i := from; i < to; i += step {
		if l.entries[l.names[i]] != "" {
			gone = append(gone, l.names[i])
			delete(l.entries, l.names[i])
		}
	}
	load := l.claim(false)
	l.stageDeletions(load, gone...)
	l.prepare(load)
	l.publish(load)
	l.end(load, true)
	l.collectAll(l.now())
	l.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
}

// pass returns how many blocks it has asked the store for.
func (l longRun) pass() (blocks int64, _ error) {
	var want []string
	for _, name := range slices.Sorted(maps.Keys(l.entries)) {
		want = append(want, name+"="+l.entries[name])
	}
	before := l.Metrics().BlockCache
	err := l.checkBatches(Read{Snapshot: l.snapshot(), Spans: wholeIndex()}, want)
	after := l.Metrics().BlockCache
	return after.Hits + after.Misses - before.Hits - before.Misses, err
}

func TestAPassReadsARunsFileOnlyWhileThatHasItsPages(t *testing.T) {
	for name, change := range map[string]func(longRun){
		"collected": func(l longRun) {
			l.leastMasked = 0
			l.write(del(l.names[30_001], ""))
			delete(l.entries, l.names[30_001])
			l.collectAll(l.now())
		},
		"emptied": func(l longRun) { l.purgeEvery(1, 20_000, 22_000) },
		"partly shrunk": func(l longRun) {
			shrink := l.rewrites(func(s Stack) Rewrites { return Rewrites{Shrink: withMasks(s)} })[0]
			next, err := shrink.eraseMasked(wholeIndex()[0])
			require.NoError(l.t, err)
			require.NotNil(l.t, next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLongRun(t)
			l.purgeEvery(10, 0, len(l.names))
			pastStore, err := l.pass()
			require.NoError(t, err)
			change(l)
			throughStore, err := l.pass()
			require.NoError(t, err)
			require.Less(t, 2*pastStore, throughStore)
			require.NoError(t, l.Sync())
			l.crash()
			_, err = l.pass()
			require.NoError(t, err)
		})
	}
}

func TestNoFileIsReadForARunThatHasChangedSinceTheView(t *testing.T) {
	l := newLongRun(t)
	seen := l.lanes()[0][0]
	open := func() *packed.RunFile { return l.newRunFiles(l.shard(testShard)).Open(seen) }
	require.NoError(t, open().Close())
	l.purgeEvery(10, 0, 100)
	require.Nil(t, open())
}

func TestAPassReportsDamageInARunsFile(t *testing.T) {
	l := newLongRun(t)
	levels, err := l.db.SSTables()
	require.NoError(t, err)
	table := slices.MaxFunc(slices.Concat(levels...), func(a, b pebble.SSTableInfo) int {
		return int(a.Size) - int(b.Size)
	})
	f, err := l.fs.OpenReadWrite(l.pathOf(table), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte("xxxxxxxx"), int64(table.Size/2))
	require.NoError(t, err)
	require.NoError(t, f.Close())
	_, err = l.pass()
	require.True(t, pebble.IsCorruptionError(err), err)
	require.Positive(t, l.damage.Load())
}

// Every import that shares its table is stamped, by a record in a file of its own.
func TestAStampedRunIsHashedPastTheCache(t *testing.T) {
	l := newLongRun(t)
	files := scratchFiles{m: l.Machine}
	stamped := *l.lanes()[0][0]
	require.NoError(t, files.addRecord(stamped.Restamp(stamped.Version())))
	require.NoError(t, l.db.Ingest(t.Context(), files.paths))
	before := l.Metrics().BlockCache.Size
	c, err := l.Open(Read{Snapshot: l.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	_, err = c.HashStored(t.Context(), l.layout(), c.Shapes())
	require.NoError(t, errors.Join(err, c.Close()))
	require.Less(t, l.Metrics().BlockCache.Size-before, int64(100<<10))
}

func TestAPassMissesAPageThatTheStoreHasLost(t *testing.T) {
	l := newLongRun(t)
	run := l.lanes()[0][0]
	require.NoError(t, errors.Join(l.db.Delete(run.PagesFrom(run.Last), nil), l.db.Flush()))
	_, err := l.pass()
	require.ErrorContains(t, err, "which are not the 40000 wanted")
}

// The largest customer has whole pages of each night.
func TestExpiryFromAnIndexByCustomerMasksJustTheNightAndKeepsTheFile(t *testing.T) {
	const nights, rows = 4, 6000
	r := newCustomersRig(t)
	names := make([][]string, nights)
	for night := range nights {
		entries := map[string]string{}
		for i := range rows {
			entries[byCustomer(max(i%150-50, 0), night*rows+i, i)] = "x"
		}
		names[night] = slices.Sorted(maps.Keys(entries))
		r.importAll(entries)
	}
	r.rewriteRuns(mergeRecent)
	r.removeAll(names[0]...)
	r.removeAll(names[2]...)
	r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })

	require.Len(t, r.runs(), 1)
	require.True(t, r.runs()[0].Intact())
	var want []string
	for _, name := range slices.Sorted(slices.Values(slices.Concat(names[1], names[3]))) {
		want = append(want, name+"=x")
	}
	for range 2 {
		r.sees(r.snapshot(), want...)
		require.NoError(t, r.checkBatches(Read{Snapshot: r.snapshot(), Spans: wholeIndex()}, want))
		r.rewriteRuns(func(s Stack) Rewrites { return Rewrites{Shrink: withMasks(s)} })
	}
	require.EqualValues(t, len(want), r.runs()[0].Entries)
}

func TestALargeCheckOfKeysPassesTheCache(t *testing.T) {
	l := newRunOf(t, 160_000)
	l.purgeEvery(10, 0, len(l.names))
	staged := map[string]string{}
	check := func() (conflicts []string, blocks int64) {
		load := l.claim(false)
		l.stage(load, staged)
		l.prepare(load)
		defer l.end(load, false)
		before := l.Metrics().BlockCache
		conflicts = l.conflicts(load)
		after := l.Metrics().BlockCache
		return conflicts, after.Hits + after.Misses - before.Hits - before.Misses
	}
	for _, name := range l.names {
		staged[name+"-new"] = "x"
	}
	conflicts, blocks := check()
	require.Empty(t, conflicts)
	require.Less(t, blocks, int64(60), "the run has over 100")

	var taken []string
	for i := 5; i < len(l.names); i += 145 { // every other one has been purged
		if staged[l.names[i]] = "x"; l.entries[l.names[i]] != "" {
			taken = append(taken, l.names[i])
		}
	}
	conflicts, _ = check()
	require.Equal(t, taken, conflicts)
}
