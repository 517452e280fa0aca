package wire

import "sync/atomic"

// Traffic is what a process has sent to other members since it started.
type Traffic struct {
	// Calls are those that it has begun. Messages are frames of any kind: requests, replies, pieces of streams, credits and pings.
	Calls    int64 `json:"calls"`
	Messages int64 `json:"messages"`
	// Bytes leaves out what TLS and TCP add.
	Bytes int64 `json:"bytes"`
}

var sent struct{ calls, messages, bytes atomic.Int64 }

// Sent returns this process's.
func Sent() Traffic { return Traffic{sent.calls.Load(), sent.messages.Load(), sent.bytes.Load()} }

// Plus adds so many times another's.
func (t Traffic) Plus(times int64, other Traffic) Traffic {
	return Traffic{t.Calls + times*other.Calls, t.Messages + times*other.Messages, t.Bytes + times*other.Bytes}
}
