// Package headroom keeps the last of a disk free. Pebble ends the process when
// its own writes fail, so writers that can wait or fail cleanly stop first.
package headroom

import (
	"golang.org/x/sys/unix"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
)

// Reserve is the space that a kind of writer leaves free: so many bytes, or a share of a small disk.
type Reserve struct{ bytes, oneIn uint64 }

// ForFiles is the larger reserve, so that rows can still be written when an import no longer fits.
func ForFiles() Reserve { return Reserve{512 << 20, 10} }

// ForLog leaves room for the stores to flush what they have accepted.
func ForLog() Reserve { return Reserve{128 << 20, 25} }

// Room returns the bytes that dir's disk has free, and how many of them lie above the reserve.
func (r Reserve) Room(dir string) (free, usable uint64, err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return 0, 0, err
	}
	free, size := disk.Bavail*uint64(disk.Bsize), disk.Blocks*uint64(disk.Bsize)
	return free, free - min(free, r.bytes, size/r.oneIn), nil
}

// Check gives fault.NoSpace if dir's disk is down to the reserve.
func (r Reserve) Check(dir string) error {
	free, usable, err := r.Room(dir)
	if err != nil {
		return err
	}
	if usable == 0 || (r == ForFiles() && testhook.On("disk-full")) {
		return fault.New(fault.NoSpace, "the disk that holds %s is full: %d MiB are left", dir, free>>20)
	}
	return nil
}
