// Package durable makes changes to files outlast a power cut.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Replace writes a file atomically, and does not sync its folder. Its draft lies beside it, where RemoveDrafts looks.
func Replace(path string, data []byte, mode os.FileMode) error {
	return renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(mode))
}

// RemoveDrafts deletes the drafts of JSON files that killed processes have left in a folder and in those directly
// below it. Nobody else may be writing there. A draft that cannot be deleted only stays.
func RemoveDrafts(dir string) {
	for _, pattern := range []string{".*.json[0-9]*", "*/.*.json[0-9]*"} {
		drafts, _ := fs.Glob(os.DirFS(dir), pattern)
		for _, draft := range drafts {
			_ = os.Remove(filepath.Join(dir, draft))
		}
	}
}

// WriteFile replaces a private file atomically, and syncs its folder, which holds the rename.
func WriteFile(path string, data []byte) error {
	if err := Replace(path, data, 0o600); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir saves which files a folder has.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
