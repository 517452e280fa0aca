//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func TestSkipsAreKeptWhileARemovalThatIsEarlierWaits(t *testing.T) {
	everyRow := schema.EveryRow(0)
	for name, c := range map[string]struct {
		place Place
		old   int
	}{
		"delete":        {Place{Kind: Delete, Removes: &everyRow}, 0},
		"replace_where": {Place{Kind: Import, Replaces: true, Removes: &everyRow}, 0},
		"its upload":    {Place{Kind: Import, Replaces: true}, 0},
		"plain import":  {Place{Kind: Import}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			store := new(kv.Memory)
			update := func(transition func(*kv.Tx)) {
				_, err := kv.Update(t.Context(), store, func(tx *kv.Tx) error { transition(tx); return nil })
				require.NoError(t, err)
			}
			update(func(tx *kv.Tx) {
				ticket := &order.Ticket{ID: "waiting", Number: 5, Names: []order.Name{{Database: "d", Table: "t"}}}
				c.place.enter(tx, ticket)
				putTicket(tx, ticket)
				var keys skips.Keys
				keys.Add(codec.AppendPrefix(nil, 0, 1, schema.PrimaryID), skips.MostBytes)
				skips.Put(tx, &schema.Table{ID: 1}, 6, keys)
			})
			update(func(tx *kv.Tx) { require.Len(t, OldSkips(tx, 9), c.old) })
		})
	}
}
