package meta

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// etcd ends the process when a write fails. So a meta stops it while the disk is nearly
// full, and waits as after a restart. To get that far even if somebody takes the last
// block, it holds the blocks that its database will grow into. etcd does so for its log.

const (
	reservedBytes = 8 << 20
	// leastRoom is for two segments of etcd's log and the reserve, with enough left not to stop again at once.
	// A meta asks for no more than it needs, since the way out of a full disk is a DROP TABLE, which needs the metas.
	leastRoom, mostRoom = 64 << 20, 192 << 20
)

// neededToStart adds a copy of the catalog, which may arrive both as a log and as a database.
func (s *server) neededToStart() uint64 {
	return min(leastRoom+2*sizeOf(datadir.ToBackendFileName(s.etcdDir())), mostRoom)
}

// sizeOf is 0 for a file that is missing.
func sizeOf(path string) uint64 {
	if file, err := os.Stat(path); err == nil {
		return uint64(file.Size())
	}
	return 0
}

// What etcd gives back as it stops may be taken by whoever has filled the disk. So a meta keeps a ballast file,
// with which this much free space is enough for a start. A node on the same disk still drops tables at that level.
const roomBesideBallast = 48 << 20

func (s *server) ballastPath() string { return filepath.Join(s.Dir, "ballast") }

// nextSegments are the files that etcd has allocated for its log to grow into.
func (s *server) nextSegments() []string {
	paths, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.etcdDir()), "*.tmp"))
	return paths
}

// heldRoom is what releaseRoom would give back.
func (s *server) heldRoom() uint64 {
	held := sizeOf(s.ballastPath())
	for _, path := range s.nextSegments() {
		held += sizeOf(path)
	}
	if file, err := os.Stat(datadir.ToBackendFileName(s.etcdDir())); err == nil {
		held += uint64(max(0, 512*file.Sys().(*syscall.Stat_t).Blocks-file.Size()))
	}
	return held
}

// roomToStart counts what a stopped meta holds as room.
func (s *server) roomToStart() headroom.Reserve {
	needed := s.neededToStart()
	return headroom.Fixed(needed - min(needed, s.heldRoom()))
}

// roomToSpare is enough for this meta to start without its ballast, and for another on the same disk after it.
func (s *server) roomToSpare() uint64 { return s.neededToStart() + leastRoom }

// keepBallast takes what the disk can spare. That is more once no meta is starting, which may be on the same disk.
// It takes scarce room in steps, so that the last meta of a disk does not bear all of a shortfall.
func (s *session) keepBallast(ctx context.Context) {
	const step = 4 << 20
	starts := func(m metarpc.Status) bool { return !m.Quorate && !slices.Contains(s.excused(), m.Name) }
	for ; ctx.Err() == nil; wait.Sleep(ctx, pollEvery) {
		size, full := sizeOf(s.ballastPath()), s.neededToStart()-roomBesideBallast
		free, spare, _ := headroom.Fixed(roomBesideBallast).Room(s.Dir) // a disk that cannot be asked has none
		scarce := free < s.roomToSpare()+full*uint64(len(s.peers()))
		if scarce {
			spare = min(spare, step)
		}
		if size >= full || spare == 0 || scarce && slices.ContainsFunc(s.survey(ctx), starts) {
			continue
		}
		if file, err := os.OpenFile(s.ballastPath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			_ = cmp.Or(fileutil.Preallocate(file, int64(min(size+spare, full)), true), file.Close()) // it can do without
		}
	}
}

// steadyRoom is how long the room for a start must last before the ballast is spent, since that can be done only once.
const steadyRoom = 2 * time.Second

// awaitRoom returns once etcd has room to start. It deletes the ballast only when that is both needed and enough.
// A meta that kept its own, and started on the room that another had just freed, would leave that one waiting.
func (s *server) awaitRoom(ctx context.Context) error {
	for {
		if err := s.roomToStart().Await(ctx, s.Dir); err != nil {
			return err
		}
		needsBallast := sizeOf(s.ballastPath()) > 0 && headroom.Fixed(s.roomToSpare()).Check(s.Dir) != nil
		if needsBallast && !wait.Sleep(ctx, steadyRoom) {
			return ctx.Err()
		}
		if !s.lacksRoom() {
			s.releaseRoom(needsBallast)
			return nil
		}
	}
}

// releaseRoom gives back the unwritten blocks of a stopped etcd, which the next takes again. If it fails they only stay.
func (s *server) releaseRoom(withBallast bool) {
	for _, path := range s.nextSegments() {
		_ = os.Remove(path)
	}
	path := datadir.ToBackendFileName(s.etcdDir())
	if file, err := os.Stat(path); err == nil {
		_ = os.Truncate(path, file.Size())
	}
	if withBallast {
		_ = os.Remove(s.ballastPath())
	}
}

// lacksRoom reports whether etcd should not be started.
func (s *server) lacksRoom() bool {
	return fault.Is(s.roomToStart().Check(s.Dir), fault.NoSpace)
}

// watchRoom returns when etcd should be stopped.
func (s *session) watchRoom(ctx context.Context) {
	path := datadir.ToBackendFileName(s.etcdDir())
	var held os.FileInfo
	for {
		err := headroom.ForMember().Check(s.Dir)
		// A snapshot or a defragmentation replaces the file.
		if file, missing := os.Stat(path); err == nil && missing == nil && (!os.SameFile(file, held) || file.Size() != held.Size()) {
			held, err = file, preallocate(path, file.Size()+reservedBytes)
		}
		if fault.Is(err, fault.NoSpace) || headroom.Exhausted(err) {
			slog.Error("this meta leaves the catalog to the others until its disk has room", "error", err)
			for _, segment := range s.nextSegments() {
				_ = os.Link(segment, segment+".tmp") // etcd deletes it as it stops
			}
			return
		}
		if !wait.Sleep(ctx, pollEvery) {
			return
		}
	}
}

func preallocate(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(fileutil.Preallocate(file, size, false), file.Close())
}

// minStall is beyond what a disk that is only slow takes, since a read waits for up to five syncs.
// A false alarm makes more of them, and so the next alarm.
const minStall = 6 * time.Second

// watchStall notices a disk that hangs. If it holds up etcd's database, reads wait while Raft
// goes on leading. If it holds up the log, a leader never learns that it was replaced.
func (s *session) watchStall(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, pollEvery) {
		alarm := time.AfterFunc(max(minStall, 4*s.silence()), func() {
			s.stalled.Store(true)
			if s.etcd.Leader() == s.etcd.MemberID() {
				_, _ = s.store.touch(ctx, "stalled") // on a hung disk this stops Raft too, so the others elect
			}
		})
		_, err := s.store.Get(ctx, electedKey)
		if alarm.Stop() && err == nil {
			s.stalled.Store(false)
			wait.Sleep(ctx, s.silence())
		}
	}
}
