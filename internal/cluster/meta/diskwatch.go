package meta

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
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

// roomToStart counts the ballast as room.
func (s *server) roomToStart() headroom.Reserve {
	needed := s.neededToStart()
	return headroom.Fixed(needed - min(needed, sizeOf(s.ballastPath())))
}

// roomToSpare is enough for this meta to start without its ballast, and for another on the same disk after it.
func (s *server) roomToSpare() uint64 { return s.neededToStart() + leastRoom }

// takeBallast makes or grows the file if the disk has room to spare. A meta can do without it.
func (s *server) takeBallast() {
	size := s.neededToStart() - roomBesideBallast
	if sizeOf(s.ballastPath()) >= size || headroom.Fixed(s.roomToSpare()+size).Check(s.Dir) != nil {
		return
	}
	if file, err := os.OpenFile(s.ballastPath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = cmp.Or(fileutil.Preallocate(file, int64(size), true), file.Close())
	}
}

// awaitRoom returns once etcd has room to start. It deletes the ballast only when that is both needed and enough.
// A meta that kept its own, and started on the room that another had just freed, would leave that one waiting.
func (s *server) awaitRoom(ctx context.Context) error {
	err := s.roomToStart().Await(ctx, s.Dir)
	if err == nil && headroom.Fixed(s.roomToSpare()).Check(s.Dir) != nil {
		err = os.RemoveAll(s.ballastPath())
	}
	if err != nil {
		return err
	}
	return s.roomToStart().Await(ctx, s.Dir)
}

// releaseRoom gives back the unwritten blocks that a stopped etcd holds, which the next takes again. If it fails they only stay.
func (s *server) releaseRoom() {
	nextSegments, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.etcdDir()), "*.tmp"))
	for _, path := range nextSegments {
		_ = os.Remove(path)
	}
	path := datadir.ToBackendFileName(s.etcdDir())
	if file, err := os.Stat(path); err == nil {
		_ = os.Truncate(path, file.Size())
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
		s.takeBallast()
		err := headroom.ForMember().Check(s.Dir)
		// A snapshot or a defragmentation replaces the file.
		if file, missing := os.Stat(path); err == nil && missing == nil && (!os.SameFile(file, held) || file.Size() != held.Size()) {
			held, err = file, preallocate(path, file.Size()+reservedBytes)
		}
		if fault.Is(err, fault.NoSpace) || headroom.Exhausted(err) {
			slog.Error("this meta leaves the catalog to the others until its disk has room", "error", err)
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
