package plan

import (
	"fmt"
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
