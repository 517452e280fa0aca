package source

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
)

// Watch lists a pattern a page at a time, for as long as files keep coming. It is safe for concurrent use.
type Watch struct {
	sources *Sources
	pattern string
	names   glob

	mu sync.Mutex
	// plain has the folders that were lately found to be no table's.
	plain   map[string]bool
	plainAt time.Time
}

// Entry is a name that a page has met.
type Entry struct {
	Object
	// Wanted is set if it is a file that matches. Unsettled is set instead while its writer may not be done with it.
	Wanted, Unsettled bool
}

// Position says where a page begins. The zero Position is the start.
type Position struct {
	// After is a URL. It is a hint, since not every store lists in order.
	After string `cbor:",omitempty"`
	// Token goes on from an earlier page. Pages that follow each other so from the start leave nothing out.
	Token string `cbor:",omitempty"`
}

// Page is some of the names below a pattern's fixed part. Next is zero after the last.
type Page struct {
	Entries []Entry
	Next    Position
}

// Watch makes no request. It refuses a pattern that this node could never list.
func (s *Sources) Watch(pattern string) (*Watch, error) {
	if err := Check(pattern); err != nil {
		return nil, err
	}
	w := &Watch{sources: s, pattern: pattern}
	if !IsRemote(pattern) {
		tree, err := w.tree()
		if err == nil {
			w.names = tree.files
		}
		return w, err
	}
	l, err := w.lister()
	if err == nil {
		w.names = l.keys
	}
	return w, err
}

// Page returns up to so many names.
func (w *Watch) Page(ctx context.Context, from Position, size int) (Page, error) {
	if !IsRemote(w.pattern) {
		tree, err := w.tree()
		if err != nil {
			return Page{}, err
		}
		return tree.page(ctx, from, size)
	}
	l, err := w.lister()
	if err != nil {
		return Page{}, err
	}
	query := pageQuery{prefix: l.keys.prefix, token: from.Token, size: int32(min(size, pageSize))}
	if _, after := splitURL(from.After); from.Token == "" && !listsByFolder(l.bucket) {
		query.after = after
	}
	if !l.keys.deep {
		query.delimiter = "/"
	}
	p, err := l.listPage(ctx, w.pattern, query)
	found := Page{Next: Position{Token: p.token}, Entries: make([]Entry, len(p.files))}
	for i, f := range p.files {
		isWanted := l.keys.match(f.key) == matched && !strings.HasSuffix(f.key, "/") && !isHalfCopied(f.key, w.pattern)
		found.Entries[i] = Entry{Object: f.object(l.bucket), Wanted: isWanted && f.settles.IsZero(), Unsettled: isWanted && !f.settles.IsZero()}
	}
	return found, err
}

func (w *Watch) lister() (*lister, error) {
	store, err := w.sources.store()
	if err != nil {
		return nil, err
	}
	return store.newLister(w.pattern, w.sources.newListing(nil))
}

// Matches reports whether the pattern picks a file.
func (w *Watch) Matches(url string) bool {
	name, isLocal := strings.CutPrefix(url, fileScheme)
	if isLocal {
		return !IsRemote(w.pattern) && w.names.match(name) == matched
	}
	bucket, key := splitURL(url)
	return strings.HasPrefix(w.pattern, s3Scheme+bucket+"/") && w.names.match(key) == matched
}

// IsChanged is errors.Is with ErrChanged for a job's error, of which the record keeps only the text.
func IsChanged(err error) bool {
	return fault.Is(err, fault.BadInput) && strings.HasSuffix(err.Error(), ErrChanged.Error())
}

// IsUnread reports whether a job's error says that the store did not give a file's bytes, although it answered.
// That may be the file's fault or the store's.
func IsUnread(err error) bool {
	has := func(text string) bool { return strings.Contains(err.Error(), text) }
	return has(wereDamaged) || fault.Is(err, fault.BadInput) && (has(cannotRead) || has(ErrChanged.Error()))
}

// Top is the URL below which all of a pattern's files lie.
func (w *Watch) Top() string {
	if !IsRemote(w.pattern) {
		if tree, err := w.tree(); err == nil {
			return fileScheme + strings.TrimSuffix(tree.top, "/") + "/"
		}
	}
	fixed := w.pattern
	if at := strings.IndexAny(fixed, "*?"); at >= 0 {
		fixed = fixed[:at]
	}
	return fixed[:strings.LastIndex(fixed, "/")+1]
}

// MayShareFiles reports whether another pattern reaches into the folder of this one.
func (w *Watch) MayShareFiles(pattern string) bool {
	if Check(pattern) != nil {
		return false
	}
	own, other := w.Top(), (&Watch{sources: w.sources, pattern: pattern}).Top()
	return strings.HasPrefix(other, own) || strings.HasPrefix(own, other) && strings.ContainsAny(pattern, "*?")
}

// Stat returns a file as it is now, or one without a Version if it is gone.
func (s *Sources) Stat(ctx context.Context, url string) (Object, error) {
	found := s.newListing(nil)
	if name, isLocal := strings.CutPrefix(url, fileScheme); isLocal {
		folder, err := s.folder()
		if err == nil {
			err = (&walk{folder: folder, files: glob{prefix: name}, found: found}).addFile(name)
		}
		return firstOr(found.objects, url), err
	}
	store, err := s.store()
	if err != nil {
		return Object{}, err
	}
	if _, err = store.lookUpRun(ctx, []entry{{URL: url}}, found); fault.Is(err, fault.FilesMissing) {
		err = nil
	}
	return firstOr(found.objects, url), err
}

func firstOr(objects []Object, url string) Object {
	if len(objects) == 0 {
		return Object{URL: url}
	}
	return objects[0]
}

// Vet judges one file as a wildcard's listing would: it is fault.FilesMissing until its writer has committed it or left it alone,
// and fault.BadInput if it is a table's or never will count. Most files cost no request.
func (w *Watch) Vet(ctx context.Context, o Object) error {
	folder, name := path.Split(o.URL)
	switch {
	case !IsRemote(o.URL) && !isLeftAlone(time.Unix(0, o.Modified)):
		return fault.New(fault.FilesMissing, "%s is still being written", o.URL)
	case !strings.ContainsAny(w.pattern, "*?"):
		return nil
	case IsExported(name):
		var stray error
		_, err := w.sources.checkExport(ctx, folder, []string{name}, func(string) {
			stray = fault.New(fault.BadInput, "%s is no part of its step, whose %s does not list it", o.URL, SuccessMarker)
		})
		return cmp.Or(err, stray)
	case !writeID.MatchString(name) && (!mayBeATables(o.URL) || w.isPlain(folder, false)):
		return nil
	}
	// The wildcard has the listing look around the file.
	_, err := w.sources.List(ctx, withoutLastRune(o.URL)+"?", nil)
	if err == nil {
		w.isPlain(folder, true)
	}
	return err
}

func mayBeATables(url string) bool {
	name := path.Base(url)
	return slices.Contains([]string{".parquet", ".avro", ""}, path.Ext(name)) || strings.HasPrefix(name, "part-")
}

// isPlain remembers a folder for a minute, once it is told.
func (w *Watch) isPlain(folder string, told bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.plainAt) > time.Minute {
		w.plain, w.plainAt = map[string]bool{}, time.Now()
	}
	if told {
		w.plain[folder] = true
	}
	return w.plain[folder]
}
