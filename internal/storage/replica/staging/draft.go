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
	// scratchFolder holds the drafts of shards that have no replica here.
	scratchFolder = "scratch"
)

// draft is a file being written, whose name is not yet known.
type draft struct {
	store *Store
	shard int
	file  *os.File
	hash  *xxh3.Hasher
	size  int64
	// lasting says that it is meant for the disk. Otherwise it may live and die in the page cache.
	lasting bool
	// queued is how much of it the disk has been asked to write.
	queued int64

	writeback *writeback
	readers   sync.WaitGroup
	named     bool
}

func (s *Store) newDraft(shard int, lasting bool) (*draft, error) {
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
	return &draft{store: s, shard: shard, file: file, hash: xxh3.New(), lasting: lasting, writeback: &writeback{fd: int(file.Fd())}}, nil
}

// write appends through the page cache, for a file that will be read at once.
func (d *draft) write(p []byte) error {
	if err := d.append(p); err != nil {
		return err
	}
	if d.lasting && d.size-d.queued >= extentSize {
		d.queueRest()
	}
	return nil
}

func (d *draft) append(p []byte) error {
	// A small file is part of a committed entry, and refusing it would stop the shard.
	reserve := headroom.ForLog()
	if d.size+int64(len(p)) > smallFile {
		reserve = d.store.config.Reserve(d.shard)
	}
	if err := d.store.checkRoom(reserve); err != nil {
		return err
	}
	_, _ = d.hash.Write(p)
	n, err := d.file.Write(p)
	d.size += int64(n)
	return headroom.Classify(err)
}

func (d *draft) queueRest() {
	d.store.disk.enqueue(extent{d.writeback, d.queued, d.size - d.queued})
	d.queued = d.size
}

// readFrom writes all of r past the page cache, where the file system allows. Most
// copies are not read for long, and a fresh page costs several times the copy into it.
func (d *draft) readFrom(r io.Reader) error {
	buffer := d.store.direct.get()
	if buffer != nil {
		defer d.store.direct.put(buffer)
	}
	if buffer == nil || direct.Set(d.writeback.fd, true) != nil {
		cached := pool.Get(bufferSize)
		defer pool.Put(cached)
		return drain(r, cached, d.write, d.write)
	}
	return drain(r, buffer, d.writeDirect, d.writeLast)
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

func (d *draft) writeDirect(p []byte) (err error) {
	if len(p) > 0 {
		d.store.disk.inTurn(func() { err = d.append(p) })
		d.queued = d.size
	}
	return err
}

// writeLast ends the direct writes, which cannot take part of a sector.
func (d *draft) writeLast(p []byte) error {
	whole := max(len(p)-cachedTail, 0) / sector * sector
	if err := d.writeDirect(p[:whole]); err != nil {
		return err
	}
	if err := direct.Set(d.writeback.fd, false); err != nil {
		return err
	}
	return d.write(p[whole:])
}

func (d *draft) content() File { return File{d.hash.Sum128().Bytes(), d.size} }

// finish gives the file its name. It is not yet synced.
func (d *draft) finish() (File, error) {
	s, k := d.store, key{d.shard, d.content()}
	// The file's sync takes its tail along, which saves a wait for the device but jumps the queue.
	if d.size-d.queued > smallFile && s.disk.rationed() {
		d.queueRest()
	}
	if err := seal(d.file.Name()); err != nil {
		return File{}, headroom.Classify(err)
	}
	// A good copy may already be synced and acknowledged, and must not be replaced by one that is not.
	r, _ := s.use(k)
	r.naming.Lock()
	defer r.naming.Unlock()
	if _, condition := s.use(k); (condition >= hashed && s.sealed(k)) || s.check(k) == nil {
		return k.File, nil
	}
	if err := os.Rename(d.file.Name(), s.path(k)); err != nil {
		return File{}, headroom.Classify(err)
	}
	d.named = true
	s.mu.Lock()
	defer s.mu.Unlock()
	r.condition, r.writeback = hashed, d.writeback
	wait.Nudge(r.arrived)
	return k.File, nil
}

// discard removes whatever finish has not taken. It must be called once in either case. Streams can still read the draft.
func (d *draft) discard() {
	if !d.named {
		d.writeback.dropped.Store(true)
		_ = os.Remove(d.file.Name()) // or else at the next start
	}
	go func() {
		d.writeback.pending.Wait()
		d.readers.Wait()
		_ = d.file.Close() // a failed write shows in the writeback or the fsync
	}()
}
