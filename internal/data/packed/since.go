package packed

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// Since lets it leave out entries of an index that a snapshot sees: the runs that hold nothing else, and the plain
// entries up to settled, which must lie below every version that the snapshot does not see. It must come before Within.
//
// So no entry that it leaves out hides one that the snapshot does not see. Loads are published in order.
func (it *Iter) Since(index []byte, seen mvcc.Snapshot, settled mvcc.Timestamp) {
	var lanes []Lane
	for _, lane := range it.runs.Of(index) {
		lane = slices.DeleteFunc(slices.Clone(lane), func(run *Run) bool {
			return seen.Sees(run.Version()) && seen.Sees(run.Loaded().Newest)
		})
		if len(lane) > 0 {
			lanes = append(lanes, lane)
		}
	}
	it.runs = Runs{string(index[:codec.PrefixLen]): lanes}
	it.plain.SetOptions(&pebble.IterOptions{PointKeyFilters: mvcc.Above(settled)})
}
