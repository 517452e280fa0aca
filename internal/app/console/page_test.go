package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
)

func TestPageShowsNoStoredValue(t *testing.T) {
	shown := latestJobs([]catalog.Job{
		{Kind: catalog.IndexBuild, Error: fault.New(fault.Duplicate, "Duplicate entry 'CARD-4111'")},
		{Kind: catalog.Import, Source: "s3://a", Error: fault.New(fault.Duplicate, "Duplicate entry 'CARD-4111'")},
		{Kind: catalog.Import, Source: "TABLE d.t", Error: fault.New(fault.BadInput, "CARD-4111 is too long")},
		{Kind: catalog.IndexBuild, Error: fault.New(fault.NoSpace, "node-2 is full")},
	}, time.Time{})
	for _, job := range shown[:3] {
		require.NotContains(t, job.Error, "CARD-4111")
		require.Contains(t, job.Error, "SHOW IMPORT JOB")
	}
	require.Equal(t, "node-2 is full", shown[3].Error)
}
