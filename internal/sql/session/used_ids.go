package session

import (
	"slices"

	"bulkhead/internal/data/schema"
)

// IDSpan is Count consecutive AUTO_INCREMENT values.
type IDSpan struct{ First, Count uint64 }

// NoteUsedIDs keeps values that a try of an INSERT … SELECT has reserved, for its later tries.
func (s *Session) NoteUsedIDs(span IDSpan) {
	if n := len(s.usedIDs); n > 0 && s.usedIDs[n-1].First+s.usedIDs[n-1].Count == span.First {
		s.usedIDs[n-1].Count += span.Count
	} else {
		s.usedIDs = append(s.usedIDs, span)
	}
}

// UsedIDs begins such a try, and returns those values in rising order. There are none if another table has the name.
func (s *Session) UsedIDs(table schema.TableID) []IDSpan {
	if s.usedIDsOf != table {
		s.usedIDsOf, s.usedIDs = table, nil
	}
	return slices.Clone(s.usedIDs)
}
