// Package volatile keeps small files in the kernel's memory. They outlast the crash of a process, but no reboot, and no
// copy of a data folder includes them. So they can tell a restarted member what its folder should hold.
//
// They are only ever evidence: a member that has none does what it would after a reboot.
package volatile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"bulkhead/internal/base/brief"
)

// root is a variable for tests.
var root = fmt.Sprint("/dev/shm/bulkhead-", os.Getuid())

// ownerSuffix names a link to a folder that lasts as long as the file is of use.
const ownerSuffix = ".owner"

// BootID is drawn by the kernel each time that it starts. It is empty without /proc.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}

// File is safe for concurrent use. A nil File is empty, and keeps nothing.
type File struct{ file *os.File }

// Place is where files are kept. The zero value is this machine's memory. Any other names a folder
// that stands in for the memory of a simulated machine, which has one member.
type Place string

// Machine is this machine's memory.
const Machine Place = ""

// Open returns the file of the member that has a data folder, or nil if this machine has no place for one.
func (p Place) Open(dataDir string) *File { return p.openOrWarn(dataDir, dataDir, syscall.LOCK_SH) }

// OpenAlone is Open for a folder within the data folder. It also returns nil while another process has the file, and so may still write it.
func (p Place) OpenAlone(dataDir, dir string) *File {
	return p.openOrWarn(dataDir, dir, syscall.LOCK_EX)
}

func (p Place) openOrWarn(dataDir, dir string, lock int) *File {
	file, err := p.open(dataDir, dir, lock)
	if err != nil {
		slog.Warn("nothing outside this member's folder will tell whether that is current after a crash", "error", err)
		return nil
	}
	return &File{file}
}

func (p Place) open(dataDir, dir string, lock int) (*os.File, error) {
	if p != Machine {
		return openLocked(filepath.Join(string(p), filepath.Base(dir)), lock)
	}
	boot := BootID()
	if boot == "" {
		return nil, errors.New("the kernel has no boot id")
	}
	if err := os.Mkdir(root, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	folder, err := os.Lstat(root)
	if err != nil {
		return nil, err
	}
	if !folder.IsDir() || folder.Mode().Perm() != 0o700 || int(folder.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return nil, fmt.Errorf("%s is not this user's alone", root)
	}
	prune()
	path := filepath.Join(root, fmt.Sprintf("%.16x", sha256.Sum256([]byte(boot+dir))))
	// The data folder itself may be gone for a while, which is when the file matters most.
	if err := os.Symlink(filepath.Dir(dataDir), path+ownerSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return openLocked(path, lock)
}

func openLocked(path string, how int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// prune removes the files of clusters that were deleted. One that stays costs a page.
func prune() {
	links, _ := filepath.Glob(filepath.Join(root, "*"+ownerSuffix))
	for _, link := range links {
		if _, err := os.Stat(link); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		// A member in another container has a folder that this one cannot see, but it holds its lock.
		if file, err := openLocked(strings.TrimSuffix(link, ownerSuffix), syscall.LOCK_EX); err == nil {
			unused := &File{file}
			_ = unused.remove()
			unused.Close()
		}
	}
}

// Read returns all of the file, or nothing.
func (f *File) Read() []byte {
	if f == nil {
		return nil
	}
	content, err := os.ReadFile(f.file.Name())
	if err != nil {
		return nil
	}
	return content
}

// WriteAt stores bytes that lie within one page, which a crash cannot tear. If it cannot, it deletes the file,
// so that nobody takes that for current. An error says that neither was possible.
func (f *File) WriteAt(b []byte, offset int) error {
	if f == nil {
		return nil
	}
	written := 0
	if raw, err := f.file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { written, _ = brief.WriteAt(fd, b, offset) }) // the ordinary write meets any error again
	}
	if written == len(b) {
		return nil
	}
	_, err := f.file.WriteAt(b, int64(offset))
	if err == nil || errors.Is(err, os.ErrClosed) {
		return err
	}
	return f.remove()
}

// Clear empties the file.
func (f *File) Clear() error {
	if f == nil || f.file.Truncate(0) == nil {
		return nil
	}
	return f.remove()
}

func (f *File) remove() error {
	return cmp.Or(os.RemoveAll(f.file.Name()), os.RemoveAll(f.file.Name()+ownerSuffix))
}

// Close leaves the content for the next process.
func (f *File) Close() {
	if f != nil {
		_ = f.file.Close() // nothing is buffered
	}
}
