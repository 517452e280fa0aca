package worker

import (
	"context"
	"io"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/exchange"
)

const (
	// With fewer than manySources, a guest's pulls are too few to be worth a busy owner's time.
	manySources = 4 * pullsAtOnce
	// Pulls from the sources take about pullTime each, and bring pullRate bytes a second.
	pullTime, pullRate = 2 * time.Millisecond, 50e6
)

// collectFromOwner is for a guest in a fleet. It takes in one pull what the shard's owner has collected from
// hundreds of sources. The owner may have lost the shard for being slow, so it gets no longer than those would take.
// The collector may be nil. Its entries last until leave is called.
func (s *session) collectFromOwner(ctx context.Context, req BuildRequest, sources int) (_ *collector, leave func()) {
	bytes := req.Bytes / int64(s.recipe.Table.Shards)
	pays := !req.SparesOwner && sources >= manySources && bytes < int64(sources)*smallPull/2 || testhook.On("guests-ask-owners")
	if layout, _ := s.Catalog.Map(); !pays || !layout.Nodes[req.Owner].Prompt() {
		return nil, func() {}
	}
	patience := time.Duration(sources)*pullTime + time.Duration(float64(bytes)/pullRate*float64(time.Second))
	ctx, cancel := context.WithTimeout(ctx, max(patience, longPull))
	defer cancel()
	defer delay.Begin(ctx, delay.Peers)()
	c := &collector{session: s, inbox: exchange.NewInbox(s.waves, []int{req.Shard})}
	_, _ = c.collect(ctx, req.Owner, pullRequest{Collected: true}, func() {}) // the sources have whatever is lacking
	return c, c.inbox.Close
}

// forward is the owner's side of collectFromOwner.
func (s *session) forward(ctx context.Context, out io.Writer, shard int) error {
	testhook.Wait(ctx, "before-forward")
	s.mu.Lock()
	c := s.collector
	s.mu.Unlock()
	if c == nil {
		return nil
	}
	return c.inbox.Forward(out, shard)
}
