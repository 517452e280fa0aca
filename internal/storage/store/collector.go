package store

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

// collector follows the cluster's safe points.
type collector struct {
	*Store
	safe past.Oldest
	// seen is this node's copy of the safe points when safe was read.
	seen past.SafePoints
	// done has the shards that were found clean at those safe points.
	done map[int]bool
	// measuredPast is when the disk was last found short, and lastSafePoint the highest then, or 0 once it is not.
	measuredPast  time.Time
	lastSafePoint mvcc.Timestamp
}

func (s *collector) refresh(ctx context.Context) (err error) {
	points := s.catalog.SafePoints()
	if points.Equal(s.seen) {
		return nil
	}
	clear(s.done)
	s.safe, err = s.catalog.Oldest(ctx, s.safe)
	if err == nil {
		s.seen = points
	}
	return err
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
