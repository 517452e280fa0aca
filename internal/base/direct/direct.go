// Package direct reads long stretches of files past the page cache. For bytes that are
// used once, filling that cache costs ten to fifty times the CPU, and pushes other pages out.
package direct

import (
	"context"
	"errors"
	"io"
	"runtime/debug"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// Align divides the offset and the length of a Load.
	Align = 4 << 10
	// MaxLoad is one huge page, which the device fills as one piece.
	MaxLoad = 2 << 20
)

// buffers has one for each reader, or nil until it is first needed. They lie outside Go's limit, so
// they take a small share of it, and are kept: a sync.Pool would make one for every thread. Eight keep a disk busy.
var buffers = sync.OnceValue(func() chan []byte {
	const share, fewest, most = 64, 2, 8
	free := make(chan []byte, min(max(debug.SetMemoryLimit(-1)/share/MaxLoad, fewest), most))
	for range cap(free) {
		free <- nil
	}
	return free
})

func newBuffer() ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, 2*MaxLoad, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	buffer := memory[-uintptr(unsafe.Pointer(&memory[0]))%MaxLoad:][:MaxLoad]
	PreferHugePages(buffer)
	return buffer, nil
}

// File is for one goroutine, which must have no other open.
type File struct {
	vfs.File
	size int64
	// cached is judged for the whole file. A read through the cache makes the kernel read ahead,
	// so each window would be found there after the first, and all of the file would pass through.
	cached bool
	buffer []byte
	// loaded are the file's bytes from offset on.
	loaded []byte
	offset int64
}

// Open waits for its turn. A file that the cache has, or where it cannot be bypassed, is read through it.
func Open(ctx context.Context, fs vfs.FS, path string) (_ *File, err error) {
	f := new(File)
	select {
	case f.buffer = <-buffers():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if f.buffer == nil {
		f.buffer, err = newBuffer()
	}
	if err == nil {
		f.File, err = fs.Open(path)
	}
	if err != nil {
		buffers() <- f.buffer
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	f.size = info.Size()
	f.cached = f.Fd() == vfs.InvalidFd || mostlyCached(int(f.Fd()), f.size)
	return f, nil
}

// Load returns n bytes, or fewer at the file's end. They are valid until the next call.
func (f *File) Load(offset int64, n int) (_ []byte, err error) {
	into := f.buffer[:n]
	if n, err = f.bypass(into, offset); err != nil { // a failure of the disk comes again
		into = into[:min(int64(len(into)), max(f.size-offset, 0))] // a store's file takes long over any error, even its end
		if n, err = f.File.ReadAt(into, offset); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	f.loaded, f.offset = into[:n], offset
	return f.loaded, err
}

func (f *File) bypass(into []byte, offset int64) (int, error) {
	fd := int(f.Fd())
	if f.cached || Set(fd, true) != nil {
		return 0, errors.ErrUnsupported
	}
	n, err := unix.Pread(fd, into, offset)
	return n, errors.Join(err, Set(fd, false))
}

// window is what to load for a read. It grows only while reads follow on, since a reader may want a small part of the file.
func (f *File) window(at int64) (offset int64, n int) {
	const least, whole = 32 << 10, 512 << 10
	switch {
	case f.size <= whole: // a table is read from its end first
		return 0, whole
	case at == f.offset+int64(len(f.loaded)) && at%Align == 0:
		return at, min(max(2*len(f.loaded)&^(Align-1), least), MaxLoad)
	}
	return at - at%Align, least
}

// ReadAt reads ahead, so it suits a reader that mostly goes forwards.
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < f.offset || at >= f.offset+int64(len(f.loaded)) {
			if _, err := f.Load(f.window(at)); err != nil {
				return n, err
			} else if at >= f.offset+int64(len(f.loaded)) {
				return n, io.EOF
			}
		}
		n += copy(p[n:], f.loaded[at-f.offset:])
	}
	return n, nil
}

// Close ends its turn.
func (f *File) Close() error {
	if f.buffer != nil {
		buffers() <- f.buffer
		f.buffer, f.loaded = nil, nil
	}
	return f.File.Close()
}
