package shard

import "bytes"

// Before is what a changed key's own versions tell of it in the earlier snapshot.
type Before int

// Only a lookup can settle an Unknown one.
const (
	Unknown Before = iota
	WasLive
	WasAbsent
)

// Before spares most of a large load's keys their lookups. It takes a copy of the Key, and only Next may follow it.
//
// A load adds a key only if that is free, or beside a deletion or a retirement of its own. So a packed entry that has
// nothing under it is a new key's. An entry that the earlier snapshot sees has changed only by being retired.
func (ch *Changes) Before(key []byte) Before {
	iter := ch.c.iter
	if ch.since.Sees(iter.Version()) {
		return WasLive
	}
	if !iter.Packed() || iter.Deleted() || !iter.Version().IsLoad() {
		return Unknown
	}
	if iter.Next() && bytes.Equal(iter.Key(), key) {
		return Unknown
	}
	ch.movedOn = true
	return WasAbsent
}

// Get looks up a key of the cursor's span, in any order. The payload is valid until the next call.
func (c *Cursor) Get(key []byte) (payload []byte, live bool, _ error) {
	c.iter.Within(key, keySpan(key).Hi)
	live = c.settle(c.iter.Newest(c.read.Snapshot))
	if c.err == nil {
		c.err = c.iter.Error() // which the next seek may clear
	}
	return c.payload, live, c.err
}
