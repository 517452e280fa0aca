package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bulkhead/internal/base/brief"
	"bulkhead/internal/base/network"
)

// keepAlive keeps a firewall from forgetting an idle connection, and ends one whose other machine is gone.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 10 * time.Second, Count: 3}

// socket lies under crypto/tls, which would make a system call for each record of 16 KiB. It
// reads whatever has arrived in one call. Once open, it queues what is written, and never blocks a writer.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil unless Conn is plain TCP

	// Only the reading goroutine uses these.
	arrived  *buffer
	unread   []byte
	readErr  error
	readOnce func(fd uintptr) bool
	onRead   func()

	// turn is taken for a frame of bulk, and given back once the kernel has that. burst is the most that it may hold.
	turn  chan struct{}
	burst atomic.Int64
	// backlog is the bytes that the kernel has yet to take.
	backlog atomic.Int64

	mu       sync.Mutex
	open     bool
	queue    []*buffer
	hasTurn  bool // the queue holds the frame of bulk
	flushing bool
}

func newSocket(conn net.Conn) (s *socket, err error) {
	s = &socket{Conn: conn, turn: make(chan struct{}, 1), onRead: func() {}}
	s.readOnce = s.tryRead
	if tcp, ok := conn.(*net.TCPConn); ok {
		if s.raw, err = tcp.SyscallConn(); err != nil {
			return nil, err
		}
		_ = tcp.SetKeepAliveConfig(keepAlive) // it only tunes
		LimitUnacknowledged(s.raw)
	}
	s.setBurst(maxFrame)
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.raw == nil {
		n, err := s.Conn.Read(p)
		if n > 0 {
			s.onRead()
		}
		return n, err
	}
	if len(s.unread) == 0 {
		if err := s.raw.Read(s.readOnce); err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
		if len(s.unread) > smallFrame {
			network.DelayAcks(s.raw)
		}
		s.onRead()
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.arrived.release()
		s.arrived, s.unread = nil, nil
	}
	return n, nil
}

// tryRead reports false if there is nothing to read yet.
func (s *socket) tryRead(fd uintptr) bool {
	b := borrow(maxFrame)
	n, err := brief.Read(fd, b.bytes[:cap(b.bytes)])
	switch {
	case n > 0:
		s.arrived, s.unread = b, b.bytes[:n]
		return true
	case err == nil:
		s.readErr = io.EOF
	case !errors.Is(err, unix.EAGAIN):
		s.readErr = err
	}
	b.release()
	return s.readErr != nil
}

// reserve makes room for the records of a frame in one piece.
func (s *socket) reserve(payload int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tail(payload)
}

func (s *socket) tail(size int) *buffer {
	if n := len(s.queue); n == 0 || cap(s.queue[n-1].bytes)-len(s.queue[n-1].bytes) < size {
		s.queue = append(s.queue, borrow(size))
	}
	return s.queue[len(s.queue)-1]
}

func (s *socket) Write(record []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.open {
		return s.Conn.Write(record)
	}
	b := s.tail(len(record))
	b.bytes = append(b.bytes, record...)
	s.backlog.Add(int64(len(record)))
	return len(record), nil
}

// congested reports whether more waits than one frame of bulk explains.
func (s *socket) congested() bool { return s.backlog.Load() > s.burst.Load()+2*smallFrame }

// awaitTurn lets one frame of bulk at a time into the queue, so that any other waits for no more than that.
func (s *socket) awaitTurn(ctx context.Context) error {
	select {
	case s.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// flush hands the queue to the kernel. What that won't take at once, or is queued meanwhile, is left to a goroutine.
func (s *socket) flush(hasTurn bool) {
	s.mu.Lock()
	s.hasTurn = s.hasTurn || hasTurn
	busy := s.flushing
	s.flushing = true
	s.mu.Unlock()
	if busy {
		return
	}
	b, ok := s.take()
	if !ok {
		return
	}
	if s.raw != nil {
		_ = s.raw.Write(func(fd uintptr) bool { // drain meets any error again
			var n int
			if len(b.unsent) == 1 {
				n, _ = brief.Write(fd, b.unsent[0])
			} else {
				n, _ = unix.Writev(int(fd), b.unsent)
			}
			b.skip(max(n, 0))
			return true
		})
	}
	if len(b.unsent) == 0 {
		s.sent(b, 0)
		b, ok = s.take()
	}
	if ok {
		go s.drain(b)
	}
}

func (s *socket) drain(b batch) {
	for ok := true; ok; b, ok = s.take() {
		began := time.Now()
		if _, err := b.unsent.WriteTo(s.Conn); err != nil {
			_ = s.Close() // the reader then ends the session
		}
		s.sent(b, time.Since(began))
	}
}

type batch struct {
	buffers []*buffer
	unsent  net.Buffers
	hasTurn bool
}

func (b *batch) skip(n int) {
	for len(b.unsent) > 0 && n >= len(b.unsent[0]) {
		n, b.unsent = n-len(b.unsent[0]), b.unsent[1:]
	}
	if n > 0 {
		b.unsent[0] = b.unsent[0][n:]
	}
}

// take empties the queue. If there was nothing to do, the flush is over.
func (s *socket) take() (b batch, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b = batch{buffers: s.queue, hasTurn: s.hasTurn}
	for _, queued := range s.queue {
		b.unsent = append(b.unsent, queued.bytes)
	}
	s.queue, s.hasTurn, s.flushing = nil, false, len(b.buffers) > 0 || b.hasTurn
	return b, s.flushing
}

func (s *socket) sent(b batch, took time.Duration) {
	for _, written := range b.buffers {
		s.backlog.Add(-int64(len(written.bytes)))
		written.release()
	}
	if b.hasTurn {
		s.fitBurst(took)
		<-s.turn
	}
}
