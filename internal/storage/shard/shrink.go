package shard

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/packed"
)

func (r *rewrite) mayShrinkInPlace() bool {
	return len(r.due) == 1 && r.due[0].Masks.Pending() && r.merges() && !r.m.hasOverdueKeys(r.due[0])
}

// shrinkInPlace is for a run whose copy collection has spoilt, as steady updates may do to every copy. It rewrites
// the pages that have masks, a few at a time. That costs more than a copy, but nothing can spoil it.
func (r *rewrite) shrinkInPlace(ctx context.Context) (err error) {
	if len(r.made) > 0 {
		err = r.remove(r.made)
	}
	for rest := indexOf(r.due[0].Prefix()).span(r.state.id); rest.Lo != nil && err == nil; {
		if err = errors.Join(r.checkRoom(0), yield.Pause(ctx)); err == nil {
			rest.Lo, err = r.eraseMasked(rest)
		}
	}
	return err
}

// eraseMasked takes one step, and returns the key to go on from, or nil.
func (r *rewrite) eraseMasked(span Span) (next []byte, err error) {
	s := r.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.RLock()
	runs, replaced := s.runs.Current(r.due), s.installs != r.installs
	s.mu.RUnlock()
	if len(runs) == 0 || replaced {
		return nil, nil
	}
	iter, err := packed.NewRunIter(r.m.db, packed.Runs{}.With(runs...))
	if err != nil {
		return nil, err
	}
	batch := r.m.db.NewBatch()
	defer func() { err = errors.Join(err, iter.Close(), batch.Close()) }()
	iter.Within(span.Lo, span.Hi)
	if next, err = iter.EraseMasked(batch, fewPages); err != nil {
		return nil, err
	}
	mark := runs[0].MarkShrinking
	if next == nil {
		mark = runs[0].MarkShrunk
	}
	marked, err := mark(batch)
	if err != nil {
		return nil, err
	}
	s.mu.Lock() // so that a reader gets the new pages and the run that knows of them
	defer s.mu.Unlock()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return nil, err
	}
	s.runs = s.runs.With(marked)
	if next == nil {
		s.freed[indexOf(span.Lo)] += runs[0].Masks.Bytes
	}
	return next, nil
}
