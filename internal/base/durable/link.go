package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// LinkTree makes dir a copy of a folder, with a hard link to each file.
func LinkTree(from, dir string) error {
	var folders []string
	err := fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		switch copied := filepath.Join(dir, name); {
		case err != nil:
		case entry.IsDir():
			folders = append(folders, copied)
			err = os.MkdirAll(copied, 0o700)
		default:
			err = os.Link(filepath.Join(from, name), copied)
		}
		if errors.Is(err, fs.ErrNotExist) { // it was deleted meanwhile, so nothing needs it
			return nil
		}
		return err
	})
	for _, folder := range folders {
		err = errors.Join(err, SyncDir(folder))
	}
	return errors.Join(err, SyncDir(filepath.Dir(dir)))
}
