package deadline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const mostNodes = 1000

// The stall clock stands still while no meta serves, and loses up to a Look at each end.
func TestTheWaitsAddUpToLessThanThePromise(t *testing.T) {
	noCatalog := 2*Election + MissingMeta + RollCall + Leeway(mostNodes)
	noCoordinator := Lease(Poll, mostNodes) + Successors*Takeover
	require.Less(t, noCatalog+Stall+2*Look, Promised, "a job that gets nowhere")
	require.Less(t, noCatalog+noCoordinator+Probe+Outage+2*Look, Promised, "a job that reads or queues beside a lost shard")
}

func TestNoWaitEndsBeforeWhatItWaitsFor(t *testing.T) {
	failover := 2*Election + Lease(Poll, mostNodes)
	require.Less(t, failover, Call)
	require.Less(t, 2*Election+MissingMeta+RollCall+Leeway(mostNodes), Call)
	require.Less(t, Call, Task)
	require.Less(t, Task, Outage, "a task's own error says more")
	require.Less(t, Probe+Outage+Look, Stall, "and so does an outage's")
	require.Less(t, failover+Successors*Takeover, Stall/2, "redone work counts as progress only after the other half")
}
