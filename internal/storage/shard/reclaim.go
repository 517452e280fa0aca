package shard

import (
	"context"
	"errors"
	"maps"
)

const (
	// reclaimFloor is the garbage below which a node leaves its disk to Pebble.
	reclaimFloor = 1 << 20
	// reclaimShare is the inverse of the share of garbage at which an index is rewritten.
	reclaimShare = 4
)

// Reclaim gives back the disk space of what was collected, which Pebble would
// do only under further writes. It changes no replicated state.
func (m *Machine) Reclaim(ctx context.Context) error {
	return errors.Join(m.exciseDead(ctx), m.compactFreed(ctx))
}

// exciseDead cuts dropped indexes out of the store, which rewrites nothing.
func (m *Machine) exciseDead(ctx context.Context) error {
	var spans []Span
	for _, s := range m.held() {
		s.mu.Lock()
		for _, index := range s.dead {
			spans = append(spans, index.span(s.id))
			delete(s.freed, index)
		}
		s.dead = nil
		s.mu.Unlock()
	}
	if len(spans) == 0 {
		return nil
	}
	// An excise is durable at once, so the entries that dropped the indexes must be.
	err := m.flusher.flush()
	for i := 0; i < len(spans) && err == nil; i++ {
		err = m.db.Excise(ctx, spans[i].stored())
	}
	return err
}

// compactFreed rewrites the indexes that are largely garbage.
func (m *Machine) compactFreed(ctx context.Context) error {
	type candidate struct {
		state *state
		index Index
	}
	var due []candidate
	var total uint64
	for _, s := range m.held() {
		s.mu.RLock()
		freed := maps.Clone(s.freed)
		s.mu.RUnlock()
		for index, size := range freed {
			bounds := index.span(s.id).stored()
			stored, err := m.db.EstimateDiskUsage(bounds.Start, bounds.End)
			if err != nil {
				return err
			}
			if size*reclaimShare >= stored {
				due, total = append(due, candidate{s, index}), total+size
			}
		}
	}
	if total < reclaimFloor {
		return nil
	}
	for _, c := range due {
		c.state.mu.Lock()
		delete(c.state.freed, c.index)
		c.state.mu.Unlock()
		bounds := c.index.span(c.state.id).stored()
		if err := m.db.Compact(ctx, bounds.Start, bounds.End, false); err != nil {
			return err
		}
	}
	state := allState().stored()
	return m.db.Compact(ctx, state.Start, state.End, false)
}
