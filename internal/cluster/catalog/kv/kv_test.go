package kv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

func put(t *testing.T, store kv.Store, key string, value int) {
	_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		tx.Put(key, value)
		return nil
	})
	require.NoError(t, err)
}

func TestUpdateRunsAgainWhenWhatItReadHasChanged(t *testing.T) {
	for name, read := range map[string]func(*kv.Tx) int{
		"an absent key": func(tx *kv.Tx) (n int) { tx.Get("p/new", &n); return n },
		"a prefix":      func(tx *kv.Tx) int { return len(kv.List[int](tx, "p/")) },
	} {
		store := new(kv.Memory)
		var seen []int
		_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
			if seen = append(seen, read(tx)); len(seen) == 1 {
				put(t, store, "p/new", 1)
			}
			tx.Put("out", 0)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []int{0, 1}, seen, name)
	}
}

func TestTransitionReadsOneSnapshotAndItsOwnWrites(t *testing.T) {
	store := new(kv.Memory)
	put(t, store, "a", 1)
	refused := errors.New("refused")
	_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		require.True(t, tx.Get("a", nil))
		put(t, store, "b", 2)
		require.False(t, tx.Get("b", nil))
		tx.Delete("a")
		require.False(t, tx.Get("a", nil))
		return refused
	})
	require.ErrorIs(t, err, refused)
	got, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "a"}})
	require.NoError(t, err)
	require.Len(t, got.Entries, 1, "a failed transition writes nothing")
}

type unreadable struct{ kv.Memory }

func (*unreadable) Read(context.Context, kv.Query) (kv.Result, error) {
	return kv.Result{}, errors.ErrUnsupported
}

func TestFailedReadIsNeverTakenForAbsence(t *testing.T) {
	store := new(unreadable)
	_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		if !tx.Get("a", nil) {
			tx.Put("a", 1)
		}
		return nil
	})
	require.ErrorIs(t, err, errors.ErrUnsupported)
	got, err := store.Memory.Read(t.Context(), kv.Query{Span: kv.Span{Key: "a"}})
	require.NoError(t, err)
	require.Empty(t, got.Entries)
}
