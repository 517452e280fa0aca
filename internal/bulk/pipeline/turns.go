package pipeline

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/data/schema"
)

// Of two files that have a key, the later must wait until the earlier has loaded or failed.
// Files that have no key in common need not. So each is first read for its keys, and waits only for those that share one.
// A file whose keys are unknown shares one with every other.

// turns are those of the files that are on their way. The sender gives and ends them, and each flight awaits its own.
type turns struct {
	// These belong to the sender. Keys can be compared only if they were read for one generation of one table.
	open       map[*turn]bool
	last       *turn
	table      schema.TableID
	generation uint64

	// broken is closed once a file has had a setback. Those that still wait then go back to their lane.
	broken chan struct{}

	mu sync.Mutex
	// holders has the latest turn for each key.
	holders map[uint64]*turn
}

type turn struct {
	*turns
	// mostKeys is 0 if they are not to be read.
	mostKeys int
	keys     []uint64
	// earlier are all that were open before it, and after is the placed of the last.
	earlier []*turn
	after   <-chan struct{}
	// placed is closed once later files can tell whether they share a key with it.
	placed, ended chan struct{}
	isPlaced      bool
	// waitedUntil is when it last waited for another, in Unix nanoseconds.
	waitedUntil atomic.Int64
}

func newTurns() *turns {
	return &turns{open: map[*turn]bool{}, broken: make(chan struct{}), holders: map[uint64]*turn{}}
}

func (all *turns) give(table *schema.Table, mostKeys int) *turn {
	t := &turn{turns: all, mostKeys: mostKeys, earlier: slices.Collect(maps.Keys(all.open)), placed: make(chan struct{}), ended: make(chan struct{})}
	if all.last != nil {
		t.after = all.last.placed
	}
	if len(all.open) > 0 && (all.table != table.ID || all.generation != table.Generation) {
		t.mostKeys = 0
	}
	all.open[t], all.last, all.table, all.generation = true, t, table.ID, table.Generation
	return t
}

func (all *turns) isBroken() bool {
	select {
	case <-all.broken:
		return true
	default:
		return false
	}
}

// await reports whether the file may be loaded now.
func (t *turn) await(ctx context.Context, readKeys func(most int) ([]uint64, bool)) bool {
	pass := func(gate <-chan struct{}) bool {
		t.waitedUntil.Store(math.MaxInt64)
		defer func() { t.waitedUntil.Store(time.Now().UnixNano()) }()
		select {
		case <-gate:
		case <-t.broken:
		case <-ctx.Done():
		}
		return ctx.Err() == nil && !t.isBroken()
	}
	ahead := t.earlier
	if t.earlier = nil; t.mostKeys > 0 {
		if keys, known := readKeys(t.mostKeys); known {
			if t.after != nil && !pass(t.after) {
				return false
			}
			ahead = t.place(keys)
		}
	}
	return !slices.ContainsFunc(ahead, func(other *turn) bool { return !pass(other.ended) }) && !t.isBroken()
}

// hasWaitedSince is false for a nil turn.
func (t *turn) hasWaitedSince(at time.Time) bool {
	return t != nil && t.waitedUntil.Load() > at.UnixNano()
}

// place returns the turns that have had any of some keys last.
func (t *turn) place(keys []uint64) []*turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	ahead := map[*turn]bool{}
	for _, key := range keys {
		if holder := t.holders[key]; holder != nil && holder != t {
			ahead[holder] = true
		}
		t.holders[key] = t
	}
	t.keys, t.isPlaced = keys, true
	close(t.placed)
	return slices.Collect(maps.Keys(ahead))
}

// end follows the flight's outcome. Unless that has settled the file, no later one may go.
func (t *turn) end(isSettled bool) {
	if delete(t.open, t); !isSettled && !t.isBroken() {
		close(t.broken)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range t.keys {
		if t.holders[key] == t {
			delete(t.holders, key)
		}
	}
	if t.keys = nil; !t.isPlaced {
		close(t.placed)
	}
	close(t.ended)
}
