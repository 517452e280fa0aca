package source

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
)

// settleTime is how long a local file must have been left alone. Unlike an object, it has its name before it is whole.
const settleTime = 2 * time.Second

func isLeftAlone(since time.Time) bool { return time.Since(since).Abs() >= settleTime }

// tree pages through a local folder in the order of its paths, as a store does through its keys.
type tree struct {
	*walk
	top, pattern string
}

func (w *Watch) tree() (*tree, error) {
	f, err := w.sources.folder()
	if err != nil {
		return nil, err
	}
	walk, top, err := f.newWalk(strings.TrimPrefix(w.pattern, fileScheme), w.sources.newListing(nil))
	if err == nil {
		_, err = f.resolve(top)
	}
	return &tree{walk: walk, top: top, pattern: w.pattern}, err
}

func (t *tree) page(ctx context.Context, from Position, size int) (p Page, _ error) {
	resolved, err := t.resolve(t.top)
	if err != nil {
		return p, err
	}
	if _, err := os.Stat(resolved); missing(err) { // a mistake, or a mount that has gone
		return p, fault.New(fault.FilesMissing, "the folder %s%s does not exist", fileScheme, t.top)
	}
	after := strings.TrimPrefix(cmp.Or(from.Token, from.After), fileScheme)
	err = t.fill(ctx, &p, place{t.top, resolved, 0}, after, size)
	if len(p.Entries) == size {
		p.Next.Token = p.Entries[size-1].URL
	}
	return p, err
}

// place is a folder's path as given and after following links, so many steps below the top.
type place struct {
	dir, resolved string
	depth         int
}

func (t *tree) fill(ctx context.Context, p *Page, in place, after string, size int) error {
	type child struct {
		fs.DirEntry
		// order is its path. A folder's ends in a slash.
		order, target string
	}
	var children []child
	var refusal error
	base := strings.TrimSuffix(in.dir, "/") + "/"
	_, err := t.readDir(ctx, in.resolved, func(batch []fs.DirEntry) {
		for _, entry := range batch {
			c := child{DirEntry: entry, order: base + entry.Name()}
			if !entry.Type().IsRegular() {
				var err error
				c.target, err = t.leadsTo(entry, in)
				refusal = cmp.Or(refusal, err)
			}
			if c.target != "" {
				c.order += "/"
			}
			if c.order > after || c.target != "" && strings.HasPrefix(after, c.order) {
				children = append(children, c)
			}
		}
	})
	if err = cmp.Or(ctx.Err(), refusal, t.unlessMissing(in.dir, err)); err != nil {
		return err
	}
	slices.SortFunc(children, func(a, b child) int { return strings.Compare(a.order, b.order) })
	for i := 0; i < len(children) && len(p.Entries) < size && err == nil; i++ {
		if c := children[i]; c.target != "" {
			err = t.fill(ctx, p, place{filepath.Clean(c.order), c.target, in.depth + 1}, after, size)
		} else if !c.IsDir() {
			p.Entries = append(p.Entries, t.entry(c.order, c.Type().IsRegular()))
		}
	}
	return err
}

func (*tree) unlessMissing(dir string, err error) error {
	if err == nil || missing(err) {
		return nil
	}
	return unreadable(dir, err)
}

func (t *tree) entry(path string, isRegular bool) Entry {
	unwanted := Entry{Object: Object{URL: fileScheme + path}}
	if t.files.match(path) != matched || isHalfCopied(path, t.pattern) {
		return unwanted
	}
	if !isRegular || t.isHidden(path) {
		if _, err := t.resolve(path); err != nil {
			return unwanted
		}
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return unwanted
	}
	isSettled := isLeftAlone(info.ModTime())
	return Entry{Object: fileObject(path, info), Wanted: isSettled, Unsettled: !isSettled}
}
