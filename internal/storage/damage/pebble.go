package damage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenPebble is pebble.Open with the checks that Pebble lacks, for which it wraps options.FS.
//
// It opens a store only if its MANIFEST and write-ahead logs still hold all that was synced to them, and
// leaves any other untouched. A failure that comes from what the files hold is a pebble.IsCorruptionError.
func OpenPebble(dir string, options *pebble.Options) (*pebble.DB, error) {
	fs := tableFS{options.FS, options, new(rehearsals)}
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	synced, err := loadWatermarks(fs, dir)
	if err == nil {
		err = synced.checkClosedStore()
	}
	if err == nil {
		err = removeOptions(fs, dir)
	}
	if err != nil {
		return nil, classify(err)
	}
	options.FS = watermarkFS{fs, synced, new(atomic.Int32)}
	options.EnsureDefaults()
	listener := pebble.TeeEventListener(*options.EventListener, pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { stopExcise(options.Logger, info.Details) }})
	options.EventListener = &listener
	db, err := pebble.Open(dir, options)
	return db, classify(err)
}

// removeOptions deletes Pebble's record of its last options, which has no checksum, and which it writes anew.
func removeOptions(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// classify marks as damage what Pebble leaves unmarked, such as an SST that is missing or too short.
// Any other refusal by the operating system, as for lack of room or rights, says nothing about the files.
func classify(err error) error {
	errno, refused := errors.AsType[syscall.Errno](err)
	if err == nil || pebble.IsCorruptionError(err) || refused && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return corruption("%v", err)
}

func corruption(format string, args ...any) error {
	return fmt.Errorf("%w: %s", pebble.ErrCorruption, fmt.Sprintf(format, args...))
}

// An SST ends with the number of its format and a magic number. In the format that
// is written here no checksum covers them, and Pebble panics if a flipped bit names the next.
const (
	tableMagic  = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	tableFormat = 4
)

// tableFS takes an SST for damaged if it claims another format, or if the disk cannot read it.
type tableFS struct {
	vfs.FS
	options    *pebble.Options
	rehearsals *rehearsals
}

func (fs tableFS) Unwrap() vfs.FS { return fs.FS }

func (fs tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || kindOf(fs.PathBase(name)) != "" { // a log may end in a copy of an SST
		return file, markUnreadable(err)
	}
	file = tableFile{file, name, fs}
	if err := checkFooter(name, file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type tableFile struct {
	vfs.File
	path string
	fs   tableFS
}

func (f tableFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.rehearsals.serve(f.path, p, offset) {
		return len(p), nil
	}
	n, err := f.File.ReadAt(p, offset)
	for try := 1; err != nil && try < cutTries && isCutting(); try++ {
		n, err = f.File.ReadAt(p, offset)
	}
	if err = markUnreadable(err); err != nil && !pebble.IsCorruptionError(err) { // damage goes through the listener
		stopExcise(f.fs.options.Logger, err)
	}
	return n, err
}

// markUnreadable makes a bad sector the same as a block that fails its checksum.
func markUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) {
		return corruption("%v", err)
	}
	return err
}

func checkFooter(name string, file vfs.File) error {
	var tail [4 + len(tableMagic)]byte
	info, err := file.Stat()
	if err != nil || info.IsDir() || info.Size() < int64(len(tail)) {
		return err
	}
	if _, err := file.ReadAt(tail[:], info.Size()-int64(len(tail))); err != nil {
		return err
	}
	if format := binary.LittleEndian.Uint32(tail[:]); bytes.HasSuffix(tail[:], []byte(tableMagic)) && format != tableFormat {
		return corruption("%s claims table format %d", name, format)
	}
	return nil
}
