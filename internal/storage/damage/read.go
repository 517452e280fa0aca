package damage

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/direct"
)

// Pace is told of the bytes that have been read. It may wait, and its error ends the reading.
type Pace func(bytes int) error

// ReadFiles checks an open store's MANIFEST, its logs and every block of its SSTs, past Pebble's cache and the system's.
// It reports the first damaged file to the store's listener, as a read that met it would, and returns that error.
// dir and options are those that OpenPebble was given.
func ReadFiles(db *pebble.DB, dir string, options *pebble.Options, pace Pace) error {
	path, err := checkLogs(options.FS, dir)
	if err == nil {
		path, err = readTables(db, dir, options, pace)
	}
	if pebble.IsCorruptionError(err) {
		options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: path, Details: err})
	}
	return err
}

func checkLogs(fs vfs.FS, dir string) (damaged string, _ error) {
	synced, err := loadWatermarks(fs, dir)
	if err != nil {
		return "", err
	}
	store, err := pebble.Peek(dir, fs)
	if err != nil {
		return "", err
	}
	return synced.check(fs.PathBase(store.ManifestFilename))
}

func readTables(db *pebble.DB, dir string, options *pebble.Options, pace Pace) (damaged string, _ error) {
	names, err := tableNames(db)
	if err != nil {
		return "", err
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		var stopped error
		path := options.FS.PathJoin(dir, name)
		failure := readTable(path, options, func(bytes int) error {
			stopped = pace(bytes)
			return stopped
		})
		if stopped != nil {
			return "", stopped
		} else if failure == nil {
			continue
		}
		if live, err := tableNames(db); err != nil {
			return "", err
		} else if live[name] { // or else a compaction has replaced it
			return path, classify(failure)
		}
	}
	return "", nil
}

func tableNames(db *pebble.DB) (map[string]bool, error) {
	levels, err := db.SSTables()
	names := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		names[table.BackingSSTNum.String()+".sst"] = true
	}
	return names, err
}

func readTable(path string, options *pebble.Options, pace Pace) error {
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	direct.Evict(int(file.Fd()))
	readable, err := sstable.NewSimpleReadable(pacedFile{file, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

type pacedFile struct {
	vfs.File
	pace Pace
}

func (f pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.pace(len(p)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}
