package catalog_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/metarpc"
)

func TestANodesStatementsDoNotRaceForAnID(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	store := direct(t, meta)
	relay, addr := wiretest.Serve(t, meta.TLS)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Read)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Sync)
	passOnUntil(new(atomic.Bool), relay, store, metarpc.Open)
	var lost atomic.Int64
	metarpc.Close.Handle(relay, func(ctx context.Context, req metarpc.Request[metarpc.CloseRequest]) (metarpc.Reply[metarpc.Closed], error) {
		reply, err := metarpc.Close.Call(ctx, store.client, store.addr, req)
		if err == nil && !reply.Body.Committed.OK {
			lost.Add(1)
		}
		return reply, err
	})
	table := createTable(t, meta.Connect(t))
	node, err := catalog.Connect(t.Context(), catalog.Config{Metas: []string{addr}, Client: store.client, Dir: t.TempDir()})
	require.NoError(t, err)
	defer node.Close()

	const each = 16
	var statements errgroup.Group
	for n := range each {
		statements.Go(func() error {
			other := table.Clone()
			other.Name = fmt.Sprint("t", n)
			_, err := node.CreateTable(t.Context(), other)
			return err
		})
		statements.Go(func() error {
			_, _, err := node.Submit(t.Context(), catalog.Job{Kind: catalog.Import, Database: table.Database, TableName: table.Name})
			return err
		})
	}
	require.NoError(t, statements.Wait())
	// A commit that is sent again is refused too. A race of all loses each*each/2 for either kind.
	require.Less(t, lost.Load(), int64(each))
}
