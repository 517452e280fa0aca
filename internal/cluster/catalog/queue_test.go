package catalog_test

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// waiters are the ways in which a statement waits for a table.
var waiters = map[string]func(context.Context, *catalog.Catalog, *schema.Table) error{
	"migration": func(ctx context.Context, c *catalog.Catalog, table *schema.Table) error {
		return c.Migrate(ctx, fence.Truncate(order.NameOf(table)), nil, time.Hour)
	},
	"turn": func(ctx context.Context, c *catalog.Catalog, table *schema.Table) error {
		return c.AtTurn(ctx, order.Alter, "ALTER TABLE", []order.Name{order.NameOf(table)}, nil, time.Hour, func(fence.Turn) error { return nil })
	},
}

func direct(t *testing.T, meta *catalogtest.Meta) directStore {
	store := directStore{wire.NewClient(meta.TLS), meta.Addr}
	t.Cleanup(func() { store.client.Close() })
	return store
}

// dropWaiters does what the elected meta does when a lease lapses. It may also let the receipts expire.
func dropWaiters(t *testing.T, store directStore, forget bool) {
	all, err := store.Read(t.Context(), kv.Query{Span: kv.Span{Key: fence.Watched, Prefix: true}})
	require.NoError(t, err)
	state, err := fence.NewState().Apply(kv.Delta{Revision: all.Revision, Full: true, Entries: all.Entries})
	require.NoError(t, err)
	last := state.Queue[len(state.Queue)-1]
	require.Zero(t, last.Job)
	_, err = kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		fence.DropTicket(tx, last.ID)
		return nil
	})
	require.NoError(t, err)
	_, err = kv.Update(t.Context(), store, func(tx *kv.Tx) error {
		for _, key := range receipts.Old(tx, math.MaxInt64) {
			if forget {
				tx.Delete(key)
			}
		}
		return nil
	})
	require.NoError(t, err)
}

func TestDroppedWaiterDoesNotQueueAgain(t *testing.T) {
	t.Parallel()
	for name, wait := range waiters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meta := catalogtest.Start(t, catalogtest.Options{})
			c, done := meta.Connect(t), make(chan error, 1)
			table := createTable(t, c)
			holder := claim(t, c, table)
			go func() { done <- wait(t.Context(), c, table) }()
			awaitWaiters(t, c, 1)
			dropWaiters(t, direct(t, meta), false)
			require.NoError(t, c.Cancel(t.Context(), holder.ID))
			require.ErrorContains(t, <-done, "lost its place")
		})
	}
}

func TestDroppedTurnIsNotPassedOn(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	c := meta.Connect(t)
	name := order.NameOf(createTable(t, c))
	require.NoError(t, c.AtTurn(t.Context(), order.Alter, "ALTER TABLE", []order.Name{name}, nil, time.Hour, func(turn fence.Turn) error {
		dropWaiters(t, direct(t, meta), true)
		require.ErrorContains(t, c.Migrate(t.Context(), fence.Truncate(name).In(turn), nil, time.Hour), "lost its place")
		_, _, err := c.Submit(t.Context(), catalog.Job{Kind: catalog.IndexBuild, Database: name.Database, TableName: name.Table, Turn: turn})
		require.ErrorContains(t, err, "lost its place")
		return nil
	}))
}

func TestWaiterThatIsCutOffGivesUp(t *testing.T) {
	t.Parallel()
	for name, wait := range waiters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meta := catalogtest.Start(t, catalogtest.Options{})
			c, store := meta.Connect(t), direct(t, meta)
			table := createTable(t, c)
			require.NoError(t, c.Set(t.Context(), func(s *catalog.Settings) { s.StallLimit = time.Hour }))
			claim(t, c, table)

			// The cut begins with the write that queues the waiter, so no news wakes it.
			var cut atomic.Bool
			relay, addr := wiretest.Serve(t, meta.TLS)
			passOnUntil(&cut, relay, store, metarpc.Read)
			passOnUntil(&cut, relay, store, metarpc.Sync)
			metarpc.Commit.Handle(relay, func(ctx context.Context, req metarpc.Request[kv.Commit]) (metarpc.Reply[kv.Committed], error) {
				cut.Store(true)
				return metarpc.Commit.Call(ctx, store.client, store.addr, req)
			})
			node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
			require.NoError(t, err)
			defer node.Close()

			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			err = wait(ctx, node, table)
			require.NoError(t, ctx.Err())
			require.Equal(t, []any{fault.Unavailable, 0}, []any{fault.From(err).Kind, fault.From(err).Code}, err)

			cut.Store(false)
			awaitWaiters(t, c, 0)
		})
	}
}

func passOnUntil[Req, Resp any](cut *atomic.Bool, server *wire.Server, to directStore, method metarpc.Method[Req, Resp]) {
	method.Handle(server, func(ctx context.Context, req metarpc.Request[Req]) (metarpc.Reply[Resp], error) {
		reply, err := method.Call(ctx, to.client, to.addr, req)
		if cut.Load() {
			return metarpc.Reply[Resp]{}, fault.New(fault.Unavailable, "the link is cut")
		}
		return reply, err
	})
}

func TestTakeoverDoesNotRestartALockWait(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	c := meta.Connect(t)
	table := createTable(t, c)
	holdAlone(t, c, table)
	first, request := submit(t, c, table), catalog.Claim{Table: table.ID, Generation: table.Generation, Wait: time.Hour}
	_, err := kv.Update(t.Context(), direct(t, meta), func(tx *kv.Tx) error {
		_, err := fence.ClaimTable(tx, first, request, time.Now().Add(-request.Wait))
		return err
	})
	require.NoError(t, err)

	adopted, err := c.Adopt(t.Context(), first.Job, first.Epoch, 2)
	require.NoError(t, err)
	_, _, err = c.Claim(t.Context(), adopted.Hold(), request)
	require.True(t, fault.Is(err, fault.LockWait), err)
}

// lapsedNode has lost its lease, and cannot renew it while it is unheard.
func lapsedNode(t *testing.T, meta *catalogtest.Meta, onPoll func(metarpc.Poll)) (*catalog.Catalog, *atomic.Bool) {
	other, store := meta.Connect(t), direct(t, meta)
	var unheard atomic.Bool
	relay, addr := wiretest.Serve(t, meta.TLS)
	passOn(relay, store, metarpc.Read)
	passOn(relay, store, metarpc.Commit)
	passOn(relay, store, metarpc.Join)
	passOn(relay, store, metarpc.Open)
	passOn(relay, store, metarpc.Close)
	metarpc.Sync.Handle(relay, func(ctx context.Context, req metarpc.Request[metarpc.Poll]) (metarpc.Reply[metarpc.Changes], error) {
		if onPoll(req.Body); unheard.Load() {
			req.Body.Lease = topology.Lease{}
		}
		return metarpc.Sync.Call(ctx, store.client, store.addr, req)
	})
	node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { node.Close() })
	id, err := node.Join(t.Context(), placement.Node{Name: "node"})
	require.NoError(t, err)
	unheard.Store(true)
	require.Eventually(t, func() bool {
		m, _ := other.Map()
		return m.Nodes[id].ID == id && !m.Nodes[id].Live
	}, patience, 10*time.Millisecond)
	return node, &unheard
}

func TestAWriteOnANodeThatIsJustBackJoinsTheQueueOnlyWithALease(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	other := meta.Connect(t)
	place := fence.Place{Kind: fence.Delete, Name: order.NameOf(createTable(t, other))}
	// A node that waits for its lease first asks for news, and only then is it heard again.
	var isJoining atomic.Pointer[atomic.Bool]
	node, unheard := lapsedNode(t, meta, func(poll metarpc.Poll) {
		if unheard := isJoining.Load(); unheard != nil && !poll.Waits() {
			unheard.Store(false)
		}
	})
	isJoining.Store(unheard)
	number, err := node.JoinQueue(t.Context(), node.WriteRequest(), place)
	require.NoError(t, err)
	require.NotZero(t, number)
	require.False(t, unheard.Load(), "the meta would drop its ticket")
}

func TestAFailedWithdrawalLeavesTheOutcomeOfItsBatchUnknown(t *testing.T) {
	t.Parallel()
	c := catalogtest.New(t)
	table := createTable(t, c)
	tooLarge := fence.Member{Record: &fence.Job{}, Token: strings.Repeat("t", kv.MaxWrite), Since: math.MaxInt64}
	_, err := c.LeaveLoader(t.Context(), table.ID, 1, tooLarge)
	require.Error(t, err)
	require.Equal(t, fault.CodeUnknownOutcome, fault.From(err).Code)
}

func TestAStatementOnANodeThatIsJustBackKeepsItsPlace(t *testing.T) {
	t.Parallel()
	for name, wait := range waiters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meta := catalogtest.Start(t, catalogtest.Options{})
			other := meta.Connect(t)
			table := createTable(t, other)
			holder := claim(t, other, table)
			node, unheard := lapsedNode(t, meta, func(metarpc.Poll) {})

			done := make(chan error, 1)
			go func() { done <- wait(t.Context(), node, table) }()
			time.Sleep(600 * time.Millisecond) // in which the meta looks at the queue twice
			unheard.Store(false)
			require.Empty(t, done)
			awaitWaiters(t, other, 1)
			require.NoError(t, node.Cancel(t.Context(), holder.ID))
			require.NoError(t, <-done)
		})
	}
}
