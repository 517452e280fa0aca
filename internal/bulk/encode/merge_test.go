package encode

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// A pipeline reads a file in this way for its keys, and must find every one that the import will have.
func TestNothingIsDerivedFromAPartialRow(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a.csv"), []byte("id\n1\n2\n"), 0o600))
	table, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: int64Type},
		{Name: "n", Type: int64Type},
		{Name: "next", Type: int64Type, Generated: &schema.Generated{Expression: "n + 1", Names: []string{"n"}, Columns: []int{1}}},
	}, []string{"id"})
	require.NoError(t, err)
	table = table.WithShards(8)
	recipe, err := plan.NewRecipe(plan.Spec{Options: plan.Options{OnDuplicate: plan.Update}}, table, time.Now())
	require.NoError(t, err)
	sources, task := taskOf(t, dir)
	result, err := Read(t.Context(), sources, &recipe, codec.New(table), task, func(Rows) error { return nil })
	require.NoError(t, err)
	require.Nil(t, result.Failure)
	require.EqualValues(t, 2, result.Rows.Count)
}
