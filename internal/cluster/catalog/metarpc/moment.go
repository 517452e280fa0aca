package metarpc

import (
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

// TimeEnds gives each of some jobs the first time, from its Finished on, at which AS OF sees what it did.
// Metas know it from cluster version 6 on.
var TimeEnds = Method[[]fence.End, []int64]{"meta.time-ends"}

// MomentAt finds the timestamp that goes with a time, in Unix microseconds by the elected meta's clock.
var MomentAt = Method[int64, Moment]{"meta.moment"}

// Moment is the answer to MomentAt. At is 0 if the time is too early, is Future, or is not known.
type Moment struct {
	At     mvcc.Timestamp
	Future bool `cbor:",omitempty"`
	// The times after UnknownAfter and before UnknownUntil were lost with an elected meta.
	UnknownAfter, UnknownUntil int64 `cbor:",omitempty"`
}

// LatestMoment returns the present time, with the timestamp that AS OF will find for it. Metas know it from cluster version 8 on.
var LatestMoment = Method[struct{}, past.Moment]{"meta.latest-moment"}

// FirstSeeing is past.FirstSeeing for the timestamp of a table's change, from a time on. Metas know it from cluster version 8 on.
var FirstSeeing = Method[past.Moment, int64]{"meta.first-seeing"}
