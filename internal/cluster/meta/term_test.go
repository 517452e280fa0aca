package meta

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func electTerm(t *testing.T, store etcdStore) *term {
	elected := &term{
		session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context(),
		oracle: oracle{store: store, deposed: func() {}}, ids: map[schema.TableID]*tables.IDBlock{},
	}
	elected.stamps.Serve = func(requests []metarpc.StampRequest) ([]metarpc.Stamps, error) {
		return elected.oracle.serve(t.Context(), requests)
	}
	require.NoError(t, elected.oracle.elect(t.Context()))
	return elected
}

func TestDeposedMetaHandsOutNoIDs(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	old, request := electTerm(t, store), tables.IDRequest{Count: 1}
	require.NoError(t, old.update(func(tx *kv.Tx) (err error) {
		require.NoError(t, tables.CreateDatabase(tx, tables.Database{Name: "db"}))
		request.Table, err = tables.Create(tx, &schema.Table{Database: "db", Name: "t"})
		return err
	}))
	_, err := old.takeIDs(t.Context(), request)
	require.NoError(t, err)

	_, err = electTerm(t, store).takeIDs(t.Context(), request)
	require.NoError(t, err)
	_, err = old.takeIDs(t.Context(), request)
	require.True(t, fault.Is(err, fault.Unavailable), err)
}

func TestLateCommitDoesNotOutliveItsReceipt(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	old, current := electTerm(t, store), electTerm(t, store)
	late := kv.Commit{Snapshot: write(t, store, []byte{1}, "earlier"), Writes: []kv.Write{{Span: kv.Span{Key: "pin"}, Value: []byte{1}}}}
	lands := func(at *term) bool {
		done, err := at.commit(t.Context(), late)
		require.NoError(t, err)
		return done.OK
	}
	require.True(t, lands(current))
	require.False(t, lands(old), "a meta that was paused cannot know which receipts are gone")

	require.NoError(t, current.update(func(tx *kv.Tx) error {
		past.RemovePin(tx, "pin")
		return nil
	}))
	require.NoError(t, (&housekeeper{term: current}).dropReceipts(write(t, store, []byte{1}, "later")))
	require.False(t, lands(current))
}

// Raft panics if it is asked to campaign just after etcd has applied and compacted its first batch.
func TestCampaignAtAnyMomentOfAStartIsHarmless(t *testing.T) {
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	for range 150 {
		write(t, store, []byte{1}, "key")
	}
	stop()
	for range 10 {
		own, err := inspect(t.Context(), s.etcdDir())
		require.NoError(t, err)
		how, err := s.found(own.Log, []metarpc.Status{{Copy: own}})
		require.NoError(t, err)
		etcd, err := s.startEtcd(how)
		require.NoError(t, err)
		campaign := (&session{server: s, etcd: etcd.Server}).campaign
		var campaigns sync.WaitGroup
		for range 8 {
			campaigns.Go(func() {
				for since := 0; since < 100; campaign(t.Context()) {
					if etcd.Server.AppliedIndex() > own.Log.LastIndex {
						since++
					}
				}
			})
		}
		campaigns.Wait()
		require.Eventually(t, func() bool {
			campaign(t.Context())
			return etcd.Server.Lead() != 0
		}, time.Minute, pollEvery)
		stopEtcd(etcd)
	}
}
