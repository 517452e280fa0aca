package staging

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/direct"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wait"
)

const (
	// extentSize is how much of a file goes to the device at a time.
	extentSize = 1 << 20
	// sector is what the offset, length and memory of a direct write are multiples of.
	sector = 4096
	// cachedTail is how much of a received file's end stays in memory. Linking it reads that.
	cachedTail = 32 << 10
	// scratchFolder holds the partial files of shards that have no replica here.
	scratchFolder = "scratch"
)

// partialFile is a file being written, whose name is not yet known.
type partialFile struct {
	store *Store
	shard int
	file  *os.File
	hash  *xxh3.Hasher
	size  int64
	// lasting says that it is meant for the disk. Otherwise it may live and die in the page cache.
	lasting bool
	// queued is how much of it the disk has been asked to write.
	queued int64
	// held is nil unless a builder's file passes the page cache.
	held *held

	writeback *writeback
	readers   sync.WaitGroup
	named     bool
}

func (s *Store) newPartialFile(shard int, lasting bool) (*partialFile, error) {
	dir := filepath.Join(s.config.Dir, scratchFolder)
	if lasting {
		if err := s.makeFolder(shard); err != nil {
			return nil, err
		}
		dir = folder(s.config.Dir, shard)
	}
	s.creating.Lock()
	file, err := os.CreateTemp(dir, "draft")
	s.creating.Unlock()
	if err != nil {
		return nil, headroom.Classify(err)
	}
	return &partialFile{store: s, shard: shard, file: file, hash: xxh3.New(), lasting: lasting, writeback: &writeback{fd: int(file.Fd())}}, nil
}

// write appends to a file that will be read at once.
func (pf *partialFile) write(p []byte) error {
	_, _ = pf.hash.Write(p) // it never fails
	if pf.held == nil || !pf.held.take(p) {
		return pf.writeCached(p)
	}
	pf.size += int64(len(p))
	pf.queued = pf.size
	return pf.checkRoom(pf.size)
}

// view returns some of the written bytes from an offset on, in buffer unless they are held.
func (pf *partialFile) view(buffer []byte, offset int64) ([]byte, error) {
	if pf.held != nil {
		if b := pf.held.from(offset); len(b) > 0 {
			return b[:min(len(b), len(buffer))], nil
		}
	}
	n, err := pf.file.ReadAt(buffer, offset)
	return buffer[:n], err
}

func (pf *partialFile) writeCached(p []byte) error {
	if err := pf.append(p); err != nil {
		return err
	}
	if pf.lasting && pf.size-pf.queued >= extentSize {
		pf.queueRest()
	}
	return nil
}

func (pf *partialFile) checkRoom(size int64) error {
	// A small file is part of a committed entry, and refusing it would stop the shard.
	reserve := headroom.ForLog()
	if size > smallFile {
		reserve = pf.store.config.Reserve(pf.shard)
	}
	return pf.store.checkRoom(reserve)
}

func (pf *partialFile) append(p []byte) error {
	if err := pf.checkRoom(pf.size + int64(len(p))); err != nil {
		return err
	}
	n, err := pf.file.WriteAt(p, pf.size)
	pf.size += int64(n)
	return headroom.Classify(err)
}

func (pf *partialFile) queueRest() {
	pf.store.disk.enqueue(extent{pf.writeback, pf.queued, pf.size - pf.queued})
	pf.queued = pf.size
}

// readFrom writes all of r past the page cache, where the file system allows. Most
// copies are not read for long, and a fresh page costs several times the copy into it.
func (pf *partialFile) readFrom(r io.Reader) error {
	r = io.TeeReader(r, pf.hash) // after the wait for the disk, the bytes would have left this core's cache
	buffer := pf.store.direct.get()
	if buffer != nil {
		defer pf.store.direct.put(buffer)
	} else {
		spare := pool.Get(bufferSize)
		defer pool.Put(spare)
		buffer = wholeSectors(spare)
	}
	if direct.Set(pf.writeback.fd, true) != nil {
		return drain(r, buffer[:min(len(buffer), bufferSize)], pf.writeCached, pf.writeCached)
	}
	return drain(r, buffer, pf.writeDirect, pf.writeLast)
}

// drain gives each full buffer of r to write, and the rest to last.
func drain(r io.Reader, buffer []byte, write, last func([]byte) error) error {
	for {
		n, err := fill(r, buffer)
		if errors.Is(err, io.EOF) {
			return last(buffer[:n])
		} else if err != nil {
			return err
		} else if err := write(buffer); err != nil {
			return err
		}
	}
}

// fill is io.ReadFull, but tells the end of r from a reader that fails with io.ErrUnexpectedEOF.
func fill(r io.Reader, p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var more int
		more, err = r.Read(p[n:])
		n += more
	}
	return n, err
}

func (pf *partialFile) writeDirect(p []byte) (err error) {
	if len(p) > 0 {
		pf.store.disk.inTurn(func() { err = pf.append(p) })
		pf.queued = pf.size
	}
	return err
}

// writeLast ends the direct writes, which cannot take part of a sector.
func (pf *partialFile) writeLast(p []byte) error {
	whole := max(len(p)-cachedTail, 0) / sector * sector
	if err := pf.writeDirect(p[:whole]); err != nil {
		return err
	}
	if err := direct.Set(pf.writeback.fd, false); err != nil {
		return err
	}
	return pf.writeCached(p[whole:])
}

func (pf *partialFile) content() File { return File{pf.hash.Sum128().Bytes(), pf.size} }

// finish gives the file its name. It is not yet synced.
func (pf *partialFile) finish() (File, error) {
	s, k := pf.store, key{pf.shard, pf.content()}
	if pf.held != nil {
		if err := pf.held.awaitWritten(); err != nil {
			return File{}, headroom.Classify(err)
		}
	}
	// The file's sync takes its tail along, which saves a wait for the device but jumps the queue.
	if pf.size-pf.queued > smallFile && s.disk.rationed() {
		pf.queueRest()
	}
	if err := seal(pf.file.Name()); err != nil {
		return File{}, headroom.Classify(err)
	}
	// A good copy may already be synced and acknowledged, and must not be replaced by one that is not.
	r, _ := s.use(k)
	r.naming.Lock()
	defer r.naming.Unlock()
	if _, condition := s.use(k); (condition >= hashed && s.sealed(k)) || s.check(k) == nil {
		return k.File, nil
	}
	if err := os.Rename(pf.file.Name(), s.path(k)); err != nil {
		return File{}, headroom.Classify(err)
	}
	pf.named = true
	s.mu.Lock()
	defer s.mu.Unlock()
	r.condition, r.writeback = hashed, pf.writeback
	wait.Nudge(r.arrived)
	return k.File, nil
}

// discard removes whatever finish has not taken. It must be called once in either case. Streams can still read the partial file.
func (pf *partialFile) discard() {
	if !pf.named {
		pf.writeback.dropped.Store(true)
		_ = os.Remove(pf.file.Name()) // or else at the next start
	}
	go func() {
		pf.writeback.pending.Wait()
		if pf.readers.Wait(); pf.held != nil {
			pf.held.release()
		}
		_ = pf.file.Close() // a failed write shows in the writeback or the fsync
	}()
}
