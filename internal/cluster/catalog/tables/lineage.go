package tables

import (
	"math/rand/v2"
	"slices"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// NewIdentity draws one. The simulation replaces it, since its seeds must repeat.
var NewIdentity = func(schema.TableID) int64 { return schema.LeastDrawnIdentity + rand.Int64N(schema.LeastDrawnIdentity) }

// MayMoveFormerCopy reports whether one of the moved tables may have been filled by a release that kept no lineage.
func (v *View) MayMoveFormerCopy(moves []Move) bool {
	return slices.ContainsFunc(moves, func(move Move) bool {
		table, found := v.Table(move.From.Database, move.From.Table)
		return found && table.LastLoad != 0 && table.Lineage.Identity == 0
	})
}

// formerSwaps is swapsOf for a copy of which only its job tells.
func formerSwaps(table *schema.Table, name order.Name, copied Copied) []Swap {
	recorded := slices.ContainsFunc(table.Lineage.Sources, func(s schema.Source) bool { return s.Name == fullName(name) })
	if !copied(table, name) || recorded || table.Lineage.GaveUp(fullName(name)) != 0 {
		return nil
	}
	return []Swap{{Copy: table, Name: name, Unknown: true}}
}

// Copied reports whether a job is known to have filled a table from one that had a name.
type Copied func(table *schema.Table, name order.Name) bool
