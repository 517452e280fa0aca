package headroom

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// vital matches the files whose failure Pebble does not survive: its log, its list of tables, and its markers.
var vital = regexp.MustCompile(`^(MANIFEST-|marker\.)|\.(log|dbtmp)$`)

// retryAfter delays a failure, since Pebble starts a failed flush or compaction again at once.
const retryAfter = time.Second

// Patient returns a file system on which Pebble outlives a disk that somebody else
// has filled. Writes to vital files wait for room, or end the process if ctx ends
// first. Others fail, so that a compaction deletes its output and frees that space.
func Patient(ctx context.Context, fs vfs.FS) vfs.FS { return patientFS{fs, ctx} }

type patientFS struct {
	vfs.FS
	ctx context.Context
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err == nil && category == "pebble-compaction" {
		file = &compactionFile{File: file, ctx: fs.ctx, name: name}
	}
	return file, err
}

func (fs patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs patientFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &patientFile{ctx: fs.ctx, name: name, vital: vital.MatchString(filepath.Base(name))}
	err := file.persist(func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type patientFile struct {
	vfs.File
	ctx   context.Context
	name  string
	vital bool
}

func (f *patientFile) persist(try func() error) error {
	err := try()
	switch {
	case !Exhausted(err):
	case f.vital:
		slog.Error("waiting for room on the disk", "file", f.name)
		for ; Exhausted(err); err = try() {
			if !wait.Sleep(f.ctx, lookEvery) {
				End(err)
			}
		}
	default:
		wait.Sleep(f.ctx, retryAfter)
	}
	return err
}

func (f *patientFile) Write(p []byte) (written int, err error) {
	err = f.persist(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) Sync() error     { return f.synced(f.File.Sync()) }
func (f *patientFile) SyncData() error { return f.synced(f.File.SyncData()) }

// synced cannot try again: after a failed sync, the next one may succeed without the data.
func (f *patientFile) synced(err error) error {
	if f.vital && Exhausted(err) {
		End(err)
	}
	return err
}

// compactionFile fails before the disk does.
type compactionFile struct {
	vfs.File
	ctx     context.Context
	name    string
	allowed int // bytes, until the next look
}

func (f *compactionFile) Write(p []byte) (int, error) {
	if f.allowed -= len(p); f.allowed < 0 {
		if err := forCompaction().Check(f.name); fault.Is(err, fault.NoSpace) {
			wait.Sleep(f.ctx, retryAfter)
			return 0, err
		}
		f.allowed = 1 << 20
	}
	return f.File.Write(p)
}

// End ends the process, as a crash would. A full disk is no bug, so it gets a cause and no stack trace.
func End(err error) {
	slog.Error("the disk is full, so this member ends: start it again, and it will wait for room", "error", err)
	os.Exit(1)
}
