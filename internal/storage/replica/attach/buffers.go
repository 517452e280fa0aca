package attach

import (
	"sync"
	"sync/atomic"
)

// buffers bounds the memory of file transfers: two buffers for each open
// writer, one for each incoming file, and a shared budget for running ahead of peers.
type buffers struct {
	size   int
	pool   sync.Pool
	budget chan struct{}
}

func newBuffers(memory int64) *buffers {
	size := 1 << 20
	if memory < 1<<30 {
		size = 256 << 10
	}
	return &buffers{size: size, budget: make(chan struct{}, min(memory/32, 256<<20)/int64(size))}
}

// buffer is shared by a writer and its streams, and goes back to the pool with the last of them.
type buffer struct {
	data     []byte
	owner    *buffers
	users    atomic.Int32
	budgeted bool
}

func (b *buffers) get() *buffer {
	got, _ := b.pool.Get().(*buffer)
	if got == nil {
		got = &buffer{data: make([]byte, 0, b.size), owner: b}
	}
	got.users.Store(1)
	return got
}

// charge counts the buffer against the shared budget, if there is room.
func (b *buffer) charge() bool {
	select {
	case b.owner.budget <- struct{}{}:
		b.budgeted = true
	default:
	}
	return b.budgeted
}

func (b *buffer) release() {
	if b.users.Add(-1) > 0 {
		return
	}
	if b.budgeted {
		<-b.owner.budget
	}
	b.data, b.budgeted = b.data[:0], false
	b.owner.pool.Put(b)
}
