// Package datadir guards a member's data folder: one process at a time, one
// member for good, and only a format that this binary knows.
package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"bulkhead/internal/base/fault"
)

// Format is the version of the folder's layout. Format 2 only adds to 1, whose
// binaries would not see what loads store in it.
const Format = 2

const (
	labelFile = "member.json"
	lockFile  = "LOCK"
)

type label struct {
	Format int    `json:"format"`
	Role   string `json:"role"`
	Name   string `json:"name"`
}

// Open makes or checks the folder, and locks it until release or the process ends.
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
	if err := checkLabel(dir, label{Format, role, name}); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func checkLabel(dir string, want label) error {
	path := filepath.Join(dir, labelFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeLabel(path, want)
	}
	if err != nil {
		return err
	}
	var have label
	if err := json.Unmarshal(text, &have); err != nil {
		return fault.New(fault.Corrupt, "%s: %w", path, err)
	}
	if have == (label{1, want.Role, want.Name}) {
		return writeLabel(path, want)
	}
	if have.Format < 1 || have.Format > want.Format {
		return fault.New(fault.Unsupported, "%s has data format %d, and this binary knows only up to %d", dir, have.Format, want.Format)
	}
	if have != want {
		return fault.New(fault.BadInput, "%s belongs to %s %q, not to %s %q", dir, have.Role, have.Name, want.Role, want.Name)
	}
	return nil
}

func writeLabel(path string, l label) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600)
}
