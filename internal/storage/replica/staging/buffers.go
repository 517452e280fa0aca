package staging

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"bulkhead/internal/base/direct"

	"golang.org/x/sys/unix"
)

// bufferSize is small enough to stay in a core's cache: 1 MiB took up to half as much CPU again.
const bufferSize = 256 << 10

const (
	hugePage = 2 << 20
	// buffersLinger is how long after their last use the direct buffers keep their memory. The next job would pay 4 ns a byte for it.
	buffersLinger = 2 * time.Minute
)

// directBuffers are the memory of writes that bypass the page cache, an extent each. They lie in huge
// pages, so that the device gets a write as one piece. In 256 small pieces it wrote less than half as fast.
type directBuffers struct {
	memory []byte

	mu   sync.Mutex
	free [][]byte
	idle *time.Timer
}

func newDirectBuffers(size int64) (*directBuffers, error) {
	size = size / hugePage * hugePage
	memory, err := unix.Mmap(-1, 0, int(size)+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	b := &directBuffers{memory: memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePage:][:size]}
	direct.PreferHugePages(b.memory)
	b.free = slices.Collect(slices.Chunk(b.memory, extentSize))
	b.idle = time.AfterFunc(buffersLinger, b.release)
	return b, nil
}

// get returns nil if all are in use.
func (b *directBuffers) get() (buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := len(b.free) - 1; last >= 0 {
		buffer, b.free = b.free[last], b.free[:last]
	}
	return buffer
}

func (b *directBuffers) put(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = append(b.free, buffer)
	b.idle.Reset(buffersLinger)
}

func (b *directBuffers) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.free)*extentSize == len(b.memory) {
		_ = unix.Madvise(b.memory, unix.MADV_DONTNEED) // at worst the memory stays
	}
}

// wholeSectors returns the part of b that a direct write can take.
func wholeSectors(b []byte) []byte {
	b = b[-uintptr(unsafe.Pointer(&b[0]))%sector:]
	return b[:len(b)/sector*sector]
}
