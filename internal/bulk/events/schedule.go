// Package events is the kind of standing task that runs one statement on a schedule.
//
// A due time runs at most once, since the write that begins its run is fenced, and moves the event past it. A run whose
// node is lost cannot take effect beside the next, since all that it does needs the lock of its epoch.
package events

import (
	"sort"
	"time"

	"bulkhead/internal/data/timezone"
)

// Spec is an event's definition.
type Spec struct {
	Schedule  Schedule
	Statement string
	Comment   string `cbor:",omitempty"`
	// Preserve keeps the event, disabled, after its last due time.
	Preserve bool `cbor:",omitempty"`
}

// Schedule has an event's due times, in whole seconds. They are numbered from 0.
type Schedule struct {
	// Starts is the first. Ends, unless zero, is the latest that one may be.
	Starts, Ends time.Time
	// Either Months or Seconds lie between two. With neither there is only one.
	Months, Seconds int64 `cbor:",omitempty"`
	// Unit is the one in which the interval was given.
	Unit string `cbor:",omitempty"`
	// Since is when the schedule was set. Nothing was due before.
	Since time.Time
}

// Recurs reports whether it is one of EVERY, and not of AT.
func (s Schedule) Recurs() bool { return s.Months+s.Seconds > 0 }

// InRange reports whether a time can be due. Every zone has a date for those, and so has the catalog's encoding.
func InRange(at time.Time) bool { return at.Unix() >= 0 && at.UTC().Year() < 9999 }

const secondsPerDay = 24 * 60 * 60

// due keeps the time of day for whole days and months. Shorter intervals are even, whatever the zone's clocks do.
func (s Schedule) due(n int64, zone *time.Location) time.Time {
	if n == 0 || s.Months == 0 && s.Seconds%secondsPerDay != 0 {
		return time.Unix(s.Starts.Unix()+n*s.Seconds, 0)
	}
	first := timezone.Clock(s.Starts, zone)
	clock := first.AddDate(0, int(n*s.Months), int(n*s.Seconds/secondsPerDay))
	if s.Months > 0 && clock.Day() != first.Day() { // the month is too short
		clock = clock.AddDate(0, 0, -clock.Day())
	}
	return timezone.Instant(clock, zone)
}

// countBefore is how many due times lie before a time, Ends aside.
func (s Schedule) countBefore(at time.Time, zone *time.Location) int64 {
	const shortestMonth = 28 * secondsPerDay
	most := int64(1)
	if s.Recurs() {
		most = max(0, at.Unix()-s.Starts.Unix()+2*secondsPerDay)/(s.Seconds+s.Months*shortestMonth) + 1
	}
	return int64(sort.Search(int(most), func(n int) bool { return !s.due(int64(n), zone).Before(at) }))
}

// Next returns the first due time that is not before from.
func (s Schedule) Next(from time.Time, zone *time.Location) (_ time.Time, found bool) {
	n := s.countBefore(from, zone)
	due := s.due(n, zone)
	return due, (s.Recurs() || n == 0) && InRange(due) && (s.Ends.IsZero() || !due.After(s.Ends))
}

// Between returns the due times from one time up to and with another, or the last so many of them.
func (s Schedule) Between(from, to time.Time, zone *time.Location, most int64) (all []time.Time) {
	if !s.Ends.IsZero() && s.Ends.Before(to) {
		to = s.Ends
	}
	end := s.countBefore(to.Add(time.Nanosecond), zone)
	for n := max(s.countBefore(from, zone), end-most); n < end; n++ {
		if due := s.due(n, zone); len(all) == 0 || due.After(all[len(all)-1]) { // a zone may leave out a whole day
			all = append(all, due)
		}
	}
	return all
}
