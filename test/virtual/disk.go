package virtual

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk writes real files, since a node also opens them by other ways, and remembers how to take back each write
// that was not synced. A file's name counts as synced at once.
type disk struct {
	vfs.FS

	// mu is held for every change, so that a crash finds all files as they were at one moment.
	mu sync.Mutex
	// unsynced has the writes by inode, oldest first.
	unsynced map[uint64][]overwritten
	// beforeSync, if set, is called with mu held.
	beforeSync func()
	syncs      atomic.Int64
	// bytesRead counts those of the files that are opened only to read.
	bytesRead atomic.Int64
}

// overwritten is what a file had before a write.
type overwritten struct {
	size, offset int64
	bytes        []byte
}

func newDisk() *disk { return &disk{FS: vfs.Default, unsynced: map[uint64][]overwritten{}} }

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.ReuseForWrite(old, name, category) })
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return readFile{opened, d}, nil
}

type readFile struct {
	vfs.File
	disk *disk
}

func (f readFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.bytesRead.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func (d *disk) open(open func() (vfs.File, error)) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	opened, err := open()
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(opened.Fd()), &stat); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	if stat.Size == 0 {
		delete(d.unsynced, stat.Ino) // they were a deleted file's
	}
	return &file{File: opened, disk: d, inode: stat.Ino, size: stat.Size}, nil
}

func (d *disk) locked(change func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return change()
}

func (d *disk) Link(old, name string) error {
	return d.locked(func() error { return d.FS.Link(old, name) })
}

func (d *disk) Rename(old, name string) error {
	return d.locked(func() error { return d.FS.Rename(old, name) })
}

func (d *disk) Remove(name string) error {
	return d.locked(func() error { return d.FS.Remove(name) })
}

func (d *disk) RemoveAll(name string) error {
	return d.locked(func() error { return d.FS.RemoveAll(name) })
}

type file struct {
	vfs.File
	disk           *disk
	inode          uint64
	size, position int64
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	end := offset + int64(len(p))
	before := overwritten{f.size, offset, make([]byte, max(0, min(f.size, end)-offset))}
	if _, err := f.ReadAt(before.bytes, offset); err != nil {
		return 0, err
	}
	f.disk.unsynced[f.inode], f.size = append(f.disk.unsynced[f.inode], before), max(f.size, end)
	return f.File.WriteAt(p, offset)
}

func (f *file) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.beforeSync != nil {
		f.disk.beforeSync()
	}
	delete(f.disk.unsynced, f.inode)
	f.disk.syncs.Add(1)
	return nil
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises nothing, as on Linux.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Preallocate would only waste memory.
func (f *file) Preallocate(int64, int64) error { return nil }

// copyTree copies a folder with its hard links, and needs mu. Of a file's n unsynced writes, the copy has the first kept(n).
// It returns how many it has lost.
func (d *disk) copyTree(from, to string, kept func(n int) int) (lost int, err error) {
	copies := map[uint64]string{}
	err = fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		var stat syscall.Stat_t
		switch err = errors.Join(err, syscall.Lstat(source, &stat)); {
		case err != nil:
		case entry.IsDir():
			err = os.Mkdir(target, 0o700)
		case copies[stat.Ino] != "":
			err = os.Link(copies[stat.Ino], target)
		default:
			writes := d.unsynced[stat.Ino]
			writes = writes[kept(len(writes)):]
			if err = copyFile(source, target); err == nil {
				copies[stat.Ino], lost = target, lost+len(writes)
				err = takeBack(target, writes)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // a scratch file has been deleted meanwhile
			return nil
		}
		return err
	})
	return lost, err
}

func takeBack(path string, writes []overwritten) error {
	if len(writes) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, before := range slices.Backward(writes) {
		_, failure := file.WriteAt(before.bytes, before.offset)
		err = errors.Join(err, failure)
	}
	return errors.Join(err, file.Truncate(writes[0].size), file.Close())
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
