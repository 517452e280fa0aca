package source

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
)

// What jobs write may be read by the node's group, so that another account can carry it away.
const fileMode, folderMode = 0o640, 0o750

// localPlace is a Place below the file root. Like a read, a write follows no link that resolve has not judged.
type localPlace struct {
	root *folder
	path string
}

func (p localPlace) URL(name string) string { return fileScheme + filepath.Join(p.path, name) }

func (p localPlace) entries(folder string) ([]fs.DirEntry, error) {
	path := filepath.Join(p.path, folder)
	resolved, err := p.root.resolve(path)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(resolved)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, unreadable(path, err)
	}
	return entries, nil
}

func (p localPlace) List(_ context.Context, folder string) (names []string, _ error) {
	entries, err := p.entries(folder)
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name()+"/")
		} else {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (p localPlace) Sizes(_ context.Context, folder string) (map[string]int64, error) {
	entries, err := p.entries(folder)
	sizes := map[string]int64{}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			sizes[entry.Name()] = info.Size()
		} else if err != nil && !missing(err) {
			return nil, unreadable(filepath.Join(p.path, folder, entry.Name()), err)
		}
	}
	return sizes, err
}

func (p localPlace) Open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	path := filepath.Join(p.path, name)
	resolved, err := p.root.resolve(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := os.Stat(resolved)
	if missing(err) {
		return nil, 0, fault.New(fault.NotFound, "%s is missing", p.URL(name))
	} else if err != nil {
		return nil, 0, unreadable(path, err)
	}
	file, err := p.root.open(ctx, fileObject(path, info), 0)
	return file, info.Size(), err
}

func (p localPlace) Put(_ context.Context, name string, content *io.SectionReader) error {
	return p.putBy(unix.Renameat, name, content)
}

// linkOrRename leaves a file that has the new name as it is, unless the file system has no links.
func linkOrRename(oldDir int, old string, dir int, name string) error {
	if err := unix.Linkat(oldDir, old, dir, name, 0); err != nil && !errors.Is(err, fs.ErrExist) {
		return unix.Renameat(oldDir, old, dir, name)
	}
	return unix.Unlinkat(oldDir, old, 0)
}

func (p localPlace) putBy(rename func(int, string, int, string) error, name string, content *io.SectionReader) error {
	return p.change(name, func(dir int, name string) error {
		temporary := "." + name + "." + rand.Text() // wildcards pass over it
		err := p.writeIn(dir, temporary, content)
		if err == nil {
			err = rename(dir, temporary, dir, name)
		}
		if err != nil {
			_ = unix.Unlinkat(dir, temporary, 0) // it may never have been made
		}
		return err
	})
}

func (p localPlace) Create(_ context.Context, name string, content []byte) error {
	return p.change(name, func(dir int, name string) error {
		if err := p.writeIn(dir, name, Content(content)); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}

func (p localPlace) Remove(_ context.Context, name string) error {
	flags := 0
	if strings.HasSuffix(name, "/") {
		flags = unix.AT_REMOVEDIR
	}
	return p.change(name, func(dir int, name string) error {
		if err := unix.Unlinkat(dir, name, flags); !missing(err) {
			return err
		}
		return nil
	})
}

// change has do act on a name in its folder, which it makes if need be, and then syncs that.
func (p localPlace) change(name string, do func(dir int, name string) error) error {
	path := filepath.Join(p.path, name)
	resolved, err := p.root.resolve(filepath.Dir(path))
	if err != nil {
		return err
	}
	err = headroom.Classify(p.inFolder(resolved, func(dir int) error { return do(dir, filepath.Base(path)) }))
	if err == nil || fault.Is(err, fault.NoSpace) {
		return err
	}
	return unwritable(unreadable(path, err))
}

func (p localPlace) inFolder(resolved string, do func(dir int) error) error {
	dir, err := p.root.openResolved(resolved, unix.O_DIRECTORY)
	if errors.Is(err, fs.ErrNotExist) && resolved != p.root.real {
		err = p.inFolder(filepath.Dir(resolved), func(parent int) error {
			if err := unix.Mkdirat(parent, filepath.Base(resolved), folderMode); !errors.Is(err, fs.ErrExist) {
				return err
			}
			return nil // another task has made it
		})
		if err == nil {
			dir, err = p.root.openResolved(resolved, unix.O_DIRECTORY)
		}
	}
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	if err := do(int(dir.Fd())); err != nil {
		return err
	}
	return dir.Sync()
}

func (p localPlace) writeIn(dir int, name string, content *io.SectionReader) error {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, fileMode)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), name)
	// A small file may use the reserve, since DROP BACKUPS may have to put a manifest back while it frees room.
	const small = 4 << 10
	out := io.Writer(file)
	if content.Size() > small {
		out = headroom.ForFiles().Writer(file, p.path)
	}
	if _, err = io.Copy(out, io.NewSectionReader(content, 0, content.Size())); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
