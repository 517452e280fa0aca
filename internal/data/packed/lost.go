package packed

import (
	"bytes"

	"bulkhead/internal/data/codec"
)

// Unreadable stands in for all the runs of an index whose heads cannot be read. It may have any key, and every read of it fails.
func Unreadable(prefix []byte, cause error) *Run {
	return &Run{id: newRunID(prefix, 1, 0), Last: bytes.Repeat([]byte{0xFF}, codec.MaxKeySize+1), Entries: 1, unreadable: cause}
}

// Err is the cause if its run is Unreadable. That overlaps all others, and so has a lane to itself.
func (l Lane) Err() error {
	if len(l) == 0 {
		return nil
	}
	return l[0].unreadable
}
