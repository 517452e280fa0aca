// Package wire carries typed calls and bulk byte streams between members, as
// HTTP/1.1 over mutual TLS. Each call in flight has a pooled connection to
// itself, so gigabytes of staged files never queue ahead of a Raft message.
// Only calls that fan out to a large cluster share connections: see FanOut.
package wire

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoding = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode())
	// Messages come from members, and may quote a user's bytes in a string.
	decoding = must(cbor.DecOptions{
		UTF8:             cbor.UTF8DecodeInvalid,
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		MaxNestedLevels:  1024,
	}.DecMode())
)

// Marshal encodes v as deterministic CBOR.
func Marshal(v any) ([]byte, error) { return encoding.Marshal(v) }

// Unmarshal decodes b into v. The result shares no memory with b.
func Unmarshal(b []byte, v any) error { return decoding.Unmarshal(b, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
