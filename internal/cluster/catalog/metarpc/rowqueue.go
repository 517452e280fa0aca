package metarpc

import (
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/precedence"
	"bulkhead/internal/cluster/catalog/rowqueue"
)

// The calls to the elected meta's row queues.
var (
	TakeRows  = Method[rowqueue.Request, rowqueue.Outcome]{"meta.take-rows"}
	LeaveRows = Method[rowqueue.Departure, struct{}]{"meta.leave-rows"}
)

// These are served from cluster version 6 on.
var (
	FindLocks   = Method[locklog.Query, locklog.Set]{"meta.find-locks"}
	ReserveRows = Method[precedence.Reservation, struct{}]{"meta.reserve-rows"}
)
