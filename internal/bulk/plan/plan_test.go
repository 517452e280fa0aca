package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

func TestCompressedFilesMakeAsManyTasksAsTheirText(t *testing.T) {
	tasks := func(ending string, size int64) int {
		var objects []source.Object
		var files [][]format.Piece
		for i := range 1000 {
			o := source.Object{URL: fmt.Sprint("s3://night/", i, ending), Size: size}
			objects, files = append(objects, o), append(files, []format.Piece{{Object: o, End: size}})
		}
		return len(Import(Recipe{Table: &schema.Table{}, Shards: 48}, files, TaskSize(objects, format.Dialect{}, 2)).Tasks)
	}
	plain := tasks(".csv", 1200<<10)
	require.Equal(t, plain, tasks(".csv.gz", 300<<10))
	require.Equal(t, plain, tasks(".parquet", 400<<10))
}

func TestTasksGrowWithTheFleet(t *testing.T) {
	night := slices.Repeat([]source.Object{{URL: "s3://b/a.csv", Size: 2 << 20}}, 80_000)
	require.EqualValues(t, largestTask, TaskSize(night, format.Dialect{}, 33))
	require.Greater(t, TaskSize(night, format.Dialect{}, 800), int64(3*largestTask))
}
