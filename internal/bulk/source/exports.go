package source

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// SuccessMarker is the file that an export writes last. It lists the others, and nothing else says that they are all
// there. That of 0.6.0 is empty, and stands for whatever its folder has.
const SuccessMarker = "_SUCCESS"

var exportedName = regexp.MustCompile(`-tid-\d+-bulkhead\.(csv|jsonl|parquet)(\.\w+)?$`)

// IsExported reports whether a file has the name of an export's.
func IsExported(name string) bool {
	return strings.Contains(name, "-bulkhead.") && exportedName.MatchString(name)
}

type exportList struct {
	// Sizes are in bytes, by the files' names.
	Sizes map[string]int64 `json:"files"`
}

// WriteExportList stores a folder's SuccessMarker.
func WriteExportList(ctx context.Context, place Place, sizes map[string]int64) error {
	text, err := json.MarshalIndent(exportList{sizes}, "", "  ")
	if err != nil {
		return err
	}
	return place.Put(ctx, SuccessMarker, Content(text))
}

// ReadExportList returns the sizes in a folder's SuccessMarker. It is fault.NotFound if there is none.
func ReadExportList(ctx context.Context, place Place) (map[string]int64, error) {
	const longest = 64 << 20
	file, _, err := place.Open(ctx, SuccessMarker)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, longest))
	if err != nil || len(text) == 0 {
		return nil, err
	}
	var list exportList
	if json.Unmarshal(text, &list) != nil {
		return nil, fault.New(fault.BadInput, "%s is not an export's list of files", place.URL(SuccessMarker))
	}
	return list.Sizes, nil
}

// refuseUnfinishedExports fails unless each export of which the pattern has matched a file was whole when it was listed.
func (s *Sources) refuseUnfinishedExports(ctx context.Context, pattern string, l *listing) error {
	matched := exportedByFolder(l.objects)
	var someLeftOut atomic.Bool
	group, groupCtx := goroutines.NewGroup(ctx)
	group.SetLimit(markersAtOnce)
	for folder, names := range matched {
		group.Go(func() error {
			files, err := s.checkExport(groupCtx, folder, names)
			if err != nil {
				return err
			}
			someLeftOut.CompareAndSwap(false, len(names) < files)
			return l.add(nil, nil) // a sign of life
		})
	}
	if err := group.Wait(); err != nil || !someLeftOut.Load() {
		return err
	}
	// Either the pattern picks some of the files, or the others came after the listing.
	again := s.newListing(func(Batch) { _ = l.add(nil, nil) })
	if err := s.list(ctx, pattern, again); err != nil {
		return err
	}
	for folder, names := range exportedByFolder(again.objects) {
		if before := len(matched[folder]); before > 0 && before < len(names) {
			return fault.New(fault.FilesMissing, "the export in %s had not finished when its files were listed: try again", folder)
		}
	}
	return nil
}

func exportedByFolder(objects []Object) map[string][]string {
	byFolder := map[string][]string{}
	for _, o := range objects {
		if folder, name := path.Split(o.URL); IsExported(name) {
			byFolder[folder] = append(byFolder[folder], name)
		}
	}
	return byFolder
}

// checkExport fails unless a folder has a whole export that includes the matched files. It returns how many that has.
func (s *Sources) checkExport(ctx context.Context, folder string, matched []string) (files int, _ error) {
	const advice = "To import the files as they are, put an empty " + SuccessMarker + " beside them"
	place, err := s.Place(folder)
	if err != nil {
		return 0, err
	}
	listed, err := ReadExportList(ctx, place)
	if fault.Is(err, fault.NotFound) {
		return 0, fault.New(fault.FilesMissing, "the export in %s is uncommitted, since it has no %s. %s", folder, SuccessMarker, advice)
	} else if err != nil {
		return 0, err
	}
	present, err := place.Sizes(ctx, "")
	if err != nil {
		return 0, err
	}
	if listed == nil {
		maps.DeleteFunc(present, func(name string, _ int64) bool { return !IsExported(name) })
		return len(present), nil
	}
	for _, name := range matched {
		if _, found := listed[name]; !found {
			return 0, fault.New(fault.BadInput, "%s is not of the export that %s lists. %s", place.URL(name), SuccessMarker, advice)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if size, found := present[name]; !found {
			return 0, fault.New(fault.FilesMissing, "%s is missing from its export. %s", place.URL(name), advice)
		} else if isCutShort(name, size, listed[name]) {
			return 0, fault.New(fault.FilesMissing, "%s has %d of the %d bytes that were exported. %s", place.URL(name), size, listed[name], advice)
		}
	}
	return len(listed), nil
}

// isCutShort leaves a packed file to its reader, which misses its end. A late attempt may pack the same rows to another size.
func isCutShort(name string, size, written int64) bool {
	return size < written && (size == 0 || path.Ext(name) == ".csv" || path.Ext(name) == ".jsonl")
}
