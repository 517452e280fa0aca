package virtual

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// A packet takes leastDelay, and up to jitter more.
const leastDelay, jitter = 100 * time.Microsecond, 300 * time.Microsecond

// fabric is the network between all machines. One lock guards it with all its endpoints and connections.
type fabric struct {
	mu        sync.Mutex
	random    *rand.Rand
	listeners map[string]*listener
	conns     map[*conn]bool
	cut       map[link]bool
	delays    map[link]time.Duration
	paused    map[netip.Addr]bool
	// pauses has the last of each machine.
	pauses map[netip.Addr]span
	// dark are the machines that have no power, and so do not even refuse a connection.
	dark      map[netip.Addr]bool
	packetsTo map[netip.Addr]int64
	bytesTo   map[netip.Addr]int64
}

type span struct{ from, to time.Time }

func (s span) has(t time.Time) bool { return !t.Before(s.from) && !t.After(s.to) }

// link is one direction between two machines.
type link struct{ from, to netip.Addr }

func (l link) back() link { return link{l.to, l.from} }

func newFabric(seed uint64) *fabric {
	return &fabric{
		random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*listener{}, conns: map[*conn]bool{},
		cut: map[link]bool{}, delays: map[link]time.Duration{}, paused: map[netip.Addr]bool{}, dark: map[netip.Addr]bool{},
		packetsTo: map[netip.Addr]int64{}, bytesTo: map[netip.Addr]int64{}, pauses: map[netip.Addr]span{},
	}
}

// change applies a fault or its repair, and lets every connection look at it.
func (f *fabric) change(apply func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	apply()
	for c := range f.conns {
		c.reconsider()
	}
}

func (f *fabric) carries(l link) bool { return !f.cut[l] && !f.dark[l.from] && !f.dark[l.to] }

func (f *fabric) delay(l link) time.Duration {
	return leastDelay + time.Duration(f.random.Int64N(int64(jitter))) + f.delays[l]
}

// endpoint is one process's use of the fabric. It is a network.Network.
type endpoint struct {
	*fabric
	ip netip.Addr
	// dead says that the process has crashed. Its goroutines may still run, but nobody hears from them.
	dead bool
}

// mute holds back all that the process sends, until its crash.
func (e *endpoint) mute() { e.change(func() { e.dark[e.ip] = true }) }

// crash closes all that the process has open. Without power, its peers hear of that only once the machine is back.
func (e *endpoint) crash(powerLost bool) {
	e.change(func() {
		e.dead = true
		for _, l := range e.listeners {
			if l.owner == e {
				l.closeLocked()
			}
		}
		for c := range e.conns {
			if c.owner == e {
				c.abort(net.ErrClosed)
			}
		}
		e.dark[e.ip] = powerLost
	})
}

func opError(op string, err error) error { return &net.OpError{Op: op, Net: "tcp", Err: err} }

func (e *endpoint) Listen(addr string) (net.Listener, error) {
	const backlog = 1024
	port, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.dead || e.listeners[addr] != nil {
		return nil, opError("listen", syscall.EADDRINUSE)
	}
	e.listeners[addr] = &listener{owner: e, addr: net.TCPAddrFromAddrPort(port), backlog: make(chan *conn, backlog)}
	return e.listeners[addr], nil
}

func (e *endpoint) Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	const resend = time.Second
	port, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	var timeout <-chan time.Time
	if dialer.Timeout > 0 {
		timeout = time.After(dialer.Timeout)
	}
	route := link{e.ip, port.Addr()}
	e.mu.Lock()
	pause := e.delay(route) + e.delay(route.back())
	e.mu.Unlock()
	for ; ; pause = resend {
		select {
		case <-time.After(pause):
		case <-timeout:
			return nil, opError("dial", os.ErrDeadlineExceeded)
		case <-ctx.Done():
			return nil, opError("dial", ctx.Err())
		}
		if c, err := e.connect(route, addr); c != nil || err != nil {
			return c, err
		}
	}
}

// connect returns nothing if its packets are lost.
func (e *endpoint) connect(route link, addr string) (net.Conn, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.listeners[addr]
	switch {
	case e.dead:
		return nil, opError("dial", syscall.ENETUNREACH)
	case !e.carries(route) || !e.carries(route.back()):
		return nil, nil
	case l == nil:
		return nil, opError("dial", syscall.ECONNREFUSED)
	case len(l.backlog) == cap(l.backlog):
		return nil, nil
	}
	near, far := newConn(e, &net.TCPAddr{IP: e.ip.AsSlice()}), newConn(l.owner, l.addr)
	near.peer, far.peer = far, near
	l.backlog <- far
	return near, nil
}

type listener struct {
	owner   *endpoint
	addr    *net.TCPAddr
	backlog chan *conn
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.backlog; open {
		return c, nil
	}
	return nil, opError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.owner.mu.Lock()
	defer l.owner.mu.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.owner.listeners[l.addr.String()] != l {
		return
	}
	delete(l.owner.listeners, l.addr.String())
	close(l.backlog)
	for c := range l.backlog {
		c.closeLocked()
	}
}
