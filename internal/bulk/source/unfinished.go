package source

import (
	"context"
	"encoding/json"
	"errors"
	"path"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// halfCopiedEndings are what Hadoop, Flume, gsutil, rclone, SFTP clients and browsers add to a name until the file is whole.
var halfCopiedEndings = []string{
	"._copying_", ".tmp", ".temp", ".gstmp", ".partial", ".part", ".filepart", ".crdownload", ".inprogress", ".in-progress", ".uploading",
}

// refuseHalfCopied fails rather than pass over such a file, since its rows would then be missing with no word.
func (l *listing) refuseHalfCopied(pattern string) error {
	for _, o := range l.objects {
		if isHalfCopied(o.URL, pattern) {
			return fault.New(fault.FilesMissing, "%s is named as a copy that has not finished. Wait for it or remove it. "+
				"If it is whole, end the pattern in %s", o.URL, path.Ext(o.URL))
		}
	}
	return nil
}

func isHalfCopied(name, pattern string) bool {
	ending := path.Ext(name)
	return slices.Contains(halfCopiedEndings, strings.ToLower(ending)) && !strings.HasSuffix(pattern, ending)
}

// Databricks writes straight into a folder. _started_ID marks a write, each of its files has tid-ID in its
// name, and _committed_ID lists the files that the write added and those that it removed.
const startedMarker, committedMarker = "_started_", "_committed_"

var writeID = regexp.MustCompile(`-tid-(\d+)-`)

// markersAtOnce bounds the commit markers that are being read.
const markersAtOnce = 32

func isCommitMarker(name string) bool {
	return strings.HasPrefix(name, startedMarker) || strings.HasPrefix(name, committedMarker)
}

// findCommitMarkers lists the markers that a pattern such as part-*.csv would not meet.
func (l *lister) findCommitMarkers(ctx context.Context) error {
	folder, start := path.Split(l.keys.prefix)
	if start == "" {
		return nil
	}
	for query := (pageQuery{prefix: folder + "_", delimiter: "/", size: pageSize}); ; {
		p, refused, err := l.look(ctx, query)
		l.found.hidesMarkers.Store(refused)
		if err != nil || p.token == "" || p.token == query.token {
			return err
		}
		query.token = p.token
	}
}

// refuseUncommitted fails if the markers beside a matched file say that it does not count.
func (s *Sources) refuseUncommitted(ctx context.Context, l *listing) error {
	for i := 0; i < len(l.objects) && l.hidesMarkers.Load(); i++ {
		if folder, name := path.Split(l.objects[i].URL); writeID.MatchString(name) && !IsExported(name) {
			return fault.New(fault.BadInput, "%s%s is named as a file of a Databricks write, and the nodes may not list %[1]s_*, which would "+
				"say whether it counts: allow that, or name the files in full or in a manifest", folder, name)
		}
	}
	var markers []Object
	for _, marker := range l.markers.Range {
		markers = append(markers, marker.(Object))
	}
	if len(markers) == 0 {
		return nil
	}
	matched := map[string]map[string]string{} // by folder and name, the write that made the file
	for _, o := range l.objects {
		folder, name := path.Split(o.URL)
		if matched[folder] == nil {
			matched[folder] = map[string]string{}
		}
		matched[folder][name] = ""
		if id := writeID.FindStringSubmatch(name); id != nil && !IsExported(name) {
			matched[folder][name] = id[1]
			_, started := l.markers.Load(folder + startedMarker + id[1])
			_, committed := l.markers.Load(folder + committedMarker + id[1])
			if started && !committed {
				return fault.New(fault.FilesMissing, "%s is uncommitted: its folder has %s%s, but no %s%[3]s. "+
					"Wait for that write, or remove its files with VACUUM", o.URL, startedMarker, id[1], committedMarker)
			}
		}
	}
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(markersAtOnce)
	for _, marker := range markers {
		if folder, name := path.Split(marker.URL); matched[folder] != nil && strings.HasPrefix(name, committedMarker) {
			group.Go(func() error {
				if err := s.checkCommit(ctx, marker, matched[folder]); err != nil {
					return err
				}
				return l.add(nil, nil) // a sign of life
			})
		}
	}
	return group.Wait()
}

// checkCommit fails if a commit removed one of the files, or left out one that a failed task of its write had made.
func (s *Sources) checkCommit(ctx context.Context, marker Object, writeOf map[string]string) error {
	in, err := s.Open(ctx, marker, Span{End: marker.Size})
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	var commit struct{ Added, Removed []string }
	err = json.NewDecoder(in).Decode(&commit)
	if _, unread := errors.AsType[*fault.Error](err); unread {
		return err
	} else if err != nil {
		return ctx.Err() // it is some other file with such a name
	}
	folder, name := path.Split(marker.URL)
	stray := func(file, why string) error {
		return fault.New(fault.BadInput, "%s%s does not count, since %s %s. Remove such files with VACUUM", folder, file, name, why)
	}
	for _, file := range commit.Removed {
		if _, ok := writeOf[file]; ok {
			return stray(file, "lists it as removed")
		}
	}
	slices.Sort(commit.Added)
	for file, id := range writeOf {
		if _, added := slices.BinarySearch(commit.Added, file); id == name[len(committedMarker):] && !added {
			return stray(file, "does not list it")
		}
	}
	return nil
}
