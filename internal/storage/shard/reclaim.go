package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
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
	return errors.Join(m.planPools(), m.exciseDead(ctx), m.compactPools(ctx), m.compactSparse(ctx), m.compactFreed(ctx),
		m.compactRewritten(ctx), m.flatten(ctx), m.sweep(ctx))
}

// busyReclaimEvery is how long disk space may wait while batches keep coming.
const busyReclaimEvery = 30 * time.Second

// inflow tells whether runs keep coming through the memtable.
type inflow struct {
	seen atomic.Bool
	// reclaimedAt is in Unix seconds.
	reclaimedAt int64
}

// ReclaimUnlessBusy is Reclaim for one caller that comes every few seconds.
//
// Each excise or compaction that is asked for flushes the memtable, and while batches come, a flush writes a file for
// every index of every shard. Pebble then compacts by itself, so only what it would never do is done, and seldom.
func (m *Machine) ReclaimUnlessBusy(ctx context.Context) error {
	busy := m.inflow.seen.Swap(false)
	if busy && !m.hasPassed(m.inflow.reclaimedAt, busyReclaimEvery) {
		return m.planPools()
	}
	defer func() { m.inflow.reclaimedAt = m.now().Unix() }()
	if !busy {
		return m.Reclaim(ctx)
	}
	return errors.Join(m.planPools(), m.exciseDead(ctx), m.compactPools(ctx), m.compactSparse(ctx), m.compactFreed(ctx),
		m.flatten(ctx), m.sweep(ctx))
}

// exciseDead cuts dropped indexes and rewritten runs out of the store, which rewrites nothing.
func (m *Machine) exciseDead(ctx context.Context) error {
	dying := slices.DeleteFunc(m.held(), func(s *state) bool {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return s.dead == nil
	})
	if len(dying) == 0 {
		return nil
	}
	err := m.flusher.flush() // or each excise would flush the deletion that it overlaps
	for i := 0; i < len(dying) && onlyDamage(err); i++ {
		err = cmp.Or(m.excise(ctx, dying[i]), err)
	}
	return err
}

// onlyDamage reports whether other cuts are still worth a try. One may remove the damaged file.
func onlyDamage(err error) bool { return err == nil || pebble.IsCorruptionError(err) }

func (m *Machine) excise(ctx context.Context, s *state) error {
	s.mu.Lock()
	dead, installs := s.dead, s.installs
	s.dead = nil
	s.mu.Unlock()
	// An excise is durable at once, so the entries that made the ranges dead must be.
	err := m.Sync()
	for i := 0; i < len(dead) && onlyDamage(err); i++ {
		s.erasing.Lock()
		began := m.now()
		s.mu.RLock()
		reused := s.installs != installs || s.occupied().AnyWithin(dead[i]) // by a snapshot, a load or a merge
		s.mu.RUnlock()
		if !reused {
			err = cmp.Or(m.cutOut(ctx, dead[i]), err)
		}
		s.erasing.Unlock()
		yield.Stall(ctx, m.now().Sub(began)) // every shard's writes have waited for its sync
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
			stored, err := m.diskUsage(index.span(s.id), index.span(s.id).packed())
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
		span := c.index.span(c.state.id)
		if err := errors.Join(m.compact(ctx, span), m.compact(ctx, span.packed())); err != nil {
			return err
		}
	}
	return m.compact(ctx, allState())
}

func (m *Machine) compact(ctx context.Context, span Span) error {
	bounds := span.stored()
	return m.db.Compact(ctx, bounds.Start, bounds.End, false)
}

func (m *Machine) diskUsage(spans ...Span) (total uint64, err error) {
	for _, span := range spans {
		bounds := span.stored()
		size, failure := m.db.EstimateDiskUsage(bounds.Start, bounds.End)
		total, err = total+size, errors.Join(err, failure)
	}
	return total, err
}

// IndexBytes is about the room that the index of a key takes on its shard.
func (m *Machine) IndexBytes(key []byte) (uint64, error) {
	span := indexOf(key).span(codec.ShardOf(key))
	return m.diskUsage(span, span.packed())
}
