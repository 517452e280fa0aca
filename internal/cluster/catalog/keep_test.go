package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
)

func TestAnotherNodeHasASuccessNotedBeforeItShowsIt(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	coordinator, other := meta.Connect(t), meta.Connect(t)
	table := createTable(t, coordinator)
	job, _, err := coordinator.Submit(t.Context(), catalog.Job{Kind: catalog.Import, Database: "db", TableName: "t", Spec: []byte{1}})
	require.NoError(t, err)
	_, _, err = coordinator.Claim(t.Context(), job.Hold(), catalog.Claim{Table: table.ID, Generation: table.Generation})
	require.NoError(t, err)
	require.NoError(t, coordinator.Publish(t.Context(), job.Hold(), catalog.Publication{}))

	job, err = other.Job(t.Context(), job.ID)
	require.NoError(t, err)
	require.Less(t, other.Kept(), job.Version.Revision())
	other.KeepSuccesses(t.Context(), job)
	require.GreaterOrEqual(t, other.Kept(), job.Version.Revision())
}
