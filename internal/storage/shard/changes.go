package shard

import (
	"bytes"
	"context"
	"math"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Since is an earlier snapshot of a table.
type Since struct {
	Snapshot mvcc.Snapshot
	// Settled lies below every version that Snapshot does not see. That may be far below Snapshot.At, since a load can
	// take its version before a snapshot and be published after it. The higher it is, the less is read.
	Settled mvcc.Timestamp
	// NoDeletions is for a reader that can miss deleted keys. Its Snapshot may lie below the safe point.
	NoDeletions bool `cbor:",omitempty"`
}

// Changes visits the keys whose newest version in a cursor's snapshot is one that an earlier snapshot does not see.
// That version may be a deletion. It reads little beside those keys, however large their index is.
type Changes struct {
	c       *Cursor
	since   mvcc.Snapshot
	started bool
	// movedOn is set once Before has left the current key.
	movedOn bool
}

// Changes takes over a new, forward cursor with one span. It is TooOld if a deletion since then may be gone.
func (c *Cursor) Changes(since Since) (*Changes, error) {
	span := c.read.Spans[0]
	c.iter.Since(span.Lo, since.Snapshot, since.Settled)
	c.iter.Within(span.Lo, span.Hi)
	if since.NoDeletions {
		return &Changes{c: c, since: since.Snapshot}, nil
	}
	c.state.mu.RLock()
	defer c.state.mu.RUnlock()
	// A safe point only rises, so it was no higher when the cursor took its view.
	return &Changes{c: c, since: since.Snapshot}, c.state.safe.checkAge(codec.TableOf(span.Lo), since.Snapshot.At)
}

// changesIn is Changes for any of a cursor's spans. It passes over the older keys too, so it suits a span that has been read before.
func (c *Cursor) changesIn(span Span, since mvcc.Snapshot) *Changes {
	isNew := func(r *packed.Retirement) bool { return c.read.Snapshot.Sees(r.Version) && !since.Sees(r.Version) }
	if slices.ContainsFunc(c.iter.Retirements().Of(span.Lo), isNew) {
		c.iter.ShowRetired()
	}
	c.iter.Within(span.Lo, span.Hi)
	return &Changes{c: c, since: since}
}

// Keys is Changes since before there were any, so it visits every key that has a version.
func (c *Cursor) Keys() *Changes {
	c.iter.Within(c.read.Spans[0].Lo, c.read.Spans[0].Hi)
	return &Changes{c: c}
}

// KeysDeletedBy is Keys for a snapshot just before a load. It may leave out those that the load has not deleted.
func (c *Cursor) KeysDeletedBy(ctx context.Context, load mvcc.Timestamp) (*Changes, error) {
	c.iter.ReadFiles(c.m.newRunFiles(c.state))
	err := c.iter.OnlyDeletedBy(ctx, c.read.Spans[0].Lo, load)
	return c.Keys(), err
}

// Next moves to the next changed key. Once it returns false, the cursor's Close tells a failure from the end.
func (ch *Changes) Next() bool {
	if !ch.started {
		ch.started = true
		return ch.settle(ch.c.iter.First())
	} else if ch.movedOn {
		ch.movedOn = false
		return ch.settle(ch.c.iter.Valid())
	}
	return ch.settle(ch.c.iter.Valid() && ch.c.iter.NextKey())
}

func (ch *Changes) settle(valid bool) bool {
	for iter := ch.c.iter; valid; {
		switch {
		case !ch.c.read.Snapshot.Sees(iter.Version()):
			valid = iter.Next()
		case ch.since.Sees(iter.ChangedAt()):
			valid = iter.NextKey()
		default:
			return true
		}
	}
	return false
}

// Find moves on to a key, and reports whether that is one of those that it visits. The keys must ascend.
func (ch *Changes) Find(key []byte) (found bool, _ error) {
	iter := ch.c.iter
	for steps := 0; !ch.started || iter.Valid(); steps++ {
		if ch.started && bytes.Compare(iter.Key(), key) >= 0 {
			return bytes.Equal(iter.Key(), key), nil
		}
		if ch.started && steps < stepsBeforeSeek {
			ch.Next()
		} else {
			ch.started = true
			ch.settle(iter.SeekGE(key))
		}
	}
	return false, iter.Error()
}

// Key returns the current key, which is valid until it moves.
func (ch *Changes) Key() []byte { return ch.c.iter.Key() }

// Value returns the current payload, unless the key has been deleted. It is valid until it moves.
func (ch *Changes) Value() (payload []byte, live bool, _ error) {
	v, err := versionAt(ch.c.iter)
	return v.payload, v.live, err
}

// Count returns how many keys Next visits in all, and ends it. It is the witness of that scan, and so goes backwards.
func (ch *Changes) Count(ctx context.Context) (total int64, _ error) {
	iter := ch.c.iter
	var key []byte
	for valid, steps := iter.Last(), 1; valid; steps++ {
		changed := false
		for key = append(key[:0], iter.Key()...); valid && bytes.Equal(iter.Key(), key); valid = iter.Next() {
			if ch.c.read.Snapshot.Sees(iter.Version()) {
				changed = !ch.since.Sees(iter.ChangedAt())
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

// Versions visits those of the current key that the earlier snapshot does not see, newest first, for as long as visit
// wants more. After it, only Find may be called.
func (ch *Changes) Versions(visit func(version mvcc.Timestamp, live bool) (more bool)) error {
	iter := ch.c.iter
	key, valid, more, newer := bytes.Clone(iter.Key()), true, true, mvcc.Timestamp(math.MaxUint64)
	for ; valid && bytes.Equal(iter.Key(), key); valid = iter.Next() {
		version, retiredAt := iter.Version(), iter.RetiredAt()
		if retiredAt != 0 && retiredAt < newer && more && !ch.since.Sees(retiredAt) { // or it was no longer live by then
			more = visit(retiredAt, false)
		}
		if newer = version; more && ch.c.read.Snapshot.Sees(version) && !ch.since.Sees(version) {
			_, live, err := ch.Value()
			if err != nil {
				return err
			}
			more = visit(version, live || retiredAt != 0)
		}
	}
	ch.settle(valid)
	return iter.Error()
}
