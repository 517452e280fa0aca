package mvcc

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/memory"
)

const (
	// longBlock is more than a block takes, unless it has a very long row.
	longBlock = 128 << 10
	// A flush holds so many copies of its longest block. A compaction also has those of its inputs.
	flushCopies, compactionCopies = 4, 8
	// flushing is what Pebble calls the files of a flush.
	flushing vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// Paced has compactions take turns at the memory, while a store has long blocks. They wait for flushes, but a flush
// waits for nothing: commits may be waiting for it, and whoever has a turn may be waiting for those.
func Paced(fs vfs.FS) vfs.FS { return &pacedFS{FS: fs} }

type pacedFS struct {
	vfs.FS
	// longest is about the longest block of late. It fades with each file.
	longest atomic.Int64
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	longest := fs.longest.Load()
	fs.longest.CompareAndSwap(longest, longest-longest/16)
	take, copies := memory.TakeTurn, compactionCopies
	if category == flushing {
		take, copies = memory.SeizeTurn, flushCopies
	}
	return &pacedFile{file, fs, sync.OnceFunc(take(copies * int(longest)))}, nil
}

type pacedFile struct {
	vfs.File
	fs   *pacedFS
	done func()
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if len(p) >= longBlock {
		f.fs.longest.Store(max(f.fs.longest.Load(), int64(len(p))))
		memory.MakeRoom(flushCopies * len(p))
	}
	return f.File.Write(p)
}

func (f *pacedFile) Close() error {
	defer f.done()
	return f.File.Close()
}
