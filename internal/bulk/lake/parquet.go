package lake

import (
	"cmp"
	"context"
	"math"
	"slices"

	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// Limits on the Parquet files of a log. A checkpoint has statistics for each of its table's columns.
const (
	maxLogColumns, maxLogNesting, maxLogValue = 1 << 16, 100, 16 << 20
	logRows, logBytes                         = 1024, 1 << 20
)

func openParquet(ctx context.Context, sources *source.Sources, lease *source.Lease, o source.Object) (*parquet.File, error) {
	tail, err := sources.Open(ctx, o, parquet.Tail(o))
	if err != nil {
		return nil, err
	}
	defer tail.Close()
	return parquet.Open(ctx, parquet.Config{
		Sources: sources, Object: o, Lease: lease,
		MaxColumns: maxLogColumns, MaxNesting: maxLogNesting, MaxValueSize: maxLogValue, MaxRows: math.MaxInt32,
	}, tail)
}

// readParquet gives take the batches of those columns that a file has, in the file's order. Of a struct it reads the listed members, or else all.
func readParquet(ctx context.Context, sources *source.Sources, lease *source.Lease, o source.Object, members map[string][]string,
	take func(names []string, values []parquet.Values, rows int) error,
) error {
	file, err := openParquet(ctx, sources, lease, o)
	if err != nil {
		return err
	}
	defer file.Close()
	var names []string
	var positions []int
	for position, name := range file.Names() {
		if wanted, is := members[name]; is {
			file.KeepMembers(position, wanted)
			names, positions = append(names, name), append(positions, position)
		}
	}
	rows, err := file.Select(positions, slices.Repeat([]schema.Type{{Kind: schema.Int}}, len(positions))) // integers come as Numbers
	if err != nil {
		return err
	}
	defer rows.Close()
	for group, end := file.Groups(source.Span{End: o.Size}); group < end; group++ {
		left, err := rows.Start(ctx, group)
		for left > 0 && err == nil {
			n, values, failure := rows.Next(ctx, int(min(left, logRows)), logBytes)
			if left, err = left-int64(n), cmp.Or(failure, ctx.Err()); err == nil {
				err = take(names, values, n)
			}
		}
		if err != nil {
			return err
		} else if err := rows.Finish(); err != nil {
			return err
		}
	}
	_, _, err = file.Check(ctx, source.Span{End: o.Size})
	return err
}
