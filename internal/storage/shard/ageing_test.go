package shard

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
)

// smallNumber is how package codec writes the integers up to 191.
func smallNumber(n int) string { return string([]byte{byte(0x20 + n)}) }

func between(least, most int) []columns.Constraint {
	return []columns.Constraint{{Interval: columns.Interval{Least: int64(least), Most: int64(most)}}}
}

// nightNames lie between those of every other night.
func nightNames(night, rows int) (names []string) {
	for i := range rows {
		names = append(names, fmt.Sprintf("%05d-%03d", i, night))
	}
	return names
}

// importNight stores entries whose first field is the night.
func (r *rig) importNight(night, rows, padding int) {
	r.payloadLayout = []columns.Field{columns.Number}
	load := r.claim(false)
	r.stageWith(load, func(add func(name, payload string)) {
		for _, name := range nightNames(night, rows) {
			add(name, smallNumber(night)+noise(padding))
		}
	})
	r.publishAll(load)
	r.collectAll(r.now())
}

func (r *rig) removeAll(names ...string) {
	load := r.claim(false)
	r.stageDeletions(load, names...)
	r.publishAll(load)
	r.collectAll(r.now())
}

func (r *rig) runs() []*packed.Run { return slices.Concat(r.lanes()...) }

func TestSteadyExpiryRewritesAnEntryAboutOnce(t *testing.T) {
	const kept, nights, rows = 64, 110, smallLoad / fanIn
	r := newRig(t)
	var rewritten int64
	for night := range nights {
		r.importNight(night, rows, 64)
		if night >= kept {
			r.removeAll(nightNames(night-kept, rows)...)
		}
		r.rewriteRuns(func(s Stack) Rewrites {
			picked := PickRewrites(s)
			rewritten += entries(slices.Concat(picked.Merge, picked.Shrink, picked.Unpack))
			return picked
		})
		var stored int64
		for _, run := range r.runs() {
			stored += run.Entries
		}
		require.EqualValues(t, min(night+1, kept)*rows, entries(r.runs()))
		require.LessOrEqual(t, stored, int64(kept*rows*6/5))
		require.NoError(t, r.Reclaim(t.Context()))
	}
	require.LessOrEqual(t, rewritten, int64(nights*rows))
}

func TestSteadyExpiryIsPurgedEveryFewNightsAndInTime(t *testing.T) {
	const nights, rows, limit = gatheredShare*gatheredLanes + 8, smallLoad, 28 * time.Hour
	r, now := newRig(t), time.Unix(1_800_000_000, 0)
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
	for night := range nights {
		r.importNight(night, rows, 0)
	}
	waiting := func() int {
		r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
		return len(slices.DeleteFunc(r.runs(), func(run *packed.Run) bool { return !run.Deletes() }))
	}
	for night, want := range []int{0, 1, 2, 3, 0, 1} {
		r.removeAll(nightNames(night, rows)...)
		require.Equal(t, want, waiting())
	}
	now = now.Add(limit / gatheringsPerErasure)
	require.Zero(t, waiting())
	require.EqualValues(t, (nights-6)*rows, entries(r.runs()))
}

// filesHave reports whether one of the store's files holds some bytes.
func (r *rig) filesHave(text string) bool { return r.filesOfKindHave("", text) }

func (r *rig) filesOfKindHave(extension, text string) bool {
	names, err := r.fs.List(r.dataDir)
	require.NoError(r.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := r.fs.Open(r.fs.PathJoin(r.dataDir, name))
		if err != nil {
			return false // a compaction has replaced it
		}
		content, err := io.ReadAll(file)
		require.NoError(r.t, errors.Join(err, file.Close()))
		return strings.HasSuffix(name, extension) && strings.Contains(string(content), text)
	})
}

func TestADeletedEntryLeavesTheDiskInTime(t *testing.T) {
	const limit, secret = 28 * time.Hour, "q7Zk2mXv9RbT4wLc"
	imported := func(r *rig) {
		all := map[string]string{"secret": secret}
		for _, name := range nightNames(0, 5000) {
			all[name] = noise(16)
		}
		r.importAll(all)
	}
	byJob := func(r *rig) { r.removeAll("secret") }
	byTransaction := func(r *rig) { r.write(del("secret", "")) }
	for name, steps := range map[string][2]func(*rig){
		"masked": {imported, byJob},
		"erased": {imported, byTransaction},
		"plain":  {func(r *rig) { r.write(put("secret", secret), put("other", noise(5000))) }, byJob},
		"in a shared file": {func(r *rig) {
			r.importNight(0, 5000, 16)
			r.payloadLayout = nil
			r.importAll(map[string]string{"secret": secret})
			require.NoError(t, r.rewriteSpan(t.Context(), wholeIndex()[0].packed()))
		}, byJob},
	} {
		t.Run(name, func(t *testing.T) {
			r, start := newRig(t), time.Unix(1_800_000_000, 0)
			steps[0](r)
			require.NoError(t, r.db.Flush())
			require.True(t, r.filesHave(secret))
			steps[1](r)
			r.collectAll(r.now())
			for age := time.Duration(0); age <= limit; age += time.Hour {
				r.Machine.now, r.eraseAfter = func() time.Time { return start.Add(age) }, func() time.Duration { return limit }
				r.rewriteRuns(PickRewrites)
				require.NoError(t, errors.Join(r.Reclaim(t.Context()), r.Sync()))
				r.crash() // which must not start the time again
			}
			require.Eventually(t, func() bool { return !r.filesHave(secret) }, 20*time.Second, 10*time.Millisecond)
		})
	}
}

func TestTheFirstAndLastKeysOfARunLeaveTheDiskInTime(t *testing.T) {
	const limit, first, last = 28 * time.Hour, "Aq7Zk2mXv9RbT4wLc", "zP3nYs8HdK5uGe1Vj"
	for _, restarts := range []bool{false, true} {
		r, now := newRig(t), time.Unix(1_800_000_000, 0)
		setClock := func() {
			r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
		}
		setClock()
		r.leastMasked = smallLoad
		all := map[string]string{first: "", last: ""}
		for _, name := range nightNames(0, 50) {
			all[name] = noise(16)
		}
		r.importAll(all)
		r.write(del(first, ""), del(last, ""))
		r.collectAll(r.now())
		require.NoError(t, r.db.Flush())
		require.True(t, r.filesHave(first) && r.filesHave(last))
		for range limit / time.Hour {
			now = now.Add(time.Hour)
			r.rewriteRuns(PickRewrites)
			require.NoError(t, errors.Join(r.Reclaim(t.Context()), r.Sync()))
			if restarts {
				r.crash()
				setClock()
			}
		}
		require.Eventually(t, func() bool { return !r.filesHave(first) && !r.filesHave(last) }, 20*time.Second, 10*time.Millisecond)
		require.EqualValues(t, 50, entries(r.runs()))
	}
}

// Pebble may compact a file away just after a sweep has chosen it.
func TestRewritingAFileThatIsGoneLeavesNoneOfItsKeys(t *testing.T) {
	const first, last = "Aq7Zk2mXv9RbT4wLc", "zP3nYs8HdK5uGe1Vj"
	r := newRig(t)
	require.NoError(t, r.rewriteSpan(t.Context(), Span{key(first), key(last)}))
	require.Eventually(t, func() bool { return !r.filesOfKindHave(".sst", first) && !r.filesOfKindHave(".sst", last) }, 20*time.Second, 10*time.Millisecond)
}

func TestAFewDeletionsWaitForMoreOnlyForATime(t *testing.T) {
	const limit = 28 * time.Hour
	r, now := newRig(t), time.Unix(1_800_000_000, 0)
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return limit }
	r.importNight(0, 5000, 16)
	names := nightNames(0, 5000)
	masked := func() (n int64) {
		r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
		for _, run := range r.runs() {
			n += run.Masks.Entries
		}
		return n
	}
	r.removeAll(names[0])
	require.EqualValues(t, 1, masked())
	r.removeAll(names[1])
	notYetDue := r.claim(false)
	r.stageDeletions(notYetDue, names[2:10]...)
	r.publishAll(notYetDue)
	require.EqualValues(t, 1, masked())
	now = now.Add(limit / gatheringsPerErasure)
	require.EqualValues(t, 2, masked())
}

func TestAFewLongEntriesAreWorthARewrite(t *testing.T) {
	r := newRig(t)
	all := map[string]string{"long": noise(1 << 20)}
	for _, name := range nightNames(0, 1000) {
		all[name] = "short"
	}
	r.importAll(all)
	r.removeAll("long")
	r.rewriteRuns(PickRewrites)
	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.diskUsage(), uint64(100<<10))
}

func TestRunsOfEarlierReleasesGainBounds(t *testing.T) {
	const rows = 40_000
	r := newRig(t)
	for night := range 3 {
		r.importNight(night, rows, 8)
	}
	batch := r.db.NewBatch()
	for _, run := range r.runs() {
		_, err := run.SetBounds(batch, nil)
		require.NoError(t, err)
	}
	require.NoError(t, batch.Commit(pebble.Sync))
	oneNight := func() int {
		require.NoError(t, r.Sync())
		r.crash()
		got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Where: between(1, 1)})
		require.NoError(t, err)
		return len(got)
	}
	require.Greater(t, oneNight(), rows, "a reader that passes over pages visits an unwanted entry now and then")
	require.Less(t, oneNight(), rows+10)
	r.rewriteRuns(PickRewrites)
	require.Equal(t, rows, oneNight())
}

func TestAMergeThatWasCutShortLeavesNoSecondCopy(t *testing.T) {
	const rows = smallLoad
	r := newRig(t)
	for night := range fanIn + 1 {
		r.importNight(night, rows, 1)
	}
	merge := r.rewrites(PickRewrites)[0]
	merge.slice = 1 << 20
	_, err := merge.step(t.Context())
	require.NoError(t, err)
	r.crash()
	require.Greater(t, entries(r.runs()), int64((fanIn+2)*rows))

	r.rewriteRuns(PickRewrites)
	require.EqualValues(t, (fanIn+1)*rows, entries(r.runs()))
	require.Len(t, r.lanes(), 2)
}

func TestALargeIndexIsJudgedAgainOnlyOnceItHasChanged(t *testing.T) {
	r, now, judged := newRig(t), time.Unix(1_800_000_000, 0), 0
	r.Machine.now = func() time.Time { return now }
	rounds := func() int {
		for range 3 {
			r.rewriteRuns(func(Stack) Rewrites {
				judged++
				return Rewrites{}
			})
		}
		return judged
	}
	for night := range manyRuns {
		r.importAll(map[string]string{fmt.Sprint(night): "x"})
	}
	require.Equal(t, 1, rounds())
	r.importAll(map[string]string{"late": "x"})
	require.Equal(t, 2, rounds())
	r.collectAll(r.now())
	require.Equal(t, 3, rounds())
	now = now.Add(lookLasts)
	require.Equal(t, 4, rounds())
}

func TestALongMergeHoldsUpNoFilterAndNoOtherIndex(t *testing.T) {
	r := newRig(t)
	for r.index = unique; r.index <= unique+1; r.index++ {
		for night := range fanIn + 1 {
			r.importNight(night, 1000, 1)
		}
	}
	var first atomic.Bool
	stuck, goOn := make(chan struct{}), make(chan struct{})
	r.onDisk.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "scratch") && !first.Swap(true) {
			close(stuck)
			<-goOn
		}
		return nil
	}))
	var merging sync.WaitGroup
	merging.Go(func() { r.rewriteRuns(PickRewrites) })
	<-stuck
	r.rewriteRuns(PickRewrites)
	require.NoError(t, r.UniteFilters(t.Context(), 1))
	require.Len(t, r.shard(testShard).runs.Of(IndexSpan(testShard, testTable, unique+1).Lo), 2)
	require.Len(t, r.unions.Of(key("")), 1)
	require.Len(t, r.lanes(), fanIn+1)

	close(goOn)
	merging.Wait()
	require.Len(t, r.lanes(), 2)
}
