package loader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

const (
	// mostMembers keeps a tick's write to the catalog short.
	mostMembers = 256
	// mostTicks may be under way at once.
	mostTicks = 2
)

// line is the batches of one table, and the goroutine that starts their ticks until they stop coming.
type line struct {
	*Service
	table schema.TableID
	room  int64

	// These belong to that goroutine.
	pace     pace
	underWay int
	recent   []*claims
	// standbys have been opened by publications, oldest first.
	standbys []catalog.Job

	ended   chan *tick
	linking sync.WaitGroup

	// Service.mu guards the rest. lastTook is the time of the last tick that was staged, and busySince is zero between ticks.
	// tookBefore is that of the last which had ended when that one began.
	lastTook, tookBefore time.Duration
	busySince            time.Time
	// cut is changed only by the line's goroutine, which so may read it at any time.
	cut cut
	// usualLoad is that of a recent batch.
	usualLoad float64
	// coming is about how many batches have been told that there is room, and are still being read or routed.
	coming  int
	waiting []*member
	arrived chan struct{}
	// fetching has the tardy gateways from which entries are on their way.
	fetching map[string]bool
	// linked are the ticks that only wait to be settled.
	linked []uint64
}

func (s *Service) newLine(first *member) *line {
	layout, _ := s.Catalog.Map()
	room := s.tickRoom(first.Shards, len(layout.Nodes))
	return &line{
		Service: s, table: first.Table, room: room, pace: paceFor(first.Shards), cut: newCut(room, len(layout.Nodes)),
		arrived: make(chan struct{}, 1), ended: make(chan *tick, mostTicks), fetching: map[string]bool{},
	}
}

// isFull goes by the wait that a batch could expect, so that a burst which soon clears is taken whole. Slow ticks mean
// that some nodes are overloaded, and each batch adds to that from its lookup on. So the slower they are, the fewer wait.
// Only two in a row count. One alone has waited for an outage, and the next will clear its backlog.
func (l *line) isFull() bool {
	const fewTicks, shortWait = 2, 3 * time.Second
	const fewBatches, allWaits = 64, 3 * mostMembers * time.Second
	took := l.tookBefore
	if !l.busySince.IsZero() {
		took = max(took, time.Since(l.busySince))
	}
	took = min(took, l.lastTook)
	waiting := slices.DeleteFunc(slices.Clone(l.waiting), l.awaitsEntries) // which are in nobody's way
	if batches := len(waiting) + l.coming; batches >= fewBatches && time.Duration(batches)*took > allWaits {
		return true
	}
	load := l.load(waiting) + float64(l.coming)*l.usualLoad
	expected := time.Duration(load / l.cut.load * float64(took))
	if load < fewTicks {
		return expected > LongestWait/2
	}
	return expected > shortWait || len(waiting) > 0 && time.Since(waiting[0].arrivedAt) > shortWait
}

// review is for a loader whose tick is slow.
func (l *line) review() {
	_, _ = goroutines.Try("a race of loaders", func() (any, error) {
		if l.handOverIfSlow(l.table) {
			wait.Nudge(l.arrived)
		}
		return nil, nil //nolint:nilnil // only a panic counts
	})
}

func (l *line) serve(ctx context.Context) {
	_, err := goroutines.Try("a loader", func() (any, error) {
		for l.awaitTurn(ctx) || !l.close(ctx, nil) {
			testhook.Wait(ctx, "before-group")
			l.start(ctx)
		}
		return nil, nil //nolint:nilnil // only a panic counts
	})
	if err != nil {
		l.close(ctx, err)
	}
}

// awaitTurn returns once the next tick is due, or reports false once no batch has come for a while.
func (l *line) awaitTurn(ctx context.Context) bool {
	for idle := time.After(l.pace.linger()); ctx.Err() == nil; {
		ready := l.ready()
		isInTheWay, changed := l.standbyIsInTheWay()
		var due <-chan time.Time
		switch {
		case len(ready) > 0 && l.underWay < mostTicks:
			pause := l.pace.pauseFor(ready, l.underWay > 0, isInTheWay || l.load(ready) >= l.cut.load)
			if pause <= 0 {
				return true
			}
			due = time.After(pause)
		case isInTheWay:
			l.closeStandbys(ctx)
			continue
		case l.underWay == 0:
			due = idle
		}
		select {
		case <-due:
			if len(ready) == 0 {
				return false
			}
		case t := <-l.ended:
			l.finish(t)
			idle = time.After(l.pace.linger())
		case <-l.arrived:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// ready returns the batches that could board a tick.
func (l *line) ready() []*member {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(m *member) bool {
		switch {
		case m.callers.Load() == 0, m.isUnfetched, m.Routed.Parts == nil && l.Client.Liveness(m.Routed.Gateway).Silent(): // which would fail the tick
			m.sendAway(unlucky)
		case m.isLateAfter(time.Since(m.arrivedAt)):
			m.sendAway(full)
		case m.behind == nil:
			m.followSuccessor(l.Service)
		}
		return m.isAnswered
	})
	l.fetchAhead()
	return slices.DeleteFunc(slices.Clone(l.waiting), func(m *member) bool { return m.behind != nil || l.awaitsEntries(m) })
}

// start takes the earliest batches that fit. Those that are jobs get in first, since a migration waits for their claims.
func (l *line) start(ctx context.Context) {
	ready := l.ready()
	byTicket := func(a, b *member) int { return cmp.Compare(a.Routed.Ticket, b.Routed.Ticket) }
	slices.SortStableFunc(ready, byTicket)
	jobs := slices.DeleteFunc(slices.Clone(ready), func(m *member) bool { return !m.isJob() })
	chosen := l.fitting(append(jobs, slices.DeleteFunc(slices.Clone(ready), (*member).isJob)...))
	slices.SortStableFunc(chosen, byTicket)
	claimed, members := l.claim(chosen)
	if len(members) == 0 {
		claimed.endedAt = time.Now()
		return
	}
	l.pace.begin(members, l.underWay > 0)
	t := &tick{line: l, began: time.Now(), tookBefore: l.pace.took, claims: claimed, boarded: members, members: members, others: len(ready) - 1, next: l.forecast()}
	t.load, t.job = l.load(members), l.takeStandby(ctx, members)
	l.changeWaiting(func(waiting []*member) []*member {
		if l.underWay == 0 {
			l.busySince = t.began
		}
		return slices.DeleteFunc(waiting, func(m *member) bool { return slices.Contains(members, m) })
	})
	l.underWay++
	go func() {
		defer func() { l.ended <- t }()
		t.serve(ctx)
	}()
}

func (l *line) changeWaiting(change func([]*member) []*member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = change(l.waiting)
}

// finish takes back the members that a tick has not answered.
func (l *line) finish(t *tick) {
	l.underWay--
	l.passLateLeaders(t.began, t.times)
	t.claims.endedAt, t.claims.isPublished = time.Now(), t.isPublished
	if t.standby.ID != 0 {
		l.standbys = append(l.standbys, t.standby)
	}
	if t.isHeldUp {
		l.holdUp(t)
	}
	left := slices.DeleteFunc(slices.Clone(t.boarded), func(m *member) bool { return m.isAnswered })
	if l.pace.end(left, len(t.boarded)); t.staged != nil {
		l.pace.noteStaged(time.Since(t.began), t.times)
	}
	l.changeWaiting(func(waiting []*member) []*member {
		if t.staged != nil {
			l.lastTook, l.tookBefore = l.pace.took, t.tookBefore
		}
		if t.hasTimedOut {
			l.cut.noteTimeout(t.load)
		} else if t.isPublished || t.staged != nil && l.pace.took > leastAim { // a quick failure shows no speed
			l.cut.note(t.load, l.pace.took, l.tickLimit())
		}
		l.usualLoad = t.load / float64(len(t.boarded))
		l.busySince = time.Time{}
		if l.underWay > 0 {
			l.busySince = time.Now() // the other has waited for the same so far
		}
		l.coming /= 2 // some never come
		for _, m := range waiting {
			if m.behind == t.claims {
				m.behind, m.isUrgent = nil, true
			}
		}
		return append(left, waiting...)
	})
}

// holdUp takes a tick that could not be opened. The batches that it had no room for wait for the same migration.
func (l *line) holdUp(t *tick) {
	for _, m := range append(slices.DeleteFunc(l.ready(), (*member).isJob), t.boarded...) {
		m.holdUp(t.others)
	}
}

// close ends the line, unless a batch has come meanwhile. After a failure it ends in any case.
func (l *line) close(ctx context.Context, failure error) bool {
	for l.underWay > 0 {
		l.finish(<-l.ended)
	}
	l.closeStandbys(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 && ctx.Err() == nil && failure == nil {
		return false
	}
	for _, m := range l.waiting {
		m.sendAway(unlucky)
	}
	delete(l.lines, l.table)
	go func() {
		l.linking.Wait()
		l.closeStandbys(ctx)
	}()
	return true
}

// heldBytes is about the memory of the waiting batches.
func (l *line) heldBytes() (bytes int64) {
	for _, m := range l.waiting {
		if bytes += enclosedBytes; m.Routed.Size <= enclosedBytesWithoutRelays {
			bytes += max(m.Routed.Size-enclosedBytes, 0)
		}
	}
	return bytes
}

func (l *line) add(m *member) {
	l.waiting, l.coming = append(l.waiting, m), max(l.coming-1, 0)
	wait.Nudge(l.arrived)
}
