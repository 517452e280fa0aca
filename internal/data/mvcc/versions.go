package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// versionsProperty is the range of the versions in each block and each file that a store writes. It lets a search
// for recent changes pass over old plain entries. A file that lacks it is always read.
const versionsProperty = "bulkhead.versions.v1"

type versionMapper struct{}

func (versionMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	_, version := Decode(key.UserKey)
	if version == 0 {
		return sstable.BlockInterval{}, nil
	}
	lower := min(uint64(version), math.MaxUint64-1)
	return sstable.BlockInterval{Lower: lower, Upper: lower + 1}, nil
}

func (versionMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newVersionsCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(versionsProperty, versionMapper{}, nil)
}

// Above lets an iterator leave out the entries up to a version. It may still meet any of those, even one that has
// been deleted, since it may have left out the deletion.
func Above(version Timestamp) []pebble.BlockPropertyFilter {
	filter := sstable.NewBlockIntervalFilter(versionsProperty, uint64(version)+1, math.MaxUint64, nil)
	return []pebble.BlockPropertyFilter{filter}
}
