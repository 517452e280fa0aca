package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/history"
)

func TestOnlyTheDoomedNightMayFailAndOnlyOfItsDuplicate(t *testing.T) {
	const duplicate = "Duplicate entry 'a' for key 'parcels.by_code'"
	first, doomed := []string{"1", "1", "a"}, []string{"3", "3", "a"}
	c := checker{History: &history.History{Audit: history.Audit{Rows: [][]string{first}}}, nights: map[int][][]string{1: {first}, history.DoomedNight: {doomed}}}
	for job, want := range map[history.Job]bool{
		{Night: 2, State: history.Succeeded}:                                                                  true,
		{State: "failed", Error: "Duplicate key name 'by_tag'"}:                                               false,
		{Night: 2, State: "failed", Error: duplicate}:                                                         false,
		{Night: history.DoomedNight, State: "failed", Error: duplicate}:                                       true,
		{Night: history.DoomedNight, State: "failed", Error: "no progress"}:                                   false,
		{Night: history.DoomedNight, State: "failed", Error: "Duplicate entry 'b' for key 'parcels.by_code'"}: false,
		{Night: history.DoomedNight, State: history.Succeeded}:                                                false,
	} {
		require.Equal(t, want, c.asWithoutFault(job), "%+v", job)
	}
}
