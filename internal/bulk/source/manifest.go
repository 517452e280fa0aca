package source

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"path"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"bulkhead/internal/base/fault"
)

// manifestPart is the part of Config.Memory that an import's manifests may take together. A listing of their files takes several times more.
const manifestPart = 8

// entry is a file that a manifest names. Its exported fields are those of Redshift's UNLOAD.
type entry struct {
	URL  string
	Meta struct {
		ContentLength *int64 `json:"content_length"`
	}
	manifest string
}

func (e entry) missing() error {
	return fault.New(fault.FilesMissing, "%s names %s, which does not exist", e.manifest, e.URL)
}

// ListManifests is ListAll for patterns that match manifests. It returns the files that those name, in their order.
func (s *Sources) ListManifests(ctx context.Context, patterns []string, found func(Batch)) ([]Object, error) {
	manifests, err := s.ListAll(ctx, patterns, func(Batch) { found(Batch{}) })
	if err != nil {
		return nil, err
	}
	return s.ListedBy(ctx, manifests, found)
}

// ListedBy is ListManifests for manifests that have been found.
func (s *Sources) ListedBy(ctx context.Context, manifests []Object, found func(Batch)) ([]Object, error) {
	entries, err := s.readManifests(ctx, manifests, func() { found(Batch{}) })
	if err != nil {
		return nil, err
	}
	return s.find(ctx, entries, found)
}

// Named is a file that a table's log names, with its size if that is given.
type Named struct {
	URL  string
	Size *int64
}

// LookUp returns the object of each file. A name with no scheme starts at the folder, whose URL ends in a slash.
func (s *Sources) LookUp(ctx context.Context, folder string, files []Named, found func(Batch)) (_ []Object, err error) {
	entries := make([]entry, len(files))
	for i, file := range files {
		entries[i].manifest, entries[i].Meta.ContentLength = folder, file.Size
		if entries[i].URL, err = s.resolveEntry(Object{URL: folder}, file.URL); err != nil {
			return nil, err
		}
	}
	return s.find(ctx, entries, found)
}

// ListingRoom is the memory that a listing may take.
func (s *Sources) ListingRoom() int64 { return s.memory }

// find returns the object of each entry.
func (s *Sources) find(ctx context.Context, entries []entry, found func(Batch)) ([]Object, error) {
	l := s.newListing(found)
	if err := s.lookUp(ctx, entries, l); err != nil {
		return nil, err
	}
	places := make(map[string]int, len(l.objects))
	for i, o := range l.objects {
		places[o.URL] = i
	}
	objects := make([]Object, 0, len(entries))
	for _, e := range entries {
		place, exists := places[e.URL]
		if !exists && s.atHand {
			continue
		} else if !exists {
			return nil, e.missing()
		}
		o := l.objects[place]
		if want := e.Meta.ContentLength; want != nil && *want != o.Size {
			return nil, fault.New(fault.BadInput, "%s has %d bytes, but %s gives it %d", e.URL, o.Size, e.manifest, *want)
		}
		objects = append(objects, o)
	}
	return objects, nil
}

// readManifests returns each named file once, under the URL that a listing would give it.
func (s *Sources) readManifests(ctx context.Context, manifests []Object, progressed func()) (entries []entry, _ error) {
	var size int64
	named := map[string]bool{}
	for _, manifest := range manifests {
		size += manifest.Size
		if most := s.memory / manifestPart; size > most {
			return nil, fault.New(fault.BadInput, "%s is too long for a manifest: this node's --memory allows an import %s of them",
				manifest.URL, humanize.IBytes(uint64(most)))
		}
		own, err := s.readManifest(ctx, manifest)
		if err != nil && !s.excuses(err) {
			return nil, err
		}
		for _, e := range own {
			if e.URL, err = s.resolveEntry(manifest, e.URL); err != nil {
				return nil, err
			}
			if !named[e.URL] {
				e.manifest, named[e.URL] = manifest.URL, true
				entries = append(entries, e)
			}
		}
		progressed()
	}
	return entries, nil
}

func (s *Sources) readManifest(ctx context.Context, manifest Object) ([]entry, error) {
	in, err := s.Open(ctx, manifest, Span{End: manifest.Size})
	if err != nil {
		return nil, err
	}
	defer func() { _ = in.Close() }()
	text, err := io.ReadAll(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	const forms = "a manifest has one URL a line, or is the JSON that Redshift's UNLOAD writes"
	var document struct{ Entries []entry }
	switch {
	case !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0:
		return nil, fault.New(fault.BadInput, "%s is not text: %s", manifest.URL, forms)
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")):
		if err := json.Unmarshal(text, &document); err != nil {
			return nil, fault.New(fault.BadInput, "%s cannot be read (%v): %s", manifest.URL, err, forms)
		}
	default:
		for line := range strings.FieldsFuncSeq(string(text), func(c rune) bool { return c == '\n' || c == '\r' }) {
			if len(document.Entries) > MaxObjects {
				return nil, errTooManyObjects
			} else if url := strings.TrimSpace(line); url != "" {
				document.Entries = append(document.Entries, entry{URL: url})
			}
		}
	}
	if len(document.Entries) == 0 {
		return nil, fault.New(fault.FilesMissing, "%s names no file: %s", manifest.URL, forms)
	}
	return document.Entries, nil
}

// resolveEntry takes a name with no scheme to start at the manifest's folder.
func (s *Sources) resolveEntry(manifest Object, url string) (string, error) {
	switch folder, _ := path.Split(manifest.URL); {
	case strings.HasPrefix(url, "/"):
		url = fileScheme + url
	case !strings.Contains(url, "://"):
		url = folder + strings.TrimPrefix(url, "./")
	}
	if err := Check(url); err != nil {
		return "", fault.New(fault.BadInput, "in %s: %w", manifest.URL, err)
	}
	name, isLocal := strings.CutPrefix(url, fileScheme)
	switch {
	case !isLocal:
		return url, nil
	case manifest.Remote(): // whoever can write to the bucket could otherwise have the nodes' own files loaded
		return "", fault.New(fault.Denied, "%s is in an object store, and so may not name the local file %s", manifest.URL, url)
	case filepath.IsAbs(name):
		return fileScheme + filepath.Clean(name), nil
	}
	root, err := s.folder()
	if err != nil {
		return "", err
	}
	return fileScheme + filepath.Join(root.given, name), nil
}

// lookUp adds the entries' files to a listing. No character of their names is a wildcard.
func (s *Sources) lookUp(ctx context.Context, entries []entry, found *listing) (err error) {
	buckets := map[string][]entry{}
	var root *folder
	for _, e := range entries {
		name, isLocal := strings.CutPrefix(e.URL, fileScheme)
		if !isLocal {
			bucket, _ := splitURL(e.URL)
			buckets[bucket] = append(buckets[bucket], e)
			continue
		}
		if root == nil {
			if root, err = s.folder(); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		one := walk{folder: root, files: glob{prefix: name}, found: found}
		if err := one.addFile(name); err != nil {
			return err
		}
	}
	for _, entries := range buckets {
		store, err := s.store()
		if err == nil {
			err = store.lookUp(ctx, entries, found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
