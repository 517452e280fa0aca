package lake

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/bulk/source"
)

// Files are in the order of the commits that added them. A checkpoint keeps only their times, often in whole seconds.

const unknownVersion = -1

// birth is learnt from the log's end backwards.
type birth struct {
	version, written int64
	// isBack is set if a commit before version has removed the file, which RESTORE has then brought back.
	isBack bool
}

func (b *birth) commit() int64 {
	if b.isBack {
		return unknownVersion
	}
	return b.version
}

// dateBy reads a commit. A file that it both removes and adds has only got another deletion vector.
func (p *replay) dateBy(ctx context.Context, commit source.Object, version int64, take func(action) error) error {
	removed, added, overwrites, onlyMoves := map[string]bool{}, map[string]bool{}, false, false
	writesUTC, noted := false, int64(0)
	defer func() { p.room += noted }() // the two sets are garbage by then
	err := p.readLines(ctx, commit, func(a action) error {
		err := take(a)
		overwrites = overwrites || isOverwrite(a.CommitInfo)
		writesUTC = writesUTC || isByWriterOfUTC(a.CommitInfo)
		if a.Add != nil {
			added[p.urlOf(a.Add.Path)] = true
		}
		if file := cmp.Or(a.Remove, a.Add); file != nil {
			size := int64(len(p.root) + len(file.Path))
			noted += size
			err = cmp.Or(err, p.spend(size))
			onlyMoves = onlyMoves || file.DataChange != nil && !*file.DataChange
			switch b := p.added[p.urlOf(file.Path)]; {
			case a.Remove != nil:
				removed[p.urlOf(file.Path)] = true
			case b != nil && (b.version == unknownVersion || b.written == file.ModificationTime):
				*b = birth{version: version, written: file.ModificationTime}
			case b != nil: // that was another file of the same name
				b.isBack = false
			}
		}
		return err
	})
	if len(added) > 0 || writesUTC {
		p.writesUTC[version] = writesUTC
	}
	for url := range removed {
		if !added[url] && (onlyMoves || !overwrites) {
			p.rewrites[version] = true
		}
		if b := p.added[url]; b != nil && b.version == version {
			b.version = unknownVersion
		} else if b != nil {
			b.isBack = true
		}
	}
	return err
}

// isOverwrite reports whether a commit says that it keeps no row of the files that it removes.
func isOverwrite(commitInfo any) bool {
	info, _ := commitInfo.(map[string]any)
	operation, _ := info["operation"].(string)
	parameters, _ := info["operationParameters"].(map[string]any)
	return parameters["predicate"] == nil &&
		slices.Contains([]string{"WRITE", "STREAMING UPDATE", "REPLACE TABLE AS SELECT", "CREATE OR REPLACE TABLE AS SELECT"}, operation)
}

// dateByOlderCommits reads them all, since any later one may only have added a file again.
func (p *replay) dateByOlderCommits(ctx context.Context, log logFiles) error {
	const atOnce = 256
	for version := log.first - 1; version >= log.oldest && len(p.live) > 0; {
		var names []source.Named
		for back := range min(atOnce, version-log.oldest+1) {
			names = append(names, namedCommit(version-back))
		}
		commits, err := p.lookUp(ctx, names...)
		for ; err == nil && len(commits) > 0; commits, version = commits[1:], version-1 {
			err = p.dateBy(ctx, commits[0], version, func(action) error { return nil })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// doubtExpired judges the files whose commits are not known. Two of one time may be of one commit, or of two.
// And any commit after the first may have been a compaction, which leaves no trace in a checkpoint.
func doubtExpired(files []liveFile, commits int64) {
	times := map[int64]int{}
	for _, file := range files {
		if file.age == unknownVersion {
			times[file.written]++
		}
	}
	for i, file := range files {
		if file.age == unknownVersion && times[file.written] > 1 {
			files[i].doubt = "and another file have the same time, and their commits have expired"
		} else if file.age == unknownVersion && commits > 1 {
			files[i].doubt = doubtOfExpired()
		}
	}
}
