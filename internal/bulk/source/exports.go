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
	"sync"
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

// PartName is the same for one part of any two exports.
func PartName(url string) string { return exportedName.ReplaceAllString(path.Base(url), "") }

// StepStem begins the name of each file in a changefeed's step. An attempt that was given up may leave such a file, and
// it counts only if the step's SuccessMarker lists it.
const StepStem = "changes-"

type exportList struct {
	// Sizes are in bytes, by the files' names.
	Sizes map[string]int64 `json:"files"`
}

func spellExportList(sizes map[string]int64) []byte {
	text, _ := json.MarshalIndent(exportList{sizes}, "", "  ") // names and numbers always encode
	return text
}

// WriteExportList stores a folder's SuccessMarker.
func WriteExportList(ctx context.Context, place Place, sizes map[string]int64) error {
	return place.Put(ctx, SuccessMarker, Content(spellExportList(sizes)))
}

// CreateExportList is WriteExportList that replaces no marker, if the store can promise that. It fails if another is there.
func CreateExportList(ctx context.Context, place Place, sizes map[string]int64) (err error) {
	if local, isLocal := place.(localPlace); isLocal { // whose Create would show it empty at first
		err = local.putBy(linkOrRename, SuccessMarker, Content(spellExportList(sizes)))
	} else {
		err = place.Create(ctx, SuccessMarker, spellExportList(sizes))
	}
	if err != nil {
		return err
	}
	listed, err := ReadExportList(ctx, place)
	if fault.Is(err, fault.NotFound) { // a reader has carried it off already
		return nil
	} else if err == nil && !maps.Equal(listed, sizes) {
		return fault.New(fault.BadInput, "%s lists other files than were written: remove it", place.URL(SuccessMarker))
	}
	return err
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
// It takes the strays of changefeeds out of the listing.
func (s *Sources) refuseUnfinishedExports(ctx context.Context, pattern string, l *listing) error {
	matched := exportedByFolder(l.objects)
	var someLeftOut atomic.Bool
	var strays sync.Map
	group, groupCtx := goroutines.NewGroup(ctx)
	group.SetLimit(markersAtOnce)
	for folder, names := range matched {
		group.Go(func() error {
			counted := len(names)
			files, err := s.checkExport(groupCtx, folder, names, func(name string) {
				strays.Store(folder+name, true)
				counted--
			})
			if err != nil {
				return err
			}
			someLeftOut.CompareAndSwap(false, counted < files)
			return l.add(nil, nil) // a sign of life
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	isStray := func(o Object) bool { _, is := strays.Load(o.URL); return is }
	l.objects = slices.DeleteFunc(l.objects, isStray)
	if len(l.objects) == 0 {
		return fault.New(fault.FilesMissing, "no file matches %s, except some that their %s does not list", pattern, SuccessMarker)
	} else if !someLeftOut.Load() {
		return nil
	}
	// Either the pattern picks some of the files, or the others came after the listing.
	again := s.newListing(func(Batch) { _ = l.add(nil, nil) })
	if err := s.list(ctx, pattern, again); err != nil {
		return err
	}
	counting := exportedByFolder(l.objects)
	for folder, names := range exportedByFolder(slices.DeleteFunc(again.objects, isStray)) {
		if len(matched[folder]) > 0 && len(counting[folder]) < len(names) {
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
func (s *Sources) checkExport(ctx context.Context, folder string, matched []string, stray func(name string)) (files int, _ error) {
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
		if _, found := listed[name]; !found && strings.HasPrefix(name, StepStem) {
			stray(name)
		} else if !found {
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
