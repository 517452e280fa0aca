package schema

import "bulkhead/internal/data/mvcc"

// EveryRow is the condition that all rows meet, up to a line unless that is 0.
func EveryRow(line mvcc.Timestamp) Condition {
	return Condition{Expression: "true", TimeZone: "UTC", Line: line}
}
