package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/history"
)

func TestOnlyTheDoomedNightMayFailAndOnlyOfItsDuplicate(t *testing.T) {
	const duplicate = "Duplicate entry 'a' for key 'parcels.by_code'"
	for job, want := range map[history.Job]bool{
		{Night: 2, State: history.Succeeded}:                                true,
		{Night: 2, State: "failed", Error: duplicate}:                       false,
		{Night: history.DoomedNight, State: "failed", Error: duplicate}:     true,
		{Night: history.DoomedNight, State: "failed", Error: "no progress"}: false,
		{Night: history.DoomedNight, State: history.Succeeded}:              false,
	} {
		require.Equal(t, want, asWithoutFault(job), "%+v", job)
	}
}
