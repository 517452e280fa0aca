package fence

import (
	"maps"
	"slices"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// FreshSince says which of a table's later rows have replaced no earlier row, of those whose keys it lacked at a line.
func FreshSince(tx *kv.Tx, table *schema.Table, line mvcc.Timestamp, space schema.OriginSpace) (fresh order.Fresh) {
	corrected, _ := receipts.Find(tx, correctedToken(order.NameOf(table)))
	fresh.OnlySome = mvcc.Timestamp(corrected) > line || line.Revision() < receipts.Horizon(tx)
	var later, unknown []uint64
	for _, load := range slices.Concat(slices.Collect(maps.Values(StandingLoads(tx, []schema.TableID{table.ID}, line)))...) {
		fresh.OnlySome = fresh.OnlySome || load.Sealed && load.Removed > 0
		if load.Removes != nil && load.Removed > 0 { // the rows of a replace_where keep nothing of those whose keys they take
			continue
		} else if load.Ticket == 0 && load.Sealed {
			unknown = append(unknown, load.Job)
		} else if load.Ticket > line {
			later = append(later, load.Job)
		}
	}
	if !fresh.OnlySome {
		return fresh
	}
	for id, job := range JobsByID(tx, unknown) {
		if job.Kind == Import && job.Ticket > line {
			later = append(later, id)
		}
	}
	var ranges []schema.OriginRange
	for _, job := range later {
		ranges = append(ranges, schema.OriginRange{First: space.Import(job), Last: space.Import(job) + schema.MaxOriginFiles})
	}
	fresh.Origins = schema.Origins(ranges...)
	return fresh
}
