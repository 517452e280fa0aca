package shard

import (
	"bytes"
	"context"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// Since is an earlier snapshot of a table.
type Since struct {
	Snapshot mvcc.Snapshot
	// Settled lies below every version that Snapshot does not see. That may be far below Snapshot.At, since a load can
	// take its version before a snapshot and be published after it. The higher it is, the less is read.
	Settled mvcc.Timestamp
}

// Changes visits the keys whose newest version in a cursor's snapshot is one that an earlier snapshot does not see.
// That version may be a deletion. It reads little beside those keys, however large their index is.
type Changes struct {
	c       *Cursor
	since   mvcc.Snapshot
	started bool
	version version
}

// Changes takes over a new, forward cursor with one span. It is TooOld if a deletion since then may be gone.
func (c *Cursor) Changes(since Since) (*Changes, error) {
	span := c.read.Spans[0]
	c.iter.Since(span.Lo, since.Snapshot, since.Settled)
	c.iter.Within(span.Lo, span.Hi)
	c.state.mu.RLock()
	defer c.state.mu.RUnlock()
	// A safe point only rises, so it was no higher when the cursor took its view.
	return &Changes{c: c, since: since.Snapshot}, c.state.safe.checkAge(codec.TableOf(span.Lo), since.Snapshot.At)
}

// Next moves to the next changed key. Once it returns false, the cursor's Close tells a failure from the end.
func (ch *Changes) Next() bool {
	iter := ch.c.iter
	var valid bool
	if ch.started {
		valid = iter.Valid() && iter.NextKey()
	} else {
		ch.started, valid = true, iter.First()
	}
	for valid {
		switch {
		case !ch.c.read.Snapshot.Sees(iter.Version()):
			valid = iter.Next()
		case ch.since.Sees(iter.Version()):
			valid = iter.NextKey()
		default:
			ch.version, ch.c.err = versionAt(iter)
			return ch.c.err == nil
		}
	}
	return false
}

// Entry returns the current key and, unless that was deleted, its payload. They are valid until Next.
func (ch *Changes) Entry() (key, payload []byte, live bool) {
	return ch.c.iter.Key(), ch.version.payload, ch.version.live
}

// Count returns how many keys Next visits in all, and ends it. It is the witness of that scan, and so goes backwards.
func (ch *Changes) Count(ctx context.Context) (total int64, _ error) {
	iter := ch.c.iter
	var key []byte
	for valid, steps := iter.Last(), 1; valid; steps++ {
		changed := false
		for key = append(key[:0], iter.Key()...); valid && bytes.Equal(iter.Key(), key); valid = iter.Next() {
			if ch.c.read.Snapshot.Sees(iter.Version()) {
				changed = !ch.since.Sees(iter.Version())
			}
		}
		if changed {
			total++
		}
		if steps%pauseEvery != 0 {
			continue
		}
		if err := yield.Pause(ctx); err != nil {
			return 0, err
		}
	}
	return total, iter.Error()
}
