package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// tending lets several goroutines rewrite runs, each in another index.
type tending struct {
	mu sync.Mutex
	// indexes has an entry for each one that is taken, by its prefix.
	indexes map[string]tended
	// idle has the last look at each large index, if that found nothing to do.
	idle map[string]look
}

// look is what mostly decides which rewrites are due, and when it was taken.
type look struct {
	// lanes stands for the index's runs, since their list is replaced whenever one changes.
	lanes *packed.Lane
	clean mvcc.Timestamp
	at    time.Time
}

const (
	// manyRuns take a millisecond to judge. An old node has dozens of indexes with ten times as many.
	manyRuns = 256
	// lookLasts is how long an unchanged index with so many is left alone.
	lookLasts = time.Minute
)

// wasIdle reports whether a recent look found the index as it is now, and nothing to do.
func (t *tending) wasIdle(prefix string, now look) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.idle, func(_ string, last look) bool { return now.at.Sub(last.at).Abs() >= lookLasts })
	last, found := t.idle[prefix]
	return found && last.lanes == now.lanes && last.clean == now.clean
}

func (t *tending) noteIdle(prefix string, now look) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.idle == nil {
		t.idle = map[string]look{}
	}
	t.idle[prefix] = now
}

// tended describes the rewrite that is under way in an index, if any.
type tended struct {
	// room is what its copy may take, and made is that of the runs which it makes.
	room uint64
	made mvcc.Timestamp
}

// take reports false if another goroutine has the index.
func (t *tending) take(prefix string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, taken := t.indexes[prefix]; taken {
		return false
	}
	if t.indexes == nil {
		t.indexes = map[string]tended{}
	}
	t.indexes[prefix] = tended{}
	return true
}

func (t *tending) release(prefix string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.indexes, prefix)
}

// begin notes a rewrite in an index that is taken, and returns the room that those in other indexes may need.
func (t *tending) begin(prefix string, rewrite tended) (othersRoom uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for other, index := range t.indexes {
		if other == prefix {
			t.indexes[prefix] = rewrite
		} else {
			othersRoom += index.room
		}
	}
	return othersRoom
}

// withoutUnfinished leaves out the runs of a merge that is still under way. Their keys are also in its sources.
func (t *tending) withoutUnfinished(prefix string, runs []*packed.Run) []*packed.Run {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(runs, func(run *packed.Run) bool { return run.Made() == t.indexes[prefix].made })
}
