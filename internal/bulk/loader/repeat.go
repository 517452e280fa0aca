package loader

import (
	"context"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/base/goroutines"
)

// A node that is short of processor time spends most of a call on packing and checking, which any replica can do.
// So a relay repeats a late call on another, and takes the first answer. The leader must still log the entries.
// Both make the same files, and a shard keeps the first.

// round is one relay's calls for a tick. They are late once three quarters have ended, or all but one, and as much time
// again has passed. So few are repeated when all nodes are slow.
type round struct {
	began  time.Time
	isLate chan struct{}

	mu           sync.Mutex
	calls, ended int
	// unstaged counts down from half of the shards, since the first calls may end before the last have begun.
	unstaged int
	timer    *time.Timer
}

func newRound(shards int) *round {
	return &round{began: time.Now(), isLate: make(chan struct{}), unstaged: shards / 2}
}

// begin notes a call, whose end takes the shards that it has staged.
func (r *round) begin() (end func(staged int)) {
	const spareShare = 4
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls++
	return func(staged int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.ended, r.unstaged = r.ended+1, r.unstaged-staged
		if r.timer == nil && r.unstaged <= 0 && r.calls-r.ended <= max(r.calls/spareShare, 1) {
			took := time.Since(r.began)
			r.timer = time.AfterFunc(max(took, leastLate-took), func() { close(r.isLate) })
		}
	}
}

// end comes after all calls have.
func (r *round) end() {
	if r.timer != nil {
		r.timer.Stop()
	}
}

// stageOn has the error of the first call, if both fail.
func (s *Service) stageOn(ctx context.Context, addr string, req stageRequest, in *round) (result stageResult, err error) {
	began, end := time.Now(), in.begin()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstEnded, isLate := make(chan struct{}), in.isLate
	select {
	case <-isLate: // so this is a second try itself, for shards whose nodes already have too much to do
		isLate = nil
	default:
	}
	var repeated *stageResult
	var repeating goroutines.Group
	repeating.Go(func() error {
		select {
		case <-firstEnded:
		case <-isLate:
			if repeated = s.repeat(ctx, addr, req); repeated != nil {
				cancel()
			}
		}
		return nil
	})
	if result, err = stageCall.Call(ctx, s.Client, addr, req); err == nil {
		cancel()
	}
	close(firstEnded)
	if repeating.Wait() == nil && err != nil && repeated != nil {
		result, err = *repeated, nil
		result.Times = append(result.Times, stageTimes{Addr: addr, Pack: time.Since(began), Led: true, Outrun: true})
	}
	if err != nil {
		end(0)
		return result, err
	}
	end(len(req.Shards))
	return result, nil
}

// repeat returns nil after a failure, and if no other node has all the shards. In a small cluster each call is a large
// part of the work, so it repeats none.
func (s *Service) repeat(ctx context.Context, aside string, req stageRequest) *stageResult {
	layout, _ := s.Catalog.Map()
	if len(layout.Nodes) < leastRelayed || slices.Max(req.Shards) >= len(layout.Shards) {
		return nil
	}
	for _, id := range layout.Leaders(req.Shards[0]) {
		lacks := func(shard int) bool { return !slices.Contains(layout.Shards[shard].Replicas, id) }
		if node := layout.Nodes[id]; node.Addr == aside || !s.hasTime(node) || slices.ContainsFunc(req.Shards, lacks) {
			continue
		} else if result, err := stageCall.Call(ctx, s.Client, node.Addr, req); err == nil {
			return &result
		}
		break
	}
	return nil
}
