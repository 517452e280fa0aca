package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
)

// localFiles finds the files of `import --local`, each once, before any is sent.
func localFiles(paths []string, stdin io.Reader) (files []sqlclient.File, err error) {
	for _, path := range paths {
		file := sqlclient.File{Name: "stdin", Once: true, Open: func() (io.ReadCloser, error) { return io.NopCloser(stdin), nil }}
		if path != "-" {
			if file, err = localFile(path); err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(files, func(other sqlclient.File) bool { return other.Name == file.Name }) {
			files = append(files, file)
		}
	}
	return files, nil
}

func localFile(path string) (none sqlclient.File, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil && (strings.Contains(path, "://") || strings.ContainsAny(path, "*?")):
		return none, usagef("--local takes paths, so leave wildcards to the shell: %v", err)
	case os.IsNotExist(err):
		return none, fault.New(fault.FilesMissing, "%w", err)
	case err != nil:
		return none, err
	case info.IsDir():
		return none, usagef("%s is a folder: name its files", path)
	}
	name, err := filepath.Abs(path)
	return sqlclient.File{Name: name, Once: !info.Mode().IsRegular(), Open: func() (io.ReadCloser, error) { return os.Open(path) }}, err
}
