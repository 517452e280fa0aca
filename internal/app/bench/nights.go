package bench

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"bulkhead/internal/app/bucket"
	"bulkhead/internal/app/shipments"
	"bulkhead/internal/base/fault"
)

// Night readies one night's files. It is called just before they are imported, untimed.
type Night func(context.Context) (Files, error)

// Files is a night that is ready.
type Files struct {
	URL    string
	Sums   *shipments.Sums // nil if unknown
	Remove func()          // optional
}

func (f Files) remove() {
	if f.Remove != nil {
		f.Remove()
	}
}

// Generated makes the night in a new folder below dir, and removes it after its import.
func Generated(night shipments.Night, dir string) Night {
	return func(ctx context.Context) (Files, error) {
		dir, err := os.MkdirTemp(dir, "night-")
		if err != nil {
			return Files{}, err
		}
		remove := func() { os.RemoveAll(dir) }
		sums, err := night.Write(ctx, dir, shipments.Whole)
		if err != nil {
			remove()
			return Files{}, err
		}
		syscall.Sync() // or writing the files back would compete with the import
		return Files{URL: filesIn(dir, night.Ending()), Sums: &sums, Remove: remove}, nil
	}
}

// Folder is the CSV files in dir. Reading them for their sums also brings them into the page cache.
func Folder(dir string) Night {
	return func(context.Context) (Files, error) {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return Files{}, err
		}
		var paths []string
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == ".csv" {
				paths = append(paths, filepath.Join(dir, entry.Name()))
			}
		}
		if len(paths) == 0 {
			return Files{}, fault.New(fault.BadInput, "%s has no .csv files; name other formats by a file:// URL", dir)
		}
		sums, err := shipments.SumFiles(paths)
		return Files{URL: filesIn(dir, "csv"), Sums: &sums}, err
	}
}

// Remote is files that only the cluster reads.
func Remote(url string, sums *shipments.Sums) Night {
	return func(context.Context) (Files, error) { return Files{URL: url, Sums: sums}, nil }
}

// InStore has the cluster read a night's folder from the store.
func InStore(night Night, store *bucket.Server) Night {
	return func(ctx context.Context) (Files, error) {
		files, err := night(ctx)
		path, isLocal := strings.CutPrefix(files.URL, "file://")
		if err != nil || !isLocal {
			return files, err
		}
		dir, pattern := filepath.Split(path)
		url, err := store.Add(dir)
		files.URL = url + pattern
		return files, err
	}
}

func filesIn(dir, ending string) string { return "file://" + filepath.Join(dir, "*."+ending) }
