package source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
)

const (
	statWorkers = 8
	statBatch   = 256
	// readAndEnter is R_OK | X_OK.
	readAndEnter = 5
)

// walk lists the local files that match one pattern.
type walk struct {
	*folder
	// levels[i] matches the folders i+1 steps below the pattern's fixed part, down to its first **.
	levels []glob
	// endless is set if the pattern goes on with ** below levels.
	endless bool
	// wild is the pattern from the slash before its first wildcard.
	wild  string
	files glob
	found *listing
	group *goroutines.Group
	// formats has the result of formatOf for each folder so far.
	formats sync.Map
}

func (f *folder) list(ctx context.Context, pattern string, found *listing) error {
	w, top, err := f.newWalk(pattern, found)
	if err != nil {
		return err
	} else if !strings.ContainsAny(w.wild, "*?") {
		return w.addFile(w.files.prefix)
	}
	resolved, err := f.resolve(top)
	if err != nil {
		return err
	}
	w.group, ctx = goroutines.NewGroup(ctx)
	w.group.SetLimit(statWorkers + 1)
	w.group.Go(func() error { return w.visit(ctx, top, resolved, 0) })
	return w.group.Wait()
}

// newWalk takes a relative pattern to start at the root. Top is the folder of its fixed part.
func (f *folder) newWalk(pattern string, found *listing) (_ *walk, top string, _ error) {
	if !filepath.IsAbs(pattern) {
		pattern = filepath.Join(f.given, pattern)
	}
	pattern = filepath.Clean(pattern)
	files, err := compileGlob(pattern, found.isData)
	if err != nil {
		return nil, "", err
	}
	w := &walk{folder: f, files: files, found: found}
	top = filepath.Dir(files.prefix + "*")
	fixed, _, endless := strings.Cut(pattern[len(top):], "**")
	names := strings.Split(strings.TrimPrefix(fixed, "/"), "/")
	for _, name := range names[:len(names)-1] {
		level, err := compileGlob(name, nil)
		if err != nil {
			return nil, "", err
		}
		w.levels = append(w.levels, level)
	}
	w.endless, w.wild = endless, "/"+pattern[len(top):]
	return w, top, nil
}

func (w *walk) visit(ctx context.Context, dir, resolved string, depth int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	entries, err := w.readDir(ctx, resolved, func(batch []fs.DirEntry) {
		if depth >= len(w.levels) {
			w.group.Go(func() error { return w.addFiles(ctx, dir, resolved, batch) })
		}
	})
	if ctx.Err() != nil {
		return ctx.Err()
	} else if missing(err) {
		return nil
	} else if err != nil {
		return unreadable(dir, err)
	}
	for _, entry := range entries {
		target, err := w.leadsTo(entry, place{dir, resolved, depth})
		if err == nil && target != "" {
			err = w.visit(ctx, filepath.Join(dir, entry.Name()), target, depth+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// leadsTo returns the real path of a folder that the walk must enter, or else nothing.
func (w *walk) leadsTo(entry fs.DirEntry, in place) (target string, err error) {
	// ** follows no link to a folder, which could lead round in a circle.
	named := in.depth < len(w.levels) && w.levels[in.depth].MatchString(entry.Name())
	link := named && entry.Type() == fs.ModeSymlink && !w.passesOver(entry.Name())
	if !link && (!entry.IsDir() || !named && (!w.endless || in.depth < len(w.levels))) {
		return "", nil
	}
	if target = filepath.Join(in.resolved, entry.Name()); link {
		if target, err = w.resolve(filepath.Join(in.dir, entry.Name())); err != nil {
			return "", err
		}
	}
	// The files of a folder that is passed over would only have been counted.
	if w.isForbidden(target) || w.passesOver(entry.Name()) && syscall.Access(target, readAndEnter) != nil {
		return "", nil
	}
	return target, nil
}

// passesOver reports whether no file in a folder of this name can be loaded.
func (w *walk) passesOver(folder string) bool {
	return hiddenFolder(folder) && !strings.Contains(w.wild, "/"+folder[:1])
}

// readDir gives a folder's entries to take, a batch at a time, and returns those that may lead to more folders.
func (w *walk) readDir(ctx context.Context, resolved string, take func([]fs.DirEntry)) (deeper []fs.DirEntry, err error) {
	dir, err := w.openResolved(resolved, syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }()
	for ctx.Err() == nil {
		batch, err := dir.ReadDir(statBatch)
		if errors.Is(err, io.EOF) {
			return deeper, nil
		} else if err != nil {
			return nil, err
		}
		take(batch)
		for _, entry := range batch {
			if !entry.Type().IsRegular() {
				deeper = append(deeper, entry)
			}
		}
	}
	return nil, ctx.Err()
}

func (w *walk) addFiles(ctx context.Context, dir, resolved string, entries []fs.DirEntry) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w.findTables(ctx, dir, resolved)
	objects := make([]Object, 0, len(entries))
	var ignored []string
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if entry.IsDir() {
			continue
		}
		if isCommitMarker(entry.Name()) {
			if info, err := entry.Info(); err == nil { // or else it has just been removed
				w.found.markers.Store(fileScheme+path, fileObject(path, info))
			}
		}
		switch w.files.match(path) {
		case unmatched:
			continue
		case passedOver:
			ignored = append(ignored, path)
			continue
		}
		if !entry.Type().IsRegular() || w.forbidHidden && entry.Name()[0] == '.' {
			if err := w.addFile(path); err != nil {
				return err
			}
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return unreadable(path, err)
		}
		objects = append(objects, fileObject(path, info))
	}
	return w.found.add(objects, ignored)
}

// addFile adds a path that may be, or lead through, a link.
func (w *walk) addFile(path string) error {
	resolved, err := w.resolve(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(resolved)
	named := path == w.files.prefix
	switch {
	case named && missing(err):
		return nil
	case err != nil:
		return unreadable(path, err)
	case named && info.IsDir():
		return fault.New(fault.BadInput, "%s%s is a folder: name its files, as in %[1]s%[2]s/*.csv", fileScheme, path)
	case info.IsDir():
		return nil
	case !info.Mode().IsRegular():
		return fault.New(fault.BadInput, "%s%s is not a regular file", fileScheme, path)
	}
	return w.found.add([]Object{fileObject(path, info)}, nil)
}

func fileObject(path string, info fs.FileInfo) Object {
	return Object{URL: fileScheme + path, Size: info.Size(), Version: fileVersion(info), Stamp: stampOf(path), Modified: info.ModTime().UnixNano()}
}
