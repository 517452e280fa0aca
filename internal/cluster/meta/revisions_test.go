//go:build testhooks

package meta

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/volatile"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/test/mutation"
)

// laggingKV answers reads as etcd does between telling its watchers of a write and raising its revision.
type laggingKV struct {
	clientv3.KV
	lags  atomic.Bool
	reads atomic.Int64
}

func (l *laggingKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	got, err := l.KV.Get(ctx, key, options...)
	if err == nil && l.lags.Load() {
		got.Header.Revision--
		l.reads.Add(1)
	}
	return got, err
}

func TestWhatTheGuardsOfRevisionsStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, harm := range map[string]func(*testing.T) bool{
		"no-wait-for-readable-revisions": feedOutrunsReads,
		"no-time-with-the-mark":          changeLacksItsTime,
		"no-gap-among-merged-moments": func(*testing.T) bool {
			record, times := mergedMoments()
			return momentIn(record, times[1]).At == 1
		},
	} {
		t.Run(guard, func(t *testing.T) {
			defer testhook.Set(guard)()
			require.True(t, harm(t))
		})
	}
}

func TestFeedTellsOfNoRevisionThatReadsLack(t *testing.T) {
	t.Parallel()
	require.False(t, feedOutrunsReads(t))
}

func feedOutrunsReads(t *testing.T) bool {
	store := newStore(t)
	reads := &laggingKV{KV: store.KV}
	store.KV = reads
	f := newFeed(store)
	require.NoError(t, f.load(t.Context()))
	reads.lags.Store(true)
	go f.follow(t.Context())
	revision := write(t, store, []byte{1}, fence.Watched+"key")
	require.Eventually(t, func() bool { return reads.reads.Load() > 1 || f.at() == revision }, time.Minute, time.Millisecond)
	outruns := f.at() >= revision
	reads.lags.Store(false)
	require.NoError(t, f.reach(t.Context(), revision))
	return outruns
}

func TestAChangeOfATableHasItsTimeBeforeAnyReplyShowsIt(t *testing.T) {
	t.Parallel()
	require.False(t, changeLacksItsTime(t))
}

func changeLacksItsTime(t *testing.T) bool {
	store := newStore(t)
	elected := electTerm(t, store)
	elected.server, elected.feed = &server{marker: newMarker(volatile.Machine, t.TempDir())}, newFeed(store)
	elected.cluster.Eras = []topology.Era{{ID: "first"}}
	require.NoError(t, elected.feed.load(t.Context()))
	go elected.feed.follow(t.Context())
	revision := write(t, store, []byte{1}, tables.SchemaStamp)
	_, err := elected.serveMarkings([]int64{revision})
	require.Error(t, err, "this meta takes no mark, so nothing may be shown yet")
	record, _ := elected.oracle.moments.unsaved(false)
	return record.At(record.Through) != mvcc.At(revision, 0)
}

// etcd's own revision cannot be read while it syncs its database, and that wait would count as the node's lag.
func TestAPollIsAnsweredWithoutAskingEtcd(t *testing.T) {
	require.EqualValues(t, 7, new(term).revisionIn(metarpc.Changes{Revision: 7}))
}

func mergedMoments() (past.Moments, []int64) {
	m := moments{paidUntil: time.Now().Add(time.Hour).UnixMicro()}
	m.note(1, false)
	var times []int64
	for at := mvcc.Timestamp(2); at <= 5; at++ {
		m.note(at, true)
		times = append(times, m.list[len(m.list)-1].Time)
	}
	record, _ := m.unsaved(false)
	return record, times
}

func TestATimeAmongMergedMomentsIsExactOrRefused(t *testing.T) {
	record, times := mergedMoments()
	for _, micros := range times[:3] {
		require.Equal(t, metarpc.Moment{UnknownAfter: times[0] - 1, UnknownUntil: times[3]}, momentIn(record, micros))
	}
	require.Equal(t, metarpc.Moment{At: 1}, momentIn(record, times[0]-1))
	require.Equal(t, metarpc.Moment{At: 5}, momentIn(record, times[3]))
}

func TestACommitIsConfirmedOnlyOnceASuccessorWouldAllowForIt(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	var m moments
	m.note(1, false)
	m.note(2, true)
	require.Error(t, m.awaitCovered(ended))
	busy, _ := m.unsaved(true)
	m.saved(busy)
	m.note(3, true)
	require.NoError(t, m.awaitCovered(ended), "the catalog says that more may follow")

	busy, _ = m.unsaved(true)
	m.saved(busy)
	quiet, _ := m.unsaved(true)
	require.NoError(t, m.awaitCovered(ended))
	m.note(4, true)
	require.Error(t, m.awaitCovered(ended), "the catalog may already say that nothing follows")
	m.saved(quiet)
	require.Error(t, m.awaitCovered(ended))
}
