package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func TestACopyOfWhichOnlyItsJobTellsIsInDoubt(t *testing.T) {
	w := newWorld(t)
	rates, fresh := w.table(), &schema.Table{ID: w.create("fresh"), Database: "db", Name: "fresh", LastLoad: 1}
	w.mustOnce(func(tx *kv.Tx) error { tables.Put(tx, fresh); return nil })
	view := w.view()
	moves := []tables.Move{{From: order.NameOf(rates), To: order.Name{Database: "db", Table: "old"}}, {From: order.NameOf(fresh), To: order.NameOf(rates)}}
	copied := Job{Kind: Import, State: Failed, Table: fresh.ID, Source: CopySource + "db.t"}
	require.True(t, view.MayMoveFormerCopy(moves))
	require.Empty(t, view.Swaps(moves, nil, CopiedBy(copied)))

	copied.State = Succeeded
	swaps := view.Swaps(moves, nil, CopiedBy(copied))
	require.Len(t, swaps, 1)
	require.ErrorContains(t, swaps[0].Stale(), "cannot tell")
}
