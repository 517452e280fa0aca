package lake

import (
	"cmp"
	"context"
	"fmt"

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
	removed := map[string]bool{}
	err := p.readLines(ctx, commit, func(a action) error {
		err := take(a)
		if file := cmp.Or(a.Remove, a.Add); file != nil {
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
	for url := range removed {
		if b := p.added[url]; b != nil && b.version == version {
			b.version = unknownVersion
		} else if b != nil {
			b.isBack = true
		}
	}
	return err
}

// dateByOlderCommits reads them all, since any later one may only have added a file again.
func (p *replay) dateByOlderCommits(ctx context.Context, log logFiles) error {
	const atOnce = 256
	for version := log.first - 1; version >= log.oldest && len(p.live) > 1; {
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

// whyUnordered looks for files that nothing tells apart. They may be of one commit, or of two.
func (p *replay) whyUnordered() string {
	taken := map[int64]string{}
	for _, file := range p.live {
		if p.added[p.urlOf(file.Path)].commit() != unknownVersion {
			continue
		} else if other := taken[file.ModificationTime]; other != "" {
			return fmt.Sprintf("%s and %s have the same time, and their commits have expired", other, file.Path)
		}
		taken[file.ModificationTime] = file.Path
	}
	return ""
}
