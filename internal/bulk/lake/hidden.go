package lake

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// serialParts are the numbers and UUIDs by which the names of one writer's files differ.
var serialParts = regexp.MustCompile(`[-\da-f]{36}|\d+`)

// RefuseMarked is for files that a wildcard has matched below a log that the store hides. Wherever they lie and
// whatever their names, those of a lake have its marks on their columns or in their footers. It asks about one file of each form of name.
func RefuseMarked(ctx context.Context, files []source.Object, isMarked func(context.Context, source.Object) (bool, error)) error {
	const atOnce = 16
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(atOnce)
	forms := map[string]bool{}
	for _, o := range files {
		form := serialParts.ReplaceAllString(o.URL, "#")
		if forms[form] {
			continue
		}
		forms[form] = true
		group.Go(func() error {
			if marked, err := isMarked(ctx, o); !marked {
				return err
			}
			return fault.New(fault.BadInput, "%s is marked as a file of a Delta, Iceberg or Hudi table, and the nodes may not list the "+
				"folders above it for the log that would say whether it still counts: allow that, or name the files in full or in a manifest", o.URL)
		})
	}
	return group.Wait()
}

// IsMarkedAvro reports whether an Avro file has Iceberg's ids.
func IsMarkedAvro(ctx context.Context, sources *source.Sources, o source.Object) (bool, error) {
	file, err := sources.Open(ctx, o, source.Span{End: avro.HeaderSpan})
	if err != nil {
		return false, err
	}
	defer file.Close()
	lease := sources.NewLease()
	defer lease.Release()
	header, _, err := avro.HeaderOf(file, weight.NewMeter(ctx, lease, o.URL))
	return strings.Contains(header.Metadata["avro.schema"], `"field-id"`), err
}

// IsMarkedParquet reports whether a Parquet file has the marks of any lake. One that cannot be read is left to its task.
func IsMarkedParquet(ctx context.Context, sources *source.Sources, o source.Object) (bool, error) {
	lease := sources.NewLease()
	defer lease.Release()
	file, err := openParquet(ctx, sources, lease, o)
	if _, isUnreadable := errors.AsType[*parquet.Error](err); isUnreadable {
		return false, nil
	}
	return err == nil && (file.IsWrittenForLake() || slices.ContainsFunc(file.Fields(), isOfLake)), err
}

// isOfLake holds for each column that Iceberg writes or Delta maps, and for one that Hudi adds.
func isOfLake(column parquet.Field) bool {
	return column.ID() > 0 || column.Name() == "_hoodie_commit_time"
}
