package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
)

// formats number the stored state and its snapshots. Each only adds to the last.
// Format 1 had no runs, and format 2 no loads that delete.
var formats = compat.Steps[byte]{3: 3}

func checkKnown(what string, format []byte) error {
	if newest := formats.At(compat.Newest); len(format) != 1 || format[0] < 1 || format[0] > newest {
		return fault.New(fault.Unsupported, "%s has format %d, and this binary knows only up to %d", what, format, newest)
	}
	return nil
}

// checkFormat also raises the store's format to the cluster's.
func (m *Machine) checkFormat() error {
	key, active := []byte(formatKey), formats.Active()
	stored, err := m.get(key)
	if err != nil {
		return err
	}
	if stored != nil {
		if err := checkKnown("the store", stored); err != nil || stored[0] >= active {
			return err
		}
	}
	if stored != nil && stored[0] < firstWithLineages {
		if err := m.eachStored(m.doubtLineage); err != nil {
			return err
		}
	}
	return m.db.Set(mvcc.Bare(key), []byte{active}, pebble.Sync)
}
