package source

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

// Place is a folder that jobs write to and read back, in an object store or below the file root.
// Names are relative to it, and may hold slashes.
type Place interface {
	// URL is that of a file, for messages.
	URL(name string) string
	// List returns the names in a folder, which is "" or ends in a slash. So do the names of its own folders.
	List(ctx context.Context, folder string) ([]string, error)
	// Sizes returns those of a folder's files, by name.
	Sizes(ctx context.Context, folder string) (map[string]int64, error)
	// Open returns a file and its size. It is fault.NotFound if there is none.
	Open(ctx context.Context, name string) (io.ReadCloser, int64, error)
	// Put stores a file durably, in place of any other. No reader sees a part of it.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Create stores a small file unless one has the name. Some stores replace it all the same, and a
	// crash may leave it empty. So the caller reads it back to learn whose it is, and must lose nothing if it errs.
	Create(ctx context.Context, name string, content []byte) error
	// Remove deletes a file or an empty folder, if it is there.
	Remove(ctx context.Context, name string) error
}

// CheckPlace is Check for the URL of a Place.
func CheckPlace(url string) error {
	if err := Check(url); err != nil {
		return err
	}
	if bucket, _ := splitURL(url); strings.ContainsAny(url, "*?") || bucket == "" {
		return fault.New(fault.BadInput, "%s must name one folder, as in s3://bucket/folder", url)
	}
	return nil
}

// Place returns the folder at a URL, which need not exist yet.
func (s *Sources) Place(url string) (Place, error) {
	if err := CheckPlace(url); err != nil {
		return nil, err
	}
	path, local := strings.CutPrefix(url, fileScheme)
	if !local {
		store, err := s.store()
		bucket, prefix := splitURL(strings.TrimRight(url, "/") + "/")
		return &remotePlace{caller: caller{store: store, bucket: bucket}, prefix: prefix}, err
	}
	root, err := s.folder()
	if err != nil {
		return nil, err
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(root.given, path)
	}
	place := localPlace{root, filepath.Clean(path)}
	_, err = root.resolve(place.path)
	return place, err
}

// RemoveFiles removes those of a folder that are chosen by their names.
func RemoveFiles(ctx context.Context, place Place, folder string, chosen func(name string) bool) error {
	names, err := place.List(ctx, folder)
	if err != nil {
		return err
	}
	var removals goroutines.Group
	removals.SetLimit(32)
	for _, name := range names {
		if chosen(name) {
			removals.Go(func() error { return place.Remove(ctx, folder+name) })
		}
	}
	return removals.Wait()
}

// Content wraps bytes for Place.Put.
func Content(b []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))
}

// unwritable rewords a failure that was described as a read's.
func unwritable(err error) error {
	if err == nil {
		return nil
	}
	if rest, ok := strings.CutPrefix(err.Error(), cannotRead); ok {
		return fault.New(fault.From(err).Kind, "cannot write %s", rest)
	}
	return err
}

const cannotRead = "cannot read "
