package shard

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// claimedRun has only the head of a run with so many entries, from first to last.
func claimedRun(t *testing.T, version mvcc.Timestamp, first, last []byte, entries int64) *packed.Run {
	w := packed.NewStoreWriter(&objstorage.MemObj{}, packed.Target{Prefix: key(""), Version: version})
	require.NoError(t, w.Add(first, nil))
	require.NoError(t, w.Close())
	run := w.Run()
	run.Last, run.Entries = last, entries
	return run
}

func TestAYearOfLoadsIsRewrittenSeldomAndStaysShallow(t *testing.T) {
	const night = 1_000_000
	around := func(r *rand.Rand, _ int) int64 { return night + r.Int64N(night/100) }
	for name, c := range map[string]struct {
		loads    int
		rising   bool
		size     func(*rand.Rand, int) int64
		rewrites float64
		runs     int
	}{
		"like nights":        {365, false, around, 2, 22},
		"ten years":          {3650, false, around, 3, 24},
		"rising ids":         {365, true, around, 0, 365},
		"quiet weekends":     {365, false, func(r *rand.Rand, i int) int64 { return around(r, i) / int64(1+9*(i%7/5)) }, 2.5, 24},
		"any size":           {365, false, func(r *rand.Rand, _ int) int64 { return 1 << r.IntN(24) }, 3, 24},
		"ever smaller":       {365, false, func(_ *rand.Rand, i int) int64 { return int64(1e12 * math.Pow(0.95, float64(i))) }, 4, 24},
		"small ones between": {3650, false, func(r *rand.Rand, i int) int64 { return max(100, around(r, i)*int64(i%10/9)) }, 2.5, 24},
		"10,000 batches":     {10_000, false, func(r *rand.Rand, _ int) int64 { return 2 << r.IntN(11) }, 4, 24},
		"small, and rising":  {5000, true, func(*rand.Rand, int) int64 { return 10 }, 4, 40},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var runs []*packed.Run
			var loaded, rewritten int64
			var most int
			var united unionsInMemory
			for i := range c.loads {
				first, last, version := []byte{0}, []byte{0xFF}, mvcc.At(int64(i+1), 0)
				if c.rising {
					first = binary.BigEndian.AppendUint32(nil, uint32(i))
					last = first
				}
				run := claimedRun(t, version, first, last, c.size(random, i))
				runs, loaded = append(runs, run), loaded+run.Entries
				for due := PickRewrites(Stack{Settled: runs}).Merge; due != nil; due = PickRewrites(Stack{Settled: runs}).Merge {
					first := slices.MinFunc(due, func(a, b *packed.Run) int { return slices.Compare(a.First, b.First) }).First
					version++
					runs = append(slices.DeleteFunc(runs, func(r *packed.Run) bool { return slices.Contains(due, r) }), claimedRun(t, version, first, last, entries(due)))
					runs[len(runs)-1].Merged = new(packed.PeriodOf(due))
					rewritten += entries(due)
				}
				most = max(most, len(runs))
				united.follow(runs)
			}
			t.Logf("%.2f rewrites of an entry, and %d runs at most", float64(rewritten)/float64(loaded), most)
			require.LessOrEqual(t, float64(rewritten)/float64(loaded), c.rewrites)
			require.LessOrEqual(t, most, c.runs)
			t.Logf("%.1f union filters made of a key, %.1f filters asked on average and %d at most, %.2f keys read for each stored",
				float64(united.made)/float64(loaded), float64(united.asked)/float64(c.loads), united.most, united.read/float64(c.loads))
			require.LessOrEqual(t, united.most, 10)
			require.LessOrEqual(t, united.made, 15*loaded)
		})
	}
}

// mergeNights adds so many nights at once, and returns the runs after all merges that are due and how many nights those
// wrote.
func mergeNights(t *testing.T, stack Stack, nights int) (_ []*packed.Run, written int64) {
	const night = 1_000_000
	for range nights {
		version := mvcc.At(entries(stack.Settled)/night+1, 0)
		stack.Settled = append(stack.Settled, claimedRun(t, version, []byte{0}, []byte{0xFF}, night))
	}
	version := packed.PeriodOf(stack.Settled).Newest
	for due := PickRewrites(stack).Merge; due != nil; due = PickRewrites(stack).Merge {
		version++
		merged := claimedRun(t, version, []byte{0}, []byte{0xFF}, entries(due))
		merged.Merged, written = new(packed.PeriodOf(due)), written+merged.Entries/night
		stack.Settled = append(slices.DeleteFunc(stack.Settled, func(r *packed.Run) bool {
			return slices.Contains(due, r)
		}), merged)
	}
	return stack.Settled, written
}

func TestNightsThatSettleTogetherStillMakeShortWindows(t *testing.T) {
	runs, written := mergeNights(t, Stack{}, 10*fanIn)
	require.Len(t, runs, 10)
	require.EqualValues(t, 10*fanIn, written)
}

func TestAnIndexWithoutFiltersKeepsFewerWindows(t *testing.T) {
	const nights = 365
	var runs []*packed.Run
	var opened, rewritten int64
	for range nights {
		var written int64
		runs, written = mergeNights(t, Stack{Settled: runs, Unfiltered: true}, 1)
		opened, rewritten = opened+int64(len(runs)), rewritten+written
	}
	t.Logf("%.1f runs on average, and %.2f rewrites of an entry", float64(opened)/nights, float64(rewritten)/nights)
	require.Less(t, opened, int64(8*nights))
	require.Less(t, rewritten, int64(3*nights))
}

// unionsInMemory follows pickUnion, with no files.
type unionsInMemory struct {
	covers      []cover
	made        int64
	asked, most int
	read        float64
}

func (u *unionsInMemory) follow(runs []*packed.Run) {
	rest := map[*packed.Run]bool{}
	for _, run := range runs {
		rest[run] = true
	}
	for i := range u.covers {
		u.covers[i].runs = slices.DeleteFunc(u.covers[i].runs, func(run *packed.Run) bool { defer delete(rest, run); return !rest[run] })
	}
	u.covers = slices.DeleteFunc(u.covers, func(c cover) bool { return len(c.runs) == 0 })
	uncovered := slices.Collect(maps.Keys(rest))
	if due, replaced := pickUnion(uncovered, u.covers); len(due)+len(replaced) > 0 {
		if due != nil {
			uncovered = nil
		}
		for _, c := range replaced {
			due = append(due, c.runs...)
		}
		u.covers = slices.DeleteFunc(u.covers, func(c cover) bool {
			return slices.ContainsFunc(replaced, func(r cover) bool { return r.union == c.union })
		})
		u.covers, u.made = append(u.covers, cover{new(packed.Union), entries(due), due}), u.made+entries(due)
	}
	asked, keys := len(u.covers)+depth(uncovered), entries(uncovered)
	for _, c := range u.covers {
		keys += c.keys
	}
	u.asked, u.most, u.read = u.asked+asked, max(u.most, asked), u.read+float64(keys)/float64(entries(runs))
}

// BenchmarkIdleLook looks for work in one index of a fleet's shard on night 2,500, which has none.
func BenchmarkIdleLook(b *testing.B) {
	number := func(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }
	for name, loads := range map[string]int{"rising keys": 2500, "random keys": 12} {
		r := newRig(b)
		s, files := r.shard(testShard), 2500/loads
		var runs []*packed.Run
		for load := range loads {
			for file := range files {
				target := packed.Target{Prefix: key(""), Version: mvcc.At(int64(load+1), 0), File: file}
				first := number(max(file<<16+load, load/files<<16))
				w := packed.NewStoreWriter(&objstorage.MemObj{}, target)
				require.NoError(b, errors.Join(w.Add(first, nil), w.Close()))
				run := w.Run()
				run.Last, run.Entries = number(int(binary.BigEndian.Uint32(first))+1<<16-1), 468_750
				run.Merged = &packed.Period{Oldest: target.Version - 1, Newest: target.Version}
				runs = append(runs, run)
			}
		}
		s.runs, s.safe.base = s.runs.With(runs...), mvcc.At(5000, 1)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Empty(b, r.rewrites(PickRewrites))
			}
		})
	}
}
