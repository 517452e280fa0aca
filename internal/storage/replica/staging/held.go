package staging

import (
	"os"
	"sync"

	"bulkhead/internal/base/direct"
)

// A builder reads its file three times within a second: once for each stream, and once to verify it. The page cache would
// serve that, but takes fresh pages for every file, and in a virtual machine those can cost twenty times the copy into them.
// So the file is held in buffers that pass from build to build, and goes to the disk from there.

const (
	// mostHeld is enough for the few builds that a core has under way. Where many cores build at once, no buffer is used twice.
	mostHeld = 64 << 20
	// leastHeld leaves out nodes that have no memory to spare.
	leastHeld = 16 << 20
)

func heldBytes(memory int64) int64 {
	if memory/2 < leastHeld {
		return 0
	}
	return min(memory/2, mostHeld)
}

// held is the beginning of a partial file, as far as there were buffers for it. The rest goes through the page cache.
type held struct {
	partial *partialFile

	// mu guards these against readers. Only the file's writer changes them, until release.
	mu       sync.RWMutex
	extents  [][]byte
	size     int64
	released bool

	// Only the file's writer uses these. The disk has been given so many extents, and written follows the last of them.
	ended   bool
	given   int
	written chan struct{}
	// device is opened for the first, and each write waits for the one before.
	device  *os.File
	failure error
}

func newHeld(partial *partialFile) *held {
	h := &held{partial: partial, written: make(chan struct{})}
	close(h.written)
	return h
}

// take reports whether it now has the file's next bytes. Once it has refused any, it takes no more.
func (h *held) take(p []byte) bool {
	at := h.size % extentSize
	if h.ended || len(p) != bufferSize || at == 0 && !h.extend() {
		h.end()
		return false
	}
	copy(h.extents[len(h.extents)-1][at:], p)
	h.mu.Lock()
	h.size += bufferSize
	h.mu.Unlock()
	if h.size%extentSize == 0 {
		h.writeLast()
	}
	return true
}

func (h *held) extend() bool {
	buffer := h.partial.store.held.get()
	if buffer != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.extents = append(h.extents, buffer)
	}
	return buffer != nil
}

func (h *held) end() {
	if h.ended = true; h.given < len(h.extents) {
		h.writeLast()
	}
}

// writeLast has the last extent written, if the file is meant for the disk.
func (h *held) writeLast() {
	offset, pf := int64(h.given)*extentSize, h.partial
	extent := h.extents[h.given][:h.size-offset]
	if h.given++; !pf.lasting {
		return
	}
	before, done := h.written, make(chan struct{})
	h.written = done
	go func() {
		defer close(done)
		if <-before; h.failure == nil && !pf.writeback.dropped.Load() {
			pf.store.disk.inTurn(func() { h.failure = h.write(extent, offset) })
		}
	}()
}

func (h *held) write(extent []byte, offset int64) (err error) {
	if h.device == nil {
		if h.device, err = os.OpenFile(h.partial.file.Name(), os.O_WRONLY, 0); err != nil {
			return err
		}
		_ = direct.Set(int(h.device.Fd()), true) // or it goes through the page cache after all
	}
	_, err = h.device.WriteAt(extent, offset)
	return err
}

// awaitWritten must follow the file's last write.
func (h *held) awaitWritten() error {
	<-h.written
	return h.failure
}

// from returns what it has from an offset to the end of that extent. That is valid until release.
func (h *held) from(offset int64) []byte {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.fromLocked(offset)
}

func (h *held) fromLocked(offset int64) []byte {
	if offset >= h.size {
		return nil
	}
	at := offset % extentSize
	return h.extents[offset/extentSize][at:min(at+h.size-offset, extentSize)]
}

// ReadAt reads all of the partial file. It fails after release.
func (h *held) ReadAt(p []byte, offset int64) (n int, _ error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if h.released {
		return 0, os.ErrClosed
	}
	for n < len(p) && offset+int64(n) < h.size {
		n += copy(p[n:], h.fromLocked(offset+int64(n)))
	}
	rest, err := h.partial.file.ReadAt(p[n:], offset+int64(n))
	return n + rest, err
}

// release must follow the last write, and the end of the streams.
func (h *held) release() {
	if _ = h.awaitWritten(); h.device != nil { // whoever names the file has met a failure
		_ = h.device.Close()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, buffer := range h.extents {
		h.partial.store.held.put(buffer)
	}
	h.extents, h.released = nil, true
}
