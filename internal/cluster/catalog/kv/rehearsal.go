package kv

import (
	"context"
	"slices"
	"sync"
)

// A transition learns which key it needs next only from the last, so each would cost a call. But it mostly reads the
// same keys whether its snapshot is new or a little old. So it is first rehearsed on what earlier ones have seen.

// Recollection is the entries that transitions have lately read or written. They may be stale and need not fit together,
// since they only say what to fetch. The zero value is empty.
type Recollection struct {
	mu    sync.Mutex
	spans map[Span][]Entry
	bytes int
}

// Note replaces what it has of a span.
func (r *Recollection) Note(span Span, entries []Entry) {
	const overhead, largest, capacity = 128, 64 << 10, 1 << 20
	sizeOf := func(entries []Entry) (size int) {
		for _, entry := range entries {
			size += overhead + len(entry.Value)
		}
		return size
	}
	if sizeOf(entries) > largest {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spans == nil || r.bytes+overhead*len(r.spans) > capacity {
		r.spans, r.bytes = map[Span][]Entry{}, 0
	}
	r.bytes += sizeOf(entries) - sizeOf(r.spans[span])
	r.spans[span] = entries
}

// Forget empties it, as Note does whenever it is full.
func (r *Recollection) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spans, r.bytes = nil, 0
}

// NoteCommit is Note for the writes of a commit that went through.
func (r *Recollection) NoteCommit(c Commit, revision int64) {
	for _, write := range c.Writes {
		if write.Value != nil {
			r.Note(write.Span, []Entry{{Key: write.Key, Value: write.Value, Revision: revision}})
		} else if !write.Prefix {
			r.Note(write.Span, nil)
		}
	}
}

// Rehearse returns the spans that a transition will probably read, and discards all else that it does. It goes by
// newer where that has a span. A prefix may hold any amount, so it is named only if it has been noted.
func (r *Recollection) Rehearse(revision int64, newer func(Span) ([]Entry, bool), transition func(*Tx) error) []Span {
	stage := &rehearsal{Recollection: r, revision: revision, newer: newer}
	_ = transition(newTx(context.Background(), stage))
	return stage.wanted
}

// rehearsal is the store of a transition that is never committed.
type rehearsal struct {
	*Recollection
	revision int64
	newer    func(Span) ([]Entry, bool)
	wanted   []Span
}

func (r *rehearsal) Read(_ context.Context, q Query) (Result, error) {
	if !q.IsWhole() {
		return Result{Revision: r.revision}, nil
	}
	r.mu.Lock()
	entries, noted := r.spans[q.Span]
	r.mu.Unlock()
	if noted || !q.Prefix {
		r.wanted = append(r.wanted, q.Span)
	}
	if newer, found := r.newer(q.Span); found && q.Prefix { // it may be a whole backlog, and says little about what else is read
		entries = nil
	} else if found {
		entries = newer
	}
	return Result{Revision: r.revision, Entries: slices.Clone(entries)}, nil
}
