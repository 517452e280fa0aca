package schedule

import (
	"errors"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
)

const (
	// tries bounds the attempts of a unit whose failure may or may not be its node's.
	tries    = 3
	patience = deadline.Task
	// An attempt whose node was lost after gotGoing had been at work.
	gotGoing = 2 * time.Second
	// freshStarts bounds how often such attempts are forgiven, since a unit may be what kills its nodes.
	freshStarts = 10
)

// setbacks are the failures of one unit.
type setbacks struct {
	// faults may be the unit's own.
	faults int
	// misses are the calls that have found some member out of service, since the unit was last at work.
	misses    int
	firstMiss time.Time
	forgiven  int
}

// bears notes the failure of an attempt that ran for so long, and reports whether the unit may go on.
// rival is when the unit's other attempt began, if it has one.
func (s *setbacks) bears(err error, ran time.Duration, rival, now time.Time) bool {
	switch fault.From(err).Kind {
	case fault.SourceDown:
		return true
	case fault.Internal, fault.Corrupt:
		s.faults++
		return s.faults < tries
	case fault.Unavailable, fault.NotLeader, fault.NoSpace:
		if worked := ran > patience || ran > gotGoing && errors.Is(err, wire.ErrUnreachable); worked && s.forgiven < freshStarts {
			s.misses, s.forgiven = 0, s.forgiven+1
		}
		if s.misses++; s.misses == 1 {
			s.firstMiss = now
		}
		// A rival that has run for longer than any call waits shows that the unit is at work.
		outlasted := !rival.IsZero() && now.Sub(rival) > patience
		return s.misses < tries || now.Sub(s.firstMiss) < patience || outlasted
	default:
		return false
	}
}
