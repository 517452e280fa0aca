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
// Entries that have been retired since stay, and so do all that may hide one.
func (it *Iter) Since(index []byte, seen mvcc.Snapshot, settled mvcc.Timestamp) {
	retired := slices.DeleteFunc(slices.Clone(it.retirementsOf(index)), func(r *Retirement) bool { return seen.Sees(r.Version) })
	var lanes []Lane
	for _, lane := range it.runs.Of(index) {
		lane = slices.DeleteFunc(slices.Clone(lane), func(run *Run) bool {
			if len(retired) > 0 && (run.Deletes() || AnyMayEnd(retired, run)) {
				return false
			}
			return seen.Sees(run.Version()) && seen.Sees(run.Loaded().Newest)
		})
		if len(lane) > 0 {
			lanes = append(lanes, lane)
		}
	}
	it.runs = Runs{string(index[:codec.PrefixLen]): lanes}
	it.ShowRetired()
	if len(retired) == 0 {
		it.plain.SetOptions(&pebble.IterOptions{PointKeyFilters: mvcc.Above(settled)})
	}
}
