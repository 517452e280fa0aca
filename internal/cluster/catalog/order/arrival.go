package order

import (
	"time"

	"bulkhead/internal/data/mvcc"
)

// OnTime is how long after its arrival a statement may take the place that is next. Of two that arrive within so much
// of each other, either may count as the earlier.
const OnTime = 50 * time.Millisecond

// BrieflyLate is how long a statement may take to get its timestamp on a node that is merely busy.
const BrieflyLate = 250 * time.Millisecond

// Arrival is the place that a statement had when it reached its node's machine. The write that gives it a ticket goes
// by that, unless it is still on time. The zero value always is.
type Arrival struct {
	// Number is for an import. It is 0 in the rare case that there is none.
	Number mvcc.Timestamp
	// Imports up to the Line are earlier.
	Line mvcc.Timestamp
	// At is by the clock of the statement's node.
	At time.Time
	// It takes the next place rather than be refused for what has passed it before PassableUntil: a RENAME for an import, and
	// an import for a TRUNCATE, DROP or RENAME. One that Overwrites rows does so only if the name has had no other import.
	PassableUntil time.Time
	Overwrites    bool
}

// IsLate takes a time from after the snapshot of that write.
func (a Arrival) IsLate(now time.Time) bool { return a.Line != 0 && now.Sub(a.At) > OnTime }

// NumberIfLate is 0 for an import that is to take a new number.
func (a Arrival) NumberIfLate(now time.Time) mvcc.Timestamp {
	if a.IsLate(now) {
		return a.Number
	}
	return 0
}
