// Package liveness is a member's one view of which peers have gone silent.
//
// Any byte from a peer is a sign of life. A peer that somebody waits for, and that has sent nothing
// for a while, is probed; one that still sends nothing is silent. Nothing is sent to a peer that
// nobody waits for. A verdict only ever costs time: no answer may depend on it.
//
// The package does no I/O. Package wire reports what it hears, and sends the probes.
package liveness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tick = 250 * time.Millisecond
	// leastSilence is what a peer is allowed in a small cluster in which nothing has been late.
	leastSilence = 2 * time.Second
	// Each known peer adds perPeer, since all of them may turn to one member at once.
	perPeer, mostForCrowd = 5 * time.Millisecond, 4 * time.Second
	// Late answers, and this process's own waits for a core, add up to mostSlack.
	mostSlack = 4 * time.Second
	// firstContact is added for a peer that was never heard: a tunnel may take seconds over its first packet.
	firstContact = 3 * time.Second
	// A new watch lasts at least leastTicks, so that a silent peer that is back has time to say so.
	leastTicks = 2
	// forgetAfter is how long a silent peer that nobody waits for is still probed.
	forgetAfter = time.Minute
)

// Detector judges peers, which it knows by address. It is safe for concurrent use.
type Detector struct {
	probe func(addr string)
	born  time.Time
	// doubt is how long a peer may be quiet before it is overdue.
	doubt atomic.Int64

	mu      sync.Mutex
	peers   map[string]*Peer
	active  map[*Peer]struct{} // those that are watched or silent
	ticking bool
	slack   time.Duration
}

// New returns a detector that calls probe to make a peer speak. That must not block.
func New(probe func(addr string)) *Detector {
	d := &Detector{probe: probe, born: time.Now(), peers: map[string]*Peer{}, active: map[*Peer]struct{}{}}
	d.doubt.Store(int64(leastSilence / 4))
	return d
}

// Peer returns the one record of the member at addr.
func (d *Detector) Peer(addr string) *Peer {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.peers[addr] == nil {
		d.peers[addr] = &Peer{detector: d, addr: addr, watches: map[*watch]struct{}{}}
	}
	return d.peers[addr]
}

// Peer is what is known of one member.
type Peer struct {
	detector *Detector
	addr     string
	// These count from the detector's birth, and zero is never. Answers has asked, and Overdue has doubted.
	heardAt, askedAt, doubtedAt atomic.Int64
	silent, suspect             atomic.Bool
	// nextSign is closed by the next sign of life. It is nil unless somebody waits for that.
	nextSign atomic.Pointer[chan struct{}]

	// The rest needs the detector's lock. Its durations are counted in ticks, so they stand still while this process does.
	watches                        map[*watch]struct{}
	counted                        int64 // heardAt, as of the last tick
	quiet, firstProbed, lastProbed time.Duration
	unwatched                      time.Duration
}

type watch struct {
	extra time.Duration
	ticks int
	tell  func(error)
}

// Heard notes a sign of life.
func (p *Peer) Heard() {
	p.heardAt.Store(int64(time.Since(p.detector.born)))
	p.silent.Store(false)
	if sign := p.nextSign.Swap(nil); sign != nil {
		close(*sign)
	}
}

// Refused notes that the peer cannot be connected to, which makes it silent at once.
func (p *Peer) Refused(cause error) {
	d := p.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	p.counted, p.quiet, p.firstProbed, p.lastProbed = p.heardAt.Load(), 0, 0, 0
	for w := range p.watches {
		p.condemn(w, cause)
	}
}

// Suspect says whether others have found the peer gone. One probe that it misses then makes it silent,
// and nobody waits for it until it is heard again.
func (p *Peer) Suspect(is bool) { p.suspect.Store(is) }

// Silent reports whether the peer was found silent in the last minute, and has not been heard since.
func (p *Peer) Silent() bool { return p.silent.Load() }

// HeardWithin reports whether there has been a sign of life so lately.
func (p *Peer) HeardWithin(while time.Duration) bool {
	heard := p.heardAt.Load()
	return heard != 0 && time.Since(p.detector.born)-time.Duration(heard) < while
}

// Around reports whether the peer was heard in the last seconds, or answers a probe at once. One that is only slow
// is around from its answer on, so a caller that keeps trying need never wait for one that is not.
func (p *Peer) Around(ctx context.Context) bool {
	const atOnce = 100 * time.Millisecond
	return p.HeardWithin(leastSilence+mostSlack) || p.Answers(ctx, atOnce)
}

// WhenSilent runs tell in its own goroutine, once, if the peer goes silent before stop is called. That takes
// about 2 s, plus extra; longer in a large or crowded cluster; and under a second if it is known to be silent.
func (p *Peer) WhenSilent(extra time.Duration, tell func(cause error)) (stop func()) {
	d, w := p.detector, &watch{extra: extra, tell: tell}
	d.mu.Lock()
	defer d.mu.Unlock()
	p.watches[w], p.unwatched = struct{}{}, 0
	d.active[p] = struct{}{}
	if p.Silent() && p.suspect.Load() {
		p.condemn(w, errors.New("it is silent, and others have found it gone"))
	}
	if !d.ticking {
		d.ticking = true
		go d.keepTime()
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(p.watches, w)
	}
}

// Answers reports whether the peer has just been heard, or is within the given time. All who ask share one
// probe. It is for callers that have a second opinion to go by: a busy peer often misses a short limit.
func (p *Peer) Answers(ctx context.Context, within time.Duration) bool {
	sign := new(make(chan struct{}))
	for !p.nextSign.CompareAndSwap(nil, sign) {
		if shared := p.nextSign.Load(); shared != nil {
			sign = shared
			break
		}
	}
	now := int64(time.Since(p.detector.born))
	recent := func(at int64) bool { return at != 0 && now-at < int64(within/2) }
	if recent(p.heardAt.Load()) {
		return true
	}
	if asked := p.askedAt.Load(); !recent(asked) && p.askedAt.CompareAndSwap(asked, now) {
		p.detector.probe(p.addr)
	}
	select {
	case <-*sign:
		return true
	case <-time.After(within):
	case <-ctx.Done():
	}
	return false
}

// Overdue reports whether the peer has been quiet for about half a second, and for half of that in spite of a
// probe. It is an early guess, for callers who ask often and lose little if it is wrong.
func (p *Peer) Overdue() bool {
	now, half := int64(time.Since(p.detector.born)), p.detector.doubt.Load()/2
	heard, doubted := p.heardAt.Load(), p.doubtedAt.Load()
	if doubted > heard {
		return now-doubted > half && now-heard > 2*half
	}
	if now-heard > half && p.doubtedAt.CompareAndSwap(doubted, now) {
		p.askedAt.Store(now) // Answers needs no probe of its own
		p.detector.probe(p.addr)
	}
	return false
}

func (d *Detector) keepTime() {
	for more := true; more; {
		began := time.Now()
		time.Sleep(tick)
		runtime.Gosched() // a timer's goroutine jumps the queue in which those that read from peers wait
		var due []string
		due, more = d.advance(time.Since(began) - tick)
		for _, addr := range due {
			d.probe(addr)
		}
	}
}

// advance counts one tick, which came late by so much. It returns the peers to probe, and whether to go on.
func (d *Detector) advance(late time.Duration) (due []string, more bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slack -= d.slack / 64 // it halves in 11 s
	d.noteDelay(late)
	limit := leastSilence + min(time.Duration(len(d.peers))*perPeer, mostForCrowd)
	d.doubt.Store(int64((limit + d.slack) / 4))
	for p := range d.active {
		if p.advance(limit) {
			due = append(due, p.addr)
		}
		if len(p.watches) > 0 {
			continue
		}
		if p.unwatched += tick; !p.Silent() || p.unwatched > forgetAfter {
			if p.silent.Swap(false) {
				p.quiet, p.firstProbed, p.lastProbed = 0, 0, 0
			}
			delete(d.active, p)
		}
	}
	d.ticking = len(d.active) > 0
	return due, d.ticking
}

// noteDelay makes room for delays twice as long. One that no slack would cover was an outage, and tells nothing of load.
func (d *Detector) noteDelay(delay time.Duration) {
	if delay < leastSilence+mostSlack {
		d.slack = max(d.slack, min(2*delay, mostSlack))
	}
}

func (p *Peer) advance(limit time.Duration) (probe bool) {
	if heard := p.heardAt.Load(); heard != p.counted {
		if p.firstProbed > 0 {
			p.detector.noteDelay(p.quiet - p.firstProbed)
		}
		p.counted, p.quiet, p.firstProbed, p.lastProbed = heard, 0, 0, 0
		p.silent.Store(false)
		return false
	}
	if len(p.watches) == 0 && !p.Silent() {
		return false
	}
	p.quiet += tick
	slack, shortest := p.detector.slack, time.Duration(0)
	if p.counted == 0 {
		limit += firstContact
	} else if p.suspect.Load() {
		limit, slack = cmp.Or(p.firstProbed, p.quiet)+tick, 0
	}
	for w := range p.watches {
		if shortest == 0 || limit+w.extra < shortest {
			shortest = limit + w.extra
		}
		if w.ticks++; w.ticks >= leastTicks && p.quiet >= (limit+w.extra+slack).Truncate(tick) {
			p.condemn(w, fmt.Errorf("no sign of life for %s", p.quiet))
		}
	}
	pause := max(shortest, limit) / 4
	if p.lastProbed == 0 && p.counted != 0 && !p.suspect.Load() { // or the probes of a crowd would fill the core that waits for it
		pause += (limit - leastSilence) * 2 / 5
	}
	if p.quiet-p.lastProbed < pause.Truncate(tick) {
		return false
	}
	if p.lastProbed = p.quiet; p.firstProbed == 0 {
		p.firstProbed = p.quiet
	}
	return true
}

func (p *Peer) condemn(w *watch, cause error) {
	p.silent.Store(true)
	delete(p.watches, w)
	go w.tell(cause)
}
