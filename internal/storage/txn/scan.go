package txn

import (
	"context"
	"errors"
	"io"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// Iterator yields a range in order. It holds nothing on the nodes, and needs no closing.
type Iterator struct {
	// Hidden may be nil.
	Hidden Hidden

	readAt mvcc.Timestamp
	order  remote.Order
	own    []*write
	stored *remote.Scanner
	// key and value are the next stored entry, if it has been fetched.
	key, value []byte
	err        error
	// locked is nil unless the transaction Records its reads.
	locked *rangeRead
	pin    *pin
}

// Scan reads a range, with the transaction's own writes as they are now: later
// ones don't show, so a statement never meets the rows that it has moved. Own
// writes are not filtered.
func (t *Txn) Scan(r Range) *Iterator {
	snapshot, err := t.snapshotOf(r.Table)
	t.tracked.noteRange()
	locked := t.startReading(r)
	stored := t.client.shards.Scan(r, snapshot)
	stored.LastLead = t.lastLead()
	stored.LastChange = func(id int) mvcc.Timestamp { return t.lastChange(snapshot.At, r.Table, id) }
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Iterator{
		readAt: t.readAt, order: remote.Order{Reverse: r.Reverse}, own: t.writes.within(&r),
		stored: stored, err: err, locked: locked, pin: t.pin,
	}
}

// Next returns the next key and value, which stay valid and are read only, or io.EOF.
func (it *Iterator) Next(ctx context.Context) (key, value []byte, err error) {
	it.pin.noteScan()
	key, value, err = it.next(ctx)
	if it.locked != nil && err == nil {
		it.locked.reached = append(it.locked.reached[:0], key...)
	} else if it.locked != nil {
		it.locked.ended = true
	}
	return key, value, err
}

func (it *Iterator) next(ctx context.Context) (key, value []byte, err error) {
	for {
		if it.key == nil && it.err == nil {
			it.key, it.value, it.err = it.stored.Next(ctx)
		}
		if it.err != nil && (len(it.own) == 0 || !errors.Is(it.err, io.EOF)) {
			return nil, nil, it.err
		}
		if len(it.own) == 0 || it.key != nil && it.order.Compare(it.key, it.own[0].Key) < 0 {
			key, it.key = it.key, nil
			return key, it.value, nil
		}
		own := it.own[0]
		it.own = it.own[1:]
		if it.key != nil && it.order.Compare(it.key, own.Key) == 0 {
			if it.Hidden != nil && own.readAt != it.readAt {
				if err := it.Hidden(it.key, it.value); err != nil {
					return nil, nil, err
				}
			}
			it.key = nil
		}
		if own.Op == shard.Put {
			return own.Key, own.Value, nil
		}
	}
}
