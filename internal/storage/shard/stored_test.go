package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestReplicasThatReadDifferentlyHashDifferently(t *testing.T) {
	type rows = map[string]string
	hash := func(r *rig, s mvcc.Snapshot) uint64 {
		c, err := r.Open(Read{Snapshot: s, Spans: wholeIndex()})
		require.NoError(t, err)
		h, err := c.HashStored(t.Context())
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
		h, err := c.HashStored(t.Context())
		require.NoError(t, err)
		return h
	}
	require.Equal(t, hash("a"), hash("a"))
	require.NotEqual(t, hash("a"), hash("b"))
}
