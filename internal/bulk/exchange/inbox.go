package exchange

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/segments"
)

// ErrFull ends a transfer into an Inbox that has used its share of the budget. What it has stays.
var ErrFull = errors.New("the inbox is full")

// Pace spaces out the pauses between parts. A fleet's have a kilobyte each, and take less time than a pause. Its zero value is ready.
type Pace struct{ left int }

// After pauses after the first part, and then every few dozen kilobytes.
func (p *Pace) After(e Entries, pause func() error) error {
	const every = 32 << 10
	if p.left -= len(e.Data); p.left > 0 {
		return nil
	}
	p.left = every
	return pause()
}

// Inbox holds what a node has collected for the shards that it owns. A task gives the same
// entries wherever it runs, so these stay good when their worker is lost. It is safe for concurrent use, until Close.
type Inbox struct {
	budget *Budget
	shards []int

	mu      sync.Mutex
	arena   pool.Arena
	used    int64
	full    bool
	outputs map[plan.OutputID][]Entries
	// codebooks come again with each pull, and every shard's sort has work for each that it takes for another.
	codebooks map[uint64]*segments.Codebook
}

// NewInbox returns an empty one.
func NewInbox(budget *Budget, shards []int) *Inbox {
	return &Inbox{
		budget: budget, shards: shards,
		outputs: map[plan.OutputID][]Entries{}, codebooks: map[uint64]*segments.Codebook{},
	}
}

// Shards are those that it collects for.
func (in *Inbox) Shards() []int { return in.shards }

// Full reports whether it has stopped taking more.
func (in *Inbox) Full() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.full
}

// Collect reads what Send wrote for its shards, and returns how many outputs came whole. It calls pause now and then.
func (in *Inbox) Collect(r io.Reader, pause func() error) (outputs int, err error) {
	var entries []Entries
	var pace Pace
	err = sink{
		room:     in.room,
		codebook: in.codebook,
		entries:  func(e Entries) error { entries = append(entries, e); return pace.After(e, pause) },
		whole: func(id plan.OutputID) {
			in.mu.Lock()
			defer in.mu.Unlock()
			in.outputs[id], entries = slices.Clone(entries), entries[:0]
			outputs++
		},
	}.receive(r, in.shards)
	return outputs, err
}

func (in *Inbox) codebook(encoded []byte) *segments.Codebook {
	hash := xxh3.Hash(encoded)
	in.mu.Lock()
	defer in.mu.Unlock()
	if known := in.codebooks[hash]; known == nil || !bytes.Equal(known.Bytes(), encoded) {
		in.codebooks[hash] = segments.NewCodebook(slices.Clone(encoded))
	}
	return in.codebooks[hash]
}

// room refuses a part that is over the budget, which can wait where it is.
func (in *Inbox) room(n int) ([]byte, error) {
	const overhead = 2 * int(unsafe.Sizeof(Entries{}))
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.full = in.full || !in.budget.take(n+overhead, in.budget.InboxRoom()); in.full {
		return nil, ErrFull
	}
	in.used += int64(n + overhead)
	return in.arena.Take(n), nil
}

// Lacks returns those of the outputs that it doesn't have for a shard.
func (in *Inbox) Lacks(ids []plan.OutputID, shard int) []plan.OutputID {
	if !slices.Contains(in.shards, shard) {
		return ids
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id plan.OutputID) bool { _, has := in.outputs[id]; return has })
}

// Deliver hands over a shard's entries in those of the outputs that it has, and returns the others.
func (in *Inbox) Deliver(ids []plan.OutputID, shard int, receive Receiver) (lacking []plan.OutputID, err error) {
	if !slices.Contains(in.shards, shard) {
		return ids, nil
	}
	for _, id := range ids {
		in.mu.Lock()
		entries, has := in.outputs[id]
		in.mu.Unlock()
		if !has {
			lacking = append(lacking, id)
		}
		for i := range entries {
			if entries[i].Shard == shard {
				if err := receive(entries[i]); err != nil {
					return nil, err
				}
			}
		}
	}
	return lacking, nil
}

// Close frees the memory. Nothing else may be running on it.
func (in *Inbox) Close() {
	in.budget.used.Add(-in.used)
	in.arena.Release()
	clear(in.outputs)
	clear(in.codebooks)
}
