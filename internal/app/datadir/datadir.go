package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
)

const (
	labelFile = "member.json"
	lockFile  = "LOCK"
)

type label struct {
	Format compat.Version `json:"format"`
	Role   string         `json:"role"`
	Name   string         `json:"name"`
}

// storedLabel tells a damaged label from another member's. Those written before 0.4 have no checksum.
type storedLabel struct {
	label
	Checksum uint32 `json:"checksum"`
}

func (l label) checksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %q %q", l.Format, l.Role, l.Name))
}

// Open makes or checks the folder, and locks it until release or the process ends.
// It refuses a folder that is in use, is another member's or has a later format. A label
// that is damaged is written again, since the data beside it has checks of its own.
func Open(dir, role, name string) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fault.New(fault.Exists, "%s is in use by another process", dir)
	}
	release = func() { _ = lock.Close() } // the process is ending, which unlocks too
	if err := checkLabel(dir, label{compat.Oldest, role, name}); err != nil {
		release()
		return nil, err
	}
	durable.RemoveDrafts(dir)
	return release, nil
}

// Raise labels an open folder with the cluster's version, so that earlier releases refuse it.
func Raise(dir, role, name string, version compat.Version) error {
	return checkLabel(dir, label{version, role, name})
}

// checkLabel raises the stored format to that of want.
func checkLabel(dir string, want label) error {
	path := filepath.Join(dir, labelFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeLabel(path, want)
	}
	if err != nil {
		return err
	}
	var stored storedLabel
	if json.Unmarshal(text, &stored) != nil || stored.Checksum != 0 && stored.Checksum != stored.checksum() {
		slog.Warn("the data folder's label is damaged, and is written again", "path", path)
		return writeLabel(path, want)
	}
	have := stored.label
	if err := have.Format.Check(dir); err != nil {
		return err
	}
	want.Format = max(want.Format, have.Format)
	if have.Role != want.Role || have.Name != want.Name {
		return fault.New(fault.BadInput, "%s belongs to %s %q, not to %s %q", dir, have.Role, have.Name, want.Role, want.Name)
	}
	if have != want || stored.Checksum == 0 {
		return writeLabel(path, want)
	}
	return nil
}

func writeLabel(path string, l label) error {
	text, err := json.Marshal(storedLabel{l, l.checksum()})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'))
}
