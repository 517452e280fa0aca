package wire

import (
	"math/bits"
	"sync"
)

// buffer is borrowed only while it holds bytes, so an idle connection has none.
type buffer struct {
	bytes []byte
	class int
}

// The classes hold 512 bytes to 256 KiB, and a little more, for a frame's header and TLS's.
const (
	leastShift, classes = 9, 10
	headroom            = 512
)

var buffers [classes]sync.Pool

// borrow returns an empty buffer with room for size bytes, which is at most maxFrame.
func borrow(size int) *buffer {
	class := bits.Len(uint(max(size, 1)-1) >> leastShift)
	if b, ok := buffers[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{make([]byte, 0, 1<<(leastShift+class)+headroom), class}
}

func (b *buffer) release() {
	b.bytes = b.bytes[:0]
	buffers[b.class].Put(b)
}
