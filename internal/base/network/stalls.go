package network

import (
	"sync"
	"sync/atomic"
	"time"
)

// A process stands still if two of its heartbeats are over leastStall apart. It is given as long to catch up.
const heartbeat, leastStall = 50 * time.Millisecond, 100 * time.Millisecond

// stalls is what a process knows at one heartbeat. It last stood still between from and to.
type stalls struct{ beat, from, to time.Time }

func (s stalls) after(beat time.Time) stalls {
	if beat.Sub(s.beat) > leastStall {
		if s.beat.Sub(s.to) > leastStall { // or the last one goes on
			s.from = s.beat
		}
		s.to = beat
	}
	s.beat = beat
	return s
}

type pulse struct{ atomic.Pointer[stalls] }

var ownStalls = sync.OnceValue(func() *pulse {
	p := new(pulse)
	p.Store(&stalls{beat: time.Now()})
	go func() {
		for range time.Tick(heartbeat) {
			p.Store(new(p.Load().after(time.Now())))
		}
	}()
	return p
})

// awake is Inflow.Awake. A process that has just woken may ask before its heart has beaten.
func (p *pulse) awake(at, now time.Time) time.Time {
	if s := p.Load().after(now); at.After(s.from) && at.Sub(s.to) < leastStall {
		return s.from
	}
	return at
}
