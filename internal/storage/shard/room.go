package shard

import (
	"slices"

	"bulkhead/internal/storage/replica"
)

// CarriesRows reports whether a command brings rows into the log, and so must leave the last of a disk to those that
// end writes or free room. A load's large files are on the disks already, and a bare retirement is a way to free room.
func (c Command) CarriesRows() bool {
	switch load := c.Prepare; {
	case load == nil:
		return c.Prewrite != nil
	case load.Retires != nil && !slices.ContainsFunc(load.Files, func(f LoadFile) bool { return !f.Deletes && !f.Aside }):
		return false
	default:
		return len(load.Contents) > 0 || slices.ContainsFunc(load.Attached(), replica.File.Small)
	}
}
