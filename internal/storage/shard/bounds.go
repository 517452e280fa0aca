package shard

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/packed"
)

// measuredAtOnce is about how many entries of an index get their bounds in one round. Merges go on in between.
const measuredAtOnce = 1 << 25

// addBounds gives bounds to some of the runs that releases before 0.6 wrote, so that scans can skip them.
func (o *overview) addBounds(ctx context.Context) (err error) {
	var measured int64
	for _, run := range o.runs {
		if run.Bounds == nil && !run.Deletes() && (packed.Lane{run}).Err() == nil && measured < measuredAtOnce {
			measured += run.Entries
			err = errors.Join(err, o.measure(ctx, run))
		}
	}
	return err
}

func (o *overview) measure(ctx context.Context, run *packed.Run) error {
	iter, err := packed.NewRunIter(o.m.db, packed.Runs{}.With(run))
	if err != nil {
		return err
	}
	bounds, err := iter.Measure(ctx, run)
	if err = errors.Join(err, iter.Close()); err != nil {
		return err
	}
	s := o.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	// Collection may have erased entries meanwhile, which leaves the bounds true.
	now := s.runs.Current([]*packed.Run{run})
	if len(now) == 0 || s.installs != o.installs {
		return nil
	}
	batch := o.m.db.NewBatch()
	bounded, err := now[0].SetBounds(batch, bounds)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.runs = s.runs.With(bounded)
	}
	return errors.Join(err, batch.Close())
}
