package encode

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// transformingTask returns what runs a task of so many rows, each with 1 for n.
func transformingTask(t *testing.T, rows int, transform convert.Transform) func(visit func(Rows) error) plan.Result {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a.csv"), []byte("n\n"+strings.Repeat("1\n", rows)), 0o600))
	table, err := schema.New("db", "t", []schema.Column{{Name: "n", Type: int64Type}, {Name: "s", Type: convert.TextInput, Nullable: true}}, nil)
	require.NoError(t, err)
	recipe, err := plan.NewRecipe(plan.Spec{Transform: &transform}, table, time.Now())
	require.NoError(t, err)
	sources, task := taskOf(t, dir)
	return func(visit func(Rows) error) plan.Result {
		result, err := Read(t.Context(), sources, &recipe, codec.New(table.WithShards(8)), task, visit)
		require.NoError(t, err)
		require.Nil(t, result.Failure)
		require.EqualValues(t, rows, int64(result.Rows.Count)+result.Filtered)
		return result
	}
}

func TestATaskWithChanceRepeatsItsRowsInShortBatches(t *testing.T) {
	for _, length := range []string{"1", "3000"} {
		run := transformingTask(t, 300, convert.Transform{
			Set:   []convert.Assignment{{Column: "s", Value: convert.Expression{Text: "CONCAT(NOW(6), REPEAT(UUID(), " + length + "))"}}},
			Where: &convert.Expression{Text: "RAND() < 0.5"},
		})
		isShort := func(rows Rows) error {
			require.Less(t, rows.Size, 2<<20)
			return nil
		}
		first := run(isShort)
		require.InDelta(t, 150, first.Filtered, 100)
		require.Equal(t, first, run(isShort))
	}
}

func TestATaskThatKeepsNoRowShowsProgress(t *testing.T) {
	var consumed []int64
	transformingTask(t, 3*mostUnreported, convert.Transform{Where: &convert.Expression{Text: "n > 1", Reads: []string{"n"}}})(func(rows Rows) error {
		consumed = append(consumed, rows.Consumed)
		return nil
	})
	require.Len(t, consumed, 3)
}
