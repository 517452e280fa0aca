package damage

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bulkhead/internal/base/durable"
)

// A store that may have the only good copy of something is set aside beside its folder, and only an operator deletes it.
const asideInfix = "-set-aside-"

func (w *Watch) newAsideName() string {
	return filepath.Base(w.dir) + asideInfix + time.Now().UTC().Format("20060102-150405.000")
}

func (w *Watch) beside(name string) string { return filepath.Join(filepath.Dir(w.dir), name) }

// SetAside keeps a copy of a store that is running, which checkpoint makes in a new folder.
func (w *Watch) SetAside(checkpoint func(dir string) error) error {
	draft, aside := w.dir+".tmp", w.beside(w.newAsideName())
	if err := errors.Join(os.RemoveAll(draft), os.Mkdir(draft, 0o700)); err != nil {
		return err
	}
	if err := checkpoint(draft); err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	}
	slog.Warn("setting a copy of the store aside", "folder", aside)
	if err := durable.SyncDir(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, aside); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(aside))
}

// AsideFolders lists the stores that have been set aside.
func (w *Watch) AsideFolders() (folders []string) {
	entries, _ := os.ReadDir(filepath.Dir(w.dir)) // the list is only shown to the operator
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(w.dir)+asideInfix) {
			folders = append(folders, w.beside(entry.Name()))
		}
	}
	return folders
}

// empty deletes all but the record, or moves it aside. After a crash it goes on where it was.
func (w *Watch) empty() error {
	entries, err := os.ReadDir(w.dir)
	keeps, aside := w.record.Aside != "", w.beside(w.record.Aside)
	if keeps {
		slog.Warn("setting the store aside", "folder", aside)
		err = errors.Join(err, os.MkdirAll(aside, 0o700), durable.SyncDir(filepath.Dir(aside)))
	}
	for _, entry := range entries {
		switch path := filepath.Join(w.dir, entry.Name()); {
		case err != nil || entry.Name() == recordFile:
		case keeps:
			err = errors.Join(os.Rename(path, filepath.Join(aside, entry.Name())), durable.SyncDir(aside))
		default:
			err = os.RemoveAll(path)
		}
	}
	return errors.Join(err, durable.SyncDir(w.dir))
}
