// Package wire carries typed calls and bulk byte streams between members, over mutual TLS.
//
// Two members keep one connection, on which either may call. Calls share it as frames (session.go), so
// giving one up costs a frame and not a handshake. Each stream has a window of its own (stream.go), so one
// that is not read holds up no other, and small frames go ahead of large ones that wait. A member with
// many cores opens a few more connections for its streams (peer.go). Package liveness says when a peer is lost.
package wire

import (
	"bytes"
	"math"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/compat"
)

var (
	encoding       = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode())
	decoding       = decodingMode(cbor.ExtraDecErrorNone)
	strictDecoding = decodingMode(cbor.ExtraDecErrorUnknownField)
)

// decodingMode has wide limits, since messages come from members. They may quote a user's bytes in a string.
func decodingMode(refused cbor.ExtraDecErrorCond) cbor.DecMode {
	return must(cbor.DecOptions{
		UTF8:              cbor.UTF8DecodeInvalid,
		MaxArrayElements:  math.MaxInt32,
		MaxMapPairs:       math.MaxInt32,
		MaxNestedLevels:   1024,
		ExtraReturnErrors: refused,
	}.DecMode())
}

// Marshal encodes v as deterministic CBOR.
func Marshal(v any) ([]byte, error) { return Encode(encoding, nil, v) }

var encodeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Encode returns head, followed by v. Unlike the library, it neither copies a long result nor keeps its buffer.
func Encode(mode cbor.UserBufferEncMode, head []byte, v any) ([]byte, error) {
	b := encodeBuffers.Get().(*bytes.Buffer)
	b.Reset()
	b.Write(head)
	err := mode.MarshalToBuffer(v, b)
	if b.Len() > maxFrame {
		return b.Bytes(), err
	}
	defer encodeBuffers.Put(b)
	return bytes.Clone(b.Bytes()), err
}

// Unmarshal decodes b into v. The result shares no memory with b.
func Unmarshal(b []byte, v any) error { return decoding.Unmarshal(b, v) }

// UnmarshalStrict is Unmarshal that refuses a field which v lacks. It is for log commands, records and plans.
// A member that skipped a field would apply a command differently from the others, or erase the field from a record.
func UnmarshalStrict(b []byte, v any) error {
	if err := strictDecoding.Unmarshal(b, v); err != nil {
		return err
	}
	compat.Observe(v)
	return nil
}

// MarshalStrict is Marshal that refuses what some member's UnmarshalStrict might.
func MarshalStrict(v any) ([]byte, error) {
	if err := compat.Permit(v); err != nil {
		return nil, err
	}
	return Marshal(v)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
