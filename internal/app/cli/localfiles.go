package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// localFiles finds the files of `import --local`, each once, before any is sent.
func localFiles(paths []string, stdin io.Reader) (files []sqlclient.File, err error) {
	var infos []os.FileInfo
	for _, path := range paths {
		var info os.FileInfo
		file := sqlclient.File{Name: source.StandardInput, Once: true, Open: func() (io.ReadCloser, error) { return io.NopCloser(stdin), nil }}
		if path != "-" {
			if file, info, err = localFile(path); err != nil {
				return nil, err
			}
		}
		if slices.ContainsFunc(files, func(other sqlclient.File) bool { return other.Name == file.Name }) {
			continue
		}
		// The cluster sees only two uploads, and identical files within one import are no second load.
		if i := slices.IndexFunc(infos, func(other os.FileInfo) bool { return os.SameFile(other, info) }); i >= 0 && info.Size() > 0 {
			return nil, usagef("%s and %s are one file, which would be loaded twice: leave one out", files[i].Name, file.Name)
		}
		files, infos = append(files, file), append(infos, info)
	}
	return files, nil
}

func localFile(path string) (none sqlclient.File, _ os.FileInfo, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil && (strings.Contains(path, "://") || strings.ContainsAny(path, "*?")):
		return none, nil, usagef("--local takes paths, so leave wildcards to the shell: %v", err)
	case os.IsNotExist(err):
		return none, nil, fault.New(fault.FilesMissing, "%w", err)
	case err != nil:
		return none, nil, err
	case info.IsDir():
		return none, nil, usagef("%s is a folder: name its files", path)
	}
	name, err := filepath.Abs(path)
	return sqlclient.File{Name: name, Once: !info.Mode().IsRegular(), Open: func() (io.ReadCloser, error) { return os.Open(path) }}, info, err
}
