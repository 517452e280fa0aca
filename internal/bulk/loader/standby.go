package loader

import (
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// While a table is busy, the write that publishes a tick also opens a later one, and settles those that are linked.

// linkLimit bounds the loader's own try. The runner goes on after it.
const linkLimit = 10 * time.Second

// request asks for a tick that could take some batches.
func (l *line) request(members []*member) fence.TickRequest {
	r := fence.TickRequest{Token: rand.Text(), Table: l.table, Coordinator: l.Node}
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

// forecast returns the request for a standby, or nil if none is likely to be used.
func (l *line) forecast() *fence.TickRequest {
	if !l.pace.isBusy || len(l.standbys) > 1 {
		return nil
	}
	r := l.request(nil)
	r.Places, r.Corrects = l.pace.forecast()
	return &r
}

// takeStandby returns no job if none has places for the members.
func (l *line) takeStandby(ctx context.Context, members []*member) (standby catalog.Job) {
	if len(l.standbys) == 0 {
		return standby
	} else if r := l.request(members); l.standbys[0].Places < r.Places || r.Corrects && !l.standbys[0].Corrects {
		l.closeStandbys(ctx)
		return standby
	}
	standby, l.standbys = l.standbys[0], l.standbys[1:]
	return standby
}

// standbyIsInTheWay also returns a channel that is closed once that may have changed.
func (l *line) standbyIsInTheWay() (isInTheWay bool, changed <-chan struct{}) {
	for _, standby := range l.standbys {
		holdsUp, next := l.Catalog.HoldsUp(standby.Hold())
		if isInTheWay = isInTheWay || holdsUp; changed == nil {
			changed = next
		}
	}
	return isInTheWay, changed
}

func (l *line) closeStandbys(ctx context.Context) {
	for _, standby := range l.standbys {
		l.closeUnused(ctx, standby)
	}
	l.standbys = nil
	l.closeUnused(ctx, catalog.Job{})
}

// closeUnused also settles the ticks that are linked. If that fails, the runner does both.
func (l *line) closeUnused(ctx context.Context, unused catalog.Job) {
	linked := l.takeLinked()
	if unused.ID == 0 && len(linked) == 0 {
		return
	}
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

// link has the shards log a tick's outcome. The channel is closed once they have, or once the runner must see to it.
func (l *line) link(ctx context.Context, tick catalog.Job, staged []relay) <-chan struct{} {
	done := make(chan struct{})
	l.linking.Go(func() {
		defer close(done)
		testhook.Wait(ctx, "before-link")
		ctx, cancel := context.WithTimeoutCause(ctx, linkLimit, fault.New(fault.Unavailable, "some shards are silent"))
		defer cancel()
		var calls goroutines.Group
		for _, r := range staged {
			calls.Go(func() error {
				_, err := delegate(ctx, l.Service, r.node, linkCall, linkRequest{tick.Table, tick.Version, r.shards}, l.relayLink)
				return err
			})
		}
		if calls.Wait() != nil {
			l.Disown(tick.ID)
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.linked = append(l.linked, tick.ID)
	})
	return done
}
