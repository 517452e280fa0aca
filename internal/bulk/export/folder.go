package export

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

const startPrefix = "_started_"

// stamp is how an import knows the export's files. The startMarker only keeps other exports out of the folder.
func (s Spec) stamp() string       { return fmt.Sprintf("-tid-%d-bulkhead.", s.Token) }
func (s Spec) startMarker() string { return fmt.Sprint(startPrefix, s.Token) }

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

// Unfinished finds the export whose marker and files are all that a folder has. The Spec has only its Token.
func Unfinished(ctx context.Context, place source.Place) (s Spec, found bool, _ error) {
	names, err := place.List(ctx, "")
	for _, name := range names {
		if digits, isMarker := strings.CutPrefix(name, startPrefix); isMarker {
			token, err := strconv.ParseUint(digits, 10, 32)
			s.Token, found = uint32(token), err == nil
		}
	}
	isAnothers := func(name string) bool { return name != s.startMarker() && !strings.Contains(name, s.stamp()) }
	return s, found && !slices.ContainsFunc(names, isAnothers), err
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

// Commit marks the export as whole, and lists its files, of which it has written so many. It is safe to repeat.
func (s Spec) Commit(ctx context.Context, place source.Place, files int64) error {
	if done, err := s.isCommitted(ctx, place); done || err != nil { // a reader may have carried off files since
		return err
	}
	leftOver := func(name string) bool { // a node that was killed may have left a file half written
		return name == s.startMarker() || strings.HasPrefix(name, ".") && strings.Contains(name, s.stamp())
	}
	if err := source.RemoveFiles(ctx, place, "", leftOver); err != nil {
		return err
	}
	sizes, err := place.Sizes(ctx, "")
	if err != nil {
		return err
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return leftOver(name) || !strings.Contains(name, s.stamp()) })
	if int64(len(sizes)) != files {
		return fault.New(fault.BadInput, "the export has written %d files, but %s has %d of them", files, place.URL(""), len(sizes))
	}
	if err = source.WriteExportList(ctx, place, sizes); err != nil {
		if done, _ := s.isCommitted(ctx, place); done { // only the reply was lost
			return nil
		}
	}
	return err
}

func (s Spec) isCommitted(ctx context.Context, place source.Place) (bool, error) {
	sizes, err := source.ReadExportList(ctx, place)
	if fault.Is(err, fault.NotFound) {
		return false, nil
	}
	for name := range sizes { // all have one stamp
		return strings.Contains(name, s.stamp()), nil
	}
	return false, err
}

// Withdraw takes back a Commit whose job has not succeeded. The files stay, since their list may yet arrive late.
func (s Spec) Withdraw(ctx context.Context, place source.Place) error {
	if done, err := s.isCommitted(ctx, place); !done {
		return err
	}
	return place.Remove(ctx, source.SuccessMarker)
}

// Discard removes the files of an export that will never be committed.
func (s Spec) Discard(ctx context.Context, place source.Place) error {
	if err := source.RemoveFiles(ctx, place, "", func(name string) bool { return strings.Contains(name, s.stamp()) }); err != nil {
		return err
	}
	return place.Remove(ctx, s.startMarker())
}

// Wrote reports whether a file has the name of an export's.
func Wrote(o source.Object) bool { return source.IsExported(o.URL) }
