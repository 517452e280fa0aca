package sqltype

import (
	"strings"
	"time"
	_ "time/tzdata" // every node must read a zone's name alike

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
)

// Zone reads a session's time_zone: an offset such as +02:00, or a name such as
// Europe/Oslo. SYSTEM is UTC, so that all nodes agree.
func Zone(name string) (*time.Location, error) {
	if name == "" || strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "Local") {
		return time.UTC, nil
	}
	if offset, err := sql.MySQLOffsetToDuration(name); err == nil {
		return time.FixedZone(name, int(offset.Seconds())), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return nil, fault.New(fault.BadInput, "Unknown or incorrect time zone: '%s'", name).WithCode(1298)
	}
	return zone, nil
}

// ToUTC takes a TIMESTAMP as a session in zone wrote it, and returns the instant to store.
// Of two instants that the zone's clocks show alike it takes the earlier, as MySQL does.
func ToUTC(v codec.Value, zone *time.Location) codec.Value {
	if zone == time.UTC || v.Null {
		return v
	}
	w := time.UnixMicro(v.Int).UTC()
	instant := time.Date(w.Year(), w.Month(), w.Day(), w.Hour(), w.Minute(), w.Second(), w.Nanosecond(), zone)
	if changed, _ := instant.ZoneBounds(); !changed.IsZero() {
		if earlier := v.Int - offsetMicros(changed.Add(-time.Second)); earlier < changed.UnixMicro() {
			v.Int = earlier
			return v
		}
	}
	v.Int = instant.UnixMicro()
	return v
}

// FromUTC takes a stored TIMESTAMP, and returns it as a session in zone reads it.
func FromUTC(v codec.Value, zone *time.Location) codec.Value {
	if zone != time.UTC && !v.Null {
		v.Int += offsetMicros(time.UnixMicro(v.Int).In(zone))
	}
	return v
}

func offsetMicros(t time.Time) int64 {
	_, seconds := t.Zone()
	return int64(seconds) * time.Second.Microseconds()
}
