//go:build testhooks

package meta

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

func TestTheOldestTransactionGivesWayOnceItsVersionsCrowdTheCatalog(t *testing.T) {
	defer testhook.Set("small-catalog")()
	store := newStore(t)
	h := &housekeeper{term: &term{session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context()}}
	state := fence.NewState()
	state.Map = &placement.Map{Nodes: map[placement.NodeID]placement.Node{1: {ID: 1, Live: true, Incarnation: 1}}}
	begin := func(name string) (revision int64) {
		revision = write(t, store, []byte{1}, "key")
		pin := past.Pin{ID: past.TransactionPin + name, At: mvcc.At(revision, 0), Lease: topology.Lease{Node: 1, Incarnation: 1}}
		require.NoError(t, h.update(func(tx *kv.Tx) error { return past.PutTransactionPin(tx, pin) }))
		return revision
	}
	passHours := func() {
		for range 4 {
			h.clock.elapsed.Add(int64(time.Hour))
			require.NoError(t, h.collectGarbage(state))
			require.NoError(t, h.update(func(tx *kv.Tx) error {
				state.SafePoints = past.ReadSafePoints(tx)
				return nil
			}))
		}
	}
	isKept := func(revision int64) bool {
		_, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "key"}, Revision: revision})
		return !fault.Is(err, fault.TooOld)
	}
	oldest := begin("oldest")
	passHours()
	require.True(t, isKept(oldest), "a dump may take as long as it needs")

	for range 100 {
		write(t, store, make([]byte, 100<<10), "key")
	}
	store.verifier.etcd.Backend().ForceCommit()
	later := begin("later")
	require.NoError(t, h.tick(time.Second, time.Hour))
	h.clock.elapsed.Add(int64(time.Hour))
	require.NoError(t, h.collectGarbage(state))
	require.NoError(t, h.update(func(tx *kv.Tx) error {
		require.Equal(t, later, past.ReadSafePoints(tx).Floor.Revision())
		return nil
	}))
	passHours()
	require.False(t, isKept(oldest))
}

func TestABurstOfWritesDoesNotCostThePast(t *testing.T) {
	defer testhook.Set("small-catalog")()
	store := newStore(t)
	h := &housekeeper{term: &term{session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context()}}
	fill := func(key func(int) string) {
		for i := range 20 {
			write(t, store, make([]byte, 1<<20), key(i))
		}
		store.verifier.etcd.Backend().ForceCommit()
		_, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: key(19)}}) // which waits for the verifier
		require.NoError(t, err)
	}
	fill(func(int) string { return "key" })
	require.False(t, h.isCatalogFull())
	fill(func(i int) string { return "past/" + kv.Number(i) })
	require.True(t, h.isCatalogFull())
}

func TestTheLogIsCutByItsSize(t *testing.T) {
	store := newStore(t)
	etcd := store.verifier.etcd
	s := &session{etcd: etcd}
	go s.shortenLog(t.Context())
	require.Eventually(t, func() bool {
		write(t, store, make([]byte, 4<<20), "key")
		snapshots, _ := filepath.Glob(filepath.Join(etcd.Cfg.SnapDir(), "*.snap"))
		return len(snapshots) > 0
	}, time.Minute, 20*time.Millisecond)
}
