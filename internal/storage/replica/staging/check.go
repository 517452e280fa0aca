package staging

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
)

// sealTime is the modification time given to a file once it is hashed. Any later
// write moves it, so an intact file is told by one stat and not hashed again.
const sealTime = 1_000_000_000

func seal(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(sealTime, 0)) }

func (s *Store) sealed(k key) bool {
	info, err := os.Stat(s.path(k))
	return err == nil && info.Size() == k.File.Size && info.ModTime().Unix() == sealTime
}

// Ready reports, without reading them, whether the files are hashed and durable.
func (s *Store) Ready(shard int, files []File) bool {
	for _, f := range files {
		if _, condition := s.use(key{shard, f}); condition != durable || !s.sealed(key{shard, f}) {
			return false
		}
	}
	return true
}

// Distrust has a shard's files hashed again before their next use. A disk changes bits and leaves the time alone.
func (s *Store) Distrust(shard int, files []File) {
	for _, f := range files {
		s.mark(key{shard, f}, unchecked)
	}
}

// Recheck hashes a file whatever is known of it, and fetches it again if it is damaged. If that fails though
// a peer may have a good copy, it is fault.Unavailable.
func (s *Store) Recheck(ctx context.Context, shard int, f File) error {
	if s.isIntact(ctx, key{shard, f}) {
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	s.Distrust(shard, []File{f})
	err := s.Secure(ctx, shard, []File{f})
	if _, lost := errors.AsType[*LostError](err); err == nil || lost {
		return err
	}
	return fault.New(fault.Unavailable, "a staged file of shard %d cannot be replaced: %v", shard, err)
}

// isIntact is compare for a file that nobody will read soon, which it does not draw into the page cache.
func (s *Store) isIntact(ctx context.Context, k key) bool {
	if k.File.Size < extentSize {
		return s.compare(k) == nil
	}
	file, err := direct.Open(ctx, vfs.Default, s.path(k))
	if err != nil {
		return false
	}
	defer file.Close()
	hash, size := xxh3.New(), int64(0)
	for {
		loaded, err := file.Load(size, direct.MaxLoad)
		_, _ = hash.Write(loaded) // it never fails
		if size += int64(len(loaded)); err != nil || len(loaded) < direct.MaxLoad {
			return err == nil && File{hash.Sum128().Bytes(), size} == k.File
		}
	}
}

// Secure makes files whole and durable here, fetching the missing and the damaged from peers.
func (s *Store) Secure(ctx context.Context, shard int, files []File) error {
	if err := s.raiseAll(ctx, shard, files, synced); err != nil {
		return err
	}
	return s.syncNames(shard, files)
}

func (s *Store) raiseAll(ctx context.Context, shard int, files []File, want condition) error {
	const parallel = 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for _, f := range files {
		group.Go(func() error { return s.raise(ctx, key{shard, f}, want) })
	}
	return group.Wait()
}

// syncNames makes synced files durable, with one sync of their folder for all.
func (s *Store) syncNames(shard int, files []File) error {
	lock := &s.folderState(shard).syncing
	lock.Lock()
	defer lock.Unlock()
	copies := map[*record]*writeback{}
	s.mu.Lock()
	for _, f := range files {
		if r := s.records[key{shard, f}]; r != nil && r.condition != durable {
			copies[r] = r.writeback
		}
	}
	s.mu.Unlock()
	if len(copies) == 0 {
		return nil
	}
	if err := s.disk.sync(folder(s.config.Dir, shard), nil); err != nil {
		return headroom.Classify(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for r, copied := range copies {
		if r.condition == synced && r.writeback == copied { // not a copy that has taken the name meanwhile
			r.condition = durable
		}
	}
	return nil
}

// Read returns a small file's bytes, from a peer if need be.
func (s *Store) Read(ctx context.Context, shard int, f File) ([]byte, error) {
	k := key{shard, f}
	if err := s.raise(ctx, k, hashed); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(s.path(k))
	if err == nil && fileOf(data) != f {
		s.mark(k, unchecked)
		return nil, fault.New(fault.Corrupt, "%s does not match its hash", s.path(k))
	}
	return data, err
}

// Put stores a small file without syncing it.
func (s *Store) Put(shard int, data []byte) (File, error) {
	k := key{shard, fileOf(data)}
	if _, condition := s.use(k); condition >= hashed && s.sealed(k) {
		return k.File, nil
	}
	partial, err := s.newPartialFile(shard, true)
	if err != nil {
		return File{}, err
	}
	defer partial.discard()
	if err := partial.write(data); err != nil {
		return File{}, err
	}
	return partial.finish()
}

// raise brings a file up to the wanted condition.
func (s *Store) raise(ctx context.Context, k key, want condition) error {
	r, _ := s.use(k)
	r.work.Lock()
	defer r.work.Unlock()
	_, have := s.use(k)
	if have == unchecked || !s.sealed(k) {
		have = hashed
		if damage := s.check(k); damage != nil && !s.awaitStream(ctx, k, r) {
			if err := s.fetch(ctx, k, damage); err != nil {
				return err
			}
		}
	}
	if have >= want {
		return nil
	}
	s.mu.Lock()
	writeback := r.writeback
	s.mu.Unlock()
	if err := s.disk.sync(s.path(k), writeback); err != nil {
		// After a failed fsync the page cache no longer shows what the disk holds.
		s.mark(k, unchecked)
		_ = os.Remove(s.path(k))
		return headroom.Classify(err)
	}
	s.mark(k, synced)
	return nil
}

// check hashes the local copy.
func (s *Store) check(k key) error {
	s.mark(k, unchecked)
	if err := s.compare(k); err != nil {
		return err
	}
	if err := seal(s.path(k)); err != nil {
		return err
	}
	s.mark(k, hashed)
	return nil
}

// compare is check, and records nothing.
func (s *Store) compare(k key) error {
	file, err := os.Open(s.path(k))
	if err != nil {
		return err
	}
	defer file.Close()
	hash := xxh3.New()
	size, err := copyLarge(hash, file)
	if err != nil {
		return err
	}
	if (File{hash.Sum128().Bytes(), size}) != k.File {
		return fault.New(fault.Corrupt, "%s does not match its hash", s.path(k))
	}
	return nil
}
