package lake

import (
	"context"
	"fmt"
	"math"
	"regexp"

	"bulkhead/internal/bulk/source"
)

// Files are in the order of the commits that added them. A checkpoint keeps only their times, often in whole seconds.

const unknownVersion = -1

// dateBy reads a commit, and returns how many live files it has added. One that it also removes has only got another deletion vector.
func (p *replay) dateBy(ctx context.Context, commit source.Object, version int64, take func(action) error) (dated int, _ error) {
	isNew := map[string]bool{}
	err := p.readLines(ctx, commit, func(a action) error {
		if a.Remove != nil {
			isNew[a.Remove.Path] = false
		} else if a.Add != nil {
			_, removed := isNew[a.Add.Path]
			isNew[a.Add.Path] = !removed
		}
		return take(a)
	})
	for path, isNew := range isNew {
		if url := p.urlOf(path); isNew && p.added[url] == unknownVersion {
			p.added[url] = version
			dated++
		}
	}
	return dated, err
}

func (p *replay) dateByOlderCommits(ctx context.Context, log logFiles) error {
	undated := 0
	for _, version := range p.added {
		if version == unknownVersion {
			undated++
		}
	}
	const atOnce = 256
	for version := log.first - 1; version >= log.oldest && undated > 1; {
		var names []source.Named
		for back := range min(atOnce, version-log.oldest+1) {
			names = append(names, namedCommit(version-back))
		}
		commits, err := p.lookUp(ctx, names...)
		for ; err == nil && len(commits) > 0 && undated > 1; commits, version = commits[1:], version-1 {
			var dated int
			dated, err = p.dateBy(ctx, commits[0], version, func(action) error { return nil })
			undated -= dated
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ageOf puts the files of unknown versions first, by their times.
func (p *replay) ageOf(file *fileAction) int64 {
	if version := p.added[p.urlOf(file.Path)]; version != unknownVersion {
		return math.MaxInt64/2 + version
	}
	return file.ModificationTime
}

var uuidInName = regexp.MustCompile(`[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}`)

// whyUnordered looks for files of different commits that have only one time to tell them apart. A commit numbers the
// files that it writes to a folder, so no two of its own differ in nothing but a UUID.
func (p *replay) whyUnordered() string {
	type place struct {
		name string
		time int64
	}
	taken := map[place]string{}
	for _, file := range p.live {
		if p.added[p.urlOf(file.Path)] != unknownVersion {
			continue
		}
		own := place{uuidInName.ReplaceAllString(file.Path, ""), file.ModificationTime}
		if other := taken[own]; other != "" {
			return fmt.Sprintf("%s and %s have the same time, and their commits have expired", other, file.Path)
		}
		taken[own] = file.Path
	}
	return ""
}
