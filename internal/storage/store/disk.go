package store

import (
	"golang.org/x/sys/unix"

	"bulkhead/internal/base/headroom"
	"bulkhead/internal/cluster/placement"
)

// disk is what placement needs to know of this store's.
func (s *Store) disk() (placement.Disk, error) {
	var dir unix.Stat_t
	if err := unix.Stat(s.dir, &dir); err != nil {
		return placement.Disk{}, err
	}
	_, usable, err := headroom.ForFiles().Room(s.dir)
	return placement.Disk{Device: dir.Dev, Used: s.Metrics().Table.Local.LiveSize, Free: usable}, err
}
