package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

func TestACopyOfWhichOnlyItsJobTellsIsInDoubt(t *testing.T) {
	rates := &schema.Table{ID: 1, Database: "db", Name: "rates"}
	fresh := &schema.Table{ID: 2, Database: "db", Name: "fresh", LastLoad: 1}
	view := &View{
		byID:   map[schema.TableID]*schema.Table{1: rates, 2: fresh},
		byName: map[[2]string]*schema.Table{{"db", "rates"}: rates, {"db", "fresh"}: fresh},
	}
	moves := []Move{{From: order.NameOf(rates), To: order.Name{Database: "db", Table: "old"}}, {From: order.NameOf(fresh), To: order.NameOf(rates)}}
	copied := Job{Kind: Import, State: Failed, Table: fresh.ID, Source: CopySource + "db.rates"}
	require.True(t, view.MayMoveFormerCopy(moves))
	require.Empty(t, view.Swaps(moves, nil, copied))

	copied.State = Succeeded
	swaps := view.Swaps(moves, nil, copied)
	require.Len(t, swaps, 1)
	require.ErrorContains(t, swaps[0].Stale(), "cannot tell")
}
