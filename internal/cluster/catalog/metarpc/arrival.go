package metarpc

import (
	"time"

	"bulkhead/internal/data/mvcc"
)

// Backdate returns the timestamps that statements would have got, had they asked when they arrived.
// Metas know it from cluster version 8 on.
var Backdate = Method[Arrivals, Backdated]{"meta.backdate"}

// Arrivals are dated by the clock of one term, which Clock names. The meta answers for none if its own is another.
type Arrivals struct {
	Clock uint64
	List  []Arrival
}

// Arrival is a reading of that clock.
type Arrival struct {
	At time.Duration
	// Unique asks for a timestamp that nobody else has had. Any other is good only for its revision.
	Unique bool `cbor:",omitempty"`
	// Prompt says that the statement began at once, so that it may only have waited for an election.
	Prompt bool `cbor:",omitempty"`
}

// Backdated has a timestamp for each arrival, or 0 if the meta cannot give one. Now is a reading of its Clock.
type Backdated struct {
	Clock  uint64
	Now    time.Duration
	Stamps []mvcc.Timestamp
}
