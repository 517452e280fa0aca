package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func mergeRecent(s Stack) Rewrites { return Rewrites{MergeRecent: s.mergeable(), MergeLists: s.Lists} }

func (r *rig) remove(names ...string) {
	load := r.claim(false)
	r.stageDeletions(load, names...)
	r.publishAll(load)
}

func TestEachSnapshotSeesItsOwnLoadsInAMergedRun(t *testing.T) {
	r := newRig(t)
	r.importAll(map[string]string{"a": "1", "c": "1"})
	first := r.snapshot()
	r.importAll(map[string]string{"b": "2"})
	r.remove("a")
	second := r.snapshot()
	r.importAll(map[string]string{"a": "3"})
	r.rewriteRuns(mergeRecent)
	require.Len(t, r.runs(), 2, "the merge and the deletion")
	r.sees(first, "a=1", "c=1")
	r.sees(second, "b=2", "c=1")
	r.sees(r.snapshot(), "a=3", "b=2", "c=1")

	r.collectAll(r.now())
	r.rewriteRuns(PickRewrites)
	r.sees(r.snapshot(), "a=3", "b=2", "c=1")
	require.Len(t, r.runs(), 1)
	require.Zero(t, r.count(dataSpan(testShard)), "the older version of a has been purged")
}

func TestAMergeThatLosesAVersionKeepsItsRuns(t *testing.T) {
	r := newRig(t)
	r.importAll(map[string]string{"b": "1"})
	before := r.snapshot()
	r.write(del("b", ""))
	r.importAll(map[string]string{"b": "2"})
	faulty := r.rewrites(mergeRecent)[0]
	faulty.into = &faultyCopy{output: faulty.into, bug: func(ctx context.Context, file sliceFile) error {
		entries, err := file.(*runFile).copier.Read(ctx, 1)
		require.NoError(t, err)
		return file.(*runFile).w.AddCopied(entries)
	}}
	require.ErrorContains(t, faulty.run(t.Context()), "keeps its runs")
	r.sees(before, "b=1")
}

func TestSmallCorrectionsLeaveFewRunsWhileTheyWait(t *testing.T) {
	const rounds = 200
	r := newRig(t)
	r.small = true
	r.importNight(0, rounds, 1)
	names, before := nightNames(0, rounds), r.snapshot()
	for _, name := range names[1:] {
		r.remove(name)
		r.rewriteRuns(PickRewrites)
		require.LessOrEqual(t, len(r.runs()), 1+maxTinyRuns)
	}
	all, err := r.scan(Read{Snapshot: before, Spans: wholeIndex()})
	require.NoError(t, err)
	require.Len(t, all, rounds)

	r.collectAll(r.now())
	r.rewriteRuns(PickRewrites)
	require.EqualValues(t, 1, entries(r.runs()))
	require.Zero(t, r.count(dataSpan(testShard)), "no tombstone is left")
}

func TestADayOfLargerCorrectionsLeavesAReadFewRuns(t *testing.T) {
	pick := func(loads int, size int64) (corrections [][]*packed.Run, unpacked []*packed.Run) {
		for i := range int64(loads) {
			corrections = append(corrections, []*packed.Run{claimedRun(t, mvcc.At(i+1, 0), []byte{0}, []byte{0xFF}, size+i)})
		}
		return corrections, PickRewrites(Stack{Corrections: corrections}).Unpack
	}
	_, unpacked := pick(maxRecentLanes, smallLoad)
	require.Empty(t, unpacked)
	corrections, unpacked := pick(maxRecentLanes+1, smallLoad)
	require.Equal(t, corrections[0], unpacked)
	_, unpacked = pick(maxRecentLanes+1, mostUnpacked)
	require.Empty(t, unpacked)
}

func TestADayOfBatchesStaysPackedAndShallow(t *testing.T) {
	for name, c := range map[string]struct {
		loads, atOnce int
		size          func(*rand.Rand) int64
		rewrites      float64
	}{
		"one by one":      {50_000, 1, func(r *rand.Rand) int64 { return 100 + r.Int64N(10) }, 7},
		"30 in a round":   {50_000, 30, func(r *rand.Rand) int64 { return 100 + r.Int64N(10) }, 7},
		"of any size":     {10_000, 1, func(r *rand.Rand) int64 { return 1 << r.IntN(16) }, 7},
		"one each minute": {1440, 1, func(r *rand.Rand) int64 { return 100_000 + r.Int64N(1000) }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			pattern := claimedRun(t, 0, []byte{0}, []byte{0xFF}, 0)
			like := func(version mvcc.Timestamp, entries int64) *packed.Run {
				run := *pattern
				run.Restamp(version)
				run.Entries = entries
				return &run
			}
			var runs []*packed.Run
			var loaded, rewritten int64
			for i := range c.loads {
				run := like(mvcc.At(int64(i+1), 0), c.size(random))
				runs, loaded = append(runs, run), loaded+run.Entries
				if (i+1)%c.atOnce != 0 {
					continue
				}
				picked := PickRewrites(Stack{Recent: runs})
				require.Empty(t, picked.Unpack)
				if due := picked.MergeRecent; due != nil {
					merged := like(run.Version()+1, entries(due))
					merged.Merged, merged.Versioned = new(packed.PeriodOf(due)), true
					runs = append(slices.DeleteFunc(runs, func(r *packed.Run) bool { return slices.Contains(due, r) }), merged)
					rewritten += merged.Entries
				}
				require.LessOrEqual(t, len(runs), maxRecentLanes+c.atOnce-1)
			}
			t.Logf("%.2f rewrites of an entry", float64(rewritten)/float64(loaded))
			require.LessOrEqual(t, float64(rewritten)/float64(loaded), c.rewrites)
		})
	}
}

// A transaction that began before ADD COLUMN has the table's old layout, and its pages may since have taken in newer rows.
func TestAnOldLayoutReadsPagesWhoseUnseenRowsHaveMoreFields(t *testing.T) {
	for name, pad := range map[string]string{"short": "", "long": strings.Repeat("x", 100)} {
		r := newRig(t)
		load := func(first int, payload string) (rows []string) {
			entries := map[string]string{}
			for n := first; n < 1000+2000*first; n += 2 { // the later load also has pages to itself
				name := fmt.Sprintf("%04d%s\x01", n, pad)
				entries[name], rows = payload, append(rows, name+"="+payload)
			}
			r.importAll(entries)
			return rows
		}
		old := columns.Layout{Key: r.keyLayout, Payload: []columns.Field{columns.Number}}
		r.payloadLayout = old.Payload
		want := load(0, smallNumber(1))
		before := r.snapshot()
		r.payloadLayout = []columns.Field{columns.Number, columns.Number}
		load(1, smallNumber(2)+smallNumber(3))
		r.rewriteRuns(mergeRecent)
		for _, span := range []Span{wholeIndex()[0], {key(""), key("2900")}} {
			require.NoError(t, r.checkBatchesOf(old, Read{Snapshot: before, Spans: []Span{span}}, want), name)
		}
	}
}
