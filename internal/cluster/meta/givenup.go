package meta

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
)

// givenUp is the list of metas that the operator has declared lost. It is kept
// beside etcd's files, since it is needed when etcd cannot run.
type givenUp struct {
	path  string
	mu    sync.Mutex
	names []string
}

func loadGivenUp(dir string) (*givenUp, error) {
	g := &givenUp{path: filepath.Join(dir, "given-up")}
	text, err := os.ReadFile(g.path)
	if errors.Is(err, fs.ErrNotExist) {
		return g, os.MkdirAll(dir, 0o700)
	}
	g.names = strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	return g, err
}

func (g *givenUp) list() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.names)
}

func (g *givenUp) replace(names []string) error {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.Equal(names, g.names) {
		return nil
	}
	if err := renameio.WriteFile(g.path, []byte(strings.Join(names, "\n")), 0o600); err != nil {
		return err
	}
	g.names = names
	return nil
}
