package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
)

// folder confines file:// to one tree. It serves one listing or one open, since the
// root may be a mount or a link that comes, goes and is replaced while the node runs.
type folder struct {
	// given and real are the root's absolute path before and after following links.
	given, real  string
	forbidden    []string
	forbidHidden bool
}

func newFolder(config Config) (*folder, error) {
	if config.FileRoot == "" {
		return nil, fault.New(fault.Denied, "file:// is turned off: start the nodes with --file-root")
	}
	f := &folder{forbidHidden: config.ForbidHidden}
	var err error
	if f.given, err = filepath.Abs(config.FileRoot); err != nil {
		return nil, unreadable(config.FileRoot, err)
	}
	if f.real, err = filepath.EvalSymlinks(f.given); err != nil {
		return nil, unreadable(f.given, err)
	}
	f.forbidden = make([]string, len(config.Forbidden))
	for i, dir := range config.Forbidden {
		if f.forbidden[i], err = realPath(dir); err != nil {
			return nil, unreadable(dir, err)
		}
	}
	return f, nil
}

// realPath follows the links in as much of path as exists.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if missing(err) {
		resolved, err = realPath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

func missing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func within(dir, path string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

func (f *folder) isForbidden(resolved string) bool {
	return f.isHidden(resolved) || slices.ContainsFunc(f.forbidden, func(dir string) bool { return within(dir, resolved) })
}

func (f *folder) isHidden(resolved string) bool {
	return f.forbidHidden && strings.Contains("/"+strings.TrimPrefix(resolved, f.real), "/.")
}

// resolve follows the links of a clean, absolute path, and refuses it if it may
// not be read. A refusal is the same whether or not the path exists.
func (f *folder) resolve(path string) (string, error) {
	outside := func() error {
		return fault.New(fault.Denied, "%s%s is outside --file-root (%s)", fileScheme, path, f.given)
	}
	if !within(f.given, path) && !within(f.real, path) {
		return "", outside()
	}
	resolved, err := realPath(path)
	switch {
	case err != nil:
		return "", unreadable(path, err)
	case !within(f.real, resolved):
		return "", outside()
	case f.isHidden(resolved):
		return "", fault.New(fault.Denied, "%s%s has a name that begins with a dot. Those may hold secrets, "+
			"and are read only if `bulkhead up` is given --file-root", fileScheme, path)
	case f.isForbidden(resolved):
		return "", fault.New(fault.Denied, "%s%s is inside the cluster's own folders", fileScheme, path)
	}
	return resolved, nil
}

func unreadable(path string, err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		err = failure.Err
	}
	kind := fault.BadInput
	if errno, ok := errors.AsType[syscall.Errno](err); ok && slices.Contains(nodeFaults, errno) {
		kind = fault.SourceDown
	}
	return fault.New(kind, cannotRead+"%s%s: %w", fileScheme, path, err)
}

// nodeFaults speak of this node or its mount, so another may well read the file.
var nodeFaults = []syscall.Errno{
	syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	syscall.ESTALE, syscall.ETIMEDOUT, syscall.ENOTCONN, syscall.ECONNABORTED, syscall.EHOSTDOWN,
}

func fileVersion(info fs.FileInfo) string { return strconv.FormatInt(info.ModTime().UnixNano(), 10) }

func (f *folder) open(ctx context.Context, o Object, offset int64) (io.ReadCloser, error) {
	path := filepath.Clean(strings.TrimPrefix(o.URL, fileScheme))
	resolved, err := f.resolve(path)
	if err != nil {
		return nil, err
	}
	file, err := f.openResolved(resolved, 0)
	if missing(err) {
		return nil, changed(o, "deleted")
	} else if err != nil {
		return nil, unreadable(path, err)
	}
	return &localFile{ctx: ctx, file: file, object: o, offset: offset}, nil
}

// openResolved follows no link, so it opens what resolve has judged even if one was swapped in since.
// An os.Root would follow one into a forbidden folder.
func (f *folder) openResolved(resolved string, flags int) (*os.File, error) {
	file, err := os.Open(f.real)
	names := strings.Split(cmp.Or(strings.TrimLeft(resolved[len(f.real):], "/"), "."), "/")
	for i := 0; i < len(names) && err == nil; i++ {
		dir, kind := file, unix.O_DIRECTORY
		if i == len(names)-1 {
			kind = flags
		}
		file, err = openIn(dir, names[i], kind)
		_ = dir.Close() // nothing was written
	}
	return file, err
}

func openIn(dir *os.File, name string, flags int) (*os.File, error) {
	path := filepath.Join(dir.Name(), name)
	if testhook.On("failing-mount") {
		return nil, &fs.PathError{Op: "open", Path: path, Err: unix.EIO}
	}
	for {
		// O_NONBLOCK keeps a pipe that was swapped in from hanging the open.
		fd, err := unix.Openat(int(dir.Fd()), name, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC|flags, 0)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if !errors.Is(err, unix.EINTR) {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

// localFile looks at the file's size and time after every read, so it never
// hands out bytes of another version.
type localFile struct {
	ctx    context.Context
	file   *os.File
	object Object
	offset int64
}

func (l *localFile) Read(p []byte) (int, error) {
	if err := l.ctx.Err(); err != nil {
		return 0, err
	}
	p = p[:min(int64(len(p)), max(l.object.Size-l.offset, 0))]
	defer delay.Begin(l.ctx, delay.Input)()
	n, readErr := l.file.ReadAt(p, l.offset)
	info, err := l.file.Stat()
	switch {
	case err != nil:
		return 0, unreadable(l.file.Name(), err)
	case info.Size() != l.object.Size || fileVersion(info) != l.object.Version || errors.Is(readErr, io.EOF):
		return 0, changed(l.object, "changed")
	case readErr != nil:
		return 0, unreadable(l.file.Name(), readErr)
	}
	if l.offset += int64(n); l.offset >= l.object.Size {
		return n, io.EOF
	}
	return n, nil
}

func (l *localFile) Close() error { return l.file.Close() }
