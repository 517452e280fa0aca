package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func TestADurablePinOutlivesTheCatalogsHistory(t *testing.T) {
	t.Parallel()
	c, ctx := catalogtest.New(t), t.Context()
	table := createTable(t, c)
	at, _, err := c.Now(ctx)
	require.NoError(t, err)
	require.NoError(t, c.PinDurably(ctx, "backup", at, []schema.TableID{table.ID}))
	require.NoError(t, c.Migrate(ctx, fence.DropTables([]order.Name{order.NameOf(table)}, tables.NoSuchTable), nil, time.Second))
	require.NoError(t, c.Set(ctx, func(s *catalog.Settings) { s.Retention = time.Second }))

	compacted := func() bool {
		_, err := c.ViewAt(ctx, at)
		return fault.Is(err, fault.TooOld)
	}
	require.Eventually(t, compacted, patience, 10*time.Millisecond)
	require.NoError(t, c.PinDurably(ctx, "backup", at, []schema.TableID{table.ID}), "a repeat")
	require.Equal(t, at, c.SafePoints().Of(table.ID))
	saved, err := c.TableAt(ctx, table.ID, at)
	require.NoError(t, err)
	require.Equal(t, table, saved)

	require.NoError(t, c.Unpin(ctx, "backup"))
	require.Eventually(t, func() bool { return c.SafePoints().Of(table.ID) > at }, patience, 10*time.Millisecond)
	_, err = c.TableAt(ctx, table.ID, at)
	require.True(t, fault.Is(err, fault.TooOld), err)
}
