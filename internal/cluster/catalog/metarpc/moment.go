package metarpc

import "bulkhead/internal/data/mvcc"

// MomentAt finds the timestamp that goes with a time, in Unix microseconds by the elected meta's clock.
var MomentAt = Method[int64, Moment]{"meta.moment"}

// Moment is the answer to MomentAt. At is 0 if the time is too early, is Future, or is not known.
type Moment struct {
	At     mvcc.Timestamp
	Future bool `cbor:",omitempty"`
	// The times after UnknownAfter and before UnknownUntil were lost with an elected meta.
	UnknownAfter, UnknownUntil int64 `cbor:",omitempty"`
}
