// Package timezone converts between instants and what a zone's clocks show, as MySQL does.
//
// A clock reading is a time.Time in UTC whose fields are those on the clock.
package timezone

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // every node must read a zone's name alike

	"bulkhead/internal/base/fault"
)

var (
	offsetText = regexp.MustCompile(`^([+-])(\d\d?):([0-5]?\d)$`)
	// loaded has the zones by name, since loading one reads its rules.
	loaded sync.Map
)

// Load reads a zone: an offset such as +02:00, or a name such as Europe/Oslo, in any case. SYSTEM is UTC, so that all nodes agree.
func Load(name string) (*time.Location, error) {
	if zone, ok := loaded.Load(strings.ToLower(name)); ok {
		return zone.(*time.Location), nil
	}
	if name == "" || strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "Local") || strings.EqualFold(name, "UTC") {
		return time.UTC, nil
	}
	zone, ok := Offset(name)
	for _, spelled := range spellings(name) {
		if !ok {
			var err error
			zone, err = time.LoadLocation(spelled)
			ok = err == nil
		}
	}
	if !ok {
		return nil, fault.New(fault.BadInput, "Unknown or incorrect time zone: '%s'", name).WithCode(1298)
	}
	epoch := time.Unix(0, 0).In(zone)
	if from, until := epoch.ZoneBounds(); from.IsZero() && until.IsZero() && offsetOf(epoch) == 0 {
		zone = time.UTC // which callers know by its address
	}
	loaded.Store(strings.ToLower(name), zone)
	return zone, nil
}

// Offset reads an offset from -13:59 to +14:00.
func Offset(text string) (*time.Location, bool) {
	parts := offsetText.FindStringSubmatch(text)
	if parts == nil {
		return nil, false
	}
	hours, _ := strconv.Atoi(parts[1] + parts[2])
	minutes, _ := strconv.Atoi(parts[1] + parts[3])
	minutes += 60 * hours
	return time.FixedZone(text, 60*minutes), minutes > -14*60 && minutes <= 14*60
}

// again is UTC by another address. It marks a reading that the clocks show for the second time, after they were set back.
// Such a reading prints as the first does, and equals it as a time.Time.
var again = time.FixedZone("UTC", 0)

// zero is 0000-00-00, which is the same in every zone.
var zero = time.Date(0, 0, 0, 0, 0, 0, 0, time.UTC)

// isZero is also true of a zero that an earlier release stored moved by a zone's offset.
func isZero(t time.Time) bool {
	return t.Unix() < zero.Unix()+24*60*60 && t.Unix() > zero.Unix()-24*60*60
}

// Clock returns what zone's clocks show at an instant. Instant is its inverse, also in an hour that is repeated.
func Clock(instant time.Time, zone *time.Location) time.Time {
	if isZero(instant) {
		return zero
	} else if zone == time.UTC {
		return instant.UTC()
	}
	clock := instant.UTC().Add(offsetOf(instant.In(zone)))
	if !Instant(clock, zone).Equal(instant) {
		return clock.In(again)
	}
	return clock
}

// Repeated reports whether Clock made a reading of the later of two instants that the clocks show alike.
func Repeated(clock time.Time) bool { return clock.Location() == again }

// Instant returns when zone's clocks show a reading. Of two such instants it takes the earlier, unless Clock made the reading
// of the later. For a reading that the clocks skip, it takes the moment at which they do.
func Instant(clock time.Time, zone *time.Location) time.Time {
	if zone == time.UTC || isZero(clock) {
		return clock.UTC()
	}
	const day = 24 * time.Hour
	early, late := offsetOf(clock.Add(-day).In(zone)), offsetOf(clock.Add(day).In(zone))
	first, second := clock.Add(-early).In(zone), clock.Add(-late).In(zone)
	switch {
	case early == late || offsetOf(second) == late && (offsetOf(first) != early || Repeated(clock)):
		return second.UTC()
	case offsetOf(first) == early:
		return first.UTC()
	default:
		change, _ := first.ZoneBounds()
		return change.UTC().Add(time.Duration(clock.Nanosecond()))
	}
}

func offsetOf(t time.Time) time.Duration {
	_, seconds := t.Zone()
	return time.Duration(seconds) * time.Second
}
