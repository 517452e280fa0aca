package format

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// IsTyped reports whether a file's values have types of their own, and are not only text.
func (d Dialect) IsTyped(o source.Object) bool {
	kind := d.KindOf(o)
	return kind == Parquet || kind == Avro
}

// KindOf is empty for an unknown type, which Cut refuses.
func (d Dialect) KindOf(o source.Object) Kind {
	kind, _, _ := d.fileType(o.URL)
	return kind
}

// HasMovedDecimal reports whether an Avro file may have a decimal that is marked on its field.
func HasMovedDecimal(ctx context.Context, sources *source.Sources, o source.Object) (bool, error) {
	file, err := sources.Open(ctx, o, source.Span{End: avro.HeaderSpan})
	if err != nil {
		return false, err
	}
	defer closeInput(file)
	lease := sources.NewLease()
	defer lease.Release()
	meter := weight.NewMeter(ctx, lease, o.URL)
	header, isSound, err := avro.HeaderOf(file, meter)
	if !isSound { // then it gives no rows
		return false, err
	}
	schema, unreadable := header.Schema(meter)
	return unreadable != nil || schema.HasMovedDecimal, nil
}

// FolderValues spells the values that a file's folders give to the target's columns. Tables store its hash.
func (t Target) FolderValues(fileURL string) string {
	if !strings.Contains(fileURL, "=") {
		return ""
	}
	t.Lake = nil // the folders mostly name its partitions, and so tell like files apart
	t.Views = nil
	m := matcher{Target: t, lacking: make([]Field, len(t.Columns))}
	m.startFile(fileURL)
	var values []string
	for slot, field := range m.lacking {
		if !field.Absent {
			values = append(values, fmt.Sprintf("%s=%q", foldName(t.Columns[slot].Name), field.Text))
		}
	}
	slices.Sort(values)
	return strings.Join(values, "/")
}
