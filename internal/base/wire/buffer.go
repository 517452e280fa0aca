package wire

import (
	"math/bits"
	"sync"
)

// buffer is borrowed only while it holds bytes, so an idle connection has none.
type buffer struct {
	bytes []byte
	class int
	// seal is that of a payload which has arrived, until it is opened.
	seal seal
}

// The classes hold 512 bytes to 256 KiB, and a little more, for a frame's header and tags.
const (
	leastShift, classes = 9, 10
	headroom            = 512
)

var buffers [classes]sync.Pool

// borrow returns an empty buffer with room for size bytes, which is at most maxFrame and headroom.
func borrow(size int) *buffer {
	class := bits.Len(uint(max(size-headroom, 1)-1) >> leastShift)
	if b, ok := buffers[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{bytes: make([]byte, 0, 1<<(leastShift+class)+headroom), class: class}
}

func (b *buffer) isSealed() bool { return b.seal.aead != nil }

// open decrypts a payload where it lies, unless that has been done.
func (b *buffer) open() error {
	if !b.isSealed() {
		return nil
	}
	plain, err := b.seal.open(b.bytes[:0], b.bytes)
	if err == nil {
		b.bytes, b.seal = plain, seal{}
	}
	return err
}

func (b *buffer) release() {
	b.bytes, b.seal = b.bytes[:0], seal{}
	buffers[b.class].Put(b)
}
