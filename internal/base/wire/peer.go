package wire

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/liveness"
)

const (
	// A client makes dialsAtOnce dials at a time, but does not count one that has taken slowDial: its peer may be gone.
	dialsAtOnce, slowDial = 32, 250 * time.Millisecond
	// A silent peer is dialled afresh more often, since TCP's own tries come ever further apart.
	connectLimit, reconnectLimit = 10 * time.Second, 2500 * time.Millisecond
	// One connection keeps about a core busy at each end. A peer gets a lane for bulk for every coresPerLane.
	coresPerLane, mostLanes = 4, 6
)

// peer holds the connections to one member.
type peer struct {
	pool *pool
	addr string
	life *liveness.Peer

	mu sync.Mutex
	// main carries calls in both directions, and streams too if there is no lane for bulk.
	main lane
	bulk []*lane
}

// lane is a place for one connection. Its session and dial need the peer's lock.
type lane struct {
	calls   atomic.Int64
	session *session
	dial    *dial
}

// dial is shared by all the calls that need it, and outlives them.
type dial struct {
	began   time.Time
	done    chan struct{}
	session *session
	err     error
}

func (l *lane) connected() bool { return l.session != nil && l.session.ctx.Err() == nil }

// mainSession is nil unless the main lane is connected.
func (p *peer) mainSession() *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.main.connected() {
		return nil
	}
	return p.main.session
}

// takeLane counts a call on the lane that suits it.
func (p *peer) takeLane(bulk bool) *lane {
	best := &p.main
	if bulk {
		p.mu.Lock()
		defer p.mu.Unlock()
		for i, l := range p.bulk {
			if i == 0 || l.calls.Load() < best.calls.Load() {
				best = l
			}
		}
		if (len(p.bulk) == 0 || best.calls.Load() > 0) && len(p.bulk) < p.pool.lanesPerPeer && p.pool.spareLanes.Add(-1) >= 0 {
			best = new(lane)
			p.bulk = append(p.bulk, best)
		}
	}
	best.calls.Add(1)
	return best
}

// connect returns the lane's connection. A lane for bulk only adds speed, so the main one stands in if it can't be had soon.
func (p *peer) connect(ctx context.Context, l *lane) (*session, error) {
	p.mu.Lock()
	if s := l.session; ctx.Err() != nil || l.connected() {
		p.mu.Unlock()
		return s, ctx.Err()
	}
	d := p.startDial(l)
	p.mu.Unlock()
	var late <-chan time.Time
	if l != &p.main {
		late = time.After(slowDial - time.Since(d.began))
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-late:
	case <-d.done:
		if d.err == nil || l == &p.main {
			return d.session, d.err
		}
	}
	return p.connect(ctx, &p.main)
}

// probe makes the peer speak. A connection that was cut for long may take as long again to recover, so a silent peer is dialled as well.
func (p *peer) probe() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.main.connected() {
		p.main.session.send(kindPing, 0, nil)
	}
	if !p.main.connected() || p.life.Silent() {
		p.startDial(&p.main)
	}
}

// startDial needs mu.
func (p *peer) startDial(l *lane) *dial {
	if l.dial != nil {
		return l.dial
	}
	d := &dial{began: time.Now(), done: make(chan struct{})}
	l.dial = d
	go func() {
		p.pool.dials <- struct{}{}
		free := sync.OnceFunc(func() { <-p.pool.dials })
		defer time.AfterFunc(slowDial, free).Stop()
		defer free()
		p.mu.Lock()
		wanted := l.dial == d // or else the peer has dialled meanwhile
		p.mu.Unlock()
		if wanted {
			s, err := p.open(l == &p.main)
			p.dialled(l, d, s, err)
		}
	}()
	return d
}

func (p *peer) open(main bool) (*session, error) {
	dialer := net.Dialer{Timeout: connectLimit, KeepAlive: -1}
	silent := p.life.Silent()
	if silent {
		dialer.Timeout = reconnectLimit
	}
	conn, err := p.pool.network.Dial(p.pool.ctx, &dialer, p.addr)
	if err != nil {
		return nil, err
	}
	var own member
	if shared := p.pool.member.Load(); shared != nil && main && shared.addr != p.addr {
		own = *shared
	}
	s, err := handshake(p.pool.ctx, conn, p.pool.tls, true, hello{Addr: own.addr, Replaces: silent}, p.pool.windows, &p.pool.roster)
	if err != nil {
		return nil, err
	}
	s.server = own.server
	go func() {
		defer context.AfterFunc(p.pool.ctx, func() { s.close(errClosed) })()
		s.run()
	}()
	return s, nil
}

func (p *peer) dialled(l *lane, d *dial, s *session, err error) {
	if err == nil {
		p.adopt(l, s)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.dial != d {
		return
	}
	if timeout, ok := errors.AsType[net.Error](err); !p.main.connected() && (!ok || !timeout.Timeout()) {
		p.life.Refused(err)
	}
	l.dial, d.err = nil, err
	close(d.done)
}

// crossed reports whether the two ends dialled each other at once.
func crossed(old, s *session) bool {
	apart := s.born.Sub(old.born).Abs()
	return s.dialled != old.dialled && (apart < time.Second || apart < connectLimit && !s.replaces)
}

// adopt puts a new connection, which either end may have dialled, in a lane.
func (p *peer) adopt(l *lane, s *session) {
	wasSilent := p.life.Silent()
	s.peer.Store(p.life)
	p.life.Heard()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch old, own := l.session, p.pool.member.Load(); {
	case !l.connected():
	case own == nil || !crossed(old, s):
		old.closeUnlessHeard()
		old.retire()
	case old.dialled == (own.addr < p.addr): // both ends keep the one from the lower address
		s.retire()
		s = old
	default:
		old.retire()
	}
	l.session = s
	if l.dial != nil {
		l.dial.session = s
		close(l.dial.done)
		l.dial = nil
	}
	for _, other := range p.bulk {
		if wasSilent && other != l && other.connected() { // it may have been cut as well
			other.session.closeUnlessHeard()
		}
	}
}
