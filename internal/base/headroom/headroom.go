// Package headroom keeps the last of a disk free. As it fills, writers stop in
// turn: an import's files, new rows, the Raft log, and last the catalog. Each
// leaves the next enough to finish what was accepted, and to delete data.
package headroom

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
)

// lookEvery is how old the knowledge of a disk's room may be.
const lookEvery = 100 * time.Millisecond

// Reserve is the space that a kind of writer leaves free: so many bytes, or a share of a small disk.
type Reserve struct{ bytes, oneIn uint64 }

// ForHistory is the room below which old versions and dropped tables may be given up, well before any writer stops.
func ForHistory() Reserve { return Reserve{2 << 30, 5} }

// ForFiles is the largest reserve of a writer, so that rows can still be written when an import no longer fits.
func ForFiles() Reserve { return Reserve{512 << 20, 10} }

// ForRows leaves the log room to end transactions, and to collect dropped tables.
func ForRows() Reserve { return Reserve{256 << 20, 20} }

// ForCatchingUp is for the files that a replica must take before it gets to drop a table. It leaves the log room for that.
func ForCatchingUp() Reserve { return Reserve{192 << 20, 22} }

// ForLog leaves room for the stores to flush what they have accepted.
func ForLog() Reserve { return Reserve{128 << 20, 25} }

// forCompaction leaves room for flushes, and for a meta on the same disk. It is below ForLog, whose space a compaction gives back.
func forCompaction() Reserve { return Reserve{64 << 20, 40} }

// ForMember is the least that a member needs: a node to open its stores, and a meta to keep running.
func ForMember() Reserve { return Fixed(16 << 20) }

// Fixed is a reserve that is the same on any disk.
func Fixed(bytes uint64) Reserve { return Reserve{bytes, 1} }

// Room returns the bytes that dir's disk has free, and how many of them lie above the reserve.
func (r Reserve) Room(dir string) (free, usable uint64, err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return 0, 0, err
	}
	free, size := disk.Bavail*uint64(disk.Bsize), disk.Blocks*uint64(disk.Bsize)
	if r == ForFiles() && testhook.On("disk-full") {
		return free, 0, nil
	}
	return free, free - min(free, r.bytes, size/r.oneIn), nil
}

// Shortfall returns the bytes that dir's disk has free, and how many more the reserve wants.
func (r Reserve) Shortfall(dir string) (free, lacking uint64, err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return 0, 0, err
	}
	free, reserve := disk.Bavail*uint64(disk.Bsize), min(r.bytes, disk.Blocks*uint64(disk.Bsize)/r.oneIn)
	if testhook.On("disk-short") {
		free = reserve / 2
	} else if testhook.On("disk-lacks-a-byte") {
		return 0, 1, nil
	} else if testhook.On("disk-full") {
		free = 0
	}
	return free, reserve - min(free, reserve), nil
}

// Negligible is a fiftieth of dir's disk, which is too little to be worth a great cost to free. It is 0 if unknown.
func Negligible(dir string) uint64 { return Capacity(dir) / 50 }

// Capacity is the size of dir's disk, or 0 if unknown.
func Capacity(dir string) uint64 {
	var disk unix.Statfs_t
	_ = unix.Statfs(dir, &disk)
	return disk.Blocks * uint64(disk.Bsize)
}

// Check gives fault.NoSpace if dir's disk is down to the reserve.
func (r Reserve) Check(dir string) error {
	free, usable, err := r.Room(dir)
	if err != nil {
		return err
	}
	if usable == 0 {
		return fault.New(fault.NoSpace, "the disk that holds %s is full: %d MiB are left", dir, free>>20)
	}
	return nil
}

// Await returns once dir's disk has more than the reserve.
func (r Reserve) Await(ctx context.Context, dir string) error {
	err := r.Check(dir)
	if fault.Is(err, fault.NoSpace) {
		slog.Error("waiting for room on the disk", "error", err, "needed_mib", r.bytes>>20)
	}
	for ; fault.Is(err, fault.NoSpace); err = r.Check(dir) {
		if !wait.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	return err
}

// Gauge is Check for callers that ask very often.
type Gauge struct {
	Reserve Reserve
	Dir     string

	lookedAt atomic.Pointer[time.Time]
	full     atomic.Bool
}

// Full reports whether the disk was down to the reserve a moment ago.
func (g *Gauge) Full() bool {
	if last := g.lookedAt.Load(); (last == nil || time.Since(*last) > lookEvery) && g.lookedAt.CompareAndSwap(last, new(time.Now())) {
		g.full.Store(fault.Is(g.Reserve.Check(g.Dir), fault.NoSpace))
	}
	return g.full.Load()
}

// Exhausted reports whether err comes from a full disk or a spent quota.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Classify makes fault.NoSpace of an error that is Exhausted, and leaves any other as it is.
func Classify(err error) error {
	if Exhausted(err) {
		return fault.New(fault.NoSpace, "the disk is full: %w", err)
	}
	return err
}
