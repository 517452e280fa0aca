package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

func TestThePastReachesBackADayUnlessADiskIsShort(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	h := &housekeeper{term: &term{session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context()}}
	safePointAfter := func(wait time.Duration) int64 {
		for range 3 {
			h.clock.elapsed.Add(int64(wait / 3))
			require.NoError(t, h.collectGarbage(fence.NewState()))
		}
		oldest, err := past.ReadOldest(t.Context(), store, past.Oldest{})
		require.NoError(t, err)
		return oldest.Highest().Revision()
	}
	first := write(t, store, []byte{1}, "key")
	require.Less(t, safePointAfter(23*time.Hour), first)
	require.Greater(t, safePointAfter(12*time.Hour), first)

	second := write(t, store, []byte{2}, "key")
	until := second + 1
	require.Less(t, safePointAfter(time.Hour), second)
	require.NoError(t, h.update(func(tx *kv.Tx) error {
		past.NoteShortage(tx, past.Shortage{Until: mvcc.At(until, 0)})
		return nil
	}))
	require.Equal(t, until, safePointAfter(time.Minute))
}

func TestElectionsDoNotRestartTheRetention(t *testing.T) {
	t.Parallel()
	const retention = time.Second
	for name, serve := range map[string]func(*housekeeper){
		"terms of half the retention": func(h *housekeeper) { h.clock.advance(retention / 2) },
		"terms too short for a tick":  func(*housekeeper) { time.Sleep(retention / 5) },
	} {
		t.Run(name, func(t *testing.T) {
			store := newStore(t)
			early := write(t, store, []byte{1}, "key")
			for range 10 {
				watched, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: fence.Watched, Prefix: true}})
				require.NoError(t, err)
				state, err := fence.NewState().Apply(kv.Delta{Revision: watched.Revision, Entries: watched.Entries})
				require.NoError(t, err)
				state.Settings.Retention = retention

				h := &housekeeper{term: &term{session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context()}}
				require.NoError(t, h.collectGarbage(state))
				serve(h)
				require.NoError(t, h.collectGarbage(state))
			}
			_, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "key"}, Revision: early})
			require.True(t, fault.Is(err, fault.TooOld), "nothing was collected: %v", err)
		})
	}
}
