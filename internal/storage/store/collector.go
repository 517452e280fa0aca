package store

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/store/resolver"
)

// collector follows the cluster's safe points.
type collector struct {
	*Store
	safe resolver.SafeViews
	// done has the shards that were found clean at those safe points.
	done map[int]bool
}

func (s *collector) refresh(ctx context.Context) (err error) {
	if points := s.catalog.SafePoints(); !points.Equal(s.safe.SafePoints) {
		clear(s.done)
		s.safe, err = s.safe.Advance(ctx, points, s.readView)
	}
	return err
}

// readView gives no view for a durable pin that has just been removed. Its tables then lose no index until their
// safe points have moved on.
func (s *collector) readView(ctx context.Context, at mvcc.Timestamp, known *catalog.View) (*catalog.View, error) {
	view, err := s.catalog.ViewSince(ctx, at, known)
	if fault.Is(err, fault.TooOld) {
		return nil, nil
	}
	return view, err
}

// collect removes all that a shard holds below the safe points.
func (s *collector) collect(ctx context.Context, id int) error {
	if err := s.refresh(ctx); err != nil || s.done[id] || s.safe.Highest() == 0 {
		return err
	}
	done, err := s.replica(id).Collect(ctx, s.safe)
	s.done[id] = done
	return err
}
