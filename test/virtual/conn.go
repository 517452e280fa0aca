package virtual

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"bulkhead/internal/base/network"
	"bulkhead/internal/base/wait"
)

// mostUnacknowledged is how long a write may stay unanswered before it breaks the connection, as members set it on Linux.
const mostUnacknowledged = 15 * time.Second

// conn is one end of a connection. As in TCP, a cut loses nothing but holds it back, until the sender gives up.
// Its buffer has no limit, so a write never waits.
type conn struct {
	owner *endpoint
	addr  *net.TCPAddr
	peer  *conn
	wake  chan struct{}

	// held is what this end has written during a cut, and giveUp breaks the connection unless that cut ends.
	held   []packet
	giveUp *time.Timer
	// inbox is on its way to this end, or has arrived.
	inbox    []packet
	deadline time.Time
	// segments counts the packets that were read to their end, and lastArrival is that of the last that was read.
	segments    uint32
	lastArrival time.Time
	// ended is what every call returns from now on.
	ended error
}

type packet struct {
	bytes   []byte // nil for the end of the stream
	arrives time.Time
}

func newConn(owner *endpoint, addr *net.TCPAddr) *conn {
	c := &conn{owner: owner, addr: addr, wake: make(chan struct{}, 1)}
	owner.conns[c] = true
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.addr }
func (c *conn) RemoteAddr() net.Addr { return c.peer.addr }

// Inflow is for network.Arrivals. As in the kernel, packets that are still unread count too.
func (c *conn) Inflow() network.Inflow {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	in := network.Inflow{Segments: c.segments, Last: c.lastArrival, IsRead: true}
	for _, p := range c.inbox {
		if p.bytes != nil && !p.arrives.After(time.Now()) {
			in.Segments, in.Last, in.IsRead = in.Segments+1, p.arrives, false
		}
	}
	if in.Awake = in.Last; c.owner.pauses[c.owner.ip].has(in.Last) {
		in.Awake = c.owner.pauses[c.owner.ip].from
	}
	return in
}

func (c *conn) Write(p []byte) (int, error) {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.ended != nil {
		return 0, opError("write", c.ended)
	}
	if len(p) > 0 {
		c.held = append(c.held, packet{bytes: bytes.Clone(p)})
		c.owner.packetsTo[c.peer.owner.ip]++
		c.owner.bytesTo[c.peer.owner.ip] += int64(len(p))
		c.transmit()
	}
	return len(p), nil
}

// transmit sends what is held, if the link carries it.
func (c *conn) transmit() {
	route := link{c.owner.ip, c.peer.owner.ip}
	if !c.owner.carries(route) || c.owner.paused[route.from] {
		if len(c.held) > 0 && c.giveUp == nil && !c.owner.carries(route) {
			c.giveUp = time.AfterFunc(mostUnacknowledged, c.timeOut)
		}
		return
	}
	if c.giveUp != nil {
		c.giveUp.Stop()
		c.giveUp = nil
	}
	for _, p := range c.held {
		p.arrives = time.Now().Add(c.owner.delay(route))
		c.peer.receive(p)
	}
	c.held = nil
	if c.ended != nil {
		delete(c.owner.conns, c)
	}
}

func (c *conn) receive(p packet) {
	if c.ended != nil {
		return
	}
	c.inbox = append(c.inbox, p)
	if len(c.inbox) == 1 {
		wait.Nudge(c.wake)
	}
}

// reconsider follows a change of the fabric.
func (c *conn) reconsider() {
	c.transmit()
	wait.Nudge(c.wake)
}

func (c *conn) timeOut() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if c.giveUp != nil {
		c.abort(syscall.ETIMEDOUT)
	}
}

// abort drops what is held. The peer learns of the end once the link carries that.
func (c *conn) abort(cause error) {
	c.held = []packet{{}}
	c.end(cause)
}

func (c *conn) Close() error {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if c.ended == nil {
		c.held = append(c.held, packet{})
		c.end(net.ErrClosed)
	}
}

func (c *conn) end(cause error) {
	c.ended, c.inbox = cause, nil
	c.reconsider()
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		n, next, err := c.tryRead(p)
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		if next.IsZero() {
			<-c.wake
			continue
		}
		timer := time.NewTimer(time.Until(next))
		select {
		case <-c.wake:
			timer.Stop()
		case <-timer.C:
		}
	}
}

// tryRead also returns the time at which to try again, if one is known.
func (c *conn) tryRead(p []byte) (n int, next time.Time, err error) {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	now := time.Now()
	switch {
	case c.ended != nil:
		return 0, next, opError("read", c.ended)
	case !c.deadline.IsZero() && !now.Before(c.deadline):
		return 0, next, opError("read", os.ErrDeadlineExceeded)
	case len(c.inbox) == 0 || c.owner.paused[c.owner.ip]:
		return 0, c.deadline, nil
	}
	first := &c.inbox[0]
	switch {
	case first.arrives.After(now) && (c.deadline.IsZero() || first.arrives.Before(c.deadline)):
		return 0, first.arrives, nil
	case first.arrives.After(now):
		return 0, c.deadline, nil
	case first.bytes == nil:
		return 0, next, io.EOF
	}
	n, c.lastArrival = copy(p, first.bytes), first.arrives
	first.bytes = first.bytes[n:]
	if len(first.bytes) == 0 {
		c.inbox, c.segments = c.inbox[1:], c.segments+1
	}
	return n, next, nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	c.deadline = t
	wait.Nudge(c.wake)
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
