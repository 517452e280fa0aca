package stage

import (
	"context"

	"bulkhead/internal/base/testhook"
)

// Relay lets the loads of several pipelines overlap, and yet stage their files in order.
type Relay struct {
	// MayStage is closed once the load before this one is committed.
	MayStage chan struct{}
	// NearsEnd is nudged once the next one may begin.
	NearsEnd chan struct{}
}

// awaitTurnToStage holds back the files of a slice that runs ahead. A shard takes a build's slices in order.
func (c *Pipeline) awaitTurnToStage(ctx context.Context) error {
	if c.Relay.MayStage == nil {
		return nil
	}
	select {
	case <-c.Relay.MayStage:
		return nil
	default:
		testhook.Wait(ctx, "slice-built-ahead")
	}
	select {
	case <-c.Relay.MayStage:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
