package damage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
)

// Pebble takes damage in its MANIFEST or its newest write-ahead log for a write that a crash cut
// short, and opens without the rest. The two then disagree: the log has an applied index whose files
// the MANIFEST has lost, or the other way round. Only a third file can tell damage from a crash.
//
// A watermark is written after the sync that it describes, so it may be old but is never ahead.
// The file is synced only along with the MANIFEST. What a power cut takes from it therefore
// follows the last change of files, and a store that loses that too is just an older one.

const watermarkFile = "WATERMARKS"

// The kinds of file that have watermarks.
const (
	manifest      = "MANIFEST-"
	writeAheadLog = ".log"
)

func kindOf(name string) string {
	switch {
	case strings.HasPrefix(name, manifest):
		return manifest
	case strings.HasSuffix(name, writeAheadLog):
		return writeAheadLog
	}
	return ""
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// watermark describes the part of a file that has been synced.
type watermark struct {
	_      struct{} `cbor:",toarray"`
	Length int64
	CRC    uint32
}

// watermarks are those of one Pebble store, by file name. They are stored as CBOR, followed by its CRC.
type watermarks struct {
	fs  vfs.FS
	dir string

	mu    sync.Mutex
	files map[string]watermark
}

// loadWatermarks finds none in a store of an earlier release, or if their own file is damaged.
func loadWatermarks(fs vfs.FS, dir string) (*watermarks, error) {
	w := &watermarks{fs: fs, dir: dir, files: map[string]watermark{}}
	file, err := fs.Open(w.path(watermarkFile))
	if errors.Is(err, os.ErrNotExist) {
		return w, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, err := io.ReadAll(file)
	var files map[string]watermark
	if rest, err := cbor.UnmarshalFirst(stored, &files); err == nil && len(rest) >= crc32.Size &&
		binary.BigEndian.Uint32(rest) == crc32.Checksum(stored[:len(stored)-len(rest)], castagnoli) {
		w.files = files
	}
	return w, err
}

func (w *watermarks) path(name string) string { return w.fs.PathJoin(w.dir, name) }

// checkClosedStore is check, and also notices if the newest files are gone.
func (w *watermarks) checkClosedStore() error {
	names, err := w.fs.List(w.dir)
	if err != nil {
		return err
	}
	store, err := pebble.Peek(w.dir, w.fs)
	if err != nil {
		return err
	}
	if log := w.newestLog(); log != "" && (!store.Exists || compareNames(newestLog(names), log) < 0) {
		return corruption("%s has lost its MANIFEST or %s", w.dir, log)
	}
	for name := range w.files {
		if !slices.Contains(names, name) {
			delete(w.files, name)
		}
	}
	_, err = w.check(w.fs.PathBase(store.ManifestFilename))
	return err
}

// check returns the first file that has lost some of what was synced. Earlier logs may no longer be
// needed, and Pebble checks the records of those that are, so only their lengths are compared.
func (w *watermarks) check(currentManifest string) (path string, _ error) {
	newest := w.newestLog()
	for name, mark := range w.files {
		if kindOf(name) == manifest && name != currentManifest {
			continue
		}
		err := w.checkFile(name, mark, name == currentManifest || name == newest)
		if _, gone := w.fs.Stat(w.path(name)); err != nil && !errors.Is(gone, os.ErrNotExist) { // a running store reuses its logs
			return w.path(name), err
		}
	}
	return "", nil
}

func (w *watermarks) checkFile(name string, mark watermark, content bool) error {
	file, err := w.fs.Open(w.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil {
		return err
	} else if info.Size() < mark.Length {
		return corruption("%s has %d of the %d bytes that were synced", w.path(name), info.Size(), mark.Length)
	} else if !content {
		return nil
	}
	sum := crc32.New(castagnoli)
	if _, err := io.CopyN(sum, file, mark.Length); err != nil || sum.Sum32() == mark.CRC {
		return err
	}
	return corruption("%s is not what was synced", w.path(name))
}

func (w *watermarks) newestLog() string { return newestLog(slices.Collect(maps.Keys(w.files))) }

func newestLog(names []string) (newest string) {
	for _, name := range names {
		if kindOf(name) == writeAheadLog && compareNames(name, newest) > 0 {
			newest = name
		}
	}
	return newest
}

// compareNames orders files of one kind by their numbers.
func compareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }

// raise overwrites the file in place, which needs no room on the disk.
func (w *watermarks) raise(name string, mark watermark, file vfs.File) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.files[name] = mark
	stored, err := cbor.Marshal(w.files)
	if err == nil {
		_, err = file.WriteAt(binary.BigEndian.AppendUint32(stored, crc32.Checksum(stored, castagnoli)), 0)
	}
	return err
}

func (w *watermarks) forget(path string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.files, w.fs.PathBase(path))
}

// watermarkFS keeps the watermarks of the files that are written through it.
type watermarkFS struct {
	vfs.FS
	marks *watermarks
	// renewing counts the calls of RenewLogs that are under way.
	renewing *atomic.Int32
}

func (fs watermarkFS) Unwrap() vfs.FS { return fs.FS }

func (fs watermarkFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	return fs.track(path, file), err
}

func (fs watermarkFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.renewing.Load() > 0 {
		if err := fs.Remove(old); err != nil {
			return nil, err
		}
		return fs.Create(path, category)
	}
	fs.marks.forget(old)
	file, err := fs.FS.ReuseForWrite(old, path, category)
	return fs.track(path, file), err
}

func (fs watermarkFS) Remove(path string) error {
	fs.marks.forget(path)
	return fs.FS.Remove(path)
}

func (fs watermarkFS) track(path string, file vfs.File) vfs.File {
	name := fs.PathBase(path)
	if file == nil || kindOf(name) == "" || path != fs.marks.path(name) { // a checkpoint copies them to another folder
		return file
	}
	fs.marks.forget(path)
	return &trackedFile{File: file, name: name, marks: fs.marks}
}

// trackedFile is written and synced by one goroutine at a time.
type trackedFile struct {
	vfs.File
	name    string
	written watermark
	// broken is set once a write has failed, after which written is wrong.
	broken bool
	marks  *watermarks
	// stored is the watermarks' file, once that is open.
	stored vfs.File
}

func (f *trackedFile) Write(p []byte) (int, error) {
	// The sum comes first, since a write may scramble p.
	f.written = watermark{Length: f.written.Length + int64(len(p)), CRC: crc32.Update(f.written.CRC, castagnoli, p)}
	n, err := f.File.Write(p)
	f.broken = f.broken || err != nil
	return n, err
}

func (f *trackedFile) Sync() error     { return f.after(f.File.Sync()) }
func (f *trackedFile) SyncData() error { return f.after(f.File.SyncData()) }

// after follows a sync. An old watermark is safe, so a failure to store one must not stop the store.
func (f *trackedFile) after(syncErr error) error {
	if syncErr != nil || f.broken {
		return syncErr
	}
	var err error
	if f.stored == nil {
		f.stored, err = f.marks.fs.OpenReadWrite(f.marks.path(watermarkFile), vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		err = f.marks.raise(f.name, f.written, f.stored)
	}
	if err == nil && kindOf(f.name) == manifest {
		err = f.stored.SyncData()
	}
	if err != nil {
		slog.Warn("cannot note how much of a file is synced", "file", f.marks.path(f.name), "error", err)
	}
	return nil
}

func (f *trackedFile) Close() error {
	if f.stored != nil {
		_ = f.stored.Close() // as in after
		f.stored = nil
	}
	return f.File.Close()
}
