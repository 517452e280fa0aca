package metarpc

import "bulkhead/internal/cluster/catalog/kv"

// These two are a whole transition. Each also brings the caller's copy of the watched keys up to date.
var (
	Open  = Method[OpenRequest, Opened]{"meta.open"}
	Close = Method[CloseRequest, Closed]{"meta.close"}
)

// OpenRequest reads several spans, linearizably. After is as in a Poll.
type OpenRequest struct {
	After int64
	Spans []kv.Span
}

// Opened has the entries of each span, at the revision of the Changes.
type Opened struct {
	Changes Changes
	Entries [][]kv.Entry
}

// CloseRequest is a commit. After is as in a Poll.
type CloseRequest struct {
	After  int64
	Commit kv.Commit
	// Insists asks that others wait for its next try, if it loses.
	Insists bool `cbor:",omitempty"`
}

// Closed has the Changes if the commit went through. They include it.
type Closed struct {
	Changes   Changes
	Committed kv.Committed
}
