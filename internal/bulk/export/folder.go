package export

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

const successMarker = "_SUCCESS"

// stamp and startMarker follow Databricks' naming, by which an import refuses the files of an export that has not finished.
func (s Spec) stamp() string       { return fmt.Sprintf("-tid-%d-bulkhead.", s.Token) }
func (s Spec) startMarker() string { return fmt.Sprint("_started_", s.Token) }

// CheckEmpty refuses a folder that has anything but the export's own marker.
func (s Spec) CheckEmpty(ctx context.Context, place source.Place) error {
	names, err := place.List(ctx, "")
	for _, name := range names {
		if name != s.startMarker() {
			return fault.New(fault.BadInput, "an export needs an empty folder, but %s exists", place.URL(name))
		}
	}
	return err
}

// Begin takes the folder. It marks it first and looks second, so that of two exports at least one sees the other.
func (s Spec) Begin(ctx context.Context, place source.Place) error {
	if err := place.Create(ctx, s.startMarker(), nil); err != nil {
		return err
	}
	return s.CheckEmpty(ctx, place)
}

// CheckBegun fails on a node that has another folder under the same path.
func (s Spec) CheckBegun(ctx context.Context, place source.Place) error {
	marker, _, err := place.Open(ctx, s.startMarker())
	if fault.Is(err, fault.NotFound) {
		return fault.New(fault.BadInput, "%s was written, but another node does not find it: all nodes must share the folder", place.URL(s.startMarker()))
	} else if err != nil {
		return err
	}
	return marker.Close()
}

// Commit marks the export as whole. It is safe to repeat.
func (s Spec) Commit(ctx context.Context, place source.Place) error {
	leftOver := func(name string) bool { // a node that was killed may have left a file half written
		return name == s.startMarker() || strings.HasPrefix(name, ".") && strings.Contains(name, s.stamp())
	}
	if err := source.RemoveFiles(ctx, place, "", leftOver); err != nil {
		return err
	}
	return place.Create(ctx, successMarker, nil)
}

// Discard removes the files of an export that will never be committed.
func (s Spec) Discard(ctx context.Context, place source.Place) error {
	if err := source.RemoveFiles(ctx, place, "", func(name string) bool { return strings.Contains(name, s.stamp()) }); err != nil {
		return err
	}
	return place.Remove(ctx, s.startMarker())
}

var fileName = regexp.MustCompile(`-tid-\d+-bulkhead\.(csv|jsonl|parquet)(\.\w+)?$`)

// Wrote reports whether a file has the name of an export's.
func Wrote(o source.Object) bool {
	return strings.Contains(o.URL, "-bulkhead.") && fileName.MatchString(o.URL)
}
