package simulation

import (
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// A schedule has one catalog, so its tables' ids tell them apart.
func init() {
	tables.NewIdentity = func(id schema.TableID) int64 { return 1<<52 + int64(id) }
}
