package shard

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func TestReplicasThatReadDifferentlyHashDifferently(t *testing.T) {
	type rows = map[string]string
	hash := func(r *rig, s mvcc.Snapshot) uint64 {
		c, err := r.Open(Read{Snapshot: s, Spans: wholeIndex()})
		require.NoError(t, err)
		var all []uint64
		for _, run := range r.runs() {
			all = append(all, run.Shape())
		}
		h, err := c.HashStored(t.Context(), r.layout(), all)
		require.NoError(t, err)
		require.NoError(t, c.Close())
		return h
	}
	seen := map[uint64]string{}
	for name, history := range map[string]func(*rig){
		"nothing":       func(*rig) {},
		"a run":         func(r *rig) { r.importAll(rows{"a": "1", "b": "2", "c": "3"}) },
		"another value": func(r *rig) { r.importAll(rows{"a": "1", "b": "0", "c": "3"}) },
		"another key":   func(r *rig) { r.importAll(rows{"a": "1", "bb": "2", "c": "3"}) },
		"a plain entry": func(r *rig) { r.write(put("a", "1")) },
		"a changed one": func(r *rig) { r.write(put("a", "2")) },
		"a deleted row": func(r *rig) { r.importAll(rows{"a": "1"}); r.write(del("a", "1")) },
		"loaded after its tombstone": func(r *rig) {
			r.write(put("a", "1"))
			r.write(del("a", "1"))
			r.importAll(rows{"a": "1"})
		},
	} {
		r, later := newRig(t), newRig(t)
		later.now()
		history(r)
		history(later)
		s := r.snapshot()
		h := hash(r, s)
		require.Equal(t, h, hash(later, later.snapshot()), "%s, at other versions", name)
		require.Empty(t, seen[h], name)
		seen[h] = name

		r.importAll(rows{"x": "9"})
		r.write(put("y", "9"))
		require.Equal(t, h, hash(r, s), "%s, with writes after the snapshot", name)
	}
}

func TestAnIndexWithOnlyUnpackedDeletionsHasAHash(t *testing.T) {
	hash := func(deleted string) uint64 {
		r := newRig(t)
		r.small = true
		r.write(put("a", "1"), put("b", "2"))
		load := r.claim(false)
		r.stageDeletions(load, deleted)
		r.publishAll(load)
		c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		defer func() { require.NoError(t, c.Close()) }()
		h, err := c.HashStored(t.Context(), r.layout(), nil)
		require.NoError(t, err)
		return h
	}
	require.Equal(t, hash("a"), hash("a"))
	require.NotEqual(t, hash("a"), hash("b"))
}

func TestReplicasThatMergeBatchesDifferentlyHashAlikeBesideTheirCommonRuns(t *testing.T) {
	type rows = map[string]string
	hashes := func(history func(*rig), choose func(Stack) Rewrites) (sums [2]uint64) {
		r := newRig(t)
		history(r)
		r.rewriteRuns(func(s Stack) Rewrites {
			s.Recent = slices.DeleteFunc(s.Recent, func(run *packed.Run) bool { return run.Entries >= smallLoad })
			return choose(s)
		})
		for round, alsoCommon := range [][]*packed.Run{r.runs(), nil} {
			c, err := r.Open(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
			require.NoError(t, err)
			common := c.Shapes()
			require.Len(t, common, 1)
			for _, run := range alsoCommon {
				common = append(common, run.Shape())
			}
			sums[round], err = c.HashStored(t.Context(), r.layout(), common)
			require.NoError(t, errors.Join(err, c.Close()))
		}
		return sums
	}
	night := func(r *rig) { r.linkKeys(smallLoad, smallLoad, func(int) bool { return true }) }
	batches := func(r *rig, value string) { r.importAll(rows{"a": "1"}); r.importAll(rows{"b": value}) }
	seen := map[uint64]string{}
	for name, history := range map[string]func(*rig){
		"two batches":            func(r *rig) { night(r); batches(r, "2") },
		"another value":          func(r *rig) { night(r); batches(r, "3") },
		"a batch's row deleted":  func(r *rig) { night(r); batches(r, "2"); r.write(del("b", "")) },
		"a night's row deleted":  func(r *rig) { night(r); r.write(del("0000007", "")); batches(r, "2") },
		"a night's row is empty": func(r *rig) { night(r); r.write(put("0000007", "")); batches(r, "2") },
	} {
		kept, merged := hashes(history, func(Stack) Rewrites { return Rewrites{} }), hashes(history, mergeRecent)
		require.NotEqual(t, kept[0], merged[0], name)
		require.Equal(t, kept[1], merged[1], name)
		require.Equal(t, kept[1], hashes(history, unpackEvery)[1], name)
		require.Empty(t, seen[kept[1]], name)
		seen[kept[1]] = name
	}
	deletedBeforeItCame := func(r *rig) { r.write(del("0000007", "")); night(r); batches(r, "2") }
	require.Equal(t, "two batches", seen[hashes(deletedBeforeItCame, mergeRecent)[1]], "the two read the same")
}
