package fence

import (
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
)

// RaiseVersion is one step of an upgrade's finish, which the caller repeats until it returns false. Earlier releases' jobs end
// first, but only once all members run the new release. metas is as in topology.NextVersion.
func RaiseVersion(tx *kv.Tx, metas map[string]compat.Version, now time.Time) (more bool, _ error) {
	from, to, err := topology.NextVersion(tx, metas)
	if err != nil || from == to {
		return false, err
	}
	if from < JobsFrom && EndFormerJobs(tx, now) {
		return true, nil
	}
	if from < 7 {
		tables.BeginConverting(tx)
	}
	topology.SetVersion(tx, to)
	return false, nil
}

// checkConverted refuses a job until the finish has come to its end.
func checkConverted(tx *kv.Tx) error {
	if err := checkUpgraded(); err != nil || !tables.Converting(tx) {
		return err
	}
	return ErrUpgrading
}
