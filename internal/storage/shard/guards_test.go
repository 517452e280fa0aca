//go:build testhooks

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

func TestWhatGoesWrongWithoutAGuard(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	t.Run("a write and an import both win", writeAndImportBothWin)
	t.Run("an entry is buried without the check of unfinished indexes", entryIsBuried)
	t.Run("an older load is prepared after a newer has ended", olderLoadIsPrepared)
	t.Run("stale files are linked without the epoch check", staleFilesAreLinked)
	t.Run("a locking read misses a change without its validation", changeIsMissed)
	t.Run("a build's count is wrong", tallyIsWrong)
	t.Run("a filter speaks for a run whose keys it lacks", wornRunIsCovered)
}

func wornRunIsCovered(t *testing.T) {
	defer testhook.Set("union-of-a-worn-run")() // as 0.6.0 made them
	_, newer, runs := unionsAroundAPurge(t)
	_, uncovered := newer.Split(runs)
	require.Len(t, uncovered, 1)
	defer testhook.Set("union-covers-a-worn-run")()
	_, uncovered = newer.Split(runs)
	require.Empty(t, uncovered)
}

func tallyIsWrong(t *testing.T) {
	r := newRig(t)
	load := func(names ...string) {
		entries, load := map[string]string{}, r.claim(false)
		for _, name := range names {
			entries[name] = "1"
		}
		r.stage(load, entries)
		r.prepare(load)
		r.publish(load)
		r.end(load, true)
	}
	load("a", "b")
	load("b", "c")
	load("m", "n")
	snapshot := r.snapshot()
	load("x", "y")
	require.EqualValues(t, 5, r.tally(snapshot))
	for _, guard := range []string{"tally-of-overlapping-heads", "tally-of-unseen-heads", "no-tally-between-runs"} {
		restore := testhook.Set(guard)
		require.NotEqualValues(t, 5, r.tally(snapshot), guard)
		restore()
	}
}

func writeAndImportBothWin(t *testing.T) {
	for _, guard := range []string{"no-staged-key-refusal", "no-conflict-check", "no-write-conflict-check"} {
		t.Run(guard, func(t *testing.T) {
			defer testhook.Set(guard)()
			require.NotEmpty(t, raceWriteAndImport(t))
		})
	}
}

func entryIsBuried(t *testing.T) {
	owners := func() []string {
		r := newRig(t)
		slice := r.claim(true)
		r.stage(slice, map[string]string{"x": "1"})
		writer := r.snapshot()
		r.prepare(slice)
		r.end(slice, true)
		prewrite := &Prewrite{Txn: Txn{writer.At, testShard}, Mutations: []Mutation{put("x", "2")}, Unfinished: []Index{{testTable, unique}}}
		if r.do(Command{Prewrite: prewrite}).Err == nil {
			r.decide(writer, r.now())
		}
		entries, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		return entries
	}
	require.Equal(t, []string{"x=1"}, owners())
	defer testhook.Set("no-unfinished-value-check")()
	require.Equal(t, []string{"x=2"}, owners()) // row 1 still has x
}

func olderLoadIsPrepared(t *testing.T) {
	prepareOlder := func() error {
		r := newRig(t)
		older, newer := r.claim(false), r.claim(false)
		r.stage(older, map[string]string{"a": "older"})
		r.stage(newer, map[string]string{"a": "newer"})
		r.prepare(newer)
		r.publish(newer)
		r.end(newer, true)
		return r.do(Command{Prepare: older}).Err
	}
	require.ErrorContains(t, prepareOlder(), "is over")
	defer testhook.Set("no-order-of-prepares")()
	require.NoError(t, prepareOlder())
}

func staleFilesAreLinked(t *testing.T) {
	defer testhook.Set("no-load-epoch-check")()
	r := newRig(t)
	verified := r.claim(false)
	stale := *verified
	verified.Epoch++
	r.stage(verified, map[string]string{"a": "verified"})
	r.stage(&stale, map[string]string{"a": "stale"})
	r.prepare(verified)
	r.prepare(&stale)
	r.publish(verified)
	r.end(verified, true)
	r.sees(r.snapshot(), "a=stale")
}

func changeIsMissed(t *testing.T) {
	r := newRig(t)
	earlier := r.snapshot()
	r.write(put("a", "1"))
	validate := func() error {
		return r.Validate(Read{Snapshot: r.snapshot(), Spans: wholeIndex()}, earlier, earlier.At, func(_, _ []byte) (bool, error) { return true, nil })
	}
	require.ErrorContains(t, validate(), "changed what a locking read had covered")
	defer testhook.Set("no-read-validation")()
	require.NoError(t, validate())
}
