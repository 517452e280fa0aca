package loader

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

const (
	// mostMembers keeps a tick's write to the catalog short.
	mostMembers = 256
	// pauseAfterNothing follows a turn that has answered no batch, as when a migration has the table.
	pauseAfterNothing = 25 * time.Millisecond
	// linkLimit bounds the loader's own try. The runner goes on after it.
	linkLimit = 10 * time.Second
)

// line is the batches of one table, and the goroutine that serves them until they stop coming.
type line struct {
	*Service
	table schema.TableID
	name  catalog.Name
	room  int64
	pace  pace
	// standby has been opened by the last publication. It has no ID if there is none.
	standby catalog.Job
	linking sync.WaitGroup

	// Service.mu guards waiting and linked.
	waiting []*member
	arrived chan struct{}
	// linked are the ticks that only wait to be settled.
	linked []uint64
}

func (s *Service) newLine(first *member) *line {
	return &line{
		Service: s, table: first.Table, name: first.Name, room: s.room(first.Shards), pace: paceFor(first.Shards),
		arrived: make(chan struct{}, 1),
	}
}

func (l *line) add(m *member) {
	l.waiting = append(l.waiting, m)
	wait.Nudge(l.arrived)
}

func (l *line) waitingBytes() (bytes int64) {
	for _, m := range l.waiting {
		bytes += int64(len(m.Rows))
	}
	return bytes
}

// turnsAway reports whether another loader would be worth its ticks. For a batch that insists, only the memory counts.
func (l *line) turnsAway(m *member) bool {
	const waitingTicks, worthATick = 3, 4
	bytes := l.waitingBytes()
	if m.Insists {
		return bytes > waitingTicks*l.room
	}
	return bytes > l.room || bytes > l.room/worthATick && time.Since(l.waiting[0].arrivedAt) > l.pace.linger()
}

func (l *line) serve(ctx context.Context) {
	for l.awaitMembers(ctx) || !l.close(ctx) {
		testhook.Wait(ctx, "before-group")
		members := l.take()
		if len(members) == 0 {
			continue
		}
		l.pace.begin(members)
		l.runTick(ctx, members)
		left := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.isAnswered })
		l.mu.Lock()
		l.waiting = append(left, l.waiting...)
		l.mu.Unlock()
		if l.pace.end(); len(left) == len(members) {
			wait.Sleep(ctx, pauseAfterNothing)
		}
	}
}

// awaitMembers returns once the next tick is due, or reports false once no batch has come for a while.
func (l *line) awaitMembers(ctx context.Context) bool {
	for idle := time.After(l.pace.linger()); ctx.Err() == nil; {
		l.mu.Lock()
		waiting, isFull := slices.Clone(l.waiting), l.waitingBytes() >= l.room || len(l.waiting) >= mostMembers
		l.mu.Unlock()
		isInTheWay, changed := l.Catalog.HoldsUp(l.standby.Hold())
		due := idle
		if len(waiting) > 0 {
			pause := l.pace.pauseFor(waiting)
			if pause <= 0 || isFull || isInTheWay {
				return true
			}
			due = time.After(pause)
		} else if isInTheWay {
			l.closeStandby(ctx)
		}
		select {
		case <-due:
			return len(waiting) > 0
		case <-l.arrived:
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// close reports false if a batch has come meanwhile.
func (l *line) close(ctx context.Context) bool {
	l.closeStandby(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) > 0 && ctx.Err() == nil {
		return false
	}
	for _, m := range l.waiting {
		m.sendAway(Failed)
	}
	delete(l.lines, l.table)
	go func() {
		l.linking.Wait()
		l.closeStandby(ctx)
	}()
	return true
}

// closeStandby also settles the ticks that are linked. If that fails, the runner does both.
func (l *line) closeStandby(ctx context.Context) {
	unused, linked := l.standby, l.takeLinked()
	if unused.ID == 0 && len(linked) == 0 {
		return
	}
	l.standby = catalog.Job{}
	if err := l.Catalog.CloseTick(ctx, unused.Hold(), linked); err != nil && ctx.Err() == nil {
		slog.Warn("cannot close a tick", "job", unused.ID, "error", err)
	}
	l.Disown(append(linked, unused.ID)...)
}

func (l *line) takeLinked() (linked []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	linked, l.linked = l.linked, nil
	return linked
}

// take removes the first batch whose gateway still waits, and as many more as fit.
func (l *line) take() []*member {
	l.mu.Lock()
	defer l.mu.Unlock()
	waiting := slices.DeleteFunc(l.waiting, func(m *member) bool { return m.hasLeft.Load() })
	n := 0
	for room := l.room; n < min(len(waiting), mostMembers) && (n == 0 || int64(len(waiting[n].Rows)) <= room); n++ {
		room -= int64(len(waiting[n].Rows))
	}
	l.waiting = slices.Clone(waiting[n:])
	return waiting[:n]
}

// request asks for a tick that could take some batches, and more like them.
func (l *line) request(members []*member) fence.TickRequest {
	r := fence.TickRequest{Token: rand.Text(), Name: l.name, Table: l.table, Coordinator: l.Node}
	for _, m := range members {
		r.Corrects = r.Corrects || m.Corrects
		if m.isJob() {
			r.Sharer = m.Member.Hold
		} else {
			r.Places++
		}
	}
	return r
}

// open returns a tick that has places for the members, or none if they must wait.
func (l *line) open(ctx context.Context, members []*member) (tick catalog.Job, err error) {
	r := l.request(members)
	if l.standby.ID != 0 && l.standby.Places >= r.Places && (l.standby.Corrects || !r.Corrects) {
		tick, l.standby = l.standby, catalog.Job{}
		return tick, nil
	} else if l.standby.ID != 0 {
		l.closeStandby(ctx)
	}
	l.Own(func() uint64 {
		var opened fence.Claimed
		opened, err = l.Catalog.OpenTick(ctx, r)
		tick = opened.Job
		return tick.ID
	})
	return tick, err
}

// link has the shards log a tick's outcome. The channel is closed once they have, or once the runner must see to it.
func (l *line) link(ctx context.Context, tick catalog.Job, shards []int) <-chan struct{} {
	done := make(chan struct{})
	l.linking.Go(func() {
		defer close(done)
		testhook.Wait(ctx, "before-link")
		ctx, cancel := context.WithTimeoutCause(ctx, linkLimit, fault.New(fault.Unavailable, "some shards are silent"))
		defer cancel()
		if left, _ := l.Store.LinkAll(ctx, shards, tick.Table, tick.Version); len(left) > 0 {
			l.Disown(tick.ID)
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.linked = append(l.linked, tick.ID)
	})
	return done
}
