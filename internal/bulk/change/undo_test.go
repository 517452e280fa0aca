package change

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
)

// 0.5.0 logged no earlier state of a table, so the catalog has none from before a job that began under it.
func TestATableWithNoLoggedPastIsNotCalledCorrupt(t *testing.T) {
	t.Parallel()
	s := New(&job.Service{Config: job.Config{Catalog: catalogtest.New(t)}})
	now, _, err := s.Catalog.Now(t.Context())
	require.NoError(t, err)
	_, err = s.tableBefore(t.Context(), fence.PastLoad{Job: 2, Version: now}, 7)
	require.True(t, fault.Is(err, fault.BadInput), err)
	require.ErrorContains(t, err, "no longer kept")
}
