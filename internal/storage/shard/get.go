package shard

import (
	"cmp"
	"context"
	"errors"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// Get returns a key's payload in the snapshot. It is blocked like Open.
func (m *Machine) Get(ctx context.Context, snapshot mvcc.Snapshot, key []byte) (payload []byte, found bool, err error) {
	payloads, err := m.GetSome(ctx, snapshot, nil, [][]byte{key})
	if err != nil {
		return nil, false, err
	}
	return payloads[0], payloads[0] != nil, nil
}

// getBytes is where GetSome stops, so that its caller can count the memory.
const getBytes = 128 << 10

// GetSome is Get for the first few of some ascending keys of one index, and at least one. A key that is not found has
// nil. Keys on one page share its decoding, which is most of a read's cost. fields are as in Read.
func (m *Machine) GetSome(ctx context.Context, snapshot mvcc.Snapshot, fields pages.Fields, keys [][]byte,
) (payloads [][]byte, _ error) {
	spans := make([]Span, len(keys))
	for i, key := range keys {
		spans[i] = keySpan(key)
	}
	c, err := m.Open(Read{Snapshot: snapshot, Spans: spans, Fields: fields})
	if err != nil {
		return nil, err
	}
	done, err := c.TakeTurn(ctx)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	defer done()
	for i, size := 0, 0; i < len(spans) && size < getBytes && c.err == nil; i++ {
		c.iter.Within(spans[i].Lo, spans[i].Hi)
		var payload []byte
		if c.settle(c.iter.Newest(snapshot)) {
			payload = append([]byte{}, c.payload...)
		}
		c.err = cmp.Or(c.err, c.iter.Error()) // which the next seek may clear
		payloads, size = append(payloads, payload), size+len(payload)
	}
	return payloads, c.Close()
}
