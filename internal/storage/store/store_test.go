package store_test

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

func TestScansMatchAModel(t *testing.T) {
	t.Parallel()
	const keys = 3000
	c, random, model := startCluster(t), rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for _, s := range c.stores {
		s.SetFilter(func(spec []byte) (shard.Keep, []columns.Constraint, error) {
			return func(key, _ []byte) (bool, error) { return bytes.HasSuffix(key, spec), nil }, nil, nil
		})
	}
	write := func(tx *txn.Txn, value string, count int) {
		for range count {
			if n := random.IntN(keys); random.IntN(4) == 0 {
				require.NoError(t, tx.Delete(c.key(n), nil))
				delete(model, name(n))
			} else {
				require.NoError(t, tx.Put(c.key(n), []byte(value)))
				model[name(n)] = value
			}
		}
	}
	expect := func(keep func(string) bool) (want []string) {
		for _, k := range slices.Sorted(maps.Keys(model)) {
			if keep(k) {
				want = append(want, k+"="+model[k])
			}
		}
		return want
	}
	stored := c.begin()
	write(stored, "stored", keys)
	require.NoError(t, stored.Commit(t.Context()))

	tx := c.begin()
	require.Equal(t, expect(func(k string) bool { return strings.HasSuffix(k, "77") }), c.scan(tx, txn.Range{Filter: []byte("77")}))
	write(tx, "own", 300)
	savepoint, saved := tx.Savepoint(), maps.Clone(model)
	write(tx, "undone", 300)
	tx.RollbackTo(savepoint)
	model = saved
	for i := range 40 {
		cuts := []string{name(random.IntN(keys)), name(random.IntN(keys)), name(random.IntN(keys))}
		slices.Sort(cuts)
		r := txn.Range{Spans: []txn.Span{{Lo: []byte(cuts[0]), Hi: []byte(cuts[1])}, {Lo: []byte(cuts[2])}}, Reverse: i%2 == 0}
		want := expect(func(k string) bool { return k >= cuts[0] && k < cuts[1] || k >= cuts[2] })
		if r.Reverse {
			slices.Reverse(want)
		}
		require.Equal(t, want, c.scan(tx, r))
	}

	all := make([][]byte, keys)
	for n := range all {
		all[n] = c.key(n)
	}
	items, err := tx.BatchGet(t.Context(), all)
	require.NoError(t, err)
	for n, item := range items {
		require.Equal(t, model[name(n)], string(item.Value))
		require.Equal(t, model[name(n)] != "", item.Found)
	}
}

func TestLocksOfAVanishedGatewayFollowThePrimary(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	require.NoError(t, c.decide(c.prewrite("committed", 1, 2, 3, 4)))
	abandoned := c.prewrite("abandoned", 5, 6, 7, 8)
	require.True(t, fault.Is(c.put("younger", 5), fault.Conflict))
	c.holds("00001=committed", "00002=committed", "00003=committed", "00004=committed")
	require.True(t, fault.Is(c.decide(abandoned), fault.Conflict), "it was only paused, and wakes too late")
	require.NoError(t, c.put("next", 5, 6, 7, 8))
}

func TestCommitRidesOutALostNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	require.NoError(t, c.put("before", 1, 2, 3, 4))
	p := c.prewrite("across", 5, 6, 7, 8)
	c.stops[c.stores[0].Host().Leader(p.Txn().Primary)-1]()
	require.NoError(t, c.decide(p))
	require.NoError(t, c.put("after", 1, 2, 3, 4))
	c.holds("00001=after", "00002=after", "00003=after", "00004=after", "00005=across", "00006=across", "00007=across", "00008=across")
}

func TestWhoeverMeetsALoadEndsIt(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	job := c.prepare("aborted", 1)
	require.True(t, fault.Is(c.put("write", 1), fault.Conflict))
	require.NoError(t, c.catalog.Cancel(ctx, job.ID))
	require.NoError(t, c.put("write", 1))

	job = c.prepare("import", 2)
	before, straddling, unrelated := c.begin(), c.begin(), c.begin()
	require.NoError(t, straddling.Put(c.key(2), nil))
	require.NoError(t, unrelated.Put(c.key(3), nil))
	require.NoError(t, c.catalog.Publish(ctx, job.Hold(), catalog.Publication{}))
	c.holds("00001=write", "00002=import")
	require.Equal(t, []string{"00001=write"}, c.scan(before, txn.Range{}))
	require.True(t, fault.Is(straddling.Commit(ctx), fault.Conflict))
	require.NoError(t, unrelated.Commit(ctx))
}

func TestWriteMendsALostStagedFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	job, id := c.prepare("import", 1), codec.ShardOf(c.key(1))
	leader := c.stores[c.stores[0].Host().Leader(id)-1]
	load, err := leader.Prepared(t.Context(), id, c.table.ID, job.Version)
	require.NoError(t, err)
	require.NoError(t, os.Remove(leader.Host().FilePath(id, load.Files[0].File)))
	require.True(t, fault.Is(c.put("write", 1), fault.Conflict))
}

func TestConflictCheckWaitsForALockOnAStagedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	p := c.prewrite("write", 1, 2, 3, 4)
	job := c.prepare("import", 4)
	impatient, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := c.conflicts(impatient, job, 4)
	require.Error(t, err)

	require.NoError(t, c.decide(p))
	keys, err := c.conflicts(t.Context(), job, 4)
	require.NoError(t, err)
	require.Equal(t, [][]byte{c.key(4)}, keys)
}

func TestCollectionSparesOpenTransactionsAndUnresolvedCommits(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t), t.Context()
	require.NoError(t, c.catalog.Set(ctx, func(s *catalog.Settings) { s.Retention = 2 * time.Second }))
	require.NoError(t, c.put("first", 1))
	old, _, err := c.catalog.Now(ctx)
	require.NoError(t, err)
	require.NoError(t, c.put("second", 1))
	require.NoError(t, c.decide(c.prewrite("unresolved", 2, 3, 4)))
	time.Sleep(3 * time.Second) // so that the safe point can pass all that, and stop at the next
	open := c.begin()
	require.NoError(t, c.put("third", 1))

	id := codec.ShardOf(c.key(1))
	lo, hi := codec.IndexBounds(id, c.table.ID, schema.PrimaryID)
	require.Eventually(t, func() bool {
		return fault.Is(c.stores[0].ScanLocal(ctx, store.LocalScan{Snapshot: c.table.Snapshot(old), Lo: lo, Hi: hi}, func(_, _ []byte) error { return nil }), fault.TooOld)
	}, time.Minute, 100*time.Millisecond)
	time.Sleep(4 * time.Second)
	require.Equal(t, []string{"00001=second", "00002=unresolved", "00003=unresolved", "00004=unresolved"}, c.scan(open, txn.Range{}))
}

func BenchmarkCommit(b *testing.B) {
	c := startCluster(b)
	for n := 0; b.Loop(); n += 2 {
		require.NoError(b, c.put("value", n, n+1))
	}
}

func BenchmarkGet(b *testing.B) {
	c := startCluster(b)
	for b.Loop() {
		tx := c.begin()
		_, _, err := tx.Get(b.Context(), c.key(1))
		require.NoError(b, err)
		tx.Rollback()
	}
}

func TestABlindInsertPassesALoadButNoNewDefinition(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	insertAcross := func(n int, change func()) error {
		require.NoError(t, c.put("spare", 0)) // the next one starts at this commit's timestamp
		tx, err := c.txns.BeginBlind(ctx)
		require.NoError(t, err)
		change()
		require.NoError(t, tx.Put(c.key(n), []byte("blind")))
		return tx.Commit(ctx)
	}
	load := func(n int) func() {
		return func() {
			require.NoError(t, c.catalog.Publish(ctx, c.prepare("loaded", n).Hold(), catalog.Publication{}))
		}
	}
	require.NoError(t, insertAcross(1, load(2)))
	require.True(t, fault.Is(insertAcross(3, load(3)), fault.Conflict))
	define := func() { require.NoError(t, c.catalog.CreateDatabase(ctx, catalog.Database{Name: "e"})) }
	require.True(t, fault.Is(insertAcross(4, define), fault.Conflict))
	c.holds("00000=spare", "00001=blind", "00002=loaded", "00003=loaded")
}

// The nodes of 0.6.0 send such prewrites, and their logs hold them.
func TestAPresumedVersionMustHaveBeenCommitted(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	for n, test := range []struct{ commits, overwritten, succeeds bool }{
		{commits: true, succeeds: true},
		{commits: true, overwritten: true},
		{commits: false},
	} {
		require.NoError(t, c.put("old", n))
		holder := c.prewrite("holder", n)
		stamp, _, err := c.catalog.Now(ctx)
		require.NoError(t, err)
		end := holder.Cleanup()[0]
		if test.commits {
			end, err = holder.Decision(stamp, c.tables)
			require.NoError(t, err)
		}
		_, err = c.remote.Propose(ctx, end)
		require.NoError(t, err)
		if test.overwritten {
			require.NoError(t, c.put("other", n))
		}

		next := c.begin()
		require.NoError(t, next.Put(c.key(n), []byte("holder+")))
		p, err := next.Finish()
		require.NoError(t, err)
		prewrite := p.Prewrites()[0]
		prewrite.Command.Prewrite.Follows = &shard.KeyVersion{Key: c.key(n), Commit: stamp}
		_, err = c.remote.Propose(ctx, prewrite)
		_, cleanupErr := c.remote.Propose(ctx, p.Cleanup()[0])
		require.NoError(t, cleanupErr)
		require.Equal(t, !test.succeeds, fault.Is(err, fault.Conflict), "%+v: %v", test, err)
	}
	c.holds("00000=holder", "00001=other", "00002=old")
}
