package simulation

import (
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// A schedule has one catalog, so its tables' ids tell them apart.
func init() {
	fence.NewIdentity = func(id schema.TableID) int64 { return 1<<52 + int64(id) }
}
