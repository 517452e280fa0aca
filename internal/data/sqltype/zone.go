package sqltype

import (
	"time"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/timezone"
)

// Zone reads a session's time_zone.
func Zone(name string) (*time.Location, error) { return timezone.Load(name) }

// Load is DecodeIn for a value of any length. It refuses a document that the node has too little memory to parse.
func Load(t schema.Type, v codec.Value, zone *time.Location) (any, error) {
	if t.Kind == schema.JSON {
		if err := sqljson.CheckDocument(v.Bytes); err != nil {
			return nil, err
		}
	}
	return DecodeIn(t, v, zone), nil
}

// DecodeIn is Decode for a session in zone.
func DecodeIn(t schema.Type, v codec.Value, zone *time.Location) any {
	if t.Kind == schema.Timestamp && !v.Null {
		return timezone.Clock(time.UnixMicro(v.Int), zone)
	}
	return Decode(t, v)
}

// ToUTC takes a TIMESTAMP as a session in zone wrote it, and returns the instant to store.
// Of two instants that the zone's clocks show alike it takes the earlier, as MySQL does.
func ToUTC(v codec.Value, zone *time.Location) codec.Value {
	if zone != time.UTC && !v.Null {
		v.Int = timezone.Instant(time.UnixMicro(v.Int).UTC(), zone).UnixMicro()
	}
	return v
}

// FromUTC takes a stored TIMESTAMP, and returns it as a session in zone reads it.
func FromUTC(v codec.Value, zone *time.Location) codec.Value {
	if zone != time.UTC && !v.Null {
		v.Int = timezone.Clock(time.UnixMicro(v.Int), zone).UnixMicro()
	}
	return v
}

func offsetMicros(t time.Time) int64 {
	_, seconds := t.Zone()
	return int64(seconds) * time.Second.Microseconds()
}
