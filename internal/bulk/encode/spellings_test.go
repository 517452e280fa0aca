package encode

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// readInTasks cuts the files of dir, and runs their tasks as a job would. A file begins in the task that ends the one before.
func readInTasks(t *testing.T, dir string, recipe *plan.Recipe, pieceSize int64) plan.Totals {
	sources, whole := taskOf(t, dir)
	var tasks []plan.Task
	for _, file := range whole.Pieces {
		pieces, err := format.Cut(file.Object, recipe.Options.Dialect, pieceSize)
		require.NoError(t, err)
		for _, piece := range pieces {
			if len(tasks) == 0 || piece.Start > 0 {
				tasks = append(tasks, plan.Task{ID: len(tasks)})
			}
			last := &tasks[len(tasks)-1]
			last.Pieces = append(last.Pieces, piece)
		}
	}
	results := plan.NewResults(tasks)
	for todo := results.Todo(); len(todo) > 0; todo = results.Todo() {
		for _, a := range todo {
			result, err := Read(t.Context(), sources, recipe, codec.New(recipe.Table.WithShards(8)), a, func(Rows) error { return nil })
			require.NoError(t, err)
			result.Task = a.ID
			results.Accept(result)
		}
	}
	return results.Totals()
}

func TestTheDoubtOfBytesIsTheSameHoweverAFileIsCut(t *testing.T) {
	table, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: int64Type}, {Name: "seal", Type: schema.Type{Kind: schema.Binary, Length: 20}, Nullable: true},
	}, []string{"id"})
	require.NoError(t, err)
	recipe, err := plan.NewRecipe(plan.Spec{TimeZone: "UTC", Options: plan.Options{MaxBadRows: plan.MaxBadRows}}, table, time.Now())
	require.NoError(t, err)
	// A file has NULLs between its values, so that they fall into several batches.
	file := func(gap int, values string) string {
		return "id,seal\n1," + strings.Join(strings.Fields(values), "\n"+strings.Repeat("1,\n", gap)+"1,") + "\n"
	}
	for name, c := range map[string]struct {
		files   []string
		refused bool
	}{
		"a later value clears it":       {[]string{file(3000, "iPad LF-1")}, false},
		"an earlier value clears it":    {[]string{file(3000, "LF-1 iPad")}, false},
		"the hundredth clears it":       {[]string{file(60, strings.Repeat("0xAB ", 99)+"LF-1")}, false},
		"the next comes too late":       {[]string{file(60, strings.Repeat("0xAB ", 100)+"LF-1")}, true},
		"only a later value tells":      {[]string{file(3000, "1234 56AB")}, true},
		"another file clears nothing":   {[]string{file(0, "LF-1"), file(3000, "0xAB 0xCD"), file(0, "LF-1")}, true},
		"each of three files is raw":    {[]string{file(0, "LF-1"), file(3000, "iPad LF-1"), file(0, "LF-1")}, false},
		"a small file among the others": {[]string{file(0, "LF-1"), file(0, "0xAB"), file(0, "LF-1")}, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			for i, content := range c.files {
				require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".csv")), []byte(content), 0o600))
			}
			for _, size := range []int64{1 << 30, 4001} {
				totals := readInTasks(t, dir, &recipe, size)
				if !c.refused {
					require.Empty(t, totals.Failures)
					require.Empty(t, totals.BadRows)
					continue
				}
				require.Len(t, totals.Failures, 1)
				require.Contains(t, totals.Failures[0].Cause, "binary_format")
			}
		})
	}
}
