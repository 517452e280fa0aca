// Package batch serves concurrent requests together, one batch at a time.
package batch

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
)

// Batcher gathers the requests that arrive while a batch is served into the next
// one. So the work for a request always begins after the request arrived.
type Batcher[Req, Resp any] struct {
	// Serve returns one response for each request. It must return in bounded time.
	Serve func([]Req) ([]Resp, error)
	// Rest is a pause after each batch, in which the next one grows.
	Rest time.Duration
	// OnCaller has a caller that finds no batch under way serve its own. That spares two wake-ups, but it cannot give up.
	OnCaller bool

	mu      sync.Mutex
	next    *group[Req, Resp]
	serving bool
}

type group[Req, Resp any] struct {
	requests  []Req
	responses []Resp
	err       error
	done      chan struct{}
}

// Do returns the response to a request. A caller that gives up doesn't disturb the others.
func (b *Batcher[Req, Resp]) Do(ctx context.Context, request Req) (response Resp, err error) {
	b.mu.Lock()
	if b.next == nil {
		b.next = &group[Req, Resp]{done: make(chan struct{})}
	}
	g, i := b.next, len(b.next.requests)
	g.requests = append(g.requests, request)
	isFirst := !b.serving
	if b.serving = true; isFirst && b.OnCaller {
		b.next = nil
		b.mu.Unlock()
		b.serveOwn(g)
		return g.response(i)
	}
	b.mu.Unlock()
	if isFirst {
		goroutines.Go(b.drain)
	}

	select {
	case <-ctx.Done():
		return response, context.Cause(ctx)
	case <-g.done:
		return g.response(i)
	}
}

func (g *group[Req, Resp]) response(i int) (none Resp, _ error) {
	if g.err != nil {
		return none, g.err
	}
	return g.responses[i], nil
}

// serveOwn leaves those who have come meanwhile to another goroutine, even if Serve panics.
func (b *Batcher[Req, Resp]) serveOwn(g *group[Req, Resp]) {
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.serving = b.next != nil; b.serving {
			goroutines.Go(b.drain)
		}
	}()
	g.responses, g.err = b.Serve(g.requests)
}

func (b *Batcher[Req, Resp]) drain() {
	for {
		b.mu.Lock()
		g := b.next
		b.next, b.serving = nil, g != nil
		b.mu.Unlock()
		if g == nil {
			return
		}
		g.responses, g.err = b.Serve(g.requests)
		close(g.done)
		time.Sleep(b.Rest)
	}
}
