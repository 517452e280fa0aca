package meta

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pki"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// servers prepares metas that serve no calls, so that a test can start their etcd by hand.
func servers(t *testing.T, names ...string) (all []*server) {
	certs := pki.Dir(t.TempDir())
	require.NoError(t, certs.Create(nil))
	peers := map[string]string{}
	for _, name := range names {
		addr, err := local.ReserveAddr(t.TempDir())
		require.NoError(t, err)
		peers[name] = addr
	}
	for _, name := range names {
		s, _, err := newServer(Config{Name: name, Dir: t.TempDir(), Certs: certs, Peers: peers, ExpectNodes: 1})
		require.NoError(t, err)
		all = append(all, s)
	}
	return all
}

func run(t *testing.T, s *server, how start) (store etcdStore, stop func()) {
	etcd, err := s.startEtcd(how)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	store = etcdStore{v3client.New(etcd.Server), &verifier{etcd: etcd.Server, damaged: t.Fail, advanced: notify.NewNotifier()}}
	var tasks sync.WaitGroup
	stop = sync.OnceFunc(func() {
		cancel()
		tasks.Wait()
		store.Close()
		stopEtcd(etcd)
	})
	t.Cleanup(stop)
	select {
	case <-etcd.Server.ReadyNotify():
	case <-time.After(20 * time.Second):
		t.Fatal("etcd is not ready")
	}
	require.NoError(t, store.verifier.scrub(true))
	tasks.Go(func() { store.verifier.follow(ctx, store.Client) })
	return store, stop
}

func newStore(t *testing.T) etcdStore {
	store, _ := run(t, servers(t, "a")[0], start{found: true, members: []string{"a"}})
	return store
}

func write(t *testing.T, store kv.Store, value []byte, keys ...string) int64 {
	var commit kv.Commit
	for _, key := range keys {
		commit.Writes = append(commit.Writes, kv.Write{Span: kv.Span{Key: key}, Value: value})
	}
	done, err := store.Commit(t.Context(), commit)
	require.NoError(t, err)
	return done.Revision
}

func TestLearnerCanFoundTheCatalogAgain(t *testing.T) {
	t.Parallel()
	all := servers(t, "a", "b")
	leader, stopLeader := run(t, all[0], start{found: true, members: []string{"a"}})
	write(t, leader, []byte("kept"), "key")
	_, err := leader.MemberAddAsLearner(t.Context(), []string{all[0].raftURLs()["b"]})
	require.NoError(t, err)
	_, stopLearner := run(t, all[1], start{members: []string{"a", "b"}})
	stopLearner()
	stopLeader()

	own, err := inspect(t.Context(), all[1].etcdDir())
	require.NoError(t, err)
	how, err := all[1].found(own.Log, []metarpc.Status{{Copy: own}})
	require.NoError(t, err)
	founder, _ := run(t, all[1], how)
	got, err := founder.Read(t.Context(), kv.Query{Span: kv.Span{Key: "key"}})
	require.NoError(t, err)
	require.Equal(t, "kept", string(got.Entries[0].Value))
}

func TestCatalogThatRaisedNoSpaceStartsAgain(t *testing.T) {
	s := servers(t, "a")[0]
	store, stop := run(t, s, start{found: true, members: []string{"a"}})
	etcd := store.verifier.etcd
	_, err := etcd.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(etcd.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	require.NoError(t, err)
	_, err = store.touch(t.Context(), "key")
	require.True(t, fault.Is(err, fault.NoSpace), err)
	stop()

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, s.Config) }()
	require.Eventually(t, func() bool { return len(ended) > 0 || s.survey(ctx)[0].Elected }, time.Minute, 20*time.Millisecond)
	cancel()
	require.NoError(t, <-ended)
}

func TestDeposedOracleHandsOutNothing(t *testing.T) {
	t.Parallel()
	store, deposed := newStore(t), false
	old, successor := &oracle{store: store, deposed: func() { deposed = true }}, &oracle{store: store}
	require.NoError(t, old.elect(t.Context()))
	before, err := old.serve(t.Context(), []metarpc.StampRequest{{Count: 5}, {Count: 1}})
	require.NoError(t, err)
	require.Equal(t, before[0].First+5, before[1].First)

	require.NoError(t, successor.elect(t.Context()))
	_, err = old.serve(t.Context(), []metarpc.StampRequest{{Count: 1}})
	require.True(t, deposed && fault.Is(err, fault.Unavailable), err)
	after, err := successor.serve(t.Context(), []metarpc.StampRequest{{Count: mvcc.MaxCounter}})
	require.NoError(t, err)
	require.Greater(t, after[0].First, before[1].First)

	_, err = successor.serve(t.Context(), []metarpc.StampRequest{{Count: 1}})
	require.True(t, fault.Is(err, fault.Unavailable), "the counter has run out")
	next, err := successor.serve(t.Context(), []metarpc.StampRequest{{Count: 1}})
	require.NoError(t, err)
	require.Equal(t, mvcc.At(after[0].First.Revision()+1, 1), next[0].First)
}

func TestOracleKnowsOfLocksOrAssumesThem(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	commit := func(o *oracle, locks ...metarpc.RowLocks) metarpc.Stamps {
		got, err := o.serve(t.Context(), []metarpc.StampRequest{{Count: len(locks), Locks: locks}})
		require.NoError(t, err)
		return got[0]
	}
	old, successor := &oracle{store: store}, &oracle{store: store}
	require.NoError(t, old.elect(t.Context()))
	one, two := []uint32{1}, []uint32{2}
	before := commit(old, metarpc.RowLocks{Locked: one, Written: one}, metarpc.RowLocks{Written: one}, metarpc.RowLocks{Written: two})
	require.Less(t, before.LastLocked[0], before.First, "its own lock")
	require.Equal(t, before.First, before.LastLocked[1])
	require.Less(t, before.LastLocked[2], before.First, "another row")
	require.True(t, old.locks.Find(locklog.Query{Since: before.First - 1}).Has("any"), "a lock with no spans")
	require.Empty(t, old.locks.Find(locklog.Query{Since: before.First}))

	require.NoError(t, successor.elect(t.Context()))
	require.Greater(t, commit(successor, metarpc.RowLocks{Written: two}).LastLocked[0], before.First+2)
	require.True(t, successor.locks.Find(locklog.Query{Since: before.First}).Has("any"))
}

func TestFeedGivesAFullCopyToANodeThatIsFarBehind(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	f := newFeed(store)
	require.NoError(t, f.load(t.Context()))
	go f.follow(t.Context())
	keys := make([]string, 200)
	for i := range keys {
		keys[i] = fmt.Sprint(fence.Watched, i)
	}
	first := write(t, store, []byte{1}, keys...)
	since := func(revision int64) kv.Delta {
		require.NoError(t, f.catchUp(t.Context()))
		delta, err := f.since(revision).Unpack()
		require.NoError(t, err)
		return delta
	}
	rounds := logSlack / len(keys) * 2
	for n := range rounds { // each revision begins and ends with a key that no later one overwrites
		own := func(end string) []string { return []string{fmt.Sprint(fence.Watched, end, n)} }
		since(write(t, store, []byte{2}, slices.Concat(own("first"), keys, own("last"))...))
	}
	deleted := write(t, store, nil, keys[0])
	last := write(t, store, []byte{3}, "unwatched")

	require.Equal(t, kv.Delta{Revision: last, Entries: []kv.Entry{{Key: keys[0], Revision: deleted}}}, since(deleted-1))
	for after := first; after < deleted; after++ {
		if delta := since(after); delta.Full {
			require.Len(t, delta.Entries, len(keys)-1+2*rounds)
		} else {
			missed := int(deleted - 1 - after)
			require.Len(t, delta.Entries, missed*(len(keys)+2)+1, "no revision is cut in two")
		}
	}
	require.True(t, since(first).Full)
}

func TestHousekeepingBoundsTheCatalog(t *testing.T) {
	t.Parallel()
	store := newStore(t)
	h := &housekeeper{term: &term{session: &session{etcd: store.verifier.etcd, store: store}, ctx: t.Context()}}

	require.NoError(t, h.update(func(tx *kv.Tx) error {
		err := tables.CreateDatabase(tx, tables.Database{Name: "db"})
		table, _ := tables.Create(tx, &schema.Table{Database: "db", Name: "t"})
		for i := range fence.KeptJobs + 5 {
			job, _, _ := fence.Submit(tx, fmt.Sprint(i), fence.Job{Table: table, Database: "db", TableName: "t"}, time.Time{})
			err = errors.Join(err, fence.Cancel(tx, job.ID, time.Time{}))
		}
		return err
	}))
	early := write(t, store, []byte{1}, "key")
	state := fence.NewState()
	var err error
	for range receiptAge/collectEvery + 2 {
		require.NoError(t, h.collectGarbage(state))
		h.clock.elapsed.Add(int64(collectEvery))
		state.SafePoints.Floor, err = result(h.term, func(tx *kv.Tx) mvcc.Timestamp { return fence.AdvanceSafePoint(tx, past.Limits{}, state.Map) })
		require.NoError(t, err)
	}

	require.NoError(t, h.update(func(tx *kv.Tx) error {
		require.Len(t, fence.Jobs(tx), fence.KeptJobs)
		require.Empty(t, receipts.Old(tx, math.MaxInt64))
		return nil
	}))
	_, err = store.Read(t.Context(), kv.Query{Span: kv.Span{Key: "key"}, Revision: early})
	require.True(t, fault.Is(err, fault.TooOld), err)
	require.NotContains(t, err.Error(), "etcd")
	_, err = tables.ReadView(t.Context(), store, state.SafePoints.Floor.Revision(), &tables.View{})
	require.NoError(t, err)
}

// Two that join together ask each other, and would each wait out two of etcd's timeouts.
func TestMetaThatIsStartingEtcdKeepsNoOtherWaiting(t *testing.T) {
	t.Parallel()
	all := servers(t, "a", "b")
	raftPort := func(name string) string { return strings.TrimPrefix(all[0].raftURLs()[name], "https://") }
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", raftPort("a"))
	require.NoError(t, err)
	started := make(chan error)
	go func() {
		_, err := all[1].startEtcd(start{members: []string{"a", "b"}})
		started <- err
	}()
	question, err := silent.Accept()
	require.NoError(t, err)

	_, refusal := new(net.Dialer).DialContext(t.Context(), "tcp", raftPort("b"))
	require.NoError(t, errors.Join(silent.Close(), question.Close()))
	require.Error(t, <-started)
	require.ErrorIs(t, refusal, syscall.ECONNREFUSED)
}
