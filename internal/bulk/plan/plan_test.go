package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

func night(files int, ending string, size int64) (objects []source.Object) {
	for i := range files {
		objects = append(objects, source.Object{URL: fmt.Sprintf("s3://night/%06d%s", i, ending), Size: size})
	}
	return objects
}

func cutAll(t *testing.T, workers int, objects []source.Object) []Task {
	tasks, _, err := (&Cutter{Workers: workers}).All(objects)
	require.NoError(t, err)
	return tasks
}

func TestCompressedFilesMakeAsManyTasksAsTheirText(t *testing.T) {
	plain := len(cutAll(t, 2, night(1000, ".csv", 1200<<10)))
	require.Len(t, cutAll(t, 2, night(1000, ".csv.gz", 300<<10)), plain)
	require.Len(t, cutAll(t, 2, night(1000, ".parquet", 400<<10)), plain)
}

func TestTasksGrowWithTheFleetAndEndShort(t *testing.T) {
	objects := night(80_000, ".csv", 1<<20)
	few, many := cutAll(t, 33, objects), cutAll(t, 3200, night(240_000, ".csv", 12<<20))
	require.LessOrEqual(t, few[0].Bytes(), int64(largestTask))
	require.Greater(t, many[0].Bytes(), int64(3*largestTask))
	require.True(t, !many[0].Short && many[len(many)-2].Short)
	require.Less(t, many[len(many)-2].Bytes(), many[0].Bytes()*2/5)
}

func TestEarlyTasksCoverEveryByteOnceInFileOrder(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		objects := night(300, ".csv", 0)
		for i := range objects {
			objects[i].Size = r.Int64N(1 << (10 + r.IntN(17)))
		}
		listed := slices.Clone(objects)
		for range r.IntN(4) { // as from a store that lists out of order
			i, j := r.IntN(len(listed)), r.IntN(len(listed))
			listed[i], listed[j] = listed[j], listed[i]
		}
		cutter, pages, known := &Cutter{Workers: 4}, slices.Collect(slices.Chunk(listed, 50)), map[int]Task{}
		for _, i := range r.Perm(len(pages))[:r.IntN(len(pages)+1)] {
			cutter.Listed(pages[i])
			early, err := cutter.Early(r.IntN(3) * 30)
			require.NoError(t, err)
			for _, task := range early {
				known[task.ID] = task
			}
		}
		all, fresh, err := cutter.All(objects)
		require.NoError(t, err)
		for _, task := range fresh {
			require.NotContains(t, known, task.ID)
			known[task.ID] = task
		}
		next, at := 0, int64(0)
		for _, task := range all {
			require.Equal(t, known[task.ID], task)
			for _, piece := range task.Pieces {
				require.Equal(t, []any{objects[next], at}, []any{piece.Object, piece.Start}, "seed %d", seed)
				if at = piece.End; at == piece.Object.Size {
					next, at = next+1, 0
				}
			}
		}
		require.Equal(t, len(objects), next)
	}
}

func TestAQuickListingLeavesMostFilesToLargeTasks(t *testing.T) {
	objects, cutter := night(19_200, ".csv", 2400<<10), &Cutter{Workers: 190}
	wanted := 4 * cutter.Workers
	for page := range slices.Chunk(objects, 1000) {
		cutter.Listed(page)
		early, err := cutter.Early(wanted)
		require.NoError(t, err)
		wanted -= len(early)
	}
	require.LessOrEqual(t, wanted, 0)
	all, _, err := cutter.All(objects)
	require.NoError(t, err)
	require.Less(t, len(all), 18*cutter.Workers)
}
